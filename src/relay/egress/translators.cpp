#include "relay/egress/translators.hpp"

#include "wire/nat64.hpp"

namespace refract::relay {
namespace {

constexpr Duration kAnswerLife = 10min;
constexpr Duration kRetry = 10s;
constexpr size_t kMostPrefixes = 32;

}  // namespace

void Translators::review(Egress& egress, Instant now) {
  if (!lookup_ && now >= ask_at_) {
    lookup_ = egress.resolve(kNat64Name, *this);
  }
}

bool Translators::contains(const Prefix& prefix) const {
  return std::ranges::any_of(prefixes_, [&](const Prefix& each) {
    return each.bits == prefix.bits && each.contains(prefix.address);
  });
}

// A translator may go on working after its resolver has stopped naming it.
void Translators::handle_addresses(std::span<const IpAddress> addresses, Instant now) {
  for (const IpAddress& address : addresses) {
    if (const auto prefix = nat64_prefix(address)) {
      std::erase(prefixes_, *prefix);
      if (prefixes_.size() == kMostPrefixes) {
        prefixes_.erase(prefixes_.begin());
      }
      prefixes_.push_back(*prefix);
    }
  }
  ask_at_ = now + kAnswerLife;
  lookup_.reset();
}

void Translators::handle_no_answer(Instant now) {
  ask_at_ = now + kRetry;
  lookup_.reset();
}

}  // namespace refract::relay
