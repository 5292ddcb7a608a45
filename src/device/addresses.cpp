#include "device/addresses.hpp"

namespace refract::device {
namespace {

auto prefixes(auto... texts) { return std::array{*Prefix::parse(texts)...}; }

bool is_in(std::span<const Prefix> ranges, const IpAddress& address) {
  return std::ranges::any_of(ranges, [&](const Prefix& range) { return range.contains(address); });
}

}  // namespace

IpAddress address_from(uint32_t number) {
  ByteArray<4> bytes{};
  store_number(bytes, number);
  return IpAddress::from_bytes(bytes);
}

bool is_made_up(const IpAddress& address) {
  static const auto kRanges = prefixes("240.0.0.0/5");
  return is_in(kRanges, address);
}

bool is_no_host(const IpAddress& address) {
  static const auto kRanges =
      prefixes("0.0.0.0/8", "224.0.0.0/4", "255.255.255.255", "::", "ff00::/8");
  return is_in(kRanges, address);
}

bool is_local(const IpAddress& address) {
  static const auto kRanges =
      prefixes("10.0.0.0/8", "100.64.0.0/10", "127.0.0.0/8", "169.254.0.0/16", "172.16.0.0/12",
               "192.168.0.0/16", "::1", "fc00::/7", "fe80::/10");
  return is_in(kRanges, address);
}

}  // namespace refract::device
