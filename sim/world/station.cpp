#include "sim/world/station.hpp"

#include <fmt/format.h>

#include "cover/samples.hpp"
#include "rehearsal/tls_server/persona.hpp"
#include "sim/world/sockets.hpp"

namespace refract::sim {
namespace {

constexpr uint8_t kKeyId = 1;
constexpr size_t kNumberSize = 3;

IpAddress numbered(std::string_view network, unsigned number) {
  IpAddress address = IpAddress::parse(network).value();
  store_number(MutableBytes(address.bytes).last(kNumberSize), number);
  return address;
}

std::vector<Prefix> prefixes_of(unsigned group) {
  return {{user_address(0, group), 128 - 8 * kNumberSize},
          {user_address(3, group), 128 - 8 * kNumberSize}};
}

config::Node node(std::string name, unsigned id) {
  return {.name = std::move(name), .id = static_cast<uint16_t>(id), .address = node_address(id)};
}

// Small visits, so that a second of computing holds many handoffs.
cover::SampleOptions visits_to(const std::string& host, unsigned number) {
  using enum cover::Protocol;
  switch (number % 4) {
    case 0:
      return {.host = host, .protocol = kHttp1, .upload = 6'000, .download = 12'000, .calls = 4};
    case 1:
      return {.host = host, .protocol = kHttp2, .upload = 9'000, .download = 9'000, .tickets = 0};
    case 2:
      return {.host = host, .protocol = kHttp1, .download = 20'000, .calls = 1};
    default:
      return {.host = host, .protocol = kHttp2, .upload = 2'000, .download = 4'000, .pushes = 6};
  }
}

// Visits of the sizes that real sites have: a feed, downloads, an app's calls and pages.
cover::SampleOptions visits_for_a_crowd(const std::string& host, unsigned number) {
  using enum cover::Protocol;
  switch (number % 4) {
    case 0:
      return {.host = host,
              .protocol = kHttp2,
              .upload = 600,
              .download = 600,
              .calls = 8,
              .pushes = 16,
              .overlapping = true,
              .pause = {500'000, 2'000'000}};
    case 1:
      return {.host = host, .protocol = kHttp1, .download = 600'000, .calls = 1};
    case 2:
      return {.host = host, .protocol = kHttp2, .upload = 4'000, .download = 12'000, .calls = 8};
    default:
      return {.host = host, .protocol = kHttp1, .download = 100'000, .calls = 4};
  }
}

}  // namespace

IpAddress user_address(unsigned user, unsigned group) {
  return numbered(user % 4 == 3 ? fmt::format("2001:db8:{:x}::", 0x100 + group)
                                : fmt::format("{}.0.0.0", 20 + group),
                  user);
}

IpAddress decoy_address(unsigned decoy, bool v4) {
  return numbered(v4 ? "198.0.0.0" : "2001:db8:d::", decoy);
}

IpAddress node_address(unsigned id) { return numbered("10.0.0.0", id); }

IpAddress origin_address(unsigned stream) { return numbered("2001:db8:b::", stream); }

unsigned number_of(const IpAddress& address) {
  return Reader(ByteView(address.bytes).last(kNumberSize)).u24();
}

Station::Station(const Scenario& scenario) {
  crypto::Random random(scenario.seed);
  tap_keys = {random.key(), {{kKeyId, random.key()}}};
  relay_keys = {tap_keys.backplane, {{kKeyId, random.key()}}};
  bundle = {.serial = 1,
            .issued = kWallStart - 1h,
            .expires = kWallStart + 24h,
            .station_key = kKeyId,
            .tag_public = crypto::public_key(tap_keys.station[0].private_key),
            .relay_public = crypto::public_key(relay_keys.station[0].private_key),
            .persona = persona().to_json()};

  fleet.keys = {kKeyId};
  fleet.egress.allow = {{origin_address(0), 128 - 8 * kNumberSize}};
  for (unsigned i = 0; i < scenario.taps; ++i) {
    config::Tap& tap = fleet.taps.emplace_back(config::Tap{node(fmt::format("tap{}", i), 1 + i)});
    const unsigned flows_of_a_user = scenario.idle        ? 4
                                     : scenario.lingering ? 120
                                                          : 80 * (scenario.busy / 1s);
    tap.max_flows =
        (scenario.script ? 200 : 2000) + flows_of_a_user * scenario.users / scenario.groups;
    if (scenario.crowd) {
      // Most of a crowd waits, and a table takes kilobytes for each flow.
      tap.max_flows = 20'000 + 25 * scenario.users;
    }
    if (scenario.groups > 1) {
      tap.clients = prefixes_of(i % scenario.groups);
    }
  }
  for (unsigned i = 0; i < scenario.relays; ++i) {
    config::Relay relay{node(fmt::format("relay{}", i), 1 + scenario.taps + i)};
    // A tenth full, as at the real fleet's peak.
    relay.max_tunnels = std::max(100U, 10 * scenario.users / scenario.relays);
    if (scenario.crowd) {
      relay.max_tunnels = config::Relay{}.max_tunnels;
    }
    fleet.relays.push_back(relay);
  }
  for (unsigned group = 0; scenario.wardens && group < scenario.groups; ++group) {
    config::Warden& warden = fleet.wardens.emplace_back(config::Warden{
        node(fmt::format("warden{}", group), 1 + scenario.taps + scenario.relays + group)});
    for (unsigned i = group; i < scenario.taps; i += scenario.groups) {
      warden.taps.push_back(fleet.taps[i].name);
      fleet.taps[i].second_way = true;
    }
  }
  for (unsigned i = 0; i < scenario.decoys; ++i) {
    const std::string host = fmt::format("decoy{}.example", i);
    cover::SampleOptions visits = scenario.crowd ? visits_for_a_crowd(host, i) : visits_to(host, i);
    visits.receptions = true;
    if (scenario.lingering) {
      visits.upload /= 4;
      visits.download /= 4;
      visits.keep_alive = std::chrono::ceil<std::chrono::microseconds>(scenario.busy);
    }
    const bool has_sockets = scenario.sockets && i == 0;
    const Site& site = sites.emplace_back(
        Site{Credentials::make(host, kWallStart), visits.protocol, visits.tickets,
             has_sockets ? sample_sockets(visits) : cover::SampleBuilder(visits).store()});
    const std::vector addresses{decoy_address(i, true), decoy_address(i, false)};
    fleet.decoys.push_back({host, addresses});
    bundle.decoys.push_back({.name = host,
                             .addresses = addresses,
                             .profile = starter_profile(cover::Profile::parse(site.profile))});
    bundle.roots = site.credentials.root;
  }
}

}  // namespace refract::sim
