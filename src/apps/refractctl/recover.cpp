// refractctl recover

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/given_up.hpp"
#include "apps/refractctl/in_force.hpp"
#include "apps/refractctl/peer_keys.hpp"
#include "apps/refractctl/profile_history.hpp"
#include "apps/refractctl/publish.hpp"
#include "changes/branches.hpp"
#include "changes/migration.hpp"
#include "config/section.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using io::FleetFiles;
using Holdings = std::vector<Holding>;

// A state and its files, as gathered from the folder and the nodes.
struct Found {
  State state;
  Contents files;
  // A file that the state cannot do without.
  std::optional<std::string> lacking;
  // The state as it was found, before `recover` made a child of it.
  State parent;

  [[nodiscard]] const std::string& fleet_text() const {
    return files.at(FleetFiles::kFleetName).value();
  }
  [[nodiscard]] config::Fleet fleet() const {
    return config::parse_fleet(fleet_text(), FleetFiles::kFleetName);
  }
};

States states_of(const FleetFiles& files, Holdings& nodes) {
  States states;
  std::set<std::string> seen{""};
  for (Holding& held : nodes) {
    try {
      if (!seen.contains(held.state)) {
        states[held.node.name] =
            parse_state(files, fetch(files, held.node, FleetFiles::kStateName));
        seen.insert(held.state);
      }
    } catch (const Error& error) {
      held = {held.node, error.what()};
    }
  }
  return states;
}

// Nothing if it is missing or damaged.
std::optional<State> own_state(const FleetFiles& files) try {
  return parse_state(files, files.read(FleetFiles::kStateName).value_or(""));
} catch (const Error&) {
  return std::nullopt;
}

// The state of the node `from`, with all others given up. It is yet to be advanced.
State impose_state(const FleetFiles& files, const Holdings& nodes, const States& states,
                   const std::string& from) {
  const auto named = std::ranges::find_if(
      nodes, [&](const Holding& held) { return held.node.name == from && !held.state.empty(); });
  if (named == nodes.end()) {
    std::string groups;
    for (const auto& [node, state] : states) {
      groups += fmt::format("\n  {} node(s) such as {}, after {} changes",
                            std::ranges::count(nodes, state.id, &Holding::state), node,
                            state.earlier.size() + 1);
    }
    throw Error("the nodes were changed from different folders; choose one with --from NODE:{}",
                groups);
  }
  State chosen = parse_state(files, fetch(files, named->node, FleetFiles::kStateName));
  give_up_others(states, chosen);
  return chosen;
}

// Of whatever age: the folder's, and each relay's.
std::vector<config::Bundle> all_bundles(const FleetFiles& files, const Holdings& nodes) {
  std::vector<config::Bundle> bundles;
  const auto consider = [&](const std::function<std::string()>& read) {
    try {
      bundles.push_back(config::open_bundle(read()));
    } catch (const Error&) {
      return;
    }
  };
  consider([&] { return io::read_file(files.bundle_path()); });
  for (const Holding& held : nodes) {
    if (!held.failure) {
      consider([&] { return fetch(files, held.node, FleetFiles::kBundleName); });
    }
  }
  return bundles;
}

// Nodes get neither file, but any bundle may have what was in them.
void find_persona_and_roots(const FleetFiles& files, const Holdings& nodes, Found& found) {
  const config::Fleet fleet = found.fleet();
  const std::vector<config::Bundle> bundles = all_bundles(files, nodes);
  const auto find = [&](const std::string& name, const std::string& hash,
                        std::string config::Bundle::* part,
                        const std::function<std::string()>& read_own) {
    const auto is_here = [&] {
      try {
        return io::content_hash(read_own()) == hash;
      } catch (const Error&) {
        return false;
      }
    };
    if (hash.empty() || is_here()) {
      return;
    }
    const auto holder = std::ranges::find(
        bundles, hash, [&](const config::Bundle& each) { return io::content_hash(each.*part); });
    if (holder != bundles.end()) {
      found.files[name] = (*holder).*part;
    } else {
      found.lacking = name;
    }
  };
  if (tls::builtin_persona(fleet.persona) == nullptr) {
    find(fleet.persona, found.state.persona, &config::Bundle::persona,
         [&] { return persona_of(files, fleet); });
  }
  // Roots elsewhere are the machine's own to keep up.
  const io::Path roots = files.resolve(fleet.roots);
  if (!fleet.roots.empty() && (FleetFiles::inside(fleet.roots) || !exists(roots))) {
    find(fleet.roots, found.state.roots, &config::Bundle::roots,
         [&] { return io::read_file(roots); });
  }
}

Found find_files(const FleetFiles& files, const Holdings& nodes, const State& state) {
  Found found{state};
  std::set<std::string> profiles;
  for (const auto& [host, hash] : state.profiles) {
    profiles.insert(hash);
  }
  for (const auto& [name, hash] : state.files) {
    if (const auto content = find_file(files, nodes, name, hash)) {
      found.files[name] = content;
      if (profiles.contains(hash)) {
        found.files[archive_name(hash)] = content;
      }
    } else if (name != FleetFiles::kBundleName) {
      found.lacking = name;
      return found;
    }
  }
  find_persona_and_roots(files, nodes, found);
  return found;
}

// The folder may have signed a bundle while it reached no node. Either file may be all that is left
// of that. Returns whether the state has changed.
bool outrank_folder(const FleetFiles& files, State& state) {
  const uint64_t before = state.serial;
  if (const std::optional<State> own = own_state(files)) {
    outrank(state, *own);
  }
  for (const config::Bundle& bundle : all_bundles(files, {})) {
    if (bundle.publisher == crypto::verifying_key(files.key("publisher"))) {
      outrank(state, bundle.serial, io::content_hash(io::read_file(files.bundle_path())));
    }
  }
  return state.serial != before;
}

// The nodes' branches that the chosen state has only now given up. Such a node may not answer again
// before it is overwritten.
std::vector<Branch> given_up_branches(const FleetFiles& files, const Holdings& nodes,
                                      const States& states, const State& chosen) {
  std::vector<Branch> branches;
  for (const auto& [node, state] : states) {
    if (chosen.given_up.contains(state.id) &&
        branches.emplace_back(branch_of(files, nodes, state)).fleet_text.empty()) {
      throw Error(
          "nothing was changed: the {} of {} may list a tap or an opt-out, but is neither here nor "
          "on a node that answers",
          FleetFiles::kFleetName, node);
    }
  }
  return branches;
}

[[noreturn]] void refuse_for_lack(const FleetFiles& files, const Holdings& nodes,
                                  const States& states, const std::string& name) {
  std::string way_out;
  for (const auto& [node, state] : states) {
    const bool is_node = std::ranges::count(nodes, state.id, &Holding::state) > 0;
    if (is_node && !find_files(files, nodes, state).lacking) {
      way_out += fmt::format(", or give up what {0} lacks with `recover --from {0}`", node);
    }
  }
  throw Error(
      "nothing was changed: no node that answers has the newest {}; copy it here from a node that "
      "has it{}",
      name, way_out);
}

// The folder is a branch too, if it has made changes that no node holds. Returns the fleet that it
// last sent.
config::Fleet merge_into(const FleetFiles& files, const Holdings& nodes, std::vector<Branch> others,
                         Found& found) {
  Branch chosen = branch_of(files, nodes, found.state);
  found.parent = chosen.state;
  const std::optional<State> own = own_state(files);
  const bool has_parted = own && !chosen.state.includes(own->id);
  if (has_parted) {
    others.insert(others.begin(), branch_of(files, {}, *own))->is_own = true;
  }
  if (has_parted || !own) {
    note_opted_out_tables(last_sent(files), chosen.state.refusals);
  }
  News news;
  const auto hash =
      merge_branches(others, has_parted ? std::nullopt : own, new_mark(), chosen, news);
  const std::string name = FleetFiles::key_file("backplane");
  const std::string key =
      (hash ? find_file(files, nodes, name, *hash) : std::nullopt).value_or(FleetFiles::new_key());
  if (key != found.files.at(name)) {
    chosen.state.files[name] = io::content_hash(key);
    found.files[name] = key;
    news.note("The backplane key stays replaced. After `refractctl apply`, restart each node.");
  }
  tell(news);
  found.state = chosen.state;
  found.files[FleetFiles::kFleetName] = chosen.fleet_text;
  return has_parted ? others.front().fleet() : last_sent(files);
}

// Taps get a change first, so the newest state may name files that no relay was ever sent.
Found choose_state(const FleetFiles& files, Holdings& nodes, const std::string& from) {
  const auto is_named = [&](const Holding& held) { return held.node.name == from; };
  if (!from.empty() && std::ranges::none_of(nodes, is_named)) {
    throw Error("nothing was changed: no node is named {}", from);
  }
  States states = states_of(files, nodes);
  if (states.empty()) {
    throw Error("no node that answers holds a state");
  }
  const std::optional<State> newest = newest_state(own_state(files), states);
  Found found = newest ? find_files(files, nodes, *newest) : Found();
  const bool imposes = !newest || (found.lacking && !from.empty());
  if (imposes) {
    if (newest) {
      states["the newest state"] = *newest;
    }
    found = find_files(files, nodes, impose_state(files, nodes, states, from));
  }
  if (found.lacking) {
    refuse_for_lack(files, nodes, states, *found.lacking);
  }
  if (found.state.files.contains(FleetFiles::kBundleName) &&
      !found.files.contains(FleetFiles::kBundleName)) {
    fmt::print("No node that answers has the newest bundle; `refractctl apply` signs another.\n");
  }
  const config::Fleet sent = merge_into(
      files, nodes,
      imposes ? given_up_branches(files, nodes, states, found.state) : std::vector<Branch>(),
      found);
  if (imposes) {
    note_unheard(found.fleet(), nodes, found.state);
  }
  if (outrank_folder(files, found.state)) {
    fmt::print(
        "Users may hold a later bundle from this folder; run `refractctl apply` to replace it.\n");
    note_sent_profiles(files, sent, found.state, found.files);
  }
  if (imposes || found.state != found.parent) {
    found.state.advance(files.key("publisher"));
  }
  return found;
}

config::Fleet own_fleet(const FleetFiles& files) try {
  return files.fleet();
} catch (const Error&) {
  return last_sent(files);
}

// A node can run an edit that no state describes, if that was copied there. If the folder has the
// same edit, it stays, and the next change saves it. A node's word alone is not enough.
void keep_running_edit(const FleetFiles& files, const Holdings& nodes, Found& found) {
  config::Fleet own = own_fleet(files);
  const config::Fleet saved = found.fleet();
  own.handoffs = saved.handoffs;
  for (const Holding& held : nodes) {
    config::Fleet running = held.fleet.value_or(saved);
    running.handoffs = saved.handoffs;
    if (held.state != found.parent.id || running == saved ||
        found.parent.describes(held.fleet_text)) {
      continue;
    }
    if (running == own) {
      found.files[FleetFiles::kFleetName] = with_handoffs(held.fleet_text, saved.handoffs);
    } else {
      fmt::print(
          stderr,
          "warning: {} runs an edit that this folder lacks; copy its {} here to keep that, or "
          "`refractctl apply` replaces it.\n",
          held.node.name, FleetFiles::kFleetName);
    }
  }
}

// What an older folder has, and would bring back: a removed node's key, which its thief has too,
// and the record of a site that the surveys no longer look after.
void add_removals(const FleetFiles& files, const config::Fleet& fleet, const State& state,
                  Contents& wanted) {
  const config::Fleet sent = last_sent(files);
  revoke_node_keys(files, sent != config::Fleet() ? sent : own_fleet(files), fleet,
                   Moves::kRecovered, wanted);
  // These must yet be asked what they gave users. The change that gives one up deletes its key.
  for (const auto& [relay, id] : state.unheard) {
    if (std::ranges::count(fleet.nodes(), relay, &config::Node::name) == 0) {
      wanted.erase(FleetFiles::key_file(FleetFiles::node_key({relay})));
    }
  }
  for (const std::string& host : surveyed_hosts(files)) {
    wanted.try_emplace(record_name(host));
  }
}

// What the fleet lacks of them stays as an edit of its file, which the next change sends. So does
// an opt-out that is only written in the folder's own.
void keep_refusals(const FleetFiles& files, Found& found) {
  Refusals refusals = found.state.refusals;
  const config::Fleet own = own_fleet(files);
  const config::Fleet sent = last_sent(files);
  for (const config::Decoy& site : own.opted_out) {
    if (std::ranges::count(sent.opted_out, site.name, &config::Decoy::name) == 0) {
      refusals.say(No::kOptOut, site.name, new_mark());
    }
  }
  config::FleetText text(found.fleet_text(), FleetFiles::kFleetName);
  News news;
  enforce(refusals, found.fleet(), text, found.files, news);
  if (!news.notes.empty()) {
    found.files[FleetFiles::kFleetName] = text.text();
    news.note("Run `refractctl apply` to tell the nodes.");
  }
  tell(news);
}

// Keeps a copy of each file that the operator may have written, and that is about to be replaced.
std::vector<io::FileWrite> set_aside(const FleetFiles& files, const config::Fleet& fleet,
                                     const Contents& wanted) {
  std::set<std::string> names{FleetFiles::kFleetName, fleet.persona, fleet.roots};
  for (const std::vector<config::Decoy>* list : {&fleet.decoys, &fleet.unlisted}) {
    for (const config::Decoy& decoy : *list) {
      std::ranges::copy(profiles_of(decoy), std::inserter(names, names.end()));
    }
  }
  std::vector<io::FileWrite> writes;
  for (const auto& [name, content] : wanted) {
    if (const auto old = names.contains(name) ? files.read(name) : std::nullopt;
        old && old != content) {
      writes.push_back(files.to_write(name, old));
      writes.back().path += ".old";
      fmt::print("The {} that was here is now {}.\n", name, writes.back().path.string());
    }
  }
  return writes;
}

void recover(const FleetFiles& files, const std::string& from) {
  const FolderLock lock(files);
  std::ignore = files.key("publisher");
  Holdings nodes = visit_all(files);
  Found found = choose_state(files, nodes, from);
  const State& state = found.state;
  Contents& wanted = found.files;
  std::string text = wanted.at(FleetFiles::kFleetName).value();
  const config::Fleet fleet = found.fleet();
  keep_running_edit(files, nodes, found);
  const config::Fleet edited = found.fleet();
  add_removals(files, edited, state, wanted);

  const std::vector<config::Node> listed = edited.nodes();
  std::erase_if(nodes, [&](const Holding& held) {
    return std::ranges::count(listed, held.node.name, &config::Node::name) == 0;
  });
  const Switch order = latest_switch(read_switch(files), nodes);
  if (fleet.handoffs == order.stopped) {
    text = with_handoffs(text, !order.stopped);
    wanted[FleetFiles::kFleetName] =
        with_handoffs(wanted.at(FleetFiles::kFleetName).value(), !order.stopped);
  }
  keep_refusals(files, found);
  if (order != Switch()) {
    wanted[FleetFiles::kSwitchName] = order.text();
  }

  std::vector<io::FileWrite> writes = set_aside(files, edited, wanted);
  for (const auto& [name, content] : wanted) {
    if (files.read(name) != content) {
      writes.push_back(files.to_write(name, content));
    }
  }
  std::ranges::move(keep_copies(files, peer_files(files, edited, wanted)),
                    std::back_inserter(writes));
  if (const auto sent = files.read(kSentName);
      sent && own_state(files).value_or(State()).describes(*sent)) {
    writes.push_back(files.to_write(kGivenUpName, sent));
  }
  // After the fleet file, or a kill would make that one's old opt-outs look unsent.
  writes.push_back(files.to_write(kSentName, text));
  // Last, so that the folder stays behind, and sends nothing, until it has the rest.
  writes.push_back(files.to_write(FleetFiles::kStateName, state.text));
  writes.push_back(files.to_write(kGivenUpName, std::nullopt));
  io::write_files(writes);
  for (const uint8_t id : state.retired) {
    files.remove_station_key(id);
  }
  fmt::print("This folder has the newest state: {} taps, {} relays, {} decoys, station key {}.\n",
             edited.taps.size(), edited.relays.size(), edited.decoys.size(), edited.keys.back());
  if (!report_failures(files, nodes, "was not asked")) {
    throw Error("a node that was not asked may hold a newer one; if so, `status` will say");
  }
}

}  // namespace

void add_recover(CLI::App& app) {
  CLI::App* command = app.add_subcommand(
      "recover", "Fetch the fleet file, keys, profiles and bundle back from the nodes");
  // Ends a refusal where no state is both newest and whole; there is no gain to measure. Unset,
  // since it gives other nodes' changes up. Give it when `recover` asks for it. See
  // journal/bugs/fixed/0160-recover-without-a-whole-state.md.
  const CLI::Option* from =
      command->add_option("--from", "Whose state wins, if none is the newest or that is not whole")
          ->type_name("NODE");
  command->callback([=] { recover(fleet_files(*command), config::tidy(from->as<std::string>())); });
}

}  // namespace refract::ctl
