#pragma once

// A station in virtual time, which takes the steps of changes/maintenance.hpp and notes their harm.

#include <functional>

#include "changes/folder.hpp"
#include "changes/maintenance.hpp"

namespace refract::ctl::test {

struct Machine {
  bool is_up = true, is_healthy = true, has_uplink = true, is_outdated = false, has_old_key = false;
  bool has_old_settings = false;
  // The operator has drained it, and not resumed it.
  bool is_held = false;
  unsigned run = 0, upgrades = 0, deaf_to = 0;
  Duration uptime = 1h;
  // Streams, or flows that a tap is the gate of. They end one by one once no more come.
  unsigned work = 0;
  // A tap's. Users cross it in these directions while it has routes and its link is open.
  bool has_routes = true, way_out = true, way_back = true, is_closed = false;
  uint64_t tags = 0, claims = 0;
};

struct StationModel {
  enum Command : uint8_t { kSound, kFailsAtOnce, kFailsHalfway, kCutsUplink, kDeafens };

  config::Fleet fleet;
  std::map<std::string, Machine> machines;
  Note note;
  Instant now{1h};
  Command command = kSound;
  std::vector<std::string> harm, restarted;
  // Called before each look and each step. It returns whether the command is killed there.
  std::function<bool()> meanwhile = [] { return false; };

  StationModel(unsigned taps, unsigned relays, bool has_warden = false) {
    std::string text = "version = 1\n[station]\nkeys = [1]\n" + decoy_table("a.test");
    std::vector<std::string> names;
    for (unsigned i = 0; i < taps; ++i) {
      text +=
          tap_table(names.emplace_back(fmt::format("tap{}", i)), 1 + i) + "source_filter = true\n";
    }
    for (unsigned i = 0; i < relays; ++i) {
      text += relay_table(fmt::format("relay{}", i), 10 + i);
    }
    if (has_warden) {
      text += "[[warden]]\nname = 'warden'\nid = 99\naddress = '10.2.0.1'\ntaps = " +
              config::quoted_list(names);
    }
    fleet = fleet_of(text);
    for (const config::Node& node : fleet.nodes()) {
      machines[node.name] = {};
    }
    pass_time();
  }

  [[nodiscard]] bool is_draining(const std::string& name) const {
    return fleet.node(name).draining;
  }
  [[nodiscard]] bool serves(const std::string& name) const {
    const Machine& machine = machines.at(name);
    return machine.is_up && machine.is_healthy && !is_draining(name);
  }

  void order(const std::string& name, bool drains, bool by_roll = false) {
    if (!note.allows(name, drains, by_roll)) {
      return;
    }
    Machine& machine = machines.at(name);
    check(!by_roll || drains || !machine.is_held, "resumed the operator's " + name);
    machine.is_held = by_roll ? machine.is_held : drains;
    const auto set = [&](auto& nodes) {
      for (config::Node& node : nodes) {
        node.draining = node.name == name ? drains : node.draining;
      }
    };
    set(fleet.taps);
    set(fleet.relays);
    set(fleet.wardens);
    deliver();
  }

  void start(const std::string& name) {
    Machine& machine = machines.at(name);
    machine.is_up = true;
    machine.has_old_key = machine.has_old_settings = false;
    machine.uptime = 0s;
    ++machine.run;
  }

  // Returns the step that it ended with. A kill or a failed shell command is a kFail.
  Step carry_out(const Job& job) {
    Progress progress;
    Step step;
    for (const Instant end = now + 24h; now < end && !meanwhile();) {
      pass_time();
      progress.note = note;
      step = next_step(job, fleet, statuses(step), now, progress);
      note = nlohmann::json(progress.note).get<Note>();
      if (step.action == Do::kEnd || step.action == Do::kFail) {
        return step;
      }
      const Statuses seen = statuses(step);
      if ((step.action != Do::kWait && is_killed_before_step()) || !take(job, step, seen)) {
        return {Do::kFail, "cut short"};
      }
      check(now + 1s < end, "never ended");
    }
    return {Do::kFail, "cut short"};
  }

  std::function<bool()> is_killed_before_step = [] { return false; };

 private:
  void check(bool holds, const std::string& otherwise) {
    if (!holds) {
      harm.push_back(otherwise);
    }
  }

  void deliver() {
    for (auto& [name, machine] : machines) {
      machine.is_outdated = !machine.is_up;
    }
  }

  void pass_time() {
    now += 1s;
    for (const config::Node& node : fleet.nodes()) {
      Machine& machine = machines.at(node.name);
      machine.uptime += 1s;
      const config::Warden* warden = fleet.warden_of(node);
      if (warden != nullptr && machines.at(warden->name).is_up) {
        machine.is_closed = node.draining && std::ranges::any_of(fleet.taps, [&](auto& tap) {
                              return serves(tap.name);
                            });
      }
      const bool is_tap = fleet.role_of(node) == config::Role::kTap;
      const bool is_used = is_tap && machine.has_routes && !machine.is_closed;
      machine.tags += is_used && machine.way_out ? 1 : 0;
      const bool gets_work =
          !node.draining && (fleet.is_relay(node) || (is_used && machine.way_back));
      machine.claims += is_tap && gets_work ? 1 : 0;
      machine.work = gets_work ? 6 : std::max(machine.work, 1U) - 1;
    }
  }

  [[nodiscard]] Statuses statuses(const Step& last) const {
    const auto taps_with_key = [&](bool is_old) {
      return std::ranges::count_if(
          fleet.taps, [&](auto& tap) { return machines.at(tap.name).has_old_key == is_old; });
    };
    Statuses all;
    for (const config::Node& node : fleet.nodes()) {
      const Machine& machine = machines.at(node.name);
      NodeStatus& status = all[node.name] = {node.name, fleet.role_of(node)};
      if (!machine.is_up) {
        continue;
      }
      status.taps_up = taps_with_key(machine.has_old_key) - machine.deaf_to;
      status.is_healthy = machine.is_healthy && status.taps_up > 0;
      status.state = machine.is_outdated  ? NodeState::kOutdated
                     : node.draining      ? NodeState::kDraining
                     : !status.is_healthy ? NodeState::kStarting
                     : fleet.handoffs     ? NodeState::kReady
                                          : NodeState::kStopped;
      status.awaits_restart = machine.has_old_key || machine.has_old_settings;
      status.run = std::to_string(machine.run);
      status.uptime = machine.uptime;
      status.passed_trial =
          last.action == Do::kTry && last.nodes[0] == node.name && machine.has_uplink;
      status.tags = machine.tags;
      status.claims = machine.claims;
      if (status.is_relay()) {
        status.streams = machine.work;
      } else if (status.role == config::Role::kTap) {
        status.gated = node.draining ? std::optional(machine.work) : std::nullopt;
        status.flows = 100;
      } else {
        for (const config::Tap& tap : fleet.taps) {
          status.links[tap.name] =
              machines.at(tap.name).is_closed ? LinkState::kClosed : LinkState::kOpen;
        }
      }
    }
    return all;
  }

  bool take(const Job& job, const Step& step, const Statuses& seen) {
    const bool by_roll = job.kind == Job::kRoll;
    const auto serving = [&](const auto& nodes) {
      return std::ranges::count_if(nodes, [&](auto& node) { return serves(node.name); });
    };
    const auto relays = serving(fleet.relays);
    if (step.action == Do::kApply) {
      deliver();
    }
    for (const std::string& name : step.nodes) {
      Machine& machine = machines.at(name);
      if (step.action == Do::kDrain || step.action == Do::kResume) {
        order(name, step.action == Do::kDrain, by_roll);
      } else if (step.action == Do::kUnroute) {
        const auto takes_over = [&](auto& tap) { return tap.name != name && serves(tap.name); };
        check(!machine.has_routes || std::ranges::any_of(fleet.taps, takes_over) ||
                  (is_draining(name) && machine.work == 0),
              "moved live flows off " + name + ", and onto no tap");
        machine.has_routes = false;
      } else if (step.action == Do::kRoute) {
        check(serves(name), "routed traffic onto " + name + ", which does not serve");
        machine.has_routes = true;
      } else if (step.action == Do::kRestart) {
        return restart(job, seen.at(name));
      }
    }
    check(!by_roll || !fleet.handoffs || 2 * serving(fleet.relays) >= relays,
          "drained over half of the relays");
    return true;
  }

  bool restart(const Job& job, const NodeStatus& node) {
    Machine& machine = machines.at(node.name);
    const bool empties = job.detaches && node.role == config::Role::kTap;
    if (node.is_relay() || empties) {
      check(is_draining(node.name) && machine.work == 0, "restarted " + node.name + " at work");
    }
    check(!empties || !machine.has_routes || machine.is_closed,
          "detached " + node.name + " in use");
    if (command == kFailsAtOnce || command == kFailsHalfway) {
      machine.is_up = machine.is_up && command == kFailsAtOnce;
      note.forget_command(node.name);
      return false;
    }
    start(node.name);
    ++machine.upgrades;
    machine.has_uplink = command != kCutsUplink;
    machine.deaf_to = command == kDeafens ? 1 : 0;
    restarted.push_back(node.name);
    return true;
  }
};

}  // namespace refract::ctl::test
