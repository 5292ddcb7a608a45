#include "changes/maintenance.hpp"

#include <fmt/format.h>

#include <ranges>

#include "config/route_groups.hpp"
#include "wire/backplane/durations.hpp"

namespace refract::ctl {
namespace {

using config::Node;
using enum Do;

// A tap that starts empty may take 270 s to be ready. A spare relay runs already.
constexpr Duration kLongestStart = 330s, kLongestSwap = 10s, kLongestClosing = 15s;
// Packets that were under way when routes moved arrive within kSettling.
constexpr Duration kSettling = 1s, kLull = 3s;

// Rules are lists, of which the first that applies gives the step.
Step when(bool applies, const Step& step) { return applies ? step : Step{}; }
Step first_of(std::initializer_list<Step> steps) {
  const auto* step = std::ranges::find_if(steps, [](auto& each) { return each.action != kEnd; });
  return step != steps.end() ? *step : Step{};
}
Step fail_if(bool applies, const std::string& cause) { return when(applies, {kFail, cause}); }

struct Station {
  const Job& job;
  const config::Fleet& fleet;
  const Statuses& nodes;
  const Instant now;
  Progress& progress;
  Note& note = progress.note;
  const bool is_roll = job.kind == Job::kRoll, moves_routes = !job.routes.empty();

  bool any(auto test) const { return std::ranges::any_of(std::views::values(nodes), test); }
  bool has_restarted(const NodeStatus& node) const {
    const auto was = note.before.find(node.name);
    return was != note.before.end() && !node.is_down() && node.run != was->second.first;
  }
  // A node that the command has left down gets the command again, which may have been mended,
  // unless the operator has drained it.
  bool is_due(const NodeStatus& node) const {
    return !progress.left.contains(node.name) && !progress.commanded.contains(node.name) &&
           !has_restarted(node) &&
           !(node.is_down() && note.before.contains(node.name) &&
             (!note.restarting.contains(node.name) || is_operators(fleet.node(node.name))));
  }
  bool is_operators(const Node& node) const {
    return node.draining && !note.drained.contains(node.name);
  }
  // Whether as many relays serve as are taken out. A stopped station serves nobody anyway.
  bool are_enough_left() const {
    size_t out = 0, serving = 0;
    for (const Node& relay : fleet.relays) {
      const bool is_taken = progress.working.contains(relay.name);
      out += is_taken && !is_operators(relay) ? 1 : 0;
      serving += !is_taken && nodes.at(relay.name).is_in_service() ? 1 : 0;
    }
    return out <= std::max<size_t>(serving, fleet.handoffs ? 0 : 1);
  }
};

// The rules for one node. Making them takes in its status.
struct Rules : Station {
  Rules(const Station& station, Node listed) : Station(station), node(std::move(listed)) {
    // A lone tap keeps its routes, so its users' tags go on, and only their flows can end.
    const uint64_t traffic = status.diverted + (is_alone ? 0 : status.tags + status.claims);
    work.since = std::min(work.since, now);
    if (std::exchange(work.traffic, traffic) != traffic || work.seen_at == kNever) {
      work.is_crossed |= !is_alone && !status.is_down() && work.seen_at != kNever &&
                         work.seen_at >= work.since + kSettling;
      work.quiet_since = now;
    }
    work.seen_at = now;
    work.is_crossed &= link != LinkState::kClosed;
    work.has_uplink |= status.passed_trial;
  }

  const Node node;
  const std::string& name = node.name;
  const NodeStatus& status = nodes.at(name);
  Work& work = progress.working[name];
  const bool is_tap = status.role == config::Role::kTap, is_alone = is_tap && !has_peer(false);
  const bool needs_drain = status.is_relay() || (is_tap && job.detaches);
  NodeStatus warden = fleet.warden_of(node) ? nodes.at(fleet.warden_of(node)->name) : NodeStatus();
  const LinkState link = warden.links[name];
  const Duration wait = 1s * job.wait_seconds;
  const Duration longest_start = is_roll ? std::min(wait, kLongestStart) : kLongestSwap;

  bool took(Do action) const { return work.taken.contains(action); }
  Step await(bool applies, Duration longest, const std::string& cause, Do meanwhile = kWait) const {
    return when(applies, now - work.since < longest ? Step{meanwhile} : Step{kFail, cause});
  }
  // Whether another tap is meant to serve all its users, and with `is_ready`, whether one does.
  // A roll waits for one that is down, and a drain does without it.
  bool has_peer(bool is_ready) const {
    return is_tap && std::ranges::any_of(fleet.taps, [&](const config::Tap& other) {
             return other.name != name && covers(other, fleet.tap(name)) && !other.draining &&
                    !other.only_observes() &&
                    (is_ready ? nodes.at(other.name).is_healthy
                              : is_roll || !nodes.at(other.name).is_down());
           });
  }

  // Users who stay on a draining tap's link get no new flow, so they must have left it. One that
  // drains no longer shows those who cross it only on the way back, so it is watched before.
  Step move_users_off() const {
    const bool is_open = link != LinkState::kClosed,
               may_close = !moves_routes && warden.is_in_service();
    const std::string cause = warden.name.empty() || moves_routes ? "no warden moves its routes"
                              : may_close ? warden.name + " has not closed its link"
                                          : warden.name + " is " + warden.summary();
    const bool hopes = may_close && (!took(kDrain) || now - work.since < kLongestClosing);
    return first_of(
        {fail_if(is_roll && !has_peer(true), "no other tap of its route group is ready"),
         when(moves_routes && !took(kUnroute), {kUnroute}),
         when(is_open && !took(kDrain) && !work.is_crossed && now - work.quiet_since < kLull,
              {kWait}),
         when(is_open && hopes, {took(kDrain) ? kWait : kDrain}),
         fail_if(work.is_crossed, fmt::format("users still cross {}, and {}. Route them over "
                                              "another tap that is ready, and drain it again",
                                              name, cause)),
         fail_if(is_open && is_roll && !moves_routes, cause)});
  }

  // If no other tap can take them, they must stay until their flows end, or decoys would be heard.
  // Only relays can then tell the emptied tap of its flows, and one that restarts forgets some.
  Step let_users_finish() const {
    const bool must_wait = is_roll && !took(kDrain) && any([](auto& each) {
                             return each.is_relay() && each.uptime <= backplane::kLongLinger;
                           });
    return first_of(
        {fail_if(is_roll && !moves_routes, "its link is the only one, so it needs --routes"),
         when(must_wait && now == work.since,
              {kWait, name + " serves on until every relay has run for 270 s."}),
         await(must_wait, longest_start,
               "a relay is down or has just restarted, so an empty start would serve nobody for "
               "minutes"),
         when(!took(kDrain),
              {kDrain, "No other tap can take the users of " + name +
                           ", so they wait. Its routes must stay until it is idle."})});
  }

  Step take_out() const {
    const uint64_t flows = status.gated.value_or(status.flows);
    return first_of(
        {when(is_tap && !status.is_down(), is_alone ? let_users_finish() : move_users_off()),
         when(!took(kDrain), {kDrain}),
         fail_if(status.state != NodeState::kDraining && !status.drains_anyway,
                 "it is " + status.summary()),
         fail_if(status.why_needed().has_value(), status.why_needed().value_or("")),
         await(flows + status.streams > 0, wait,
               fmt::format("it still has {} flows and {} streams", flows, status.streams)),
         await(is_tap && now - work.quiet_since < kLull, wait + kLongestClosing,
               "users' packets still cross it")});
  }

  // A relay is healthy once it hears any tap, and learns of a dead uplink only by users or a trial.
  // Nodes that have a new backplane key hear no others until those have restarted too.
  Step prove(uint64_t taps) const {
    const bool must_hear = fleet.handoffs || !is_roll || !any([&](auto& each) {
                             return each.awaits_restart && !has_restarted(each);
                           });
    const auto answers = [&](const Node& tap) { return !nodes.at(tap.name).is_down(); };
    taps = std::min<uint64_t>(taps, std::ranges::count_if(fleet.taps, answers));
    return first_of(
        {await(!status.is_current() || (must_hear && !status.is_healthy), longest_start,
               "it is " + status.summary(), status.state == NodeState::kOutdated ? kApply : kWait),
         await(must_hear && status.is_relay() && status.taps_up < taps, longest_start,
               fmt::format("it hears {} tap(s), and should hear {}", status.taps_up, taps)),
         await(status.is_relay() && !work.has_uplink && !fleet.decoys.empty(),
               took(kTry) ? longest_start : Duration::max(),
               "it reaches no decoy, or its resolver is dead", kTry)});
  }

  Step restart() const {
    const bool is_safe = note.restarting.contains(name) &&
                         (!needs_drain || (note.restarting.at(name) && node.draining));
    const bool would_serve =
        !status.is_down() && !is_operators(node) && (status.is_healthy || !node.draining);
    return first_of(
        {fail_if(status.is_down() && !is_safe, "it is " + status.summary()),
         fail_if(status.is_relay() && would_serve && !are_enough_left(),
                 "too few other relays serve; add a spare, and use `refractctl relay swap`"),
         when(needs_drain && !status.is_down(), take_out()),
         when(is_tap && moves_routes && !took(kUnroute), {kUnroute}),
         {kRestart, "Restarting " + name + "."}});
  }

  // A warden drains no second link, so this one must be open again.
  Step come_back() const {
    const bool is_held = link == LinkState::kClosed || link == LinkState::kReturning;
    return first_of(
        {await(!has_restarted(status) && !status.is_down(), longest_start,
               "the command did not restart it"),
         prove(note.before[name].second),
         await(job.detaches && is_held && !node.draining && !note.unrouted.contains(name),
               longest_start, "its warden has not opened its link")});
  }

  // Keeps a failure as the cause for which the node is put back as it was.
  Step or_leave(const Step& step) const {
    if (step.action == kFail) {
      progress.left.try_emplace(name, step.message);
    }
    return when(!progress.left.contains(name), step);
  }

  // A node's turn in a roll, which fails only if the whole roll must stop. A sound tap that another
  // upgrade left drained goes back, and waits for the relays. By `drain`, the operator lets the
  // next roll go past a node that stays unfit.
  Step take_turn() const {
    const bool is_early = !status.is_relay() && status.is_healthy &&
                          any([&](auto& each) { return each.is_relay() && is_due(each); });
    const bool is_excused = is_operators(node) && !progress.commanded.contains(name);
    const bool lacks_routes = note.unrouted.contains(name) && !took(kRoute) && !node.draining;
    Step step = first_of({progress.left.contains(name) ? Step{}
                          : is_due(status)             ? or_leave(when(!is_early, restart()))
                          : is_excused                 ? or_leave(come_back())
                                                       : come_back(),
                          when(node.draining && note.drained.contains(name), {kResume}),
                          await(lacks_routes && !status.is_in_service(), longest_start,
                                "its routes are off, and it is " + status.summary()),
                          when(lacks_routes, {kRoute})});
    if (step.action != kEnd) {
      return step;
    }
    note.drained.erase(name);
    return when(note.unrouted.erase(name) > 0 && node.draining,
                {kWait, name + " is drained, so its routes stay off."});
  }

  Step drain() const {
    const Step step = first_of(
        {or_leave(take_out()),
         when(work.is_crossed && node.draining && note.tentative.contains(name), {kResume})});
    if (step.action != kEnd) {
      return {step.action, step.message, {name}};
    }
    note.tentative.erase(name);
    if (progress.left.contains(name)) {
      return {kFail, name + " is not idle, since " + progress.left.at(name)};
    }
    const std::string held = warden.name + " keeps the link of " + name + " closed.\n";
    return {kEnd, (link == LinkState::kClosed ? held : "") + name + " is idle, and can be stopped" +
                      (is_alone ? " once you have routed traffic off its link." : ".")};
  }

  // The old relay is drained only once this one serves, so a swap that fails leaves it serving.
  Step take_over(const Rules& old) const {
    if (!status.is_relay() || !old.status.is_relay() || name == old.name) {
      return {kFail, "a swap needs two different relays"};
    }
    if (old.took(kDrain)) {
      return {kEnd, name + " serves. " + old.name +
                        " is draining, and keeps its streams until they end."};
    }
    const bool is_bare = node.address == old.node.address &&
                         fleet.relay(name).egress_addresses.empty() &&
                         !fleet.relay(old.name).egress_addresses.empty();
    const Step step = or_leave(first_of(
        {fail_if(is_bare, "it would dial from its host's own address; give it egress_addresses"),
         prove(old.status.taps_up), when(node.draining, {kResume})}));
    if (!progress.left.contains(name)) {
      return step.action == kEnd ? Step{kDrain, "", {old.name}} : Step{step.action, "", {name}};
    }
    return took(kResume) && !node.draining
               ? Step{kDrain, "", {name}}
               : Step{kFail, name + " cannot take over, since " + progress.left.at(name)};
  }

  void record(Do action) const {
    work.taken.insert(action);
    progress.has_acted |= action != kApply && action != kTry;
    work.since = action == kApply || action == kTry ? work.since : kNever;
    if (action == kDrain && !is_operators(node) && (is_roll || is_tap)) {
      (is_roll ? note.drained : note.tentative).insert(name);
    } else if (action == kUnroute) {
      note.unrouted.insert(name);
      work = {work.taken};
    } else if (action == kRestart) {
      note.before[name] = {status.run, status.taps_up};
      note.restarting[name] = needs_drain;
      progress.commanded.insert(name);
    }
  }
};

struct Roll : Station {
  Step begin() const {
    for (const Node& tap : moves_routes ? std::vector<config::Tap>() : fleet.taps) {
      if (note.unrouted.contains(tap.name) || (job.detaches && !fleet.warden_of(tap))) {
        return {kFail,
                note.unrouted.contains(tap.name)
                    ? "an earlier roll left the routes off " + tap.name +
                          "; give --detach and --routes again"
                    : tap.name + " has no warden to move its routes, so --detach needs --routes"};
      }
    }
    const std::string upgrade = fmt::format("{} {} {}", REFRACT_VERSION, job.detaches, job.command);
    if (std::exchange(note.upgrade, upgrade) != upgrade) {
      note.before.clear();
    }
    // A change since its restart may need another.
    std::erase_if(note.before, [&](auto& each) {
      return nodes.contains(each.first) && nodes.at(each.first).awaits_restart;
    });
    std::string done;
    for (const auto& [name, node] : nodes) {
      done += has_restarted(node)
                  ? (done.empty() ? "Already restarted by this command: " : ", ") + name
                  : "";
    }
    // Or a node that has missed a change would be skipped as outdated.
    return {kApply, done};
  }

  // First come those that a roll has left out of service, and those that are unfit since their
  // restart, for a bad upgrade must not spread. Then the relays in batches, and the others singly.
  void give_turns(std::vector<Node> all) const {
    for (const Node& node : all) {
      const Rules rules(*this, node);
      const bool is_done = !is_due(rules.status) && !progress.left.contains(node.name);
      const Do wanted = is_done ? rules.come_back().action : kEnd;
      if ((wanted == kEnd || wanted == kTry) && !note.drained.contains(node.name) &&
          !note.unrouted.contains(node.name)) {
        progress.working.erase(node.name);
      }
    }
    std::erase_if(
        all, [&](auto& node) { return !progress.working.empty() || !is_due(nodes.at(node.name)); });
    const auto others =
        std::ranges::stable_partition(all, [&](auto& node) { return fleet.is_relay(node); });
    for (auto relay = all.begin(); relay != others.begin(); ++relay) {
      progress.working[relay->name] = {};
      if (progress.working.size() > job.at_once || !are_enough_left()) {
        progress.working.erase(relay->name);
      }
    }
    if (progress.working.empty() && !all.empty()) {
      progress.working[all.front().name] = {};
    }
  }

  Step go_on() const {
    // A command may return before the restart that it has ordered.
    std::erase_if(note.restarting, [&](auto& each) {
      const auto node = nodes.find(each.first);
      return node == nodes.end() || has_restarted(node->second) ||
             (!node->second.is_down() && !note.before.contains(each.first));
    });
    std::erase_if(progress.working, [&](auto& each) { return !nodes.contains(each.first); });
    if (progress.working.empty()) {
      give_turns(fleet.nodes());
    }
    Step first{progress.working.empty() ? kEnd : kWait};
    for (const auto& [name, work] : std::map(progress.working)) {
      const Step step = Rules(*this, fleet.node(name)).take_turn();
      if (step.action == kFail) {
        return {kFail, "stopped at " + name + ", since " + step.message +
                           ". The same command goes on from there"};
      }
      if (step.action == kEnd) {
        progress.working.erase(name);
      } else if (step.action < first.action || (first.action == kWait && first.message.empty())) {
        first = {step.action, step.message, {name}};
      } else if (step.action == first.action && (step.action == kDrain || step.action == kResume)) {
        first.nodes.push_back(name);
      }
    }
    return first.action == kEnd ? finish() : first;
  }

  Step finish() const {
    std::string left;
    for (const auto& [name, cause] : progress.left) {
      left += fmt::format("\n{}: {}", name, cause);
    }
    note = left.empty() ? Note{.tentative = note.tentative} : note;
    return first_of({fail_if(!left.empty(), "these were left as they were:" + left),
                     fail_if(!progress.has_acted && !nodes.empty(),
                             "an earlier roll had restarted every node, and is now finished; run "
                             "this again to restart them anew")});
  }
};

}  // namespace

bool Note::allows(const std::string& name, bool drains, bool by_roll) {
  if (by_roll) {
    return drained.contains(name);
  }
  drained.erase(name);
  if (!drains) {
    tentative.erase(name);
    restarting.erase(name);
  }
  return true;
}

Step next_step(const Job& job, const config::Fleet& fleet, const Statuses& nodes, Instant now,
               Progress& progress) {
  const Station station{job, fleet, nodes, now, progress};
  const auto rules = [&](const std::string& name) { return Rules(station, fleet.node(name)); };
  const Step step = job.kind == Job::kDrain  ? rules(job.node).drain()
                    : job.kind == Job::kSwap ? rules(job.spare).take_over(rules(job.node))
                    : std::exchange(progress.has_begun, true) ? Roll{station}.go_on()
                                                              : Roll{station}.begin();
  for (size_t i = 0; step.action != kWait && i < step.nodes.size(); ++i) {
    rules(step.nodes[i]).record(step.action);
  }
  return step;
}

}  // namespace refract::ctl
