#include "wire/nat64.hpp"

namespace refract {
namespace {

// This byte of an address is always zero, and the IPv4 address goes around it.
constexpr size_t kReservedByte = 8;

}  // namespace

IpAddress embed(const Prefix& prefix, const IpAddress& v4) {
  IpAddress result;
  size_t at = prefix.bits / 8;
  std::copy_n(prefix.address.bytes.begin(), at, result.bytes.begin());
  for (const uint8_t byte : v4.raw()) {
    at += at == kReservedByte ? 1 : 0;
    result.bytes[at++] = byte;
  }
  return result;
}

std::optional<Prefix> nat64_prefix(const IpAddress& answer) {
  for (const uint8_t bits : {96, 64, 56, 48, 40, 32}) {
    Prefix prefix{.bits = bits};
    std::copy_n(answer.bytes.begin(), bits / 8, prefix.address.bytes.begin());
    for (const char* known : {"192.0.0.170", "192.0.0.171"}) {
      if (!answer.is_v4() && embed(prefix, *IpAddress::parse(known)) == answer) {
        return prefix;
      }
    }
  }
  return std::nullopt;
}

}  // namespace refract
