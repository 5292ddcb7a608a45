#include "checker/packet.hpp"

#include <arpa/inet.h>

#include <array>

namespace checker {
namespace {

constexpr size_t kTcpHeader = 20;
constexpr char kWindowScale = 3;
constexpr char kTimestamps = 8;

uint32_t number(std::string_view bytes, size_t at, size_t width) {
  uint32_t value = 0;
  for (const char byte : bytes.substr(at, width)) {
    value = value << 8 | static_cast<uint8_t>(byte);
  }
  return value;
}

// The first `width` bytes of an option's value.
std::optional<uint32_t> find_option(std::string_view options, char kind, size_t width) {
  while (options.size() >= 2 + width && options[0] != 0) {
    if (options[0] == kind) {
      return number(options, 2, width);
    }
    const size_t length = options[0] == 1 ? 1 : std::max(number(options, 1, 1), 2U);
    options.remove_prefix(std::min(length, options.size()));
  }
  return std::nullopt;
}

// Each router lowers the TTL, and mends an IPv4 header's checksum as in RFC 1141.
uint64_t digest_after(unsigned routers, std::string_view bytes, bool v4) {
  if (routers == 0) {
    return std::hash<std::string_view>()(bytes);
  }
  std::string later(bytes);
  --later[v4 ? 8 : 7];
  if (v4) {
    const uint32_t sum = (number(later, 10, 2) + 0x100) % 0xffff;
    later[10] = static_cast<char>(sum >> 8);
    later[11] = static_cast<char>(sum);
  }
  return digest_after(routers - 1, later, v4);
}

}  // namespace

std::string Endpoint::address_text() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(address.size() == 4 ? AF_INET : AF_INET6, address.data(), text.data(), text.size());
  return text.data();
}

std::optional<Packet> parse_ip(Time time, std::string_view bytes, unsigned routers_ahead) {
  if (bytes.size() < 40) {
    return std::nullopt;
  }
  const bool v4 = number(bytes, 0, 1) >> 4 == 4;
  const size_t header = v4 ? (bytes[0] & 15) * 4 : 40;
  const size_t total = v4 ? number(bytes, 2, 2) : 40 + number(bytes, 4, 2);
  if (bytes[v4 ? 9 : 6] != IPPROTO_TCP || total > bytes.size() || total < header + kTcpHeader) {
    return std::nullopt;
  }
  const std::string_view tcp = bytes.substr(header, total - header);
  const size_t data = (number(tcp, 12, 1) >> 4) * 4;
  if (data < kTcpHeader || data > tcp.size()) {
    return std::nullopt;
  }
  const auto endpoint = [&](size_t index) {
    const std::string_view address =
        v4 ? bytes.substr(12 + 4 * index, 4) : bytes.substr(8 + 16 * index, 16);
    return Endpoint{std::string(address), static_cast<uint16_t>(number(tcp, 2 * index, 2))};
  };
  const std::string_view options = tcp.substr(kTcpHeader, data - kTcpHeader);
  const uint32_t scale = find_option(options, kWindowScale, 1).value_or(0);
  return Packet{.time = time,
                .source = endpoint(0),
                .destination = endpoint(1),
                .digest = digest_after(routers_ahead, bytes.substr(0, total), v4),
                .ttl = static_cast<uint8_t>(bytes[v4 ? 8 : 7]),
                .traffic_class = static_cast<uint8_t>(number(bytes, 0, 2) >> (v4 ? 0 : 4) & 0xfc),
                .may_fragment = v4 && (bytes[6] & 0x40) == 0,
                .ip_id = v4 ? std::optional<uint16_t>(number(bytes, 4, 2)) : std::nullopt,
                .flow_label = v4 ? 0 : number(bytes, 0, 4) & 0xfffff,
                .seq = number(tcp, 4, 4),
                .ack = number(tcp, 8, 4),
                .flags = static_cast<uint8_t>(tcp[13]),
                .window = static_cast<uint16_t>(number(tcp, 14, 2)),
                .window_scale = static_cast<uint8_t>(std::min(scale, 14U)),
                .timestamp = find_option(options, kTimestamps, 4),
                .payload = tcp.substr(data)};
}

}  // namespace checker
