#include "io/capture/layers.hpp"

namespace refract::io {
namespace {

// What comes next is named by its EtherType.
constexpr uint16_t kOther = 0;
constexpr uint16_t kIpv4 = 0x0800;
constexpr uint16_t kIpv6 = 0x86dd;
constexpr uint16_t kEthernet = 0x6558;
constexpr uint16_t kPpp = 0x880b;
constexpr uint16_t kPppoe = 0x8864;
constexpr uint16_t kErspan2 = 0x88be;
constexpr uint16_t kErspan3 = 0x22eb;

uint16_t by_version(Reader in) {
  const int version = in.u8() >> 4;
  return version == 4 ? kIpv4 : version == 6 ? kIpv6 : kOther;
}

std::optional<uint16_t> skip_link_header(uint16_t link, Reader& in) {
  switch (link) {
    case 1:  // Ethernet
      return kEthernet;
    case 0:    // BSD's loopback
    case 108:  // OpenBSD's
      in.u32();
      return by_version(in);
    case 12:  // raw IP, under its old number and three new ones
    case 101:
    case 228:
    case 229:
      return by_version(in);
    case 9:  // PPP, and in HDLC framing
    case 50:
      return kPpp;
    case 51:
      return kPppoe;
    case 113:  // Linux's "any" interface, and its second version
      in.bytes(14);
      return in.u16();
    case 276:
      return Reader(in.bytes(20)).u16();
    default:
      return std::nullopt;
  }
}

uint16_t skip_labels(Reader& in) {
  constexpr uint32_t kBottom = 0x100;
  while ((in.u32() & kBottom) == 0 && in.ok()) {
  }
  if (const uint16_t type = by_version(in); type != kOther) {
    return type;
  }
  in.u32();  // RFC 4448: a pseudowire's control word
  return kEthernet;
}

uint16_t skip_ppp(Reader& in) {
  constexpr uint16_t kAddressAndControl = 0xff03, kPppIpv4 = 0x21, kPppIpv6 = 0x57;
  if (Reader(in).u16() == kAddressAndControl) {
    in.u16();
  }
  const uint16_t protocol = Reader(in).u8() % 2 == 1 ? in.u8() : in.u16();
  return protocol == kPppIpv4 || protocol == kPppIpv6 ? by_version(in) : kOther;
}

// RFC 2890. ERSPAN's first kind has no sequence number, and no header of its own.
uint16_t skip_gre(Reader& in) {
  constexpr uint16_t kChecksum = 0x8000, kKey = 0x2000, kSequence = 0x1000;
  const uint16_t flags = in.u16();
  const uint16_t type = in.u16();
  for (const uint16_t flag : {kChecksum, kKey, kSequence}) {
    in.bytes((flags & flag) != 0 ? 4 : 0);
  }
  if (type == kErspan2) {
    in.bytes((flags & kSequence) != 0 ? 8 : 0);
  } else if (type == kErspan3) {
    in.bytes(11);
    in.bytes(in.u8() % 2 == 1 ? 8 : 0);
  }
  return type == kErspan2 || type == kErspan3 ? kEthernet : type;
}

// Nothing if the IP packet is no tunnel's.
std::optional<uint16_t> skip_tunnel(uint16_t type, Reader& in) {
  constexpr uint8_t kIpv4InIp = 4, kUdp = 17, kIpv6InIp = 41, kGre = 47;
  constexpr uint16_t kVxlanPort = 4789;
  Reader header(in.bytes(type == kIpv4 ? (Reader(in).u8() & 0xfU) * size_t{4} : 40));
  header.bytes(type == kIpv4 ? 9 : 6);
  const uint8_t protocol = header.u8();
  if (protocol == kIpv4InIp || protocol == kIpv6InIp) {
    return by_version(in);
  }
  if (protocol == kGre) {
    return skip_gre(in);
  }
  const bool vxlan =
      protocol == kUdp && static_cast<uint16_t>(Reader(in.bytes(16)).u32()) == kVxlanPort;
  return vxlan ? std::optional(kEthernet) : std::nullopt;
}

uint16_t skip_layer(uint16_t type, Reader& in) {
  switch (type) {
    case kEthernet:
      in.bytes(12);
      return in.u16();
    case 0x8100:  // VLAN tags
    case 0x88a8:
    case 0x9100:
      return static_cast<uint16_t>(in.u32());
    case 0x8847:  // MPLS
    case 0x8848:
      return skip_labels(in);
    case kPppoe:
      in.bytes(6);
      return kPpp;
    case kPpp:
      return skip_ppp(in);
    default:
      return kOther;
  }
}

}  // namespace

std::optional<ByteView> innermost_packet(uint16_t link, ByteView frame) {
  Reader in(frame);
  std::optional<uint16_t> type = skip_link_header(link, in);
  if (!type) {
    return std::nullopt;
  }
  ByteView packet;
  while (type && type != kOther) {
    const bool is_ip = type == kIpv4 || type == kIpv6;
    packet = is_ip ? Reader(in).rest() : ByteView();
    type = is_ip ? skip_tunnel(*type, in) : skip_layer(*type, in);
  }
  return packet;
}

}  // namespace refract::io
