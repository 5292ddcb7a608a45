#pragma once

#include "tcp/segment.hpp"

namespace refract::tcp::test {

inline uint16_t checksum(ByteView bytes) {
  uint32_t sum = 0;
  for (size_t i = 0; i < bytes.size(); ++i) {
    sum += bytes[i] << (i % 2 == 0 ? 8 : 0);
  }
  return static_cast<uint16_t>(~((sum - 1) % UINT16_MAX + 1));
}

// The ICMP message with which a router on the way to the client would refuse `packet`.
inline Bytes packet_too_big(const Bytes& packet, uint16_t mtu) {
  const Segment refused = *parse_segment(packet);
  const ByteView from = refused.destination.address.raw();
  const ByteView to = refused.source.address.raw();
  const bool v4 = from.size() == 4;
  Bytes icmp =
      Writer().u16(v4 ? 0x0304 : 0x0200).u16(0).u32(mtu).bytes(ByteView(packet).first(80)).take();
  Writer summed;
  if (!v4) {
    summed.bytes(from).bytes(to).u32(icmp.size()).u32(58);
  }
  store_number(MutableBytes(icmp).subspan(2, 2), checksum(summed.bytes(icmp).view()));
  if (!v4) {
    return Writer()
        .u32(6U << 28)
        .u16(icmp.size())
        .u8(58)
        .u8(64)
        .bytes(from)
        .bytes(to)
        .bytes(icmp)
        .take();
  }
  Bytes ip = Writer()
                 .u16(0x4500)
                 .u16(20 + icmp.size())
                 .u32(0)
                 .u8(64)
                 .u8(1)
                 .u16(0)
                 .bytes(from)
                 .bytes(to)
                 .take();
  store_number(MutableBytes(ip).subspan(10, 2), checksum(ip));
  append(ip, icmp);
  return ip;
}

}  // namespace refract::tcp::test
