#include "device/packet.hpp"

#include "tcp/checksum.hpp"

namespace refract::device {
namespace {

constexpr uint8_t kIcmp = 1, kUdp = 17, kIcmpV6 = 58, kHops = 64;
constexpr size_t kIpv4Header = 20, kUdpHeader = 8, kLongestQuote = 128;
constexpr uint16_t kDontFragment = 0x4000, kFragmentBits = 0x3fff;

void store_checksum(uint8_t* field, uint64_t sum) {
  raw::store(field, static_cast<uint16_t>(~tcp::fold(sum)));
}

Bytes ip_packet(uint8_t protocol, const IpAddress& from, const IpAddress& to, Bytes body) {
  uint64_t sum = tcp::sum_words(body);
  if (protocol != kIcmp) {
    sum += tcp::sum_words(from.raw()) + tcp::sum_words(to.raw()) +
           tcp::sum_of_extent(protocol, body.size());
  }
  // To UDP, a checksum of 0 says that there is none.
  store_checksum(&body[protocol == kUdp ? 6 : 2], tcp::fold(sum) == 0xffff ? 0 : sum);
  Writer out;
  if (from.is_v4()) {
    out.u16(0x4500).u16(kIpv4Header + body.size()).u32(kDontFragment).u8(kHops).u8(protocol).u16(0);
  } else {
    out.u32(0x60000000).u16(body.size()).u8(protocol).u8(kHops);
  }
  Bytes packet = out.bytes(from.raw()).bytes(to.raw()).bytes(body).take();
  if (from.is_v4()) {
    store_checksum(&packet[10], tcp::sum_words<kIpv4Header>(packet.data()));
  }
  return packet;
}

}  // namespace

std::optional<UdpPacket> UdpPacket::parse(ByteView packet) {
  Reader in(packet);
  const uint8_t first = in.u8();
  const bool is_v4 = first >> 4 == 4;
  size_t options = 0, length = 0;
  bool is_udp = false;
  // A length that wraps round fails the reader.
  if (is_v4) {
    options = size_t{first & 15U} * 4 - kIpv4Header;
    in.u8();
    length = in.u16() - kIpv4Header - options;
    const bool is_whole = (in.u32() & kFragmentBits) == 0;
    in.u8();
    is_udp = in.u8() == kUdp && is_whole;
    in.u16();
  } else if (first >> 4 == 6) {
    in.u24();
    length = in.u16();
    is_udp = in.u8() == kUdp;
    in.u8();
  }
  const IpAddress from = IpAddress::from_bytes(in.bytes(is_v4 ? 4 : 16));
  const IpAddress to = IpAddress::from_bytes(in.bytes(is_v4 ? 4 : 16));
  in.bytes(options);
  Reader body(in.bytes(length));
  UdpPacket result{{from, body.u16()}, {to, body.u16()}};
  const size_t size = body.u16();
  body.u16();
  result.payload = body.bytes(size - kUdpHeader);
  const bool is_sound = is_udp && body.ok() && from.is_v4() == is_v4 && to.is_v4() == is_v4;
  return is_sound ? std::optional(result) : std::nullopt;
}

Bytes UdpPacket::encode() const {
  Writer out;
  out.u16(source.port).u16(destination.port).u16(kUdpHeader + payload.size()).u16(0).bytes(payload);
  return ip_packet(kUdp, source.address, destination.address, out.take());
}

Bytes unreachable(Unreachable what, const IpAddress& source, const IpAddress& destination,
                  ByteView packet) {
  const bool is_port = what == Unreachable::kPort;
  Writer out;
  if (source.is_v4()) {
    out.u8(3).u8(is_port ? 3 : 1);
  } else {
    out.u8(1).u8(is_port ? 4 : 3);
  }
  out.u16(0).u32(0).bytes(packet.first(std::min(packet.size(), kLongestQuote)));
  return ip_packet(source.is_v4() ? kIcmp : kIcmpV6, destination, source, out.take());
}

}  // namespace refract::device
