#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace checker {

// Calendar time in nanoseconds. The whole lab is on one machine, so it has one clock.
using Time = int64_t;
inline constexpr Time kSecond = 1'000'000'000;

inline constexpr uint8_t kFin = 1;
inline constexpr uint8_t kSyn = 2;
inline constexpr uint8_t kRst = 4;
inline constexpr uint8_t kAck = 16;

struct Endpoint {
  std::string address;  // 4 or 16 bytes
  uint16_t port = 0;

  [[nodiscard]] std::string address_text() const;
  auto operator<=>(const Endpoint&) const = default;
};

// A TCP packet. Its payload points into the captured bytes.
struct Packet {
  Time time = 0;
  Endpoint source;
  Endpoint destination;
  uint64_t digest = 0;  // of every byte, from the IP header on
  bool marked = false;  // its frame came all the way from the decoy
  uint8_t ttl = 0;
  uint8_t traffic_class = 0;  // without ECN
  bool may_fragment = false;
  std::optional<uint16_t> ip_id;
  uint32_t flow_label = 0;
  uint32_t seq = 0;
  uint32_t ack = 0;
  uint8_t flags = 0;
  uint16_t window = 0;
  uint8_t window_scale = 0;  // of a SYN
  std::optional<uint32_t> timestamp;
  std::string_view payload;

  [[nodiscard]] bool has(uint8_t flag) const { return (flags & flag) != 0; }
  // The sequence numbers that it takes up.
  [[nodiscard]] int64_t length() const { return std::ssize(payload) + (has(kSyn | kFin) ? 1 : 0); }
};

// Between numbers that wrap.
inline int64_t distance(uint32_t from, uint32_t to) { return static_cast<int32_t>(to - from); }

// The digest is that of the packet as it will be behind the routers.
std::optional<Packet> parse_ip(Time time, std::string_view bytes, unsigned routers_ahead = 0);

}  // namespace checker
