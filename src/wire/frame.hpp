#pragma once

// Finds the flow and the TCP header in a frame, in XDP and everywhere else. It judges nothing: what
// it cannot follow is simply not a flow's packet.

#include <optional>

#include "wire/flow.hpp"
#include "wire/raw.hpp"

namespace refract {

// Whose side of the link a packet comes from.
enum class Side : uint8_t { kClient, kDecoy };

// The start of a frame or of an IP packet. Headers must lie within `kSize` bytes; the slack behind
// them lets a parser read a header first and check its bounds once.
struct alignas(8) Head {
  static constexpr uint32_t kSize = 192;

  ByteArray<kSize + 128> bytes{};
  uint32_t size = 0;  // of the whole frame

  static Head of(ByteView frame);
};

// What was found. Offsets count from the start of the Head.
struct Layout {
  static constexpr uint8_t kFin = 0x01;
  static constexpr uint8_t kSyn = 0x02;
  static constexpr uint8_t kRst = 0x04;
  static constexpr uint8_t kPsh = 0x08;
  static constexpr uint8_t kAck = 0x10;

  FlowId flow;  // without its client_isn
  uint32_t ip = 0;
  uint32_t transport = 0;
  uint32_t payload = 0;
  uint32_t end = 0;  // of the IP packet, before any Ethernet padding
  uint32_t seq = 0;
  uint32_t ack = 0;
  uint32_t ip_id = 0;  // IPv6 has one only in a fragment
  uint8_t flags = 0;
  uint8_t protocol = 0;
  // An ICMP error from the client's side about a packet of the decoy. It has no TCP fields.
  bool is_icmp = false;
  // Set even if the packet was not located. Only its addresses and its extent are then known.
  bool is_fragment = false;
  bool is_later_fragment = false;
  bool has_extensions = false;

  void forget_kind() { is_icmp = is_fragment = is_later_fragment = has_extensions = false; }

  [[nodiscard]] bool has(uint8_t any_of) const { return (flags & any_of) != 0; }
  [[nodiscard]] uint32_t payload_size() const { return end - payload; }
  [[nodiscard]] uint32_t seq_end() const { return seq + payload_size() + has(kSyn) + has(kFin); }
};

namespace frame {

inline constexpr uint32_t kEthernetSize = 14;
inline constexpr uint32_t kIpv4Size = 20;
inline constexpr uint32_t kIpv6Size = 40;
inline constexpr uint32_t kTcpSize = 20;
inline constexpr uint16_t kIpv4Type = 0x0800;
inline constexpr uint16_t kIpv6Type = 0x86dd;
inline constexpr uint16_t kMplsType = 0x8847;
inline constexpr uint8_t kIcmp = 1;
inline constexpr uint8_t kTcp = 6;
inline constexpr uint8_t kUdp = 17;
inline constexpr uint8_t kFragment = 44;
inline constexpr uint8_t kIcmpv6 = 58;
inline constexpr uint8_t kNoProtocol = 59;
inline constexpr uint32_t kIcmpSize = 8;

inline bool is_vlan(uint16_t type) { return type == 0x8100 || type == 0x88a8 || type == 0x9100; }

// IPv6's hop-by-hop options, routing header and destination options, which share one layout.
inline bool is_extension(uint8_t type) { return type == 0 || type == 43 || type == 60; }
inline bool is_in_chain(uint8_t type) { return is_extension(type) || type == kFragment; }

// Whether an ICMP message of this type quotes the packet that drew it.
inline bool is_error(uint8_t protocol, uint8_t type) {
  constexpr uint32_t kTypes = 1 << 3 | 1 << 4 | 1 << 5 | 1 << 11 | 1 << 12;  // RFC 792
  return protocol == kIcmp ? type <= 12 && (kTypes >> type & 1) != 0
                           : protocol == kIcmpv6 && type < 128;
}

// An offset past the head reads its slack, and the caller's bound check then fails.
inline const uint8_t* at(const Head& head, uint32_t offset) {
  return head.bytes.data() + (raw::opaque(uint64_t{offset}) & 0xff);
}

// The offset of the IP header behind up to four VLAN tags and MPLS labels in all, or 0.
inline uint32_t find_ip(const Head& head) {
  uint16_t type = raw::load_be16(&head.bytes[12]);
#pragma GCC unroll 5
  for (uint32_t offset = kEthernetSize; offset <= kEthernetSize + 16; offset += 4) {
    const uint8_t* next = &head.bytes[offset];
    if (type == kIpv4Type || type == kIpv6Type) {
      return next[0] >> 4 == (type == kIpv4Type ? 4 : 6) ? offset : 0;
    }
    if (is_vlan(type)) {
      type = raw::load_be16(next + 2);
    } else if (type != kMplsType) {
      return 0;
    } else if ((next[2] & 1) != 0) {
      // MPLS does not name what its last label carries.
      type = next[4] >> 4 == 4 ? kIpv4Type : kIpv6Type;
    }
  }
  return 0;
}

inline void store_ipv4(Endpoint& to, const uint8_t* address) {
  raw::store(&to.address.bytes[0], uint64_t{0});
  raw::store(&to.address.bytes[8], uint64_t{raw::load<uint32_t>(address)} << 32 | 0xffff0000);
}

// Both read the header at `offset`, and fail on any fragment but the first.
inline bool read_ipv4(const Head& head, uint32_t offset, Endpoint& from, Endpoint& to,
                      Layout& layout) {
  const uint8_t* ip = at(head, offset);
  const uint32_t size = (ip[0] & 0xf) * 4;
  layout.protocol = ip[9];
  layout.transport = offset + size;
  layout.end = offset + raw::load_be16(ip + 2);
  store_ipv4(from, ip + 12);
  store_ipv4(to, ip + 16);
  layout.ip_id = raw::load_be16(ip + 4);
  layout.is_fragment = (raw::load_be16(ip + 6) & 0x3fff) != 0;
  layout.is_later_fragment = (raw::load_be16(ip + 6) & 0x1fff) != 0;
  return size >= kIpv4Size && !layout.is_later_fragment;
}

// Steps over an IPv6 extension or fragment header. False if no header follows it.
inline bool step_over(const uint8_t* header, Layout& layout) {
  const bool is_fragment = layout.protocol == kFragment;
  layout.protocol = header[0];
  if (!is_fragment) {
    layout.has_extensions = true;
    layout.transport += 8 + 8 * header[1];
    return true;
  }
  layout.transport += 8;
  layout.ip_id = raw::load_be32(header + 4);
  layout.is_fragment = true;
  layout.is_later_fragment = raw::load_be16(header + 2) >> 3 != 0;
  return !layout.is_later_fragment;
}

inline bool read_ipv6(const Head& head, uint32_t offset, Endpoint& from, Endpoint& to,
                      Layout& layout) {
  const uint8_t* ip = at(head, offset);
  layout.protocol = ip[6];
  layout.transport = offset + kIpv6Size;
  layout.end = layout.transport + raw::load_be16(ip + 4);
  raw::copy<16>(&from.address, ip + 8);
  raw::copy<16>(&to.address, ip + 24);
  for (int extensions = 0; extensions < 4 && is_in_chain(layout.protocol); ++extensions) {
    if (!step_over(at(head, layout.transport), layout)) {
      return false;
    }
  }
  return true;
}

// Whether a socket that counts its IP IDs sent this one shortly before `latest`.
inline bool is_overtaken(uint16_t ip_id, uint16_t latest) {
  constexpr uint16_t kMostOvertaken = 64;
  return static_cast<uint16_t>(latest - ip_id - 1) < kMostOvertaken;
}

inline uint8_t ttl_of(const Head& head, const Layout& layout) {
  const uint8_t* ip = at(head, layout.ip);
  return ip[0] >> 4 == 4 ? ip[8] : ip[7];
}

inline bool read_ip(const Head& head, uint32_t offset, Endpoint& from, Endpoint& to,
                    Layout& layout) {
  const uint8_t version = *at(head, offset) >> 4;
  const bool read = version == 4 ? read_ipv4(head, offset, from, to, layout)
                                 : version == 6 && read_ipv6(head, offset, from, to, layout);
  return read && layout.transport + 8 <= std::min(head.size, Head::kSize);
}

inline void read_ports(const uint8_t* tcp, Endpoint& from, Endpoint& to) {
  from.port = raw::load_be16(tcp);
  to.port = raw::load_be16(tcp + 2);
}

inline void read_tcp_fields(const uint8_t* tcp, Endpoint& from, Endpoint& to, Layout& layout) {
  read_ports(tcp, from, to);
  layout.seq = raw::load_be32(tcp + 4);
  layout.ack = raw::load_be32(tcp + 8);
  layout.flags = tcp[13];
  layout.payload = layout.transport + (tcp[12] >> 4) * 4;
}

inline bool read_tcp(const Head& head, Endpoint& from, Endpoint& to, Layout& layout) {
  read_tcp_fields(at(head, layout.transport), from, to, layout);
  return layout.payload >= layout.transport + kTcpSize &&
         layout.payload <= std::min(layout.end, Head::kSize);
}

inline bool read_icmp_error(const Head& head, Layout& layout) {
  const uint8_t type = *at(head, layout.transport);
  const uint32_t end = layout.end;
  FlowKey& key = layout.flow.key;
  if (!is_error(layout.protocol, type) ||
      !read_ip(head, layout.transport + kIcmpSize, key.decoy, key.client, layout)) {
    return false;
  }
  read_ports(at(head, layout.transport), key.decoy, key.client);
  layout.is_icmp = true;
  layout.flags = 0;
  layout.payload = layout.end = end;
  return layout.protocol == kTcp && layout.transport + 8 <= end;
}

}  // namespace frame

// Fills `layout` from the IP packet at `offset`, if it belongs to a TCP connection. A client's
// fragment does not, until it has been joined with the others.
inline bool locate_packet(const Head& head, uint32_t offset, Side side, Layout& layout) {
  FlowKey& key = layout.flow.key;
  Endpoint& from = side == Side::kClient ? key.client : key.decoy;
  Endpoint& to = side == Side::kClient ? key.decoy : key.client;
  layout.ip = offset;
  layout.forget_kind();
  if (!frame::read_ip(head, offset, from, to, layout) || layout.end > head.size ||
      (layout.is_fragment && side == Side::kClient)) {
    return false;
  }
  return layout.protocol == frame::kTcp
             ? frame::read_tcp(head, from, to, layout)
             : side == Side::kClient && frame::read_icmp_error(head, layout);
}

inline bool locate_frame(const Head& head, Side side, Layout& layout) {
  const uint32_t offset = frame::find_ip(head);
  layout.forget_kind();
  layout.protocol = frame::kNoProtocol;
  return offset != 0 && locate_packet(head, offset, side, layout);
}

std::optional<FlowKey> flow_of_packet(ByteView packet, Side side);

}  // namespace refract
