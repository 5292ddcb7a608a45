#pragma once

#include <map>
#include <span>

#include "config/route_groups.hpp"
#include "relay/taps/length_trial.hpp"
#include "relay/taps/loss_meter.hpp"
#include "relay/taps/ping_schedule.hpp"
#include "relay/taps/tap_clock.hpp"
#include "relay/taps/tenure.hpp"
#include "wire/backplane/sink.hpp"

namespace refract::relay {

// A relay shard's end of the backplane: it seals and opens datagrams, and keeps track of the taps.
class Port {
 public:
  struct Tap {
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
    LengthTrial long_datagrams;
    TapClock clock;
    // Its last reading.
    Duration round_trip{};
    Duration clock_ahead{};
    uint32_t generation = 0;
    uint16_t roster_part = 0;
    size_t region = 0;
    // Ours, for its region.
    uint16_t roster = 0;
    // It was listed while we ran, and has yet to answer. It will not be ready before it has caught
    // up, so no flow waits for it.
    bool is_newcomer = false;
    // Some of its clients can cross a tap that no watch reaches in time. The shard sets it.
    bool is_refused = false;
    // By its last pong.
    bool has_link = true;
    // It has been silent or without its link for kGateSilence. The shard sets it.
    bool is_away = false;
    // mark(), once the tap has acknowledged all of this shard's flows. The shard sets it.
    uint64_t caught_up = 0;
    // No ping may overtake one that is held, whose pong would then look stale.
    Instant ping_leaves = backplane::kAtOnce;
    // The longest datagram that reached the tap in the round of Measures that began at `tried`, and
    // in the round before.
    size_t room = 0;
    size_t room_before = 0;
    Instant tried = Instant::min();

    [[nodiscard]] uint64_t mark() const { return channel.boot + generation; }
    [[nodiscard]] bool is_live(Instant now) const { return now < pings.live_until(); }
    // Whether datagrams should travel twice. A single lost one spoils a handoff, or skips an IP ID.
    [[nodiscard]] bool is_lossy() const;
    // Or was, when the tap last heard.
    [[nodiscard]] bool may_be_lossy() const;
    [[nodiscard]] Instant to_local(Instant tap_time) const { return tap_time - clock_ahead; }
  };

  struct Listed {
    uint16_t id = 0;
    Endpoint endpoint;
    uint16_t roster_part = 0;
    size_t region = 0;

    static std::vector<Listed> of(std::span<const config::Tap> taps);
  };

  // `shards` counts those of our own relay.
  Port(const backplane::Identity& self, backplane::Sink& sink, unsigned shards = 1)
      : self_(self), sink_(sink), last_shard_(shards - 1) {}

  // Taps that stay keep their state and their place in memory. `shards` counts the whole fleet's.
  void set_taps(std::span<const Listed> taps, size_t shards = 1);
  [[nodiscard]] std::map<uint16_t, Tap>& taps() { return taps_; }
  [[nodiscard]] Tap* find(uint16_t id);
  // Over all regions.
  [[nodiscard]] uint16_t roster() const { return roster_; }

  void note_unlisted_relay() { tenure_.note_unlisted_relay(); }

  // No tap is lossy until further pings are lost.
  void overlook_losses();
  // Call every kPingInterval.
  void ping_due(uint32_t load, bool accepting, Instant now);
  void ping(Tap& tap, Instant now, Instant due = backplane::kAtOnce);
  [[nodiscard]] Duration turn() const { return turn_; }
  // The gauge of the flows that we claim or own at a gate. It outlasts the tap's listing.
  size_t& claims_at(uint16_t gate) { return claims_[gate]; }

  template <typename Body>
  void send(Tap& tap, const Body& body, Instant now) {
    send(tap, Body::kKind, 0, backplane::bytes_of(body), now);
  }
  void send(Tap& tap, backplane::Kind kind, uint32_t number, ByteView body, Instant now);
  // In a datagram of `size` bytes. It is sent once, and the tap owes no answer.
  template <typename Body>
  void send_padded(Tap& tap, const Body& body, size_t size, Instant now) {
    send_padded(tap, Body::kKind, backplane::bytes_of(body), size, now);
  }

  // For a body written in place: fill the room, and seal it before anything else is sent.
  MutableBytes prepare(const Tap& tap, size_t body_size, Instant due = backplane::kAtOnce) {
    sink_.hold_until(due);
    // The two copies of a message must not be lost together.
    sink_.join_up_to(tap.is_lossy() ? 0 : std::max(tap.room, tap.room_before));
    return sink_.datagram(tap.endpoint, backplane::kHeaderSize + body_size)
        .subspan(backplane::kHeaderSize);
  }
  void seal(Tap& tap, backplane::Kind kind, uint32_t number, MutableBytes body, Instant now);

  // Nothing, unless the datagram is authentic, fresh and from a listed tap. A Pong, a PingRequest
  // or a Measured has already had its effect when it is returned.
  std::optional<backplane::Message> open(ByteView datagram, Instant now);

 private:
  void send_padded(Tap& tap, backplane::Kind kind, ByteView body, size_t size, Instant now);
  void review_roster();
  void measure_room(Tap& tap, Instant now);
  bool accept_pong(Tap& tap, const backplane::Message& message, Instant now);
  void answer_ping_request(const backplane::Message& message, Instant now);

  backplane::Identity self_;
  backplane::Sink& sink_;
  uint8_t last_shard_;
  std::map<uint16_t, Tap> taps_;
  std::map<uint16_t, size_t> claims_;
  Duration turn_ = backplane::kPingInterval;
  uint16_t roster_ = 0;
  Tenure tenure_;
  uint32_t load_ = 0;
  bool accepting_ = false;
};

// The flow of a carried packet, by the side of the link that its kind says it came from.
std::optional<FlowKey> flow_of(const backplane::Message& message);

}  // namespace refract::relay
