#include "apps/refractctl/given_up.hpp"

#include <absl/strings/str_join.h>

#include "apps/refractctl/publish.hpp"
#include "changes/profiles.hpp"
#include "changes/union.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using io::FleetFiles;

bool is_given_up(const Holding& held, const State& state) {
  return held.fleet && state.given_up.contains(held.state);
}

// Throws Error if the node does not hand over what `use` asks for.
void open_branch(const FleetFiles& folder, const Holding& held,
                 const std::function<void(const Branch&)>& use) try {
  const State state = parse_state(folder, fetch(folder, held.node, FleetFiles::kStateName));
  const Branch branch = branch_of(folder, {held}, state);
  if (state.id != held.state || branch.fleet_text.empty()) {
    throw Error("its files are not those that it was sent");
  }
  use(branch);
} catch (const Error& error) {
  throw Error(
      "nothing was changed: {0} may hold decoys or opt-outs that this folder lacks, but {1}; to "
      "give them up, delete its {2}",
      held.node.name, error.what(), FleetFiles::kStateName);
}

// A relay is heard once it names a state that is not given up, or another has handed over the one
// that it named.
void strike_off_heard(const std::vector<Holding>& nodes, State& state) {
  for (const Holding& held : nodes) {
    if (!held.failure && state.unheard.contains(held.node.name)) {
      state.unheard[held.node.name] = held.state;
      if (held.state.empty()) {
        state.unheard.erase(held.node.name);
      }
    }
  }
  std::erase_if(state.unheard, [&](const auto& relay) {
    return relay.second.empty() ? state.given_up.empty() : !state.given_up.contains(relay.second);
  });
}

}  // namespace

std::optional<std::string> find_file(const FleetFiles& files, const std::vector<Holding>& nodes,
                                     const std::string& name, const std::string& hash) {
  const bool is_fleet = name == FleetFiles::kFleetName;
  std::optional<std::string> found;
  const auto consider = [&](const std::function<std::string()>& read) {
    try {
      if (found) {
        return;
      }
      std::string content = read();
      if (io::content_hash(is_fleet ? with_handoffs(content, true) : content) == hash) {
        found = std::move(content);
      }
    } catch (const Error&) {
      return;
    }
  };
  for (const char* copy : {name.c_str(), kSentName, kGivenUpName}) {
    if (is_fleet || copy == name) {
      consider([&] { return files.read(copy).value_or(""); });
    }
  }
  for (const Holding& held : nodes) {
    if (!held.failure) {
      consider([&] { return fetch(files, held.node, name); });
    }
  }
  return found;
}

Branch branch_of(const FleetFiles& files, const std::vector<Holding>& nodes, const State& state) {
  const auto read = [files, nodes, state](const std::string& name) {
    return state.files.contains(name) ? find_file(files, nodes, name, state.files.at(name))
                                      : std::nullopt;
  };
  Branch branch{state, read(FleetFiles::kFleetName).value_or(""), false, read};
  migrate_sites(branch.fleet(), read, branch.state);
  return branch;
}

void note_unheard(const config::Fleet& fleet, const std::vector<Holding>& nodes, State& state) {
  std::vector<config::Relay> relays = fleet.relays;
  for (const Holding& held : nodes) {
    if (is_given_up(held, state)) {
      std::ranges::copy(held.fleet->relays, std::back_inserter(relays));
    }
  }
  for (const config::Relay& relay : relays) {
    if (!state.refusals.has_removed(relay)) {
      state.unheard.try_emplace(relay.name);
    }
  }
  strike_off_heard(nodes, state);
}

void heed_given_up(const FleetFiles& folder, const std::vector<Holding>& nodes, State& state) {
  for (const Holding& held : nodes) {
    if (is_given_up(held, state)) {
      open_branch(folder, held, [&](const Branch& branch) {
        state.heed(branch.state);
        for (const auto& [host, hashes] : branch.state.former) {
          state.former[host] = interleaved(state.former[host], hashes);
        }
      });
    }
  }
}

void take_in_given_up(const FleetFiles& folder, const std::vector<Holding>& nodes,
                      const std::set<std::string>& forgone, config::FleetText& text, State& state,
                      Contents& files, News& news) {
  Union all{text,
            state,
            files,
            news,
            [&](const std::string& name) { return folder.read(name); },
            [&](const config::Fleet& fleet, const std::string& profile) {
              return flaw_of(cover::Profile::parse(as_bytes(profile)),
                             tls::load_persona(persona_of(folder, fleet)));
            }};
  for (const Holding& held : nodes) {
    if (!is_given_up(held, state) || !held.fleet->is_relay(held.node)) {
      continue;
    }
    const std::string& name = held.node.name;
    std::string clashes;
    open_branch(folder, held,
                [&](const Branch& branch) { clashes = absl::StrJoin(all.take_in(branch), "; "); });
    if (!clashes.empty() && !forgone.contains(name)) {
      throw Error(
          "nothing was changed: {0} has given users what this folder cannot keep beside its own: "
          "{1}. Edit {2} to match and run `refractctl apply`, or lock those users out with "
          "`refractctl apply --give-up {0}`",
          name, clashes, FleetFiles::kFleetName);
    }
    if (!clashes.empty()) {
      news.note("Gave up what {} may have given users: {}.", name, clashes);
    }
    state.given_up.erase(held.state);
  }
  strike_off_heard(nodes, state);
  for (const std::string& name : forgone) {
    if (state.unheard.erase(name) > 0) {
      news.note("Gave up what {} may have given users: it can now be removed or exported.", name);
    }
  }
  // The checks read them from the folder.
  for (const auto& [name, content] : all.copies) {
    io::write_file(folder.resolve(name), content);
  }
}

void require_taken_in(const State& state, const config::Fleet& fleet, const Holding& held) {
  if (fleet.is_relay(held.node) && state.given_up.contains(held.state)) {
    throw Error("{} may have given users profiles that this folder lacks; {}", held.node.name,
                held.fleet ? "run `refractctl apply` to take them in"
                           : "mend its fleet file, or delete its state.txt to give them up");
  }
}

void require_heard(const State& state, const std::string& relay) {
  if (state.unheard.contains(relay)) {
    throw Error(
        "{0} may have given users profiles that this folder lacks; run `refractctl apply` while it "
        "is listed and answers, or lock those users out with `refractctl apply --give-up {0}`",
        relay);
  }
}

}  // namespace refract::ctl
