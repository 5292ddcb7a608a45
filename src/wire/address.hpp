#pragma once

#include <compare>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "wire/bytes.hpp"

namespace refract {

// An IPv6 address, or an IPv4 address in its mapped form (::ffff:a.b.c.d).
struct IpAddress {
  ByteArray<16> bytes{};

  // From 4 or 16 bytes in network order.
  static IpAddress from_bytes(ByteView raw) {
    IpAddress address{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff}};
    if (raw.size() == 4) {
      std::copy_n(raw.begin(), 4, address.bytes.end() - 4);
    } else if (raw.size() == 16) {
      std::copy_n(raw.begin(), 16, address.bytes.begin());
    }
    return address;
  }
  static std::optional<IpAddress> parse(std::string_view text);

  [[nodiscard]] bool is_v4() const {
    constexpr ByteArray<12> kMapped{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
    return std::equal(kMapped.begin(), kMapped.end(), bytes.begin());
  }
  // The 4 or 16 bytes that go into an IP header.
  [[nodiscard]] ByteView raw() const { return ByteView(bytes).last(is_v4() ? 4 : 16); }
  [[nodiscard]] std::string to_string() const;

  auto operator<=>(const IpAddress&) const = default;

  template <typename H>
  friend H AbslHashValue(H hash, const IpAddress& address) {
    return H::combine_contiguous(std::move(hash), address.bytes.data(), address.bytes.size());
  }
};

struct Endpoint {
  IpAddress address;
  uint16_t port = 0;

  // "192.0.2.1:443" or "[2001:db8::1]:443".
  static std::optional<Endpoint> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;

  auto operator<=>(const Endpoint&) const = default;

  template <typename H>
  friend H AbslHashValue(H hash, const Endpoint& endpoint) {
    return H::combine(std::move(hash), endpoint.address, endpoint.port);
  }
};

struct Prefix {
  IpAddress address;
  // Counted over all 128 bits, so an IPv4 /24 has 120.
  uint8_t bits = 128;

  // "192.0.2.0/24", "2001:db8::/32", or one address.
  static std::optional<Prefix> parse(std::string_view text);
  [[nodiscard]] bool contains(const IpAddress& other) const;
  [[nodiscard]] std::string to_string() const;

  auto operator<=>(const Prefix&) const = default;
};

}  // namespace refract
