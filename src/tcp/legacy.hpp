#pragma once

#include <optional>
#include <vector>

#include "tcp/follower.hpp"
#include "tcp/habits.hpp"

namespace refract::tcp {

// What the two SYNs settled for the rest of the connection.
struct Terms {
  uint16_t client_mss = 0;
  uint16_t decoy_mss = 0;
  uint8_t client_scale = 0;
  uint8_t decoy_scale = 0;
  bool timestamps = false;
  bool sack = true;
  bool ecn = false;
  bool probes_mtu = false;
  uint8_t ttl = 0;
  uint8_t traffic_class = 0;
  bool dont_fragment = false;
  uint32_t flow_label = 0;

  // As the SYNs passed the taps.
  static Terms offered(const Trace& trace);
  // As the decoy holds them.
  static Terms of(const Trace& trace);

  // Of the decoy's segments, with their options.
  [[nodiscard]] uint16_t mss() const;
  [[nodiscard]] size_t largest_packet(bool ipv4) const { return mss() + bare_header_size(ipv4); }
  bool operator==(const Terms&) const = default;
};

// The part of a will that a successor's TCP needs, beside the decoy's habits and the last headers.
struct Legacy {
  static constexpr size_t kSize = 20;  // as written

  Terms terms;
  // The sequence number of the first of the decoy's bytes.
  Seq first_byte;
  // Between decoy and client.
  std::chrono::microseconds round_trip{};

  static Legacy of(const Follower& follower);
  void write(Writer& writer) const;
  static std::optional<Legacy> read(Reader& reader);

  bool operator==(const Legacy&) const = default;
};

// A dead relay's last segments but for bare ACKs, if they were repeats that started at one number.
// The times are those at which they passed the gate.
struct Repeats {
  SeqRange last;  // empty for keep-alives and window probes
  bool pushes = false;
  unsigned count = 0;
  Instant first_at;
  Instant last_at;
  Duration pause{};  // before the last
};

// What the gate kept of the last packets that it passed in the decoy's name.
struct LastHeaders {
  Seq next_seq;  // past the highest sequence number sent
  Seq ack;
  Timestamps timestamps;
  uint16_t window = 0;  // as on the wire
  uint16_t ip_id = 0;
  bool fin_sent = false;
  Instant at;  // when it passed the gate
  std::optional<ClockPhase> phase;
  // The client's bytes beyond `ack` that were SACKed, the newest last.
  std::vector<SeqRange> sacked;
  std::optional<Repeats> repeats;
  // No timer that was running fires before this, by when the taps have told of the client.
  Instant informed_at;
};

}  // namespace refract::tcp
