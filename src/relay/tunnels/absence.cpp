#include "relay/tunnels/absence.hpp"

#include "relay/tunnels/session.hpp"

namespace refract::relay {
namespace {

// At most one tunnel goes in this time, since each may have hundreds of sockets to close.
constexpr Duration kLookInterval = 15ms;

}  // namespace

Absence::Absence(Context& context, uint64_t tunnel, Instant now)
    : Timed(context.timers),
      context_(context),
      absentees_(context.sessions.absentees()),
      counted_(context.admission.absent_tunnels()),
      rank_{false, now, tunnel} {}

Absence::~Absence() {
  absentees_.line.erase(rank_);
  wake_first();
}

void Absence::review(size_t undelivered, Instant now) {
  // A shard that wakes from a pause may run its timers before it has noticed that.
  const Instant soonest = absentees_.line.empty() ? now + kLookInterval : now;
  absentees_.line.erase(rank_);
  rank_.holds_upload = undelivered > 0;
  if (std::exchange(undelivered_, undelivered) != undelivered) {
    moved_ = now;
  }
  if (undelivered == 0 || now - moved_ >= kReviewInterval) {
    absentees_.line[rank_] = this;
  }
  absentees_.next_look = std::max(absentees_.next_look, soonest);
  wake_first();
}

void Absence::wake_first() {
  if (!absentees_.line.empty()) {
    absentees_.line.begin()->second->wake_by(absentees_.next_look);
  }
}

void Absence::handle_timer(Instant now) {
  if (absentees_.line.empty() || absentees_.line.begin()->second != this) {
    return;
  }
  wake_at(absentees_.next_look = now + kLookInterval);
  if (context_.admission.is_short(*context_.settings)) {
    context_.sessions.shed(now);
  }
}

}  // namespace refract::relay
