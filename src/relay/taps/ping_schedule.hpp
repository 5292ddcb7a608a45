#pragma once

// When a shard pings one tap, and when it takes that tap for silent. Only a gate of its flows and
// a tap that owes an answer get a ping at every tick. The others take turns, so an idle shard costs
// one ping a tick however many taps there are.

#include "wire/backplane/messages.hpp"

namespace refract::relay {

class PingSchedule {
 public:
  void note_sent(backplane::Kind kind, Instant now);
  void note_heard(backplane::Kind kind, Instant now);
  void note_pong(Instant echo, bool restarted, bool ready, Instant now);
  // The shard could not hear for `span`, which therefore is no part of the tap's silence.
  void note_deafness(Duration span, Instant now);
  // Returns Ping::patience_ms.
  uint16_t note_ping(bool is_gate, Duration turn, Instant now);

  [[nodiscard]] bool is_due(bool is_gate, Duration turn, uint64_t seed, Instant now) const;
  // So many pings have had no timely answer that more would only load a congested backplane.
  [[nodiscard]] bool has_backed_off() const;
  // Nor has a late one come.
  [[nodiscard]] bool lacks_pongs(Instant now) const;
  // The last pings have had no answer, but the tap may still take us for alive.
  [[nodiscard]] bool has_just_missed(Instant now) const;
  // A request has had no answer for far longer than the last one took.
  [[nodiscard]] bool is_overdue(Instant now) const;
  // How long the last pong took, queues included.
  [[nodiscard]] Duration latency() const { return latency_; }
  [[nodiscard]] Instant last_ping() const { return pinged_; }
  [[nodiscard]] bool ready() const { return ready_; }
  // Only a tap that has been asked something can fall silent.
  [[nodiscard]] Instant live_until() const;

 private:
  bool ready_ = false;
  // The last ping did, and so the tap takes us for silent until the next.
  bool said_unheard_ = false;
  unsigned pongs_ = 0;
  unsigned unanswered_ = 0;
  Instant heard_ = Instant::min();
  // The first request since then.
  Instant asked_ = kNever;
  Instant pinged_ = Instant::min();
  Instant echo_ = Instant::min();
  Duration latency_{};
  Instant emitted_ = Instant::min();
  Instant carried_ = Instant::min();
  // Every ping since then has told the tap to wait for its turn.
  Instant resting_since_ = kNever;
};

}  // namespace refract::relay
