#pragma once

#include <optional>

#include "tcp/seq.hpp"
#include "wire/address.hpp"
#include "wire/bytes.hpp"

namespace refract::tcp {

inline constexpr uint8_t kFin = 0x01;
inline constexpr uint8_t kSyn = 0x02;
inline constexpr uint8_t kRst = 0x04;
inline constexpr uint8_t kPsh = 0x08;
inline constexpr uint8_t kAck = 0x10;
inline constexpr uint8_t kUrg = 0x20;
inline constexpr uint8_t kEce = 0x40;
inline constexpr uint8_t kCwr = 0x80;

// The two low bits of the traffic class (RFC 3168 section 5).
inline constexpr uint8_t kEcnBits = 0x03;
inline constexpr uint8_t kEcnCapable = 0x02;
inline constexpr uint8_t kCongestionMark = 0x03;

struct Timestamps {
  uint32_t value = 0;
  uint32_t echo = 0;

  bool operator==(const Timestamps&) const = default;
};

struct SackBlocks {
  std::array<SeqRange, 4> blocks{};
  uint8_t count = 0;

  [[nodiscard]] std::span<const SeqRange> view() const { return {blocks.data(), count}; }
  bool operator==(const SackBlocks& other) const {
    return std::ranges::equal(view(), other.view());
  }
};

// The fields of the IP and TCP headers that are not addresses or lengths.
struct Header {
  Seq seq;
  Seq ack;
  uint8_t flags = 0;
  uint16_t window = 0;
  uint16_t urgent = 0;

  std::optional<Timestamps> timestamps;
  SackBlocks sack;
  std::optional<uint16_t> mss;
  std::optional<uint8_t> window_scale;
  bool sack_permitted = false;

  uint8_t ttl = 64;
  uint8_t traffic_class = 0;
  bool dont_fragment = true;  // IPv4 only
  uint16_t ip_id = 0;         // IPv4 only
  uint32_t flow_label = 0;    // IPv6 only

  [[nodiscard]] bool has(uint8_t any_of) const { return (flags & any_of) != 0; }
  bool operator==(const Header&) const = default;
};

// A TCP segment in an IPv4 or IPv6 packet. The payload is borrowed.
struct Segment : Header {
  Endpoint source;
  Endpoint destination;
  ByteView payload;

  // Past the last sequence number that the segment takes up. SYN and FIN take one each.
  [[nodiscard]] Seq end() const { return seq + payload.size() + has(kSyn) + has(kFin); }
};

// What IP and TCP headers without options add to an MSS.
constexpr int bare_header_size(bool ipv4) { return ipv4 ? 40 : 60; }

// The MSS under which a segment with so many bytes is full.
uint16_t mss_filled_by(const Header& header, size_t length);

// A capture taken on the sender has checksums that its network card had yet to fill in.
enum class Checksums : uint8_t { kVerify, kIgnore };

// `packet` starts at the IP header. Fails on whatever Linux would drop before it finds the socket.
std::optional<Segment> parse_segment(ByteView packet, Checksums checksums = Checksums::kVerify);

// By a glance, which checks neither options nor checksums.
bool is_bare_ack(ByteView packet);

size_t packet_size(const Segment& segment);

// Completes an IP packet of packet_size(segment) bytes whose payload is already in place at its
// end. Options are in Linux's order.
void write_headers(const Segment& segment, MutableBytes packet);
Bytes to_packet(const Segment& segment);

// ICMP's "fragmentation needed" or ICMPv6's "packet too big", and the segment that it quotes.
struct PacketTooBig {
  // Below this Linux stops shrinking, and lets routers fragment.
  static constexpr uint32_t kLeastIpv4 = 552;

  uint32_t mtu = 0;
  Seq seq;

  // Nothing if Linux ignores such an MTU.
  [[nodiscard]] std::optional<uint16_t> mss(bool ipv4) const;
};

std::optional<PacketTooBig> parse_packet_too_big(ByteView packet);

}  // namespace refract::tcp
