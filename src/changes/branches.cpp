#include "changes/branches.hpp"

#include "config/fleet_text.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using config::FleetText;
using config::Folder;
using config::Node;

// The states at hand that the chosen one is, or descends from. Only these can prove what a branch
// has changed that noted neither removals nor replaced keys.
using Trunk = std::vector<State>;

std::string bundle_hash(const State& state) {
  const auto found = state.files.find(Folder::kBundleName);
  return found != state.files.end() ? found->second : "";
}

// The branch has removed a node with that id and not noted which.
bool has_gap_for(const State& state, const config::Fleet& fleet, const Node& node) {
  const auto has_its_id = [&](const std::string& other) {
    return other.ends_with(subject_of({"", node.id}));
  };
  return node.id <= state.last_unnoted_id && fleet != config::Fleet() &&
         std::ranges::count(fleet.nodes(), node.id, &Node::id) == 0 &&
         std::ranges::none_of(state.refusals.standing(No::kNode), has_its_id);
}

const char* kind_of(const config::Fleet& fleet, const Node& node) {
  return name_of(fleet.role_of(node));
}

// A gap among a branch's ids is enough to keep a relay out. A tap that relays did not list would
// let decoys be heard, so a guess drops none. Returns the taps that may be either in line or
// stolen. These lose their id, and with it their keys, but not their place.
std::set<std::string> note_unnoted_removals(const std::vector<Branch>& all, const Trunk& trunk,
                                            const std::string& mark, Branch& chosen, News& news) {
  std::set<std::string> doubted;
  const Refusals noted = chosen.state.refusals;
  const std::vector<config::Tap> in_use = chosen.fleet().taps;
  for (const Branch& lister : all) {
    const config::Fleet listed = lister.fleet();
    for (const Branch& remover : all) {
      const config::Fleet left = remover.fleet();
      for (const Node& node : listed.nodes()) {
        if (noted.has_removed(node) || !has_gap_for(remover.state, left, node)) {
          continue;
        }
        const auto gave_its_id = [&](const State& shared) {
          return node.id <= shared.last_id && remover.state.follows(shared.id) &&
                 lister.state.follows(shared.id);
        };
        const bool is_sure =
            listed.role_of(node) != config::Role::kTap || std::ranges::any_of(trunk, gave_its_id);
        const bool is_in_use = std::ranges::count(in_use, subject_of(node), subject_of) > 0;
        if (is_sure || (!is_in_use && node.id <= lister.state.last_unnoted_id)) {
          chosen.state.refusals.say(No::kNode, subject_of(node), mark);
        }
        if (!is_sure && doubted.insert(subject_of(node)).second) {
          news.warn(
              "{0} stays listed, but another branch removed a node with its id; if that was {0}, "
              "run `refractctl tap remove {0}`.",
              node.name);
        }
      }
    }
  }
  return doubted;
}

// A tap that is left out lets decoys be heard, and a relay loses its streams. So a node is listed
// even if it needs another id.
void take_node(const Branch& branch, const char* kind, const Node& node, FleetText& text,
               State& state, News& news) {
  const std::vector<Node> listed = config::parse_fleet(text.text(), Folder::kFleetName).nodes();
  const auto is_there = [&](const Node& each) {
    return each.address == node.address && each.port == node.port;
  };
  if (std::ranges::any_of(listed, is_there)) {
    return;
  }
  if (std::ranges::count(listed, node.name, &Node::name) > 0) {
    news.warn(
        "the other folder has {} at {}; if a second one runs there, add it under another name "
        "before you apply.",
        node.name, node.address.to_string());
    return;
  }
  text.copy(kind, node.name, FleetText(branch.fleet_text, Folder::kFleetName));
  news.note("{} stays listed.", node.name);
  if (std::ranges::count(listed, node.id, &Node::id) > 0 || state.refusals.has_removed(node)) {
    text.set(node.name, {"id", std::to_string(++state.last_id)});
    news.note("Another node has had its id, so it gets id {}, and needs {}.", state.last_id,
              kind == std::string_view("tap") ? "an empty start" : "a restart");
  }
}

void merge_nodes(const std::vector<Branch>& others, const std::set<std::string>& doubted,
                 Branch& chosen, News& news) {
  const Refusals& refusals = chosen.state.refusals;
  const config::Fleet ours = chosen.fleet();
  FleetText text(chosen.fleet_text, Folder::kFleetName);
  const std::string before = text.text();
  for (const Node& node : ours.nodes()) {
    if (refusals.has_removed(node)) {
      text.remove(kind_of(ours, node), node.name);
      news.note("{} with id {} stays removed.", node.name, node.id);
    }
  }
  for (const Branch& branch : others) {
    const config::Fleet fleet = branch.fleet();
    for (const Node& node : fleet.nodes()) {
      if (!refusals.has_removed(node) || doubted.contains(subject_of(node))) {
        take_node(branch, kind_of(fleet, node), node, text, chosen.state, news);
      }
    }
  }
  if (text.text() != before) {
    chosen.fleet_text = text.text();
    chosen.state.files[Folder::kFleetName] =
        config::content_hash(with_handoffs(chosen.fleet_text, true));
  }
}

std::optional<std::string> merge_backplane_keys(const std::vector<Branch>& all, const Trunk& trunk,
                                                const std::string& mark, State& chosen,
                                                News& news) {
  const std::string name = Folder::key_file("backplane");
  const auto is_replaced = [&](const std::string& hash) {
    return chosen.refusals.stands(No::kBackplaneKey, hash);
  };
  std::set<std::string> live;
  std::set<std::string> left_behind;
  std::optional<std::string> of_unknown_age;
  for (const auto& [state, text, is_own, read] : all) {
    const std::string& hash = state.files.at(name);
    if (is_own && state.refusals.standing(No::kBackplaneKey).empty() && !state.follows(chosen.id)) {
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
  if (of_unknown_age && !live.contains(*of_unknown_age) && !is_replaced(*of_unknown_age)) {
    news.warn(
        "this folder's backplane key is given up; if it was made to shut a thief out and never "
        "reached the nodes, run `refractctl key replace-backplane` again.");
  }
  std::erase_if(live, [&](const std::string& hash) {
    return is_replaced(hash) || left_behind.contains(hash);
  });
  if (live.size() == 1) {
    return *live.begin();
  }
  // Each branch may have sent its key to the node that another has shut out.
  for (const std::string& hash : live) {
    chosen.refusals.say(No::kBackplaneKey, hash, mark);
  }
  return std::nullopt;
}

// A key that one branch has retired may be a thief's. Its users have the key that replaced it.
void merge_retired_keys(const std::vector<Branch>& others, Branch& chosen, News& news) {
  State& state = chosen.state;
  for (const Branch& branch : others) {
    if (state.keys.size() < 2 || !branch.state.retired.contains(state.keys[0])) {
      continue;
    }
    const uint8_t old = state.keys[0];
    state.retired.insert(old);
    state.keys = {state.keys[1]};
    for (const char* half : {"tag", "relay"}) {
      state.files.erase(Folder::key_file(fmt::format("{}-{}", half, old)));
    }
    FleetText text(chosen.fleet_text, Folder::kFleetName);
    text.set("station", {"keys", fmt::format("[{}]", state.keys[0])});
    chosen.fleet_text = text.text();
    state.files[Folder::kFleetName] = config::content_hash(with_handoffs(chosen.fleet_text, true));
    news.note("Key {} stays retired.", old);
  }
}

}  // namespace

std::optional<State> newest_state(const std::optional<State>& own, const States& states) {
  const auto follows_all = [&](const State& state) {
    return std::ranges::all_of(states, [&](const auto& at) { return state.follows(at.second.id); });
  };
  if (own && follows_all(*own)) {
    return own;
  }
  const auto newest = std::ranges::find_if(states, follows_all, &States::value_type::second);
  return newest != states.end() ? std::optional(newest->second) : std::nullopt;
}

void give_up_others(const States& states, State& chosen) {
  for (const auto& [node, other] : states) {
    if (chosen.follows(other.id)) {
      continue;
    }
    const std::string key = Folder::key_file(fmt::format("tag-{}", other.bundle_key));
    const bool kept = chosen.files.contains(key) && other.files.contains(key) &&
                      chosen.files.at(key) == other.files.at(key);
    if (other.serial != 0 && !kept && !chosen.retired.contains(other.bundle_key)) {
      throw Error("nothing was changed: that would lose key {}, which {} has given to users",
                  other.bundle_key, node);
    }
    for (const std::string& id : other.lineage()) {
      if (!chosen.follows(id)) {
        chosen.earlier.push_back(id);
        chosen.given_up.insert(id);
      }
    }
    chosen.given_up.insert(other.given_up.begin(), other.given_up.end());
    outrank(chosen, other);
  }
}

void outrank(State& state, uint64_t serial, const std::string& hash) {
  if (serial > state.serial || (serial == state.serial && hash != bundle_hash(state))) {
    state.serial = serial + 1;
  }
}

void outrank(State& state, const State& other) { outrank(state, other.serial, bundle_hash(other)); }

config::Fleet Branch::fleet() const {
  return fleet_text.empty() ? config::Fleet() : config::parse_fleet(fleet_text, Folder::kFleetName);
}

std::optional<std::string> merge_branches(const std::vector<Branch>& others,
                                          const std::optional<State>& earlier,
                                          const std::string& mark, Branch& chosen, News& news) {
  const Trunk trunk{chosen.state, earlier.value_or(chosen.state)};
  std::vector<Branch> all = others;
  all.push_back(chosen);
  for (const Branch& branch : others) {
    chosen.state.heed(branch.state);
    chosen.state.last_id = std::max(chosen.state.last_id, branch.state.last_id);
  }
  merge_nodes(others, note_unnoted_removals(all, trunk, mark, chosen, news), chosen, news);
  merge_retired_keys(others, chosen, news);
  return merge_backplane_keys(all, trunk, mark, chosen.state, news);
}

}  // namespace refract::ctl
