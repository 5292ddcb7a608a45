#include "sim/world/faults.hpp"

#include <fmt/format.h>

#include "sim/world/network.hpp"
#include "sim/world/relay_node.hpp"
#include "sim/world/tap_node.hpp"
#include "sim/world/warden_node.hpp"

namespace refract::sim {
namespace {

using backplane::Kind;

constexpr std::array kSteps{Kind::kTagged,     Kind::kWatch, Kind::kWatchReply, Kind::kClaim,
                            Kind::kClaimReply, Kind::kOwn,   Kind::kEmit,       Kind::kRelease};
constexpr std::array<Duration, 4> kLongest{20ms, 200ms, 1s, 3s};
// After a lone fault has ended.
constexpr Duration kRest = 3s;
// A gate that was cut off offers no orphans for so long.
constexpr Duration kCalm = 1s;

}  // namespace

Faults::Faults(World& world) : world_(world) {
  if (!world.scenario.faults.empty()) {
    world.timeline.after(kFleetStart + 600ms, [this] { draw(); });
  }
  if (const auto& outage = world.scenario.outage) {
    const Strike what{.fault = *outage, .lasting = world.scenario.busy - kOutageStart};
    world.timeline.after(kOutageStart, [this, what] { strike_for_long(what, *world_.taps[0]); });
  }
}

void Faults::draw() {
  ambush_.reset();
  if (!world_.busy()) {
    return;
  }
  Dice& dice = world_.dice;
  const Fault fault = dice.pick(world_.scenario.faults);
  if (dice.chance(0.5)) {
    ambush_ = {dice.pick(kSteps), fault};
  } else if (auto& all = world_.judge.connections(); !all.empty()) {
    Connection& recent = all[all.size() - 1 - dice.below(std::min<size_t>(all.size(), 20))];
    strike({fault, static_cast<unsigned>(dice.below(world_.taps.size())),
            static_cast<unsigned>(dice.below(world_.relays.size()))},
           recent);
  }
  world_.timeline.after(dice.between({}, 2 * world_.scenario.fault_gap), [this] { draw(); });
}

void Faults::notice(const backplane::Message& message) {
  Connection* connection = ambush_ && ambush_->first == message.header.kind
                               ? subject_of(world_.judge, message)
                               : nullptr;
  if (connection == nullptr) {
    return;
  }
  const auto [tap, relay] = std::minmax(message.header.from.node, message.header.to.node);
  const Strike what{ambush_->second, tap - 1U, relay - 1U - world_.scenario.taps};
  world_.timeline.after(world_.dice.between({}, 600us),
                        [this, what, connection] { strike(what, *connection); });
  ambush_.reset();
}

void Faults::notice(Connection& connection) {
  if (flows_to_alter_ > 0) {
    --flows_to_alter_;
    connection.censor = Connection::Censor::kWillAlter;
  }
}

Ways Faults::ways_of(const Strike& what) {
  constexpr std::array kDrawn{Ways::kInward, Ways::kOutward, Ways::kBoth, Ways::kBoth};
  return what.ways.value_or(world_.dice.pick(kDrawn));
}

void Faults::strike(const Strike& what, Connection& connection) {
  const Fault fault = what.fault;
  if (world_.scenario.lone && world_.now() < std::max(fault_until_, outage_until_) + kRest) {
    return;
  }
  const Duration lasting =
      what.lasting.value_or(world_.dice.between(1ms, world_.dice.pick(kLongest)));
  fault_until_ = world_.now() + lasting;
  const std::string_view name = kFaultNames[static_cast<size_t>(fault)];
  world_.judge.count(fmt::format("faults: {}", name));
  world_.trace(fmt::format("FAULT {} for {} ms (tap: node {}, relay: node {}, {})", name,
                           lasting / 1ms, 1 + what.tap, 1 + world_.scenario.taps + what.relay,
                           connection.name()));
  TapNode& tap = *world_.taps[what.tap];
  Connection::Censor& censor = connection.censor;
  switch (fault) {
    case Fault::kKillTap:
      tap.kill(lasting);
      return note_no_offers(tap, fault_until_);
    case Fault::kPauseTap:
      tap.pause(lasting);
      return note_no_offers(tap, fault_until_);
    case Fault::kCutTap:
      tap.cut(lasting, ways_of(what));
      note_no_offers(tap, fault_until_ + kCalm);
      return note_cut(tap);
    case Fault::kWipeTap:
      return tap.wipe();
    case Fault::kTapPowerLoss:
    case Fault::kLongCutTap:
    case Fault::kUnplugTap:
    case Fault::kSlowTap:
    case Fault::kStopTap:
      if (world_.scenario.outage) {
        return;
      }
      return strike_for_long(what, tap);
    case Fault::kCutPair:
      return cut_pair(what);
    case Fault::kChangeFleet:
      return change_fleet(what, lasting);
    case Fault::kReroute:
      return world_.network->reroute(number_of(connection.id.key.client.address));
    case Fault::kFreeze:
    case Fault::kReset:
      if (censor == Connection::Censor::kNone) {
        censor =
            fault == Fault::kFreeze ? Connection::Censor::kFreezes : Connection::Censor::kResets;
      }
      return;
    case Fault::kAlter:
      ++flows_to_alter_;
      return;
    default:
      return fault >= Fault::kKillWarden ? strike_warden(what, lasting)
                                         : strike_relay(what, lasting);
  }
}

void Faults::strike_warden(const Strike& what, Duration lasting) {
  WardenNode* warden = world_.warden_of(what.tap);
  if (warden == nullptr) {
    return;
  }
  switch (what.fault) {
    case Fault::kKillWarden:
      return warden->kill(lasting);
    case Fault::kPauseWarden:
      return warden->pause(lasting);
    case Fault::kCutWarden:
      return warden->cut(lasting, ways_of(what));
    case Fault::kKillHook:
      return warden->restart_hook(lasting);
    case Fault::kStallHook:
      return warden->stall_hook(lasting);
    case Fault::kTakeBack:
      return warden->hook().take_back();
    default:
      if (world_.now() >= outage_until_) {
        outage_until_ = world_.now() + lasting;
        operator_.drain(what.tap, lasting);
      }
  }
}

// One tap at a time, so that users still have a way.
void Faults::strike_for_long(const Strike& what, TapNode& tap) {
  if (world_.now() < outage_until_) {
    return world_.trace("FAULT is left out: an outage lasts");
  }
  const Duration lasting = what.lasting.value_or(world_.dice.between(3s, 12s));
  world_.trace(fmt::format("FAULT lasts {} ms instead", lasting / 1ms));
  outage_until_ = world_.now() + lasting + 1s;
  if (what.fault == Fault::kUnplugTap) {
    return tap.unplug(lasting);
  }
  if (what.fault == Fault::kTapPowerLoss) {
    tap.lose_power(lasting);
  } else if (what.fault == Fault::kStopTap) {
    tap.stop(lasting);
  } else if (what.fault == Fault::kSlowTap) {
    tap.slow_until = world_.now() + lasting;
  } else {
    tap.cut(lasting, ways_of(what));
  }
  note_no_offers(tap, world_.now() + lasting + kCalm);
  note_cut(tap);
}

void Faults::cut_pair(const Strike& what) {
  TapNode& tap = *world_.taps[what.tap];
  const RelayNode& relay = *world_.relays[what.relay];
  // To a station's only tap, that is the loss of the relay.
  if (world_.now() < outage_until_ || world_.scenario.taps == 1) {
    return;
  }
  tap.parted_until = world_.now() + what.lasting.value_or(world_.dice.between(
                                        1ms, world_.dice.chance(0.5) ? 1s : 12s));
  outage_until_ = tap.parted_until + 1s;
  const Ways ways = ways_of(what);
  world_.backplane->sever(tap, relay, ways == Ways::kInward ? world_.now() : tap.parted_until);
  world_.backplane->sever(relay, tap, ways == Ways::kOutward ? world_.now() : tap.parted_until);
  parting_ = {&tap, &relay, {world_.now(), tap.parted_until}};
  follow_parting();
}

void Faults::follow_parting() {
  if (world_.now() < parting_.outage.until) {
    for (Connection& connection : world_.judge.connections()) {
      note_parted(connection);
    }
    world_.timeline.after(50ms, [this] { follow_parting(); });
  }
}

void Faults::note_parted(Connection& connection) {
  const auto& [tap, relay, outage] = parting_;
  if (outage.until <= world_.now() || !connection.keepers.contains(relay)) {
    return;
  }
  if (connection.gate == tap) {
    world_.judge.cut_off(connection, outage.until);
  } else if (connection.crossed.contains(tap) &&
             Outage{outage.from, world_.now()}.lasts(backplane::kOrphanLife)) {
    world_.judge.may_die(connection, "no-successor", outage.until);
  }
}

void Faults::change_fleet(const Strike& what, Duration lasting) {
  if (world_.now() < outage_until_ || world_.scenario.taps < 2 * world_.scenario.groups) {
    return;
  }
  outage_until_ = kNever - kRest;
  operator_.change_tap(what.tap, what.observes.value_or(world_.dice.chance(0.3)), lasting,
                       [this] { outage_until_ = world_.now(); });
}

// The tap cannot offer orphans until then. An owner may fail at any time while that lasts.
void Faults::note_no_offers(const TapNode& tap, Instant until) {
  for (Connection& connection : world_.judge.connections()) {
    if (connection.gate == &tap && std::ranges::none_of(connection.keepers, &RelayNode::healthy)) {
      connection.unoffered.extend(world_.now(), world_.now());
      if (connection.unoffered.lasts(3500ms)) {
        world_.judge.may_die(connection, "no-successor", until);
      }
    }
  }
  if (world_.now() < until) {
    world_.timeline.after(50ms, [this, &tap, until] { note_no_offers(tap, until); });
  }
}

// A claim in flight brings further flows to the node while it lasts.
void Faults::note_cut(const Node& node) {
  const Instant until = std::max({node.mute_until, node.deaf_until, node.slow_until});
  if (until <= world_.now()) {
    return;
  }
  const auto is_it = [&](const Node* each) { return each == &node; };
  for (Connection& connection : world_.judge.connections()) {
    if (is_it(connection.gate) || std::ranges::any_of(connection.keepers, is_it)) {
      world_.judge.cut_off(connection, until);
    }
  }
  world_.timeline.after(50ms, [this, &node] { note_cut(node); });
}

// One relay always stays healthy, because a successor is owed to every flow.
void Faults::strike_relay(const Strike& what, Duration lasting) {
  RelayNode& relay = *world_.relays[what.relay];
  if (!relay.healthy() || std::ranges::count_if(world_.relays, &RelayNode::healthy) < 2) {
    return;
  }
  if (what.fault == Fault::kKillRelay) {
    relay.kill(lasting);
  } else if (what.fault != Fault::kCutRelay) {
    what.fault == Fault::kStopRelay ? relay.stop(lasting) : relay.pause(lasting);
    for (Connection& connection : world_.judge.connections()) {
      // It cannot see its gate come back, so the cuts before and after add up.
      if (connection.keepers.contains(&relay) && connection.cuts.goes_on(world_.now())) {
        connection.cuts.bridge(world_.now() + lasting);
      }
    }
  } else {
    relay.cut(lasting, ways_of(what));
    note_cut(relay);
  }
}

}  // namespace refract::sim
