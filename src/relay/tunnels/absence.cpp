#include "relay/tunnels/absence.hpp"

namespace refract::relay {

Absence::Absence(Context& context, uint64_t tunnel, Instant now)
    : absentees_(context.sessions.absentees()),
      counted_(context.admission.absent_tunnels()),
      rank_{now, tunnel} {}

Absence::~Absence() { absentees_.line.erase(rank_); }

void Absence::review(size_t undelivered) {
  undelivered_ = undelivered;
  if (undelivered == 0) {
    absentees_.line.insert(rank_);
  } else {
    absentees_.line.erase(rank_);
  }
}

}  // namespace refract::relay
