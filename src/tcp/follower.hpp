#pragma once

#include <optional>
#include <vector>

#include "tcp/distance.hpp"
#include "tcp/reassembler.hpp"
#include "tcp/segment.hpp"
#include "wire/time.hpp"

namespace refract::tcp {

// A segment without its bytes, and when it passed a tap.
struct Sighting {
  Header header;
  uint32_t length = 0;
  Instant at;
  // How much of `at` is a played queue's: see Trace::add_jitter().
  Duration queued{};

  [[nodiscard]] Seq end() const {
    return header.seq + length + header.has(kSyn) + header.has(kFin);
  }
  // Whether a card that merges segments can append `next` to this one.
  [[nodiscard]] bool can_take(const Sighting& next) const {
    return header.flags == kAck && (next.header.flags & ~(kPsh | kFin)) == kAck &&
           next.length > 0 && next.length <= length && next.header.seq == end() &&
           next.header.ack == header.ack && next.header.timestamps == header.timestamps &&
           next.header.sack == header.sack && next.header.traffic_class == header.traffic_class;
  }
};

// What no packet tells exactly about a decoy's clocks, and a successor must not settle anew.
struct ClockPhase {
  // Far more than a packet's time can be off by.
  static constexpr uint32_t kStamps = 4;

  // A time at which the timestamp became a multiple of kStamps.
  Instant turn;
  // Secret. It settles where in its cycles the timer wheel stands.
  uint64_t seed = 0;
};

// What was seen of one connection. Each direction is in order of time and starts with its SYN.
struct Trace {
  Endpoint client;
  Endpoint decoy;
  std::vector<Sighting> from_client;
  std::vector<Sighting> from_decoy;
  std::optional<ClockPhase> phase;
  // What the decoy is known to keep to, whatever the SYNs offer.
  uint16_t most_mss = UINT16_MAX;
  // Other flows have shown that the decoy does as MtuSearch.
  bool probes_mtu = false;
  // From the bare ACK that ended the handshake, which is not among the sightings, to the hello.
  Duration hello_wait{};

  void add(const Segment& segment, Instant at);
  // Whether its data may die on the way to the decoy, though the SYN did not.
  [[nodiscard]] bool may_expire(const Sighting& clients) const;
  // Gives each of the client's segments the jitter and the queue of its way to the decoy: the same
  // for one seed. The queues of `distance` move on to the last segment.
  void add_jitter(Distance& distance, uint64_t seed);
};

// Listens to a connection between a client and the real decoy, until a Connection takes it over.
class Follower {
 public:
  static constexpr size_t kMaxSegments = 128;  // each way
  static constexpr int64_t kMaxBytes = 65536;  // each way

  // Times, here and below, are when the segment passed its tap, on the caller's clock.
  Follower(const Segment& syn, Instant syn_at, const Segment& syn_ack, Instant syn_ack_at);

  // Takes the segments of both directions in any order. Duplicates do no harm.
  void handle_segment(const Segment& segment, Instant at);
  // An error on its way to the decoy.
  void handle_packet_too_big(const PacketTooBig& report);

  // Each direction's bytes, from the first up to the first that is missing.
  [[nodiscard]] ByteView client_bytes() const { return client_.bytes; }
  [[nodiscard]] ByteView decoy_bytes() const { return decoy_.bytes; }

  // Whether we mimic the TCP that the handshake has agreed on.
  [[nodiscard]] bool knows_terms() const;
  // False once either end has closed or reset, a bound is passed, or the client has sent what
  // Linux would drop.
  [[nodiscard]] bool is_orderly() const;
  // Both of these hold, no byte that the decoy has sent or acknowledged is missing, and no segment
  // is dated before its cause.
  [[nodiscard]] bool can_take_over() const;

  // The MSS of the decoy's full segments. It drops if the path turns out to be narrower.
  struct ShownMss {
    uint16_t first = 0;
    uint16_t last = 0;
  };
  // Nothing unless the decoy has cut a write into segments.
  [[nodiscard]] std::optional<ShownMss> shown_mss() const;
  void limit_mss(uint16_t most) { trace_.most_mss = std::min(trace_.most_mss, most); }
  void set_hello_wait(Duration wait) { trace_.hello_wait = wait; }
  void expect_mtu_probing() { trace_.probes_mtu = true; }

  // Before a takeover, so that the trace and the Connection agree on when the server got a segment.
  void add_jitter(Distance& distance, uint64_t seed) { trace_.add_jitter(distance, seed); }

  // Draws the phase that the Connection's clock will have, with its turn close to `near`.
  Instant settle_clock(const Distance& distance, uint64_t seed, Instant near);

  [[nodiscard]] const Trace& trace() const { return trace_; }

 private:
  friend class Connection;

  struct Stream {
    Reassembler reassembler;
    Bytes bytes;
  };

  [[nodiscard]] Seq decoy_sent() const {
    return trace_.from_decoy.front().header.seq + 1 + decoy_.bytes.size();
  }
  [[nodiscard]] bool client_is_sound() const;

  Trace trace_;
  Stream client_;
  Stream decoy_;
  bool spoiled_ = false;
};

}  // namespace refract::tcp
