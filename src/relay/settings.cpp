#include "relay/settings.hpp"

#include "config/bundle.hpp"
#include "config/catalogue.hpp"

namespace refract::relay {
namespace {

EgressPolicy policy_of(const config::Fleet& fleet, const config::Relay& self) {
  const std::vector<Prefix> none;
  std::vector<Prefix> denied = fleet.egress.deny;
  std::vector<Prefix> translators;
  const auto deny_node = [&](const config::Node& node) {
    denied.push_back({node.address});
    denied.push_back({node.metrics.address});
  };
  std::ranges::for_each(fleet.taps, deny_node);
  std::ranges::for_each(fleet.wardens, deny_node);
  for (const config::Relay& relay : fleet.relays) {
    deny_node(relay);
    for (const IpAddress& address : relay.egress_addresses) {
      denied.push_back({address});
    }
    std::ranges::copy(relay.public_addresses.value_or(none), std::back_inserter(denied));
    std::ranges::copy(relay.nat64_prefixes.value_or(none), std::back_inserter(translators));
  }
  std::vector<Prefix> own = self.public_addresses.value_or(none);
  for (const IpAddress& address : self.egress_addresses) {
    own.push_back({address});
  }
  return {fleet.egress.allow, denied, fleet.egress.closed_ports, own, translators};
}

}  // namespace

Settings::Settings(config::Fleet fleet, std::string_view name, config::NodeKeys keys)
    : fleet_(std::move(fleet)),
      self_(fleet_.relay(name)),
      keys_(std::move(keys)),
      egress_policy_(policy_of(fleet_, self_)) {
  const auto agree_with = [&](const config::Node& node) {
    pair_keys_[node.id] = keys_.pair_key(self_.id, node.id);
  };
  std::ranges::for_each(fleet_.taps, agree_with);
  std::ranges::for_each(fleet_.wardens, agree_with);
}

void Settings::set_bundle(std::string text) {
  bundle_serial_ = config::open_bundle(text).serial;
  bundle_digest_ = config::listings_digest(as_bytes(text));
  bundle_ = std::make_shared<const std::string>(std::move(text));
}

const crypto::Key* Settings::station_key(uint8_t id) const {
  const auto found = std::ranges::find(keys_.station, id, &config::StationKey::id);
  return found == keys_.station.end() ? nullptr : &found->private_key;
}

}  // namespace refract::relay
