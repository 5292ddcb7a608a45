#include "apps/refractctl/branches.hpp"

#include "config/fleet_text.hpp"

namespace refract::ctl {
namespace {

using config::FleetText;
using config::Node;
using io::FleetFiles;

// The states at hand that the chosen one is, or descends from. 0.5.0 noted neither removals nor
// replaced keys, so only these can prove what a branch of that time has changed.
using Trunk = std::vector<State>;

// The branch has removed a node with that id, which need not be this one.
bool has_gap_for(const State& state, const config::Fleet& fleet, const Node& node) {
  const auto has_its_id = [&](const auto& other) { return other.second == node.id; };
  return fleet != config::Fleet() && node.id <= state.revoked.last_unnoted_id &&
         std::ranges::count(fleet.nodes(), node.id, &Node::id) == 0 &&
         std::ranges::none_of(state.revoked.nodes, has_its_id);
}

const char* kind_of(const config::Fleet& fleet, const Node& node) {
  return fleet.is_relay(node) ? "relay" : "tap";
}

// A guess is enough to keep a node out. It is not enough to drop a tap that the chosen nodes list,
// or one that was added when removals were noted already.
void note_removals(const std::vector<OtherBranch>& all, const Trunk& trunk, Found& found) {
  State& state = found.state;
  const config::Fleet chosen = found.fleet();
  std::vector<std::tuple<Node, bool, const State*>> listed;
  for (const OtherBranch& branch : all) {
    state.last_id = std::max(state.last_id, branch.state.last_id);
    state.revoked.nodes.insert(branch.state.revoked.nodes.begin(),
                               branch.state.revoked.nodes.end());
    const config::Fleet fleet = branch.fleet();
    for (const Node& node : fleet.nodes()) {
      listed.emplace_back(node, !fleet.is_relay(node), &branch.state);
    }
  }
  std::set<std::pair<std::string, unsigned>> doubted;
  for (const OtherBranch& branch : all) {
    const config::Fleet fleet = branch.fleet();
    for (const auto& [node, is_tap, lister] : listed) {
      if (state.revoked.has(node) || !has_gap_for(branch.state, fleet, node)) {
        continue;
      }
      const bool is_chosen = std::ranges::any_of(
          chosen.taps, [&](const Node& tap) { return tap.name == node.name && tap.id == node.id; });
      const auto gave_its_id = [&](const State& shared) {
        return node.id <= shared.last_id && branch.state.follows(shared.id) &&
               lister->follows(shared.id);
      };
      const bool is_doubted = is_tap && std::ranges::none_of(trunk, gave_its_id);
      if (is_doubted) {
        doubted.emplace(node.name, node.id);
      }
      if (!is_doubted || (!is_chosen && node.id <= lister->revoked.last_unnoted_id)) {
        state.revoked.nodes.emplace(node.name, node.id);
      }
    }
  }
  for (const auto& tap : doubted) {
    if (state.revoked.nodes.contains(tap)) {
      fmt::print(stderr,
                 "warning: {0} is left out, since another branch removed a node with its id; if "
                 "{0} is in use, add it again before you apply.\n",
                 tap.first);
    } else {
      fmt::print(stderr,
                 "warning: {0} stays listed, but another branch removed a node with its id; if "
                 "that was {0}, run `refractctl tap remove {0}`.\n",
                 tap.first);
    }
  }
}

// A tap that relays did not list would let decoys be heard. One that they cannot hear only stops
// its group's handoffs, so it is listed even if its id has gone to another node.
void take_node(const OtherBranch& branch, const char* kind, const Node& node, FleetText& text,
               State& state) {
  const std::vector<Node> listed = config::parse_fleet(text.text(), FleetFiles::kFleetName).nodes();
  const auto is_there = [&](const Node& each) {
    return each.address == node.address && each.port == node.port;
  };
  if (std::ranges::any_of(listed, is_there)) {
    return;
  }
  if (std::ranges::count(listed, node.name, &Node::name) > 0) {
    fmt::print(stderr,
               "warning: the other folder has {} at {}; if a second one runs there, add it under "
               "another name before you apply.\n",
               node.name, node.address.to_string());
    return;
  }
  text.copy(kind, node.name, FleetText(branch.fleet_text, FleetFiles::kFleetName));
  fmt::print("{} stays listed.\n", node.name);
  if (std::ranges::count(listed, node.id, &Node::id) > 0) {
    text.set(node.name, {"id", std::to_string(++state.last_id)});
    fmt::print("Another node has its id, so it gets id {}, and needs an empty start.\n",
               state.last_id);
  }
}

void merge_nodes(const std::vector<OtherBranch>& others, Found& found) {
  const config::Fleet chosen = found.fleet();
  FleetText text(found.fleet_text(), FleetFiles::kFleetName);
  const std::string before = text.text();
  for (const Node& node : chosen.nodes()) {
    if (found.state.revoked.has(node)) {
      text.remove(kind_of(chosen, node), node.name);
      fmt::print("{} with id {} stays removed.\n", node.name, node.id);
    }
  }
  for (const OtherBranch& branch : others) {
    const config::Fleet fleet = branch.fleet();
    for (const Node& node : fleet.nodes()) {
      const auto is_replaced = [&](const Node& was) {
        return was.name == node.name && found.state.revoked.has(was);
      };
      if (!found.state.revoked.has(node) &&
          (!fleet.is_relay(node) || std::ranges::any_of(chosen.relays, is_replaced))) {
        take_node(branch, kind_of(fleet, node), node, text, found.state);
      }
    }
  }
  if (text.text() != before) {
    found.set_fleet(text.text());
  }
}

void merge_backplane_keys(const FleetFiles& files, const std::vector<Holding>& nodes,
                          const std::vector<OtherBranch>& all, const Trunk& trunk, Found& found) {
  const std::string name = FleetFiles::key_file("backplane");
  std::set<std::string>& replaced = found.state.revoked.backplane_keys;
  std::set<std::string> live;
  std::set<std::string> left_behind;
  std::optional<std::string> of_unknown_age;
  for (const OtherBranch& branch : all) {
    const State& state = branch.state;
    replaced.insert(state.revoked.backplane_keys.begin(), state.revoked.backplane_keys.end());
    const std::string& hash = state.files.at(name);
    if (branch.is_own && state.revoked.backplane_keys.empty() && !state.follows(found.state.id)) {
      of_unknown_age = hash;
    } else {
      live.insert(hash);
    }
    for (const State& shared : trunk) {
      if (state.follows(shared.id) && shared.files.at(name) != hash) {
        left_behind.insert(shared.files.at(name));
      }
    }
  }
  if (of_unknown_age && !live.contains(*of_unknown_age) && !replaced.contains(*of_unknown_age)) {
    fmt::print(stderr,
               "warning: this folder's backplane key is given up; if it was made to shut a thief "
               "out and never reached the nodes, run `refractctl key replace-backplane` again.\n");
  }
  std::erase_if(live, [&](const std::string& hash) {
    return replaced.contains(hash) || left_behind.contains(hash);
  });
  std::optional<std::string> key =
      live.size() == 1 ? find_file(files, nodes, name, *live.begin()) : std::nullopt;
  // Each branch may have sent its key to the node that another has shut out.
  if (!key) {
    replaced.merge(live);
    key = FleetFiles::new_key();
  }
  if (key != found.files.at(name)) {
    found.state.files[name] = io::content_hash(*key);
    found.files[name] = key;
    fmt::print("The backplane key stays replaced. After `refractctl apply`, restart each node.\n");
  }
}

}  // namespace

config::Fleet OtherBranch::fleet() const {
  return fleet_text.empty() ? config::Fleet()
                            : config::parse_fleet(fleet_text, FleetFiles::kFleetName);
}

void merge_branches(const FleetFiles& files, const std::vector<Holding>& nodes,
                    const std::vector<OtherBranch>& others, const std::optional<State>& earlier,
                    Found& found) {
  const Trunk trunk{found.state, earlier.value_or(found.state)};
  std::vector<OtherBranch> all = others;
  all.push_back({found.state, found.fleet_text()});
  note_removals(all, trunk, found);
  merge_nodes(others, found);
  merge_backplane_keys(files, nodes, all, trunk, found);
}

}  // namespace refract::ctl
