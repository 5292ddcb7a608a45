#include "config/route_groups.hpp"

#include <algorithm>

#include "crypto/key.hpp"

namespace refract::config {
namespace {

bool carries_all_of(const Tap& tap, const Prefix& wanted) {
  return tap.clients.empty() || std::ranges::any_of(tap.clients, [&](const Prefix& prefix) {
           return prefix.bits <= wanted.bits && prefix.contains(wanted.address);
         });
}

bool carries_a_prefix_of(const Tap& tap, const Tap& other) {
  return std::ranges::any_of(other.clients,
                             [&](const Prefix& prefix) { return carries_all_of(tap, prefix); });
}

}  // namespace

bool covers(const Tap& tap, const Tap& other) {
  return other.clients.empty() ? tap.clients.empty()
                               : std::ranges::all_of(other.clients, [&](const Prefix& prefix) {
                                   return carries_all_of(tap, prefix);
                                 });
}

bool overlap(const Tap& a, const Tap& b) {
  return a.clients.empty() || carries_a_prefix_of(a, b) || carries_a_prefix_of(b, a);
}

std::map<std::string, size_t> regions(std::span<const Tap> taps) {
  std::vector<size_t> numbers;
  for (const Tap& tap : taps) {
    const size_t own = numbers.size();
    numbers.push_back(own);
    for (size_t earlier = 0; earlier < own; ++earlier) {
      if (const size_t other = numbers[earlier]; other != own && overlap(tap, taps[earlier])) {
        std::ranges::replace(numbers, other, own);
      }
    }
  }
  std::map<std::string, size_t> by_name;
  for (size_t i = 0; i < taps.size(); ++i) {
    by_name[taps[i].name] = numbers[i];
  }
  return by_name;
}

uint32_t roster_part(const Tap& tap) {
  Writer text;
  text.u16(tap.id).bytes(tap.address.bytes);
  for (const Prefix& prefix : tap.clients) {
    text.bytes(prefix.address.bytes).u8(prefix.bits);
  }
  const auto digest = [](Writer& of) {
    return Reader(crypto::derive({}, "roster", {of.take()})).u32();
  };
  // Both rounds belong to this version of the backplane.
  const uint32_t first = digest(text);
  return first << 16 | digest(Writer().u16(first >> 16).u16(0)) >> 16;
}

uint16_t relays_digest(const Fleet& fleet) {
  uint16_t sum = 0;
  for (const Relay& relay : fleet.relays) {
    sum += Reader(crypto::derive({}, "relay", {Writer().u16(relay.id).take()})).u16() | 1;
  }
  return sum;
}

}  // namespace refract::config
