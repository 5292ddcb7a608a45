#pragma once

#include <functional>
#include <map>
#include <span>

#include "config/route_groups.hpp"
#include "relay/taps/route_group.hpp"
#include "relay/taps/tenure.hpp"
#include "wire/backplane/sink.hpp"

namespace refract::relay {

// A relay shard's end of the backplane: it seals and opens datagrams, and pings the taps.
class Port {
 public:
  // Asked for each tap whenever the taps are set.
  using KeyOf = std::function<backplane::PairKey(uint16_t tap)>;

  // `shards` counts those of our own relay.
  Port(const backplane::Identity& self, KeyOf key_of, backplane::Sink& sink, unsigned shards = 1)
      : self_(self), key_of_(std::move(key_of)), sink_(sink), last_shard_(shards - 1) {}

  // `shards` counts the whole fleet's.
  void set_taps(std::vector<RouteGroup::Member> taps, size_t shards = 1);
  [[nodiscard]] RouteGroup& group() { return group_; }
  [[nodiscard]] const backplane::Identity& self() const { return self_; }
  // For an urgent datagram to a node that is no tap.
  [[nodiscard]] backplane::Sink& urgent_sink() {
    sink_.hold_until(backplane::kAtOnce);
    sink_.join_up_to(0);
    return sink_;
  }
  [[nodiscard]] Tap* find(uint16_t id) { return group_.find(id); }

  // For how long our clock has stood still in all, as that of a paused virtual machine does.
  [[nodiscard]] Duration time_lost() const { return time_lost_; }
  // Counts the signs that any clock has. Times from before one and after it cannot be compared.
  [[nodiscard]] uint32_t clock_steps() const { return clock_steps_; }
  // A tap that has started empty tells two flows on the same ports apart by their ages, and its new
  // clock cannot show that ours has stood still. So it waits, briefly, for another tap's pong.
  [[nodiscard]] bool can_tell_ages(const Tap& tap, Instant now) const;

  void set_relays(const config::Fleet& fleet) { relays_ = relays_digest(fleet); }
  void set_edition(uint32_t edition) { edition_ = edition; }
  void note_unlisted_relay() { tenure_.note_unlisted_relay(); }

  // No tap is lossy until further pings are lost.
  void overlook_losses();
  // Call every kPingInterval.
  void ping_due(uint32_t load, bool accepting, Instant now);
  void ping(Tap& tap, Instant now, Instant due = backplane::kAtOnce);
  [[nodiscard]] Duration turn() const { return turn_; }
  // The gauge of the flows that we claim or own at a gate. It outlasts the tap's listing.
  size_t& claims_at(uint16_t gate) { return claims_[gate]; }
  // How long packets wait on the backplane, as a mean over those flows, or else over the taps.
  [[nodiscard]] Duration queue(Instant now);

  template <typename Body>
  void send(Tap& tap, const Body& body, Instant now) {
    send(tap, Body::kKind, 0, backplane::bytes_of(body), now);
  }
  void send(Tap& tap, backplane::Kind kind, uint32_t number, ByteView body, Instant now);
  // The gate drops it if it comes late.
  void send_stray(Tap& gate, ByteView packet, Instant now);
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

  // Packets that were built before a stall get the timestamps that a kernel would give them now.
  void redate_overdue(Instant now);

  // Nothing, unless the datagram is authentic, fresh and from a listed tap. A Pong, a PingRequest
  // or a Measured has already had its effect when it is returned.
  std::optional<backplane::Message> open(ByteView datagram, Instant now);

 private:
  void send_padded(Tap& tap, backplane::Kind kind, ByteView body, size_t size, Instant now);
  void sound(Tap& tap, Instant now);
  void sound_full_link(Instant now);
  void try_link(Tap& tap, bool is_gate, Instant now);
  void measure_room(Tap& tap, Instant now);
  bool accept_pong(Tap& tap, const backplane::Message& message, Instant now);
  void read_clock(Tap& tap, TapClock::Ways ping, bool restarted, Instant now);
  void answer_ping_request(const backplane::Message& message, Instant now);

  backplane::Identity self_;
  KeyOf key_of_;
  backplane::Sink& sink_;
  uint8_t last_shard_;
  RouteGroup group_;
  std::map<uint16_t, size_t> claims_;
  Instant next_sounding_;
  // When an Emit was last built or dated anew. One that is built late bears that time, not its due.
  Instant dated_at_;
  Duration turn_ = backplane::kPingInterval;
  uint16_t relays_ = 0;
  uint32_t edition_ = 0;
  Tenure tenure_;
  Duration time_lost_{};
  uint32_t clock_steps_ = 0;
  // The taps that wait so, and since when.
  std::map<uint16_t, Instant> unchecked_;
  uint32_t load_ = 0;
  bool accepting_ = false;
};

// The flow of a carried packet, by the side of the link that its kind says it came from.
std::optional<FlowKey> flow_of(const backplane::Message& message);

}  // namespace refract::relay
