#include "sim/world/recovery.hpp"

#include <fmt/format.h>

#include "sim/world/faults.hpp"
#include "sim/world/relay_node.hpp"
#include "sim/world/tap_node.hpp"
#include "sim/world/user.hpp"
#include "wire/absence.hpp"

namespace refract::sim {
namespace {

constexpr Duration kLongestService = 10s;
// For a relay to forget a tunnel that it has given up.
constexpr Duration kLongestTidying = 2min;

using Marks = std::initializer_list<std::pair<const char*, bool>>;

template <typename Condition>
void wait_for(World& world, Duration longest, Condition holds) {
  for (const Instant end = world.now() + longest; world.now() < end && !holds();) {
    world.timeline.run_until(world.now() + 100ms);
  }
}

void serve_new_user(World& world, const char* when) {
  User& user = *world.users.at(0);
  const Transfer& transfer = user.come_anew();
  wait_for(world, kLongestService, [&] { return transfer.ended; });
  if (transfer.down.whole()) {
    world.judge.count("recovery: new users served");
  } else {
    world.judge.violation("recovery: a new user was not served", when);
  }
  user.go_offline();
  wait_for(world, backplane::kLongLinger, [&] { return user.idle(); });
  user.quit();
}

void report(World& world, const std::string& node, Marks marks) {
  for (const auto& [mark, is_left] : marks) {
    if (is_left) {
      world.judge.violation(fmt::format("recovery: {}", mark), node);
    }
  }
}

void inspect(World& world, const std::string& name, const relay::Stats& stats) {
  report(world, name,
         {{"a relay keeps flows", stats.flows + stats.entries > 0},
          {"a relay keeps tunnels or streams", stats.tunnels + stats.streams > 0},
          {"a relay keeps bytes", stats.buffered + stats.in_flight > 0},
          {"a relay still rations", stats.rationing + stats.large_seats + stats.in_line > 0},
          {"a relay has no way out", stats.outage != relay::Outage::kNone},
          {"a relay misses a tap", stats.is_cut_off || stats.taps_up != world.taps.size() ||
                                       !stats.silent_taps.empty() || !stats.narrow_taps.empty()}});
}

void inspect(World& world, const std::string& name, const TapNode& node) {
  tap::Shared& shared = *node.tables().shared;
  const auto is_live = [&](const tap::Entry& entry) { return entry.is_live(node.local_now()); };
  const auto accepts = [&](const config::Relay& relay) {
    const tap::Peer& peer = shared.peer(shared.find_peer({relay.id}));
    return peer.accepting && peer.is_live(node.local_now());
  };
  report(
      world, name,
      {{"a tap is not ready", !node.is_ready() || !shared.starts_handoffs},
       {"a tap keeps flows", std::ranges::any_of(node.tables().flows, is_live)},
       {"a relay takes no new user", !std::ranges::all_of(world.station.fleet.relays, accepts)}});
}

}  // namespace

void judge_recovery(World& world) {
  std::ranges::for_each(world.users, &User::quit);
  wait_for(world, backplane::kLongLinger, [&] { return !world.faults->goes_on(); });
  serve_new_user(world, "after the last fault");
  world.timeline.run_until(world.now() + kLongestDesertion + kLongestTidying);
  const config::Fleet& fleet = world.station.fleet;
  for (size_t i = 0; i < world.relays.size(); ++i) {
    inspect(world, fleet.relays[i].name, world.relays[i]->stats());
  }
  for (size_t i = 0; i < world.taps.size(); ++i) {
    inspect(world, fleet.taps[i].name, *world.taps[i]);
  }
  serve_new_user(world, "after a rest");
}

}  // namespace refract::sim
