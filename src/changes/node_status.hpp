#pragma once

// What a node has just said of itself, as judged against the operator's folder.

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "config/fleet.hpp"
#include "wire/time.hpp"

namespace refract::ctl {

// docs/reference/monitoring.md gives their meanings.
enum class NodeState : uint8_t {
  kDown,
  kAhead,
  kOutdated,
  kStarting,
  kDraining,
  kStopped,
  kObserving,
  kReady
};

inline const char* name_of(NodeState state) {
  return std::array{"down",     "ahead",   "outdated",  "starting",
                    "draining", "stopped", "observing", "ready"}
      .at(static_cast<size_t>(state));
}

// Of a tap's link, as its warden sees it.
enum class LinkState : uint8_t { kUnknown, kOpen, kClosed, kReturning, kTakenBack };
NLOHMANN_JSON_SERIALIZE_ENUM(LinkState, {{LinkState::kUnknown, "unknown"},
                                         {LinkState::kOpen, "open"},
                                         {LinkState::kClosed, "closed"},
                                         {LinkState::kReturning, "returning"},
                                         {LinkState::kTakenBack, "taken_back"}})

struct NodeStatus {
  std::string name;
  config::Role role = config::Role::kTap;
  NodeState state = NodeState::kDown;
  std::string detail;
  // It is behind the folder, but has its order to drain.
  bool drains_anyway = false;
  // By its /health, whatever its state.
  bool is_healthy = false;
  bool awaits_restart = false;
  std::string version;
  // It changes when the daemon restarts.
  std::string run;
  Duration uptime{};
  uint64_t flows = 0;
  // Of a tap that starts no handoff: the flows that would die with it.
  std::optional<uint64_t> gated;
  // A tap's totals. It sees tags and diverts packets on the way to decoys, and grants claims on the
  // way back.
  uint64_t packets = 0;
  uint64_t tags = 0;
  uint64_t diverted = 0;
  uint64_t claims = 0;
  uint64_t shed = 0;
  // Its tags, by station key.
  std::map<std::string, uint64_t> keys;
  // A relay's.
  uint64_t tunnels = 0;
  uint64_t users = 0;
  uint64_t streams = 0;
  uint64_t taps_up = 0;
  double load = 0;
  uint64_t cover_bytes = 0;
  uint64_t useful_bytes = 0;
  // It was told to try its uplink, and reached a decoy and its resolver.
  bool passed_trial = false;
  // Totals by outcome.
  std::map<std::string, uint64_t> handoffs;
  // Of those that were refused or lost.
  std::map<std::string, uint64_t> reasons;
  // By decoy: the flows that it followed, and won.
  std::map<std::string, std::pair<uint64_t, uint64_t>> decoys;
  // The taps that a relay does not hear.
  std::set<std::string> silent_taps;
  // And those with which only short datagrams pass.
  std::set<std::string> narrow_taps;
  // A warden's: the state of each tap's link, and the taps in whose place it answers.
  std::map<std::string, LinkState> links;
  std::set<std::string> stood_in;

  [[nodiscard]] bool is_down() const { return state == NodeState::kDown; }
  [[nodiscard]] bool is_relay() const { return role == config::Role::kRelay; }
  // It answers, and has the folder's last change.
  [[nodiscard]] bool is_current() const { return state > NodeState::kOutdated; }
  // It is also healthy, and is not draining.
  [[nodiscard]] bool is_in_service() const { return state > NodeState::kDraining; }
  [[nodiscard]] std::string summary() const {
    return name_of(state) + (detail.empty() ? "" : ": " + detail);
  }
  // Why a warden is still needed for that tap, or for any.
  [[nodiscard]] std::optional<std::string> why_needed(std::string_view only = "") const;
};

// By name.
using Statuses = std::map<std::string, NodeStatus>;

// What `status --json` prints.
void to_json(nlohmann::json& json, const NodeStatus& node);

}  // namespace refract::ctl
