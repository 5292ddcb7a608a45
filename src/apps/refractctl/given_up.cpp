#include "apps/refractctl/given_up.hpp"

#include <absl/strings/str_join.h>

#include "apps/refractctl/decoys.hpp"
#include "apps/refractctl/opt_outs.hpp"
#include "apps/refractctl/profile_history.hpp"
#include "apps/refractctl/publish.hpp"
#include "changes/migration.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using config::quoted_list;
using config::quoted_value;
using io::FleetFiles;

// A node's files, as far as its state vouches for them.
class GivenUp {
 public:
  GivenUp(const FleetFiles& folder, const Holding& held)
      : folder_(folder),
        held_(held),
        state_(parse_state(folder, fetch(folder, held.node, FleetFiles::kStateName))) {
    if (state_.id != held.state) {
      throw Error("its {} is not the one that it named", FleetFiles::kStateName);
    }
    const auto read_record = [&](const std::string& name) {
      const bool has_it = held.fleet->is_relay(held.node) && state_.files.contains(name);
      return has_it ? std::optional(read(name)) : std::nullopt;
    };
    migrate_sites(fleet(), read_record, state_);
  }

  [[nodiscard]] const State& state() const { return state_; }

  [[nodiscard]] std::string read(const std::string& name) const {
    return vouched(name, fetch(folder_, held_.node, name));
  }

  [[nodiscard]] config::Fleet fleet() const {
    return config::parse_fleet(
        vouched(FleetFiles::kFleetName, with_handoffs(held_.fleet_text, true)),
        FleetFiles::kFleetName);
  }

 private:
  [[nodiscard]] std::string vouched(const std::string& name, std::string content) const {
    if (!state_.files.contains(name) || state_.files.at(name) != io::content_hash(content)) {
      throw Error("its {} is not the one that it was sent", name);
    }
    return content;
  }

  const FleetFiles& folder_;
  const Holding& held_;
  State state_;
};

std::string quoted_addresses(const std::vector<IpAddress>& addresses) {
  return quoted_list(texts_of(addresses));
}

// The union of the folder and the branches that it takes in. It writes nothing until finish().
class Union {
 public:
  Union(const FleetFiles& folder, config::FleetText& text, State& state, Contents& files,
        News& news)
      : folder_(folder), text_(text), state_(state), files_(files), news_(news) {}

  // Returns what has no union.
  std::vector<std::string> add_decoys(const GivenUp& branch) {
    const config::Fleet fleet = parsed();
    const config::Fleet other = branch.fleet();
    for (const std::vector<config::Decoy>* list : {&other.decoys, &other.unlisted}) {
      for (config::Decoy theirs : *list) {
        theirs.unlisted |= state_.refusals.stands(No::kListing, theirs.name);
        add_decoy(fleet, branch, theirs);
      }
    }
    return std::exchange(clashes_, {});
  }

  void finish() const {
    // The checks read them from the folder.
    for (const auto& [name, content] : copies_) {
      io::write_file(folder_.resolve(name), content);
    }
  }

 private:
  [[nodiscard]] config::Fleet parsed() const {
    return config::parse_fleet(text_.text(), folder_.fleet_path().string());
  }

  // The change's own edit may be about to replace a profile that is missing.
  [[nodiscard]] std::string read(const std::string& name) const {
    return copies_.contains(name) ? copies_.at(name) : folder_.read(name).value_or("");
  }

  // Returns the name that a profile of the branch has in the folder.
  std::string copy_of(const GivenUp& branch, const std::string& name) {
    const std::string& hash = branch.state().files.at(name);
    std::string copy = archive_name(hash);
    if (io::content_hash(read(copy)) != hash) {
      copies_[copy] = branch.read(name);
    }
    return copy;
  }

  // Notes a clash if the station's persona could not play it.
  bool is_playable(const config::Fleet& fleet, const std::string& host, const std::string& name) {
    const auto flaw = flaw_of(cover::Profile::parse(as_bytes(read(name))),
                              tls::load_persona(persona_of(folder_, fleet)));
    if (flaw) {
      clashes_.push_back(fmt::format("{} cannot be listed here, since {}", host, *flaw));
    }
    return !flaw;
  }

  void add_decoy(const config::Fleet& fleet, const GivenUp& branch, const config::Decoy& theirs) {
    const config::Decoy* table = fleet.find_decoy(theirs.name);
    if (table != nullptr && table->opted_out) {
      for (const std::string& name : profiles_of(theirs)) {
        note_starter(state_, theirs.name, branch.read(name));
      }
      return;
    }
    const auto ours = table != nullptr ? *table : add_table(fleet, branch, theirs);
    if (!ours) {
      return;
    }
    if (!theirs.unlisted && theirs.port != ours->port) {
      clashes_.push_back(
          fmt::format("{} has port {} there and {} here", theirs.name, theirs.port, ours->port));
    }
    if (!theirs.unlisted && ours->unlisted && is_playable(fleet, ours->name, ours->profile)) {
      text_.set(ours->name, {"unlisted", "false"});
      news_.note("Listed {} again, since users may depend on it.", ours->name);
    }
    add_addresses(theirs, *ours);
    add_profiles(branch, theirs, *ours);
    // Goes by the state, since a change that was killed may have written the table already.
    if (const std::string& hash = branch.state().files.at(theirs.profile);
        ours->profile == archive_name(hash) &&
        state_.profiles.try_emplace(theirs.name, hash).second) {
      if (const std::string record = record_name(theirs.name);
          branch.state().files.contains(record)) {
        files_[record] = branch.read(record);
      }
    }
  }

  std::optional<config::Decoy> add_table(const config::Fleet& fleet, const GivenUp& branch,
                                         const config::Decoy& theirs) {
    config::Decoy kept = theirs;
    kept.profile = copy_of(branch, theirs.profile);
    kept.earlier_profiles.clear();
    if (!kept.unlisted && !is_playable(fleet, kept.name, kept.profile)) {
      return std::nullopt;
    }
    text_.add("decoy", {{"name", quoted_value(kept.name)},
                        {"addresses", quoted_addresses(kept.addresses)},
                        {"port", std::to_string(kept.port)},
                        {"profile", quoted_value(kept.profile)},
                        {"learned", std::to_string(kept.learned)},
                        {"max_flows", std::to_string(kept.max_flows)}});
    if (kept.unlisted) {
      text_.set(kept.name, {"unlisted", "true"});
    }
    news_.note("Took in {}, since users may depend on it.", kept.name);
    return kept;
  }

  void add_addresses(const config::Decoy& theirs, const config::Decoy& ours) {
    std::vector<IpAddress> addresses = ours.addresses;
    for (const IpAddress& address : theirs.addresses) {
      if (std::ranges::count(addresses, address) == 0) {
        addresses.push_back(address);
        news_.note("Took in the address {} of {}, since users may depend on it.",
                   address.to_string(), ours.name);
      }
    }
    if (addresses != ours.addresses) {
      text_.set(ours.name, {"addresses", quoted_addresses(addresses)});
    }
  }

  void add_profiles(const GivenUp& branch, const config::Decoy& theirs, const config::Decoy& ours) {
    std::set<std::string> played;
    for (const std::string& name : profiles_of(ours)) {
      played.insert(archive_name(io::content_hash(read(name))));
    }
    std::vector<std::string> names;
    for (const std::string& name : profiles_of(theirs)) {
      if (const auto [copy, is_new] = played.insert(copy_of(branch, name)); is_new) {
        names.push_back(*copy);
      }
    }
    if (!names.empty()) {
      std::ranges::copy(ours.earlier_profiles, std::back_inserter(names));
      text_.set(ours.name, {"earlier_profiles", quoted_list(names)});
    }
  }

  const FleetFiles& folder_;
  config::FleetText& text_;
  State& state_;
  Contents& files_;
  News& news_;
  // The profiles that the folder lacks, by their names in it.
  std::map<std::string, std::string> copies_;
  std::vector<std::string> clashes_;
};

bool is_given_up(const Holding& held, const State& state) {
  return held.fleet && state.given_up.contains(held.state);
}

// Throws Error if the node does not hand over what `use` asks for.
void open_branch(const FleetFiles& folder, const Holding& held,
                 const std::function<void(const GivenUp&)>& use) try {
  use(GivenUp(folder, held));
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
      open_branch(folder, held, [&](const GivenUp& branch) {
        state.heed(branch.state());
        for (const auto& [host, hashes] : branch.state().former) {
          state.former[host] = interleaved(state.former[host], hashes);
        }
      });
    }
  }
}

void take_in_given_up(const FleetFiles& folder, const std::vector<Holding>& nodes,
                      const std::set<std::string>& forgone, config::FleetText& text, State& state,
                      Contents& files, News& news) {
  Union all(folder, text, state, files, news);
  for (const Holding& held : nodes) {
    if (!is_given_up(held, state) || !held.fleet->is_relay(held.node)) {
      continue;
    }
    const std::string& name = held.node.name;
    std::string clashes;
    open_branch(folder, held, [&](const GivenUp& branch) {
      clashes = absl::StrJoin(all.add_decoys(branch), "; ");
    });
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
  all.finish();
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
