#pragma once

#include <optional>
#include <span>
#include <vector>

#include "relay/egress/recent_failures.hpp"
#include "relay/egress/way.hpp"

namespace refract::relay {

// The addresses that a dial has yet to try. Those of one family come first, and the two take turns
// once the other may start. Within a family, addresses that have lately failed come last.
class DialOrder {
 public:
  DialOrder() = default;
  DialOrder(Way first, uint16_t port) : first_way_(first), port_(port) {}

  void add(std::span<const IpAddress> addresses, const RecentFailures& failures, Instant now) {
    for (const bool has_failed : {false, true}) {
      for (const IpAddress& address : addresses) {
        std::vector<IpAddress>& family = way_to(address) == first_way_ ? first_ : other_;
        if (family.size() < kMostOfAFamily &&
            failures.contains(Endpoint{address, port_}, now) == has_failed) {
          family.push_back(address);
        }
      }
    }
  }

  std::optional<IpAddress> take(bool other_may_start) {
    took_other_ = other_may_start && !other_.empty() && (first_.empty() || !took_other_);
    std::vector<IpAddress>& family = took_other_ ? other_ : first_;
    if (family.empty()) {
      return std::nullopt;
    }
    const IpAddress next = family.front();
    family.erase(family.begin());
    return next;
  }

  [[nodiscard]] Way first_way() const { return first_way_; }
  [[nodiscard]] bool has_first() const { return !first_.empty(); }
  [[nodiscard]] bool has_other() const { return !other_.empty(); }

 private:
  static constexpr size_t kMostOfAFamily = 12;

  Way first_way_ = Way::kIpv4;
  uint16_t port_ = 0;
  std::vector<IpAddress> first_;
  std::vector<IpAddress> other_;
  bool took_other_ = false;
};

}  // namespace refract::relay
