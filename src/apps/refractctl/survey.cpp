#include "apps/refractctl/survey.hpp"

#include <absl/strings/str_split.h>

#include <future>

#include "wire/error.hpp"

namespace refract::ctl {
namespace {

std::string label(const std::string& sample, const std::string& name) {
  const size_t found = sample.find(name + "=\"");
  const size_t start = found == std::string::npos ? sample.size() : found + name.size() + 2;
  return sample.substr(start, sample.find('"', start) - start);
}

// Adds up the samples of a Prometheus page, whatever their labels.
void read_metrics(const std::string& page, NodeStatus& status) {
  const std::string prefix = fmt::format("refract_{}_", name_of(status.role));
  const std::map<std::string, uint64_t*, std::less<>> totals{
      {"flows", &status.flows},
      {"packets_total", &status.packets},
      {"tags_total", &status.tags},
      {"shed_total", &status.shed},
      {"tunnels", &status.tunnels},
      {"users", &status.users},
      {"streams", &status.streams},
      {"taps_up", &status.taps_up},
      {"cover_bytes_total", &status.cover_bytes},
      {"useful_bytes_total", &status.useful_bytes}};
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(page, '\n'))) {
    if (!line.starts_with(prefix)) {
      continue;
    }
    const std::string name = line.substr(prefix.size(), line.find_first_of("{ ") - prefix.size());
    const double value = std::stod(line.substr(line.rfind(' ')));
    if (const auto total = totals.find(name); total != totals.end()) {
      *total->second += static_cast<uint64_t>(value);
      if (label(line, "reason") == "no_relay" && value > 0) {
        status.reasons["no_relay"] = static_cast<uint64_t>(value);
      }
    } else if (name == "decoy_followed_total") {
      status.decoys[label(line, "decoy")].first = static_cast<uint64_t>(value);
    } else if (name == "decoy_won_total") {
      status.decoys[label(line, "decoy")].second = static_cast<uint64_t>(value);
    } else if (name == "tap_silent" && value > 0) {
      status.silent_taps.insert(label(line, "tap"));
    } else if (name == "tap_narrow" && value > 0) {
      status.narrow_taps.insert(label(line, "tap"));
    } else if (name == "key_tags_total") {
      status.keys[label(line, "key")] = static_cast<uint64_t>(value);
    } else if (name == "link" && value > 0) {
      status.links[label(line, "tap")] = io::Json(label(line, "state")).get<LinkState>();
    } else if (name == "stands_in" && value > 0) {
      status.stood_in.insert(label(line, "tap"));
    } else if (name == "tagged_packets_total" && label(line, "action") == "diverted") {
      status.diverted = static_cast<uint64_t>(value);
    } else if (name == "claims_total" && label(line, "outcome") == "won") {
      status.claims = static_cast<uint64_t>(value);
    } else if (name == "gated_flows") {
      status.gated = static_cast<uint64_t>(value);
    } else if (name == "load") {
      status.load = std::max(status.load, value);
    } else if (name == "handoffs_total") {
      status.handoffs[label(line, "outcome")] += static_cast<uint64_t>(value);
      if (const std::string reason = label(line, "reason"); !reason.empty() && value > 0) {
        status.reasons[reason] += static_cast<uint64_t>(value);
      }
    }
  }
}

// A tap that runs, and that another relay hears, is not the one to remove.
void note_silent_taps(std::vector<NodeStatus>& nodes) {
  for (NodeStatus& tap : nodes) {
    const auto misses = [&](const NodeStatus& each) { return each.silent_taps.contains(tap.name); };
    const auto hears = [&](const NodeStatus& each) {
      return each.is_relay() && !each.is_down() && !misses(each);
    };
    const auto stands_in = [&](const NodeStatus& each) { return each.stood_in.contains(tap.name); };
    const auto deaf = std::ranges::find_if(nodes, misses);
    if (deaf == nodes.end()) {
      continue;
    }
    tap.detail +=
        fmt::format("{}{} does not hear it in time, ", tap.detail.empty() ? "" : "; ", deaf->name);
    if (const auto other = std::ranges::find_if(nodes, hears);
        other != nodes.end() && !tap.is_down()) {
      tap.detail += fmt::format("but {} does; check {} and its backplane", other->name, deaf->name);
    } else if (const auto warden = std::ranges::find_if(nodes, stands_in); warden != nodes.end()) {
      tap.detail += fmt::format("so {} answers in its place", warden->name);
    } else {
      tap.detail += fmt::format(
          "and leaves its route group plain. If {0} is gone for good, route traffic off its link "
          "and run `refractctl tap remove {0}`",
          tap.name);
    }
  }
}

void note_links(std::vector<NodeStatus>& nodes) {
  const std::map<LinkState, std::string> meanings{
      {LinkState::kClosed, "its link is held closed"},
      {LinkState::kReturning, "its link opens once it has caught up"},
      {LinkState::kTakenBack,
       "the carrier has taken its link back, and decoys may be heard there"}};
  for (const NodeStatus& warden : nodes) {
    for (const auto& [name, state] : warden.links) {
      if (const auto tap = std::ranges::find(nodes, name, &NodeStatus::name);
          tap != nodes.end() && meanings.contains(state)) {
        tap->detail += (tap->detail.empty() ? "" : "; ") + meanings.at(state);
      }
    }
  }
}

void note_narrow_taps(std::vector<NodeStatus>& nodes) {
  for (NodeStatus& relay : nodes) {
    if (!relay.narrow_taps.empty()) {
      relay.detail += fmt::format(
          "{}long datagrams are lost between it and {}, so new users go to other relays. The "
          "backplane needs an MTU of 2000 both ways",
          relay.detail.empty() ? "" : "; ", fmt::join(relay.narrow_taps, ", "));
    }
  }
}

// How a node is behind the folder.
std::optional<std::string> lag_of(const Standard& standard, const io::Json& reply,
                                  config::Role role) {
  const auto handoffs = standard.fleet_files.find(reply.at("fleet"));
  if (handoffs == standard.fleet_files.end()) {
    return "it runs another fleet file";
  }
  const Switch order = Switch::parse(reply.value("switch", ""));
  if (handoffs->second && !standard.fleet.handoffs &&
      (order <= standard.last_switch || !standard.last_switch.stopped)) {
    return "it has not stopped";
  }
  if (order.stopped && order < standard.last_switch && !standard.last_switch.stopped) {
    return "it has not started";
  }
  if (const auto name = lacking(standard.hashes, reply.value("in_force", io::Hashes()), role)) {
    return "it has another " + *name;
  }
  return reply.at("state") != standard.state.id ? std::optional("it missed a change")
                                                : std::nullopt;
}

NodeStatus ask_status(const io::FleetFiles& files, const Standard& standard,
                      const config::Node& node, bool tries) {
  const config::Fleet& fleet = standard.fleet;
  const config::Role role = fleet.role_of(node);
  NodeStatus status{.name = node.name, .role = role};
  try {
    status.passed_trial = tries && ask(files, node, {{"try", "uplink"}}).value("works", true);
    const io::Json reply = ask(files, node, io::Json::object());
    status.version = reply.at("version");
    // No count at all must not pass for no flows.
    if (reply.at("metrics").get<std::string>().empty()) {
      throw Error("it cannot read its own metrics");
    }
    read_metrics(reply.at("metrics"), status);
    const std::string health = reply.at("health");
    status.is_healthy = health.starts_with("ready\n");
    status.awaits_restart = reply.value("awaits_restart", false);
    status.run = reply.value("run", "");
    status.uptime = 1s * reply.value("uptime", 0);
    if (!standard.state.follows(reply.value("state", ""))) {
      status.state = NodeState::kAhead;
      status.detail = "it holds a change that this folder has not seen; run `refractctl recover`";
    } else if (const auto lag = lag_of(standard, reply, role)) {
      status.drains_anyway = node.draining && look_at(files, node).drains();
      // One that cannot write has taken all that it can.
      status.state = status.drains_anyway && !reply.value("unsaved", "").empty()
                         ? NodeState::kDraining
                         : NodeState::kOutdated;
      status.detail = *lag + "; run `refractctl apply`";
    } else if (!status.is_healthy) {
      status.state = node.draining ? NodeState::kDraining : NodeState::kStarting;
      status.detail = health.substr(0, health.find('\n'));
    } else if (node.draining) {
      status.state = NodeState::kDraining;
    } else if (!standard.fleet_files.at(reply.at("fleet"))) {
      status.state = NodeState::kStopped;
    } else {
      status.state = role == config::Role::kTap && fleet.tap(node.name).only_observes()
                         ? NodeState::kObserving
                         : NodeState::kReady;
    }
    if (const std::string cause = reply.value("unsaved", "");
        status.detail.empty() && !cause.empty()) {
      status.detail = fmt::format("{}: {}", kOnlyInMemory, cause);
    }
    if (status.detail.empty() && status.awaits_restart) {
      status.detail = "a change waits for its restart";
    }
    if (status.detail.empty() && status.version != REFRACT_VERSION) {
      status.detail = "it runs another version than this refractctl, which is " REFRACT_VERSION;
    }
  } catch (const std::exception& error) {
    status.state = NodeState::kDown;
    status.detail = error.what();
  }
  return status;
}

}  // namespace

Standard::Standard(const io::FleetFiles& files)
    : fleet(files.fleet()),
      state(read_unchecked_state(files)),
      last_switch(read_switch(files)),
      hashes(files.hashes()) {
  fleet_files[hashes.at(io::FleetFiles::kFleetName)] = fleet.handoffs;
  const std::string text = io::read_text(files.fleet_path());
  for (const bool on : {false, true}) {
    fleet_files[io::content_hash(with_handoffs(text, on))] = on;
  }
}

std::optional<NodeStatus> ask_counters(const io::FleetFiles& files, const config::Node& node,
                                       config::Role role) try {
  NodeStatus status{node.name, role};
  const std::string page = ask(files, node, io::Json::object()).at("metrics");
  read_metrics(page, status);
  return page.empty() ? std::nullopt : std::optional(status);
} catch (const std::exception&) {
  return std::nullopt;
}

std::vector<NodeStatus> survey(const io::FleetFiles& files, const std::string& tried) {
  const Standard standard(files);
  std::vector<std::future<NodeStatus>> asked;
  for (const config::Node& node : standard.fleet.nodes()) {
    asked.push_back(std::async(std::launch::async, ask_status, std::cref(files),
                               std::cref(standard), node, node.name == tried));
  }
  std::vector<NodeStatus> all(asked.size());
  std::ranges::transform(asked, all.begin(), [](auto& answer) { return answer.get(); });
  note_silent_taps(all);
  note_links(all);
  note_narrow_taps(all);
  return all;
}

}  // namespace refract::ctl
