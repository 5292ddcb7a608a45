#pragma once

#include <vector>

#include "relay/egress/egress.hpp"

namespace refract::relay {

// The NAT64 prefixes that the relay's resolver has named (RFC 7050). They only make the policy
// stricter, so a resolver that names none, or a false one, opens nothing.
class Translators final : private Lookup::Listener {
 public:
  // Asks the resolver now and then. It must not outlive `egress`.
  void review(Egress& egress, Instant now);
  void ask_again() { ask_at_ = Instant::min(); }
  [[nodiscard]] bool contains(const Prefix& prefix) const;

 private:
  void handle_addresses(std::span<const IpAddress> addresses, Instant now) override;
  void handle_no_answer(Instant now) override;
  [[nodiscard]] bool needs_ipv6() const override { return true; }

  // The oldest first.
  std::vector<Prefix> prefixes_;
  std::unique_ptr<Lookup> lookup_;
  Instant ask_at_ = Instant::min();
};

}  // namespace refract::relay
