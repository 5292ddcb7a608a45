#include "client/tunnels/session.hpp"

#include "wire/invariant.hpp"

namespace refract::client {
namespace {

// For this long a new tunnel is in haste, since its first streams have waited already.
constexpr Duration kHaste = 1400ms;
// A late relay catches up within seconds, unless its clients' tries keep it late.
constexpr Duration kLongestCrowding = 10s;
// Relays keep a tunnel without flows for longer than this.
constexpr Duration kLongestIdle = 120s;

}  // namespace

Session::Session(const tunnel::Greeting& heard, const tunnel::Secret& secret, Instant now)
    : greeting(heard),
      tunnel(std::make_shared<tunnel::Tunnel>(tunnel::Role::kClient, secret, kLimits)),
      times_{.greeted = now, .last_in_use = now} {}

void Session::note_stream(Instant now) {
  invariant(takes_streams(), "only a live and open tunnel gets new streams");
  if (streams.empty()) {
    times_.in_use_since = now;
  }
}

void Session::note_use(Instant now) {
  if (!tunnel->settled()) {
    times_.last_in_use = now;
  }
}

void Session::note_progress(Instant now) {
  if (times_.first_asked <= last_heard()) {
    times_.first_asked = times_.last_flow;
  }
  const uint64_t sent = tunnel->counters().sent + tunnel->counters().resent;
  const bool moved = std::exchange(sent_, sent) != sent;
  times_.unsettled_since =
      moved || tunnel->settled() || !streams.empty() || !tunnel->has_more_to_tell()
          ? kNever
          : std::min(times_.unsettled_since, now);
  times_.stuck_since =
      moved || tunnel->unsent() == 0 || seems_dead() ? kNever : std::min(times_.stuck_since, now);
}

// Successors take all of a relay's flows at once, though a quiet one may show it much later.
bool Session::note_filler(Instant started, Instant now) {
  if (started < times_.deposed) {
    return false;
  }
  times_.deposed = now;
  return true;
}

void Session::note_haste(Instant now) { times_.hurries_until = now + kHaste; }

// A tunnel that was not needed has been dropped by then, and only its flow still hears that.
void Session::confirm_greeting() {
  if (const auto old = replaces_.lock(); old && tunnel->last_heard() >= times_.greeted) {
    old->state.hear_gone();
    replaces_.reset();
  }
}

// A relay can speak only in a flow, so the client's own pause is no silence of the relay's.
Instant Session::silent_since() const {
  const Instant heard = last_heard();
  const Instant asked = times_.first_asked > heard ? times_.first_asked : kNever;
  return std::max(std::min(asked, heard + kLongestDeafness), times_.in_use_since);
}

bool Session::may_be_only_crowded(Instant now) const {
  return seat.is_rationed() && state.was_refused() &&
         state.doubted_since() > now - kLongestCrowding;
}

bool Session::is_in_outage(Instant now) const {
  return !tunnel->settled() && silent_since() < now - kLongestStall;
}

// Giving a tunnel up loses bytes that its relay has acknowledged. Unless a relay says that it is
// gone, a crash cannot be told from a fault on the way, and only time decides.
bool Session::has_timed_out(Instant now) const {
  if (tunnel->settled()) {
    return state.doubted_since() < now - kLongestStall || last_heard() < now - kLongestIdle;
  }
  const Instant since = std::min(silent_since(), times_.unsettled_since);
  return since < now - (tunnel->has_confirmed_stream() ? kHorizon : kLongestStall);
}

}  // namespace refract::client
