#pragma once

// The frames that a tap makes itself: resets, and datagrams for the backplane.

#include "tap/path/tables.hpp"
#include "wire/ipv4.hpp"

namespace refract::tap {

// Ethernet, IPv4 and UDP.
inline constexpr uint32_t kIpOffset = frame::kEthernetSize;
inline constexpr uint32_t kUdpOffset = kIpOffset + frame::kIpv4Size;
inline constexpr uint32_t kOuterSize = kUdpOffset + 8;
inline constexpr uint32_t kBodyOffset = kOuterSize + backplane::kHeaderSize;

// Writes 12 bytes: the Ethernet addresses of an answer to `frame`.
inline void reverse_ethernet(uint8_t* to, const uint8_t* frame) {
#pragma GCC unroll 3
  for (size_t i = 0; i < 6; i += 2) {
    raw::store(to + i, raw::load<uint16_t>(frame + 6 + i));
    raw::store(to + 6 + i, raw::load<uint16_t>(frame + i));
  }
}

// The IP ID or flow label of a tap's RST at that number, on the flow in scratch. A censor sees no
// such RST, and so cannot make one that passes for it.
inline uint16_t reset_mark(const Host& host, uint32_t seq) {
  FlowKey key;
  raw::copy<32>(&key, &host.scratch.layout.flow.key);
  raw::store(&key.decoy.address.bytes[14], seq);
  return 1 + Hash::of(key, host.shared.reset_seed).among(UINT16_MAX);
}

// Turns a packet into the one RST that its sender is sure to take (RFC 5961 section 3).
inline bool turn_into_reset(Host& host, const Endpoint& from, const Endpoint& to, uint8_t ttl) {
  const Layout& layout = host.scratch.layout;
  const bool v4 = *frame::at(host.scratch.head, layout.ip) >> 4 == 4;
  raw::clear(host.scratch.outer);
  uint8_t* ip = host.scratch.outer.data();
  uint8_t* tcp = ip + (v4 ? frame::kIpv4Size : frame::kIpv6Size);
  uint64_t sum = uint64_t{frame::kTcp + frame::kTcpSize} << 8;
  const uint16_t mark = reset_mark(host, layout.ack);
  if (v4) {
    raw::store_be16(ip + 4, mark);
    write_ipv4(ip, frame::kTcp, frame::kIpv4Size + frame::kTcpSize,
               raw::load<uint32_t>(&from.address.bytes[12]),
               raw::load<uint32_t>(&to.address.bytes[12]), ttl);
    sum += sum_of<8>(ip + 12);
  } else {
    raw::store_be32(ip, 6U << 28 | mark);
    raw::store_be32(ip + 4, frame::kTcpSize << 16 | frame::kTcp << 8 | ttl);
    raw::copy<16>(ip + 8, &from.address);
    raw::copy<16>(ip + 24, &to.address);
    sum += sum_of<32>(ip + 8);
  }
  raw::store_be16(tcp, from.port);
  raw::store_be16(tcp + 2, to.port);
  raw::store_be32(tcp + 4, layout.ack);
  raw::store_be16(tcp + 12, frame::kTcpSize / 4 << 12 | Layout::kRst);
  store_checksum(tcp + 16, sum + sum_of<frame::kTcpSize>(tcp));

  const uint32_t size = (v4 ? frame::kIpv4Size : frame::kIpv6Size) + frame::kTcpSize;
  uint8_t* addresses = host.scratch.reply.data();
  reverse_ethernet(addresses, host.scratch.head.bytes.data());
  return host.store<12>(0, addresses, 12) && host.store<64>(layout.ip, ip, size) &&
         host.cut_to(layout.ip + size);
}

// Linux gathers datagrams into one delivery only if they have a checksum. So an urgent one, which
// must not wait for others, has none.
inline void store_udp_checksum(Host& host, uint8_t* udp, const BodyRoom& body) {
  using namespace backplane;
  const Header& header = host.scratch.header;
  uint64_t sum = (frame::kUdp << 8) + raw::load<uint16_t>(udp + 4) + sum_of<16>(udp - 8) +
                 sum_of<kHeaderSize>(reinterpret_cast<const uint8_t*>(&header));
#pragma GCC unroll 1
  for (size_t done = 0; done < kMaxBody && done < raw::peek(header.size); done += kBlockSize) {
    sum += sum_of<kBlockSize>(&body[done]);
  }
  store_checksum(udp + 6, sum);
  if (raw::load<uint16_t>(udp + 6) == 0) {
    raw::store(udp + 6, uint16_t{0xffff});
  }
  raw::store(udp + 6,
             static_cast<uint16_t>(raw::load<uint16_t>(udp + 6) * !is_urgent(header.kind)));
}

// Writes the headers of a frame whose body is at kBodyOffset, and padded in `body`. scratch.header
// has been sealed, and scratch.outer starts with the Ethernet addresses.
inline bool address_to(Host& host, const Peer& peer, const BodyRoom& body) {
  uint8_t* outer = host.scratch.outer.data();
  uint8_t* ip = outer + frame::kEthernetSize;
  uint8_t* udp = ip + frame::kIpv4Size;
  const uint32_t udp_size = 8 + backplane::kHeaderSize + host.scratch.header.size;
  raw::store_be16(outer + 12, frame::kIpv4Type);
  raw::store(ip, uint32_t{0});
  raw::store(ip + 4, uint64_t{0});
  ip[1] = backplane::service_of(host.scratch.header.kind);
  write_ipv4(ip, frame::kUdp, frame::kIpv4Size + udp_size, host.shared.address, peer.address);
  raw::store_be16(udp, host.shared.port);
  raw::store_be16(udp + 2, peer.port);
  raw::store_be32(udp + 4, udp_size << 16);
  store_udp_checksum(host, udp, body);
  return host.store<kOuterSize>(0, outer, kOuterSize) &&
         host.store<backplane::kHeaderSize>(kOuterSize, &host.scratch.header,
                                            backplane::kHeaderSize);
}

}  // namespace refract::tap
