#include "relay/tunnels/absence.hpp"

namespace refract::relay {

Absence::Absence(Context& context, uint64_t tunnel, Instant now)
    : absentees_(context.sessions.absentees()),
      counted_(context.admission.absent_tunnels()),
      rank_{false, now, tunnel} {}

Absence::~Absence() { absentees_.line.erase(rank_); }

void Absence::review(size_t undelivered, Instant now) {
  absentees_.line.erase(rank_);
  rank_.holds_upload = undelivered > 0;
  if (std::exchange(undelivered_, undelivered) != undelivered) {
    moved_ = now;
  }
  if (undelivered == 0 || now - moved_ >= kReviewInterval) {
    absentees_.line.insert(rank_);
  }
}

}  // namespace refract::relay
