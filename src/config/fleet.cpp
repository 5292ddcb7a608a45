#include "config/fleet.hpp"

#include <absl/strings/ascii.h>

#include <set>

#include "config/section.hpp"

namespace refract::config {
namespace {

// A new key needs no new version, but a line in fleet_releases.cpp.
constexpr unsigned kVersion = 1;
constexpr unsigned kMost = 100'000'000;

std::string read_name(Section& section) {
  std::string name;
  section.required("name", name);
  name = host_name(name);
  const auto allowed = [](char c) {
    return absl::ascii_isalnum(c) || c == '-' || c == '.' || c == '_';
  };
  if (name.empty() || name.size() > 253 || !std::ranges::all_of(name, allowed)) {
    section.fail("name", "must have 1 to 253 letters, digits, dots, hyphens or underscores");
  }
  return name;
}

void read_node(Section& section, Node& node, uint16_t metrics_port) {
  node.name = read_name(section);
  section.required("id", node.id);
  section.number("id", node.id, 1, kMaxNodeId);
  section.required("address", node.address);
  if (!node.address.is_v4()) {
    section.fail("address", "must be IPv4, which the backplane uses");
  }
  section.number("port", node.port, 1, UINT16_MAX - kMaxShards);
  node.metrics = {*IpAddress::parse("127.0.0.1"), metrics_port};
  section.optional("metrics", node.metrics);
  section.optional("draining", node.draining);
}

Tap read_tap(Section& section) {
  Tap tap;
  read_node(section, tap, 9401);
  std::set<std::string> interfaces;
  for (auto [key, name] : {std::pair{"client_interface", &tap.client_interface},
                           std::pair{"decoy_interface", &tap.decoy_interface},
                           std::pair{"backplane_interface", &tap.backplane_interface}}) {
    section.required(key, *name);
    if (name->empty() || !interfaces.insert(*name).second) {
      section.fail(key, "must name an interface of its own");
    }
  }
  section.optional("clients", tap.clients);
  section.number("checkers", tap.checkers, 1, kMaxCheckers);
  section.number("max_flows", tap.max_flows, 1, kMost);
  section.optional("observe_only", tap.observe_only);
  section.optional("pass_link_state", tap.pass_link_state);
  tap.source_filter = false;
  section.optional("source_filter", tap.source_filter);
  section.optional("second_way", tap.second_way);
  // 0.5.0 wrote these two, which have no effect.
  bool not_in_series = false;
  std::string lease;
  section.optional("not_in_series", not_in_series);
  section.optional("lease", lease);
  return tap;
}

// The lengths are those of RFC 6052.
bool is_nat64_prefix(const Prefix& prefix) {
  return !prefix.address.is_v4() &&
         std::ranges::count(std::array{32, 40, 48, 56, 64, 96}, prefix.bits) > 0;
}

Relay read_relay(Section& section) {
  Relay relay;
  read_node(section, relay, 9402);
  section.number("shards", relay.shards, 1, kMaxShards);
  section.number("max_flows", relay.max_flows, 1, kMost);
  section.number("max_tunnels", relay.max_tunnels, 1, kMost);
  section.number("max_megabytes", relay.max_megabytes, 1, kMost);
  section.optional("egress_addresses", relay.egress_addresses);
  section.optional("public_addresses", relay.public_addresses);
  section.optional("nat64_prefixes", relay.nat64_prefixes);
  if (relay.nat64_prefixes && !std::ranges::all_of(*relay.nat64_prefixes, is_nat64_prefix)) {
    section.fail("nat64_prefixes", "must list IPv6 prefixes of 32, 40, 48, 56, 64 or 96 bits");
  }
  return relay;
}

Warden read_warden(Section& section) {
  Warden warden;
  read_node(section, warden, 9403);
  section.required("taps", warden.taps);
  if (warden.taps.size() < 2 || warden.taps.size() > kMaxWardensTaps) {
    section.fail("taps", fmt::format("must list 2 to {} taps", kMaxWardensTaps));
  }
  std::ranges::transform(warden.taps, warden.taps.begin(), host_name);
  return warden;
}

Decoy read_decoy(Section& section) {
  Decoy decoy;
  decoy.name = read_name(section);
  section.optional("opted_out", decoy.opted_out);
  // A site can opt out before it was ever listed.
  if (decoy.opted_out && !section.has("addresses") && !section.has("profile")) {
    return decoy;
  }
  section.required("addresses", decoy.addresses);
  if (decoy.addresses.empty() || decoy.addresses.size() > 1024) {
    section.fail("addresses", "must list 1 to 1024 addresses");
  }
  section.number("port", decoy.port, 1, UINT16_MAX);
  section.required("profile", decoy.profile);
  section.number("learned", decoy.learned, 0, UINT32_MAX);
  section.number("recorded", decoy.recorded, 0, UINT32_MAX);
  section.optional("earlier_profiles", decoy.earlier_profiles);
  section.number("max_flows", decoy.max_flows, 1, kMost);
  section.optional("unlisted", decoy.unlisted);
  return decoy;
}

void read_station(Section section, Fleet& fleet) {
  section.required("keys", fleet.keys);
  if (fleet.keys.empty() || fleet.keys.size() > 2 ||
      (fleet.keys.size() == 2 && fleet.keys[0] == fleet.keys[1])) {
    section.fail("keys", "must list one key, or two during a rotation");
  }
  section.optional("handoffs", fleet.handoffs);
  section.optional("persona", fleet.persona);
  section.optional("roots", fleet.roots);
  section.optional("profile_version", fleet.profile_version);
  if (const uint8_t version = fleet.profile_version; version != 0 && version != 5 && version != 7) {
    section.fail("profile_version", "must be 5 or 7");
  }
  section.finish();
}

void read_egress(Section section, Egress& egress) {
  section.optional("allow", egress.allow);
  section.optional("deny", egress.deny);
  section.optional("closed_ports", egress.closed_ports);
  section.optional("resolvers", egress.resolvers);
  section.finish();
}

void read_limits(Section section, Limits& limits) {
  section.number("streams_per_tunnel", limits.streams_per_tunnel, 1, 65'536);
  section.number("kilobytes_per_tunnel", limits.kilobytes_per_tunnel, 64, 1 << 20);
  section.number("kilobits_per_second_per_tunnel", limits.kilobits_per_second_per_tunnel, 8, kMost);
  section.number("new_tunnels_per_minute_per_source", limits.new_tunnels_per_minute_per_source, 1,
                 kMost);
  section.finish();
}

// What no two entries of a fleet may share.
class Taken {
 public:
  void name(const Section& section, const std::string& name) { claim(section, "name", name, name); }

  void node(const Section& section, const Node& node, unsigned ports) {
    name(section, node.name);
    claim(section, "id", std::to_string(node.id), node.name);
    for (unsigned i = 0; i < ports; ++i) {
      claim(section, "address",
            Endpoint{node.address, static_cast<uint16_t>(node.port + i)}.to_string(), node.name);
    }
  }

  void warden(const Section& section, const Warden& warden) {
    node(section, warden, 1);
    for (const std::string& tap : warden.taps) {
      claim(section, "taps", tap, warden.name);
    }
  }

 private:
  void claim(const Section& section, std::string_view key, const std::string& value,
             const std::string& owner) {
    const auto [first, added] = owners_.emplace(std::pair(key, value), owner);
    if (!added) {
      section.fail(key, fmt::format("is {}, which {} has already", value, first->second));
    }
  }

  std::map<std::pair<std::string_view, std::string>, std::string> owners_;
};

template <typename T>
const T& named(const std::vector<T>& nodes, std::string_view name, std::string_view kind) {
  const auto found = std::ranges::find(nodes, tidy(name), &T::name);
  if (found == nodes.end()) {
    throw Error("the fleet file lists no {} named \"{}\"", kind, name);
  }
  return *found;
}

}  // namespace

const char* name_of(Role role) {
  return std::array{"tap", "relay", "warden"}.at(static_cast<size_t>(role));
}

bool Warden::looks_after(const Node& tap) const { return std::ranges::count(taps, tap.name) > 0; }

bool Tap::carries(const IpAddress& client) const {
  return clients.empty() || std::ranges::any_of(clients, [&](const Prefix& prefix) {
           return prefix.contains(client);
         });
}

std::vector<Node> Fleet::nodes() const {
  std::vector<Node> all(taps.begin(), taps.end());
  all.insert(all.end(), relays.begin(), relays.end());
  all.insert(all.end(), wardens.begin(), wardens.end());
  return all;
}

Role Fleet::role_of(const Node& node) const {
  if (std::ranges::count(relays, node.name, &Node::name) > 0) {
    return Role::kRelay;
  }
  return std::ranges::count(wardens, node.name, &Node::name) > 0 ? Role::kWarden : Role::kTap;
}

const Warden* Fleet::warden_of(const Node& tap) const {
  const auto found =
      std::ranges::find_if(wardens, [&](const Warden& each) { return each.looks_after(tap); });
  return found == wardens.end() ? nullptr : &*found;
}

const Decoy* Fleet::find_decoy(std::string_view name) const {
  for (const std::vector<Decoy>* list : {&decoys, &opted_out, &unlisted}) {
    if (const auto found = std::ranges::find(*list, name, &Decoy::name); found != list->end()) {
      return &*found;
    }
  }
  return nullptr;
}

Node Fleet::node(std::string_view name) const { return named(nodes(), name, "tap or relay"); }
const Tap& Fleet::tap(std::string_view name) const { return named(taps, name, "tap"); }
const Relay& Fleet::relay(std::string_view name) const { return named(relays, name, "relay"); }
const Warden& Fleet::warden(std::string_view name) const { return named(wardens, name, "warden"); }

Fleet parse_fleet(std::string_view text, std::string_view file) {
  const toml::table table = parse_toml(text, file);
  Section top(table, "the fleet file");
  unsigned version = 0;
  top.required("version", version);
  if (version != kVersion) {
    top.fail("version", fmt::format("is {}, and this program reads version {}", version, kVersion));
  }
  if (!top.has("station")) {
    top.fail("station", "is missing from the fleet file");
  }

  Fleet fleet;
  read_station(top.table("station"), fleet);
  read_egress(top.table("egress"), fleet.egress);
  read_limits(top.table("limits"), fleet.limits);
  Taken taken;
  for (Section& section : top.tables("tap")) {
    taken.node(section, fleet.taps.emplace_back(read_tap(section)), 1);
    section.finish();
  }
  for (Section& section : top.tables("relay")) {
    const Relay& relay = fleet.relays.emplace_back(read_relay(section));
    taken.node(section, relay, relay.shards);
    section.finish();
  }
  for (Section& section : top.tables("warden")) {
    taken.warden(section, fleet.wardens.emplace_back(read_warden(section)));
    section.finish();
  }
  size_t peers = fleet.taps.size() + fleet.wardens.size();
  for (const Relay& relay : fleet.relays) {
    peers += relay.shards;
  }
  if (peers > kMaxPeers) {
    throw Error("{} has {} taps, wardens and shards in all, and a tap can know only {}", file,
                peers, kMaxPeers);
  }
  for (Section& section : top.tables("decoy")) {
    const Decoy decoy = read_decoy(section);
    taken.name(section, decoy.name);
    auto& list = decoy.opted_out ? fleet.opted_out : decoy.unlisted ? fleet.unlisted : fleet.decoys;
    list.push_back(decoy);
    section.finish();
  }
  top.finish();
  return fleet;
}

}  // namespace refract::config
