#include "relay/egress/embedded_ipv4.hpp"

namespace refract::relay {
namespace {

// A NAT64's IPv4 address goes around this byte, which is zero.
constexpr size_t kReservedByte = 8;
constexpr Prefix k6to4{{{0x20, 0x02}}, 16};
constexpr Prefix kTeredo{{{0x20, 0x01}}, 32};

EmbeddedIpv4 after_prefix(const ByteArray<16>& bytes, uint8_t bits) {
  size_t at = bits / 8;
  ByteArray<4> v4;
  for (uint8_t& byte : v4) {
    at += at == kReservedByte ? 1 : 0;
    byte = bytes[at++];
  }
  const bool has_suffix = std::ranges::any_of(ByteView(bytes).subspan(at), std::identity());
  const bool is_unlikely_host = v4.front() >= 240 || v4.back() == 0;
  return {IpAddress::from_bytes(v4), is_unlikely_host || has_suffix || bytes[kReservedByte] != 0,
          bits};
}

// No router passes a packet on to 0.0.0.0/8, and these forms carry no multicast.
bool leads_nowhere(const EmbeddedIpv4& reading) {
  const uint8_t first = reading.address.raw()[0];
  return first == 0 || first >> 4 == 0xe;
}

}  // namespace

std::vector<EmbeddedIpv4> embedded_ipv4(const IpAddress& address) {
  if (address.is_v4()) {
    return {};
  }
  const ByteView bytes = address.bytes;
  std::vector<EmbeddedIpv4> readings;
  for (const uint8_t bits : {96, 64, 56, 48, 40, 32}) {
    readings.push_back(after_prefix(address.bytes, bits));
  }
  if (k6to4.contains(address)) {
    readings.push_back({IpAddress::from_bytes(bytes.subspan(2, 4))});
  }
  if (kTeredo.contains(address)) {
    ByteArray<4> client;
    std::ranges::transform(bytes.last(4), client.begin(), std::bit_not());
    readings.push_back({IpAddress::from_bytes(client)});
    readings.push_back({IpAddress::from_bytes(bytes.subspan(4, 4))});
  }
  if (const bool is_isatap = (Reader(bytes.subspan(8)).u32() & 0xfcffffff) == 0x5efe; is_isatap) {
    readings.push_back({IpAddress::from_bytes(bytes.last(4))});
  }
  std::erase_if(readings, leads_nowhere);
  return readings;
}

}  // namespace refract::relay
