#include "wire/address.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <charconv>

namespace refract {
namespace {

constexpr unsigned kMappedBits = 96;

std::optional<unsigned> parse_number(std::string_view text, unsigned most) {
  unsigned value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end() || value > most) {
    return std::nullopt;
  }
  return value;
}

}  // namespace

std::optional<IpAddress> IpAddress::parse(std::string_view text) {
  const bool v6 = text.find(':') != std::string_view::npos;
  ByteArray<16> raw{};
  if (text.find('\0') != std::string_view::npos ||
      inet_pton(v6 ? AF_INET6 : AF_INET, std::string(text).c_str(), raw.data()) != 1) {
    return std::nullopt;
  }
  return from_bytes(ByteView(raw).first(v6 ? 16 : 4));
}

std::string IpAddress::to_string() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(is_v4() ? AF_INET : AF_INET6, raw().data(), text.data(), text.size());
}

std::optional<Endpoint> Endpoint::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) {
    return std::nullopt;
  }
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return std::nullopt;
  }
  const auto address = IpAddress::parse(host);
  const auto port = parse_number(text.substr(colon + 1), UINT16_MAX);
  if (!address || !port) {
    return std::nullopt;
  }
  return Endpoint{*address, static_cast<uint16_t>(*port)};
}

std::string Endpoint::to_string() const {
  return address.is_v4() ? fmt::format("{}:{}", address.to_string(), port)
                         : fmt::format("[{}]:{}", address.to_string(), port);
}

std::optional<Prefix> Prefix::parse(std::string_view text) {
  const size_t slash = text.find('/');
  const auto address = IpAddress::parse(text.substr(0, slash));
  if (!address) {
    return std::nullopt;
  }
  if (slash == std::string_view::npos) {
    return Prefix{*address};
  }
  const unsigned base = text.find(':') == std::string_view::npos ? kMappedBits : 0;
  const auto bits = parse_number(text.substr(slash + 1), 128 - base);
  if (!bits) {
    return std::nullopt;
  }
  return Prefix{*address, static_cast<uint8_t>(base + *bits)};
}

bool Prefix::contains(const IpAddress& other) const {
  const size_t whole = bits / 8;
  if (!std::equal(other.bytes.begin(), other.bytes.begin() + whole, address.bytes.begin())) {
    return false;
  }
  return bits % 8 == 0 || (address.bytes[whole] ^ other.bytes[whole]) >> (8 - bits % 8) == 0;
}

std::string Prefix::to_string() const {
  const bool v4 = address.is_v4() && bits >= kMappedBits;
  return fmt::format("{}/{}", address.to_string(), v4 ? bits - kMappedBits : bits);
}

}  // namespace refract
