#include "io/client/nat64.hpp"

#include "device/addresses.hpp"
#include "io/client/loop.hpp"
#include "io/client/name_lookup.hpp"
#include "io/client/source_watch.hpp"
#include "io/system/clock.hpp"

namespace refract::io {
namespace {

// Other programs ask for the name seldom, so the resolver would notice a client that kept asking.
constexpr Duration kFirstPause = 10s;
constexpr Duration kLongestPause = 1h;

// A machine that has been given no IPv4 address makes one up, or borrows the device's.
bool leads_nowhere(const IpAddress& source) {
  static const Prefix kLinkLocal = *Prefix::parse("169.254.0.0/16");
  return kLinkLocal.contains(source) || device::is_made_up(source);
}

}  // namespace

void Nat64::set_needed(bool needed) {
  needed_ = needed;
  search();
}

Endpoint Nat64::way_to(const Endpoint& decoy) {
  if (!decoy.address.is_v4()) {
    return decoy;
  }
  const auto own = source_for(io_, decoy);
  lacks_route_ = !own || leads_nowhere(*own);
  if (lacks_route_) {
    const Endpoint translated{
        embed(prefix_.value_or(*Prefix::parse("64:ff9b::/96")), decoy.address), decoy.port};
    if (const auto source = source_for(io_, translated); std::exchange(source_, source) != source) {
      pause_ = 0s;
      has_answered_ = false;
    }
  }
  search();
  return lacks_route_ && prefix_ ? Endpoint{embed(*prefix_, decoy.address), decoy.port} : decoy;
}

void Nat64::search() {
  if (!needed_ || !lacks_route_ || has_answered_ ||
      now() - std::max(pause_, kFirstPause) < searched_) {
    return;
  }
  searched_ = kNever;
  const auto handle_answers = [this](const Answer& answers) {
    searched_ = now();
    pause_ = std::clamp(6 * pause_, kFirstPause, kLongestPause);
    // Other addresses are a sign-in page's.
    has_answered_ = answers && answers->empty();
    for (const auto& answer : answers.value_or(Hosts())) {
      if (const auto prefix = nat64_prefix(from_asio(asio::ip::tcp::endpoint(answer, 0)).address)) {
        has_answered_ = true;
        if (std::exchange(prefix_, prefix) != prefix) {
          found_();
        }
        return;
      }
    }
  };
  look_up(io_.get_executor(), {.name = kNat64Name, .only_ipv6 = true}, handle_answers);
}

}  // namespace refract::io
