#include "client/proxy/socks_datagram.hpp"

#include "wire/address.hpp"

namespace refract::client {
namespace {

constexpr uint8_t kIpv4 = 1;
constexpr uint8_t kName = 3;
constexpr uint8_t kIpv6 = 4;

}  // namespace

std::optional<tunnel::Destination> read_socks_address(Reader& in) {
  const uint8_t type = in.u8();
  if (type == kName) {
    return tunnel::Destination::read(in);
  }
  if (type != kIpv4 && type != kIpv6) {
    return std::nullopt;
  }
  return tunnel::Destination{IpAddress::from_bytes(in.bytes(type == kIpv4 ? 4 : 16)).to_string(),
                             in.u16()};
}

Bytes socks_address(const tunnel::Destination& address) {
  const auto literal = IpAddress::parse(address.host);
  if (!literal) {
    return Writer().u8(kName).bytes(address.encode()).take();
  }
  return Writer()
      .u8(literal->is_v4() ? kIpv4 : kIpv6)
      .bytes(literal->raw())
      .u16(address.port)
      .take();
}

std::optional<SocksDatagram> SocksDatagram::parse(ByteView bytes) {
  Reader in(bytes);
  in.u16();
  const uint8_t fragment = in.u8();
  const auto peer = read_socks_address(in);
  if (!in.ok() || fragment != 0 || !peer || !peer->valid()) {
    return std::nullopt;
  }
  return SocksDatagram{*peer, in.rest()};
}

Bytes SocksDatagram::encode() const {
  return Writer().u24(0).bytes(socks_address(peer)).bytes(payload).take();
}

}  // namespace refract::client
