#pragma once

#include "relay/taps/length_trial.hpp"
#include "relay/taps/loss_meter.hpp"
#include "relay/taps/membership.hpp"
#include "relay/taps/ping_schedule.hpp"
#include "relay/taps/queue_meter.hpp"
#include "relay/taps/standing_queue.hpp"
#include "relay/taps/tap_clock.hpp"
#include "wire/backplane/sink.hpp"

namespace refract::relay {

// How well a tap answers a shard, from best to worst.
enum class Standing : uint8_t {
  kPrompt,
  kNarrow,  // Only short datagrams pass.
  kLate,    // Too slow for a watch.
  kSilent,
  kNew,  // Membership::is_new
};

// A shard's connection to one tap, which Port keeps. What follows from it is RouteGroup's to say.
struct Tap : Membership {
  // Four pings in the last few hundred.
  static constexpr double kLeastLoss = 0.006;

  uint16_t id = 0;
  // Where we send, since when. It is one of the two below.
  Endpoint endpoint;
  Instant switched = Instant::min();
  Endpoint listed_endpoint;
  Endpoint answered_at;
  // channel.boot changes when the tap has started empty, and is 0 until it has been heard.
  backplane::Channel channel;
  PingSchedule pings;
  LossMeter losses;
  QueueMeter packets;
  // The legs of a watch: the tag's way through the tap's daemon to us, our way there, and back.
  StandingQueue tags;
  StandingQueue way_there;
  StandingQueue way_back;
  LengthTrial long_datagrams;
  // Tried only while those fail.
  LengthTrial full_segments;
  TapClock clock;
  // When its last pong was sent, on its own clock.
  Instant ponged_at;
  // How many in a row have waited on their way.
  unsigned late_pongs = 0;
  // Its last reading.
  Duration round_trip{};
  Duration clock_ahead{};
  // Port::time_lost() as of that reading.
  Duration time_lost{};
  // No ping may overtake one that is held, whose pong would then look stale.
  Instant ping_leaves = backplane::kAtOnce;
  // The longest datagram that reached the tap in the round of Measures that began at `tried`, and
  // in the round before.
  size_t room = 0;
  size_t room_before = 0;
  Instant tried = Instant::min();
  backplane::PairKey key;

  [[nodiscard]] Standing standing(Instant now) const;
  [[nodiscard]] bool is_live(Instant now) const { return standing(now) < Standing::kSilent; }
  // Whether datagrams should travel twice. A single lost one spoils a handoff, or skips an IP ID.
  [[nodiscard]] bool is_lossy() const;
  // Or was, when the tap last heard.
  [[nodiscard]] bool may_be_lossy() const;
  // Its last few pongs have all waited. One that has met a stall is no sign of a queue.
  [[nodiscard]] bool is_congested() const { return late_pongs >= 4; }
  // When urgent messages last stood in a queue.
  [[nodiscard]] Instant queued_at() const {
    return std::max({tags.stood_at(), way_there.stood_at(), way_back.stood_at()});
  }
  [[nodiscard]] Instant to_local(Instant tap_time) const { return tap_time - clock_ahead; }
  [[nodiscard]] bool is_in_future(Instant tap_time, Instant now) const {
    return to_local(tap_time) > now + TapClock::kMostDrifted;
  }
  // When a packet passed the tap, at the latest. While no pong comes, its clock may drift or stand
  // still unseen, and an answer must never be sooner than the decoy's.
  [[nodiscard]] Instant passed_at(Instant tap_time, Instant now) const {
    return pings.lacks_pongs(now) ? now : std::min(to_local(tap_time), now);
  }
};

}  // namespace refract::relay
