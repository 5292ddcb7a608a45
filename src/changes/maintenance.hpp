#pragma once

// Decides when a node may leave service or come back, for `drain`, `relay swap` and `roll` alike.
// A command asks all nodes, calls next_step(), stores the note, takes that step, and asks again.

#include "changes/node_status.hpp"

namespace refract::ctl {

struct Job {
  enum Kind : uint8_t { kDrain, kSwap, kRoll } kind = kRoll;
  // The one to drain, and a swap's new relay.
  std::string node, spare;
  // The options, as in docs/reference/refractctl.md.
  int wait_seconds = 1200;
  std::string command, routes;
  size_t at_once = 5;
  bool detaches = false;
};

// What outlives a command. Each step is noted before it is taken, and may be taken twice.
struct Note {
  std::string upgrade;
  // By node, when the roll's command was last run for it: its run, and the taps that it heard.
  std::map<std::string, std::pair<std::string, uint64_t>> before;
  // Those that have not come back since, and whether they were idle.
  std::map<std::string, bool> restarting;
  // A roll's drains; the taps whose routes it may have moved; and those that an unfinished `drain`
  // has drained. Any other drain is the operator's, which only the operator ends.
  std::set<std::string> drained, unrouted, tentative;

  // Whether an order to drain or resume is to be carried out. One that is no roll's always is.
  bool allows(const std::string& name, bool drains, bool by_roll);
  // Once the roll's command has failed for a node, a restart of it is no sign of an upgrade.
  void forget_command(const std::string& name) { before.erase(name); }
  bool operator==(const Note&) const = default;
  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(Note, upgrade, before, restarting, drained, unrouted,
                                              tentative)
};

// If several nodes need a step, the first of these is taken. kTry is a trial of a relay's uplink.
enum class Do { kFail, kDrain, kUnroute, kApply, kTry, kRestart, kResume, kRoute, kWait, kEnd };

struct Step {
  Do action = Do::kEnd;
  std::string message;
  std::vector<std::string> nodes;
};

// What a command remembers of a node that it is working on.
struct Work {
  std::set<Do> taken;
  // The first look after its last step; the last look; and since when a tap's `traffic` has stood.
  Instant since = kNever, seen_at = kNever, quiet_since = kNever;
  uint64_t traffic = 0;
  bool is_crossed = false, has_uplink = false;
};

struct Progress {
  Note note;
  std::map<std::string, Work> working;
  // The nodes that it has given up on, with the causes, and those that it has restarted.
  std::map<std::string, std::string> left;
  std::set<std::string> commanded;
  bool has_begun = false, has_acted = false;
};

// Depends on its arguments alone, and changes only `progress`. `nodes` has every node of the fleet.
Step next_step(const Job& job, const config::Fleet& fleet, const Statuses& nodes, Instant now,
               Progress& progress);

}  // namespace refract::ctl
