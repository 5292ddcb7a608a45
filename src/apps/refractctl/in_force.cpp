#include "apps/refractctl/in_force.hpp"

#include "apps/refractctl/draining.hpp"
#include "apps/refractctl/survey.hpp"
#include "apps/refractctl/wardens.hpp"
#include "config/fleet_releases.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using io::FleetFiles;

std::optional<config::Node> find_node(const config::Fleet& fleet, const std::string& name) {
  const std::vector<config::Node> nodes = fleet.nodes();
  const auto found = std::ranges::find(nodes, name, &config::Node::name);
  return found != nodes.end() ? std::optional(*found) : std::nullopt;
}

auto place(const config::Node& node) { return std::tuple(node.id, node.address, node.port); }

// Its peers would look for a node at its new place at once, and it moves only when it restarts.
void require_drained_to_move(const FleetFiles& files, const Change& change,
                             const config::Fleet& fleet) {
  std::map<std::string, config::Node> wanted;
  for (const config::Node& node : fleet.nodes()) {
    wanted[node.name] = node;
  }
  std::map<std::string, config::Node> moved;
  for (const Holding& held : change.nodes) {
    for (const config::Node& was : held.fleet ? held.fleet->nodes() : std::vector<config::Node>()) {
      if (const auto now = wanted.find(was.name);
          now != wanted.end() && place(now->second) != place(was)) {
        moved[was.name] = was;
      }
    }
  }
  for (const auto& [name, was] : moved) {
    const Holding held = visit(files, {was}).front();
    const config::Node own = held.fleet ? held.fleet->node(name) : wanted.at(name);
    const config::Node& now = wanted.at(name);
    if (place(own) == place(now) || own.draining) {
      continue;
    }
    if (std::ranges::none_of(last_sent(files).nodes(), [&](const config::Node& sent) {
          return sent.name == now.name && place(sent) == place(now);
        })) {
      throw Error(
          "{0} is in use; run `refractctl drain {0}` before it gets a new id, address or port",
          name);
    }
    // The move was made without the node, so no drain could reach it but along with the move.
    if (!now.draining) {
      throw Error(
          "{0} is in use with id {1}, address {2} and port {3}; edit {4} to match, or run "
          "`refractctl drain {0}` and restart it, which can cost its streams",
          name, own.id, own.address.to_string(), own.port, FleetFiles::kFleetName);
    }
  }
}

// One that takes no orders has no node key.
bool may_run(const FleetFiles& files, const config::Node& node) {
  return files.exported(node) || exists(files.bundle_path());
}

// A peer key depends on its node's name. Under a new one, relays would wait for a tap that they
// cannot hear, drained or not.
void require_same_names(const FleetFiles& files, const Change& change,
                        const config::Fleet& proposed) {
  const std::vector<config::Node> nodes = proposed.nodes();
  for (const config::Node& was : change.in_force.nodes()) {
    const auto now = std::ranges::find(nodes, was.id, &config::Node::id);
    if (now != nodes.end() && now->name != was.name && may_run(files, was)) {
      throw Error(
          "{0} cannot become {1}, since its keys depend on its name; drain and remove {0}, and add "
          "{1} as a new node, with another id",
          was.name, now->name);
    }
  }
}

// One that runs keeps its streams, even if it is draining.
bool may_serve(const FleetFiles& files, const Holding& held, bool is_relay) {
  if (!held.failure) {
    return true;
  }
  // A tap forwards without its daemon, and a folder with no node key may not reach the backplane.
  return is_relay && !names_with_node_keys(files).empty()
             ? !io::is_known_down(held.node)
             : may_run(files, held.node) && !held.node.draining;
}

// A file that is cut short, or an editor's older copy, lacks nodes by accident.
void require_drained_to_leave(const FleetFiles& files, const Change& change,
                              const config::Fleet& proposed) {
  std::vector<config::Node> gone = change.in_force.nodes();
  std::erase_if(gone, [&](const config::Node& was) {
    return was.name == change.intent.removes || find_node(proposed, was.name);
  });
  for (const Holding& held : visit(files, gone)) {
    const bool is_relay = change.in_force.is_relay(held.node);
    if (may_serve(files, held, is_relay)) {
      throw Error(
          "{0} is in use, and {1} no longer lists it; list it again as {2} does, or run "
          "`refractctl {3} remove {0}`",
          held.node.name, FleetFiles::kFleetName, kSentName,
          name_of(change.in_force.role_of(held.node)));
    }
  }
}

// As taps may know them. A merge can renumber or leave out a relay of the branch that it gave up.
std::vector<config::Relay> relays_in_use(const Change& change, const config::Fleet& proposed) {
  const auto has_moved = [&](const config::Relay& relay) {
    return std::ranges::any_of(change.nodes, [&](const Holding& held) {
      const auto own = find_node(held.fleet.value_or(config::Fleet()), relay.name);
      return held.node.name == relay.name && own &&
             std::ranges::count(proposed.relays, place(*own), place) > 0;
    });
  };
  std::vector<config::Relay> relays = change.in_force.relays;
  for (const Holding& held : change.nodes) {
    if (held.fleet && change.last.given_up.contains(held.state)) {
      std::ranges::copy_if(held.fleet->relays, std::back_inserter(relays), [&](const auto& relay) {
        return !change.last.refusals.has_removed(relay) && !has_moved(relay);
      });
    }
  }
  return relays;
}

// Its count of streams is of use only once it takes no more.
std::optional<std::string> why_not_done(const FleetFiles& files, const config::Relay& relay) {
  if (names_with_node_keys(files).empty() ? relay.draining : io::is_known_down(relay)) {
    return std::nullopt;
  }
  const bool drains = visit(files, {relay}).front().drains();
  const auto status = ask_counters(files, relay, config::Role::kRelay);
  if (!status) {
    return "does not answer, and may only be cut off";
  }
  if (status->streams > 0) {
    return fmt::format("has {} streams", status->streams);
  }
  return drains ? std::nullopt : std::optional<std::string>("is not draining");
}

// Taps take a relay that is not listed where it runs for dead, and its users' programs get errors.
// No byte may follow an error, so the relay must be known to have none left to deliver.
void require_relays_done(const FleetFiles& files, const Change& change,
                         const config::Fleet& proposed) {
  for (const config::Relay& relay : relays_in_use(change, proposed)) {
    if (std::ranges::count(proposed.relays, place(relay), place) > 0 || !may_run(files, relay) ||
        (change.intent.forces && relay.name == change.intent.removes)) {
      continue;
    }
    if (const auto cause = why_not_done(files, relay)) {
      throw Error(
          "{0} {1}, so it could deliver requests after their programs were told that they failed. "
          "Drain it or stop its daemon first. If it is surely off, or stolen, run `refractctl "
          "relay remove {0} --force`",
          relay.name, *cause);
    }
  }
}

// A roll's command restarts its node, which would cut the streams that it had taken meanwhile.
void require_no_resume_in_a_turn(const FleetFiles& files, const Change& change,
                                 const config::Fleet& proposed) {
  for (const config::Node& was : change.in_force.nodes()) {
    if (const auto now = find_node(proposed, was.name);
        was.draining && now && !now->draining && !change.intent.is_rolls) {
      require_no_command_for(files, was.name);
    }
  }
}

// A peer key follows from a name and an id, so an old id can let a removed node in again.
void require_new_ids(const FleetFiles& files, const Change& change, const config::Fleet& proposed) {
  const unsigned last = change.last.last_id;
  // A change that was killed may have counted its own node's id.
  const config::Fleet& saved =
      change.last.describes(io::read_text(files.fleet_path())) ? change.fleet : change.in_force;
  for (const config::Node& node : proposed.nodes()) {
    const auto is_in = [&](const config::Fleet& fleet) {
      const std::optional<config::Node> was = find_node(fleet, node.name);
      return was && was->id == node.id;
    };
    const auto runs_so = [&](const Holding& held) {
      return held.node.name == node.name && held.fleet && is_in(*held.fleet);
    };
    const bool is_known =
        is_in(saved) || (find_node(saved, node.name) && std::ranges::any_of(change.nodes, runs_so));
    const bool is_awaited =
        change.last.unheard.contains(node.name) && !change.last.refusals.has_removed(node);
    if (node.id <= last && last < config::kMaxNodeId && !is_known && !is_awaited) {
      throw Error(
          "the station has no {0} with id {1}, and that id may be a removed node's; make {2} agree "
          "with {4}, or give it id {3} if it is new",
          node.name, node.id, FleetFiles::kFleetName, last + 1, kSentName);
    }
  }
}

// A node refuses a whole fleet file for one key that it does not know, and with it every later
// change, such as the drain that its upgrade needs. A key that was sent before holds up no change.
void require_readable_by_nodes(const FleetFiles& files, const Change& change,
                               const std::string& text) {
  std::set<std::string> versions{REFRACT_VERSION};
  for (const Holding& held : change.nodes) {
    if (held.failure || !versions.insert(held.version).second) {
      continue;
    }
    const auto sent = config::keys_unknown_to(
        held.version, last_sent(files) == config::Fleet() ? "" : files.read(kSentName).value());
    for (const std::string& key : config::keys_unknown_to(held.version, text)) {
      if (!sent.contains(key)) {
        throw Error(
            "{} runs version {}, which cannot read {}; leave that out of {} until every node is "
            "upgraded",
            held.node.name, held.version, key, FleetFiles::kFleetName);
      }
    }
  }
}

// A thief answers too, but was never sent a state that has the node's new place.
bool was_told_of_move(const FleetFiles& files, const Holding& held, const config::Node& now) try {
  const config::Node own = held.fleet.value_or(config::Fleet()).node(now.name);
  return own.id == now.id && own.address == now.address &&
         parse_state(files, fetch(files, held.node, FleetFiles::kStateName))
             .describes(held.fleet_text);
} catch (const Error&) {
  return false;
}

bool is_same_machine(const FleetFiles& files, const std::optional<config::Node>& was,
                     const config::Node& now, Moves moves) {
  const auto is_it = [&](const Holding& held) {
    return !held.failure && (moves == Moves::kProposed || was_told_of_move(files, held, now));
  };
  return (was && was->id == now.id && was->address == now.address) ||
         std::ranges::any_of(visit(files, {now, was.value_or(now)}), is_it);
}

// What fleet_in_force() was read from.
std::string text_in_force(const FleetFiles& files, const Change& change) {
  if (last_sent(files) == change.in_force) {
    return io::read_text(files.resolve(kSentName));
  }
  const auto held =
      std::ranges::find(change.nodes, std::optional(change.in_force), &Holding::fleet);
  return held != change.nodes.end() ? held->fleet_text : change.file_as_read;
}

}  // namespace

config::Fleet fleet_in_force(const FleetFiles& files, const State& last,
                             const std::vector<Holding>& nodes) {
  if (config::Fleet sent = last_sent(files); sent != config::Fleet()) {
    return sent;
  }
  for (const Holding& held : nodes) {
    if (held.fleet && last.describes(held.fleet_text)) {
      return *held.fleet;
    }
  }
  return last.id.empty() && !exists(files.bundle_path()) ? config::Fleet() : files.fleet();
}

void hold_new_taps_back(const FleetFiles& files, const Change& change, config::FleetText& text) {
  const config::Fleet proposed = config::parse_fleet(text.text(), files.fleet_path().string());
  for (const config::Tap& tap : proposed.taps) {
    if (text.get("tap", tap.name, "source_filter")) {
      continue;
    }
    // Earlier releases took a tap to have the filter unless its table said otherwise. Every change
    // now writes the key, so a tap that was sent without it is of their time.
    const auto serves_in = [&](const std::string& sent) {
      const config::FleetText was(sent, FleetFiles::kFleetName);
      return was.get("tap", tap.name, "id") && was.get("tap", tap.name, "source_filter") != "false";
    };
    // Nodes may run a copy of an edit that no change has saved.
    const auto runs_so = [&](const Holding& held) {
      return held.fleet && serves_in(held.fleet_text);
    };
    const bool serves = find_node(change.in_force, tap.name)
                            ? serves_in(text_in_force(files, change))
                            : std::ranges::any_of(change.nodes, runs_so);
    text.set(tap.name, {"source_filter", fmt::to_string(serves)});
    if (serves) {
      fmt::print(
          "{0} stays in service, with `source_filter = true`. If the carrier has not confirmed "
          "that, run `refractctl set {0} source_filter false`.\n",
          tap.name);
    } else {
      fmt::print("{0} only observes until you run `refractctl tap confirm {0} --source-filter`.\n",
                 tap.name);
    }
  }
}

void require_safe(const FleetFiles& files, const Change& change, const Release& release) {
  const config::Fleet& proposed = release.fleet;
  require_readable_by_nodes(files, change, release.fleet_text);
  require_same_names(files, change, proposed);
  require_new_ids(files, change, proposed);
  require_drained_to_leave(files, change, proposed);
  require_drained_to_move(files, change, proposed);
  require_relays_done(files, change, proposed);
  require_no_resume_in_a_turn(files, change, proposed);
  require_sound_wardens(files, change, proposed);
}

void follow_removed_sites(const FleetFiles& files, const config::Fleet& in_force,
                          const config::Fleet& proposed, Contents& changed) {
  const auto move_records = [&](const config::Fleet& with, const config::Fleet& without,
                                const char* from, const char* to) {
    for (const std::vector<config::Decoy>* list : {&with.decoys, &with.unlisted}) {
      for (const config::Decoy& site : *list) {
        const std::string record = record_name(site.name);
        const auto content =
            without.find_decoy(site.name) == nullptr ? files.read(record + from) : std::nullopt;
        if (content && !changed.contains(record)) {
          changed[record + to] = content;
        }
        if (content) {
          changed[record + from] = std::nullopt;
        }
      }
    }
  };
  move_records(in_force, proposed, "", ".old");
  move_records(proposed, in_force, ".old", "");
}

void revoke_node_keys(const FleetFiles& files, const config::Fleet& in_force,
                      const config::Fleet& proposed, Moves moves, Contents& changed) {
  for (const std::string& name : names_with_node_keys(files)) {
    const std::optional<config::Node> now = find_node(proposed, name);
    const std::string file = FleetFiles::key_file(FleetFiles::node_key({name}));
    if (changed.contains(file) ||
        (now && is_same_machine(files, find_node(in_force, name), *now, moves))) {
      continue;
    }
    changed[file] = std::nullopt;
    if (now) {
      fmt::print("{0} counts as another machine, and needs `refractctl export {0} FOLDER`.\n",
                 name);
    }
  }
}

}  // namespace refract::ctl
