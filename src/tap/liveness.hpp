#pragma once

#include <map>

#include "tap/path/shared.hpp"

namespace refract::tap {

// Tells a relay that is gone from one that is only slow, which keeps its flows for kLongestStall.
// When a relay's pings stop, its kernel is asked for a TCP connection to the relay's control port.
// The kernel accepts for a stalled process and refuses for a dead one; a lost machine says nothing.
// A relay keeps its tunnels until its kernel refuses, however long it is silent.
// The answer is not authenticated, so it counts for nothing while any tap hears the relay itself.
class Liveness {
 public:
  struct Answer {
    uint16_t relay = 0;
    bool is_listening = false;
    Duration round_trip{};
  };

  class Prober {
   public:
    virtual ~Prober() = default;
    // The answer, if any comes, goes to handle_answer after this has returned.
    virtual void probe(uint16_t relay, const Endpoint& control_port) = 0;
  };

  Liveness(Shared& shared, Prober& prober, Instant now)
      : shared_(shared), prober_(prober), next_timer_(now) {}

  // Either may change what Peer::is_live says.
  void handle_timer(Instant now);
  void handle_answer(const Answer& answer, Instant now);
  [[nodiscard]] Instant next_timer() const { return next_timer_; }

 private:
  struct Relay {
    Endpoint control_port;
    // The last word from any of its shards, or from its kernel.
    Instant heard;
    // When its first live shard's patience ends.
    Instant expected = kNever;
    // Since `heard`. Counting probes, not time, keeps a stall of our own from convicting anyone.
    unsigned unanswered = 0;
    // Its kernel has answered since its shards last spoke. Then only a refusal ends the wait early,
    // since a brief outage of the backplane is likelier than the loss of a machine in mid-stall.
    bool is_stalled = false;
    bool has_refused = false;
    // The least of its shards'.
    Duration missed_for{};
    Instant probed;
    // A queue holds up pings and probes alike, but unlike a lost machine it lets the answers
    // through in the end. So the last probe is waited for twice as long as any has lately taken.
    Duration slowest{};
    Instant slowest_at;

    void hear(Instant time);
    [[nodiscard]] Duration slowest_answer(Instant now) const;
  };

  void read_shards(Instant now);
  void follow_stall(uint16_t id, Relay& relay, Instant now);
  void count_silences();
  void give_up(uint16_t relay, Instant now);

  Shared& shared_;
  Prober& prober_;
  std::map<uint16_t, Relay> relays_;
  Instant next_timer_;
  // Shared::shards_heard, when silences were last counted.
  Instant counted_to_;
};

}  // namespace refract::tap
