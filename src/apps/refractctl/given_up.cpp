#include "apps/refractctl/given_up.hpp"

#include "apps/refractctl/decoys.hpp"
#include "apps/refractctl/profile_history.hpp"
#include "apps/refractctl/publish.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using config::quoted_list;
using config::quoted_value;
using io::FleetFiles;

// A relay's files, as far as its state vouches for them.
class Branch {
 public:
  Branch(const FleetFiles& folder, const Holding& held)
      : folder_(folder),
        held_(held),
        state_(parse_state(folder, fetch(folder, held.node, FleetFiles::kStateName))) {}

  [[nodiscard]] bool has(const std::string& name) const { return state_.files.contains(name); }

  [[nodiscard]] std::string hash_of(const std::string& name) const { return state_.files.at(name); }

  [[nodiscard]] std::string read(const std::string& name) const {
    return vouched(name, fetch(folder_, held_.node, name));
  }

  [[nodiscard]] config::Fleet fleet() const {
    return config::parse_fleet(
        vouched(FleetFiles::kFleetName, with_handoffs(held_.fleet_text, true)),
        FleetFiles::kFleetName);
  }

  // Copies a profile into the folder, and returns its name there.
  [[nodiscard]] std::string archive(const std::string& name) const {
    const std::string content = read(name);
    std::string copy = archive_name(io::content_hash(content));
    io::write_file(folder_.resolve(copy), content);
    return copy;
  }

 private:
  [[nodiscard]] std::string vouched(const std::string& name, std::string content) const {
    if (!has(name) || state_.files.at(name) != io::content_hash(content)) {
      throw Error("its {} is not the one that it was sent", name);
    }
    return content;
  }

  const FleetFiles& folder_;
  const Holding& held_;
  State state_;
};

void keep_profiles(const FleetFiles& folder, const Branch& branch, const config::Decoy& theirs,
                   const config::Decoy& ours, config::FleetText& text) {
  // The change's own edit may be about to replace a profile that is missing.
  const auto copy_of = [&](const std::string& name) {
    return archive_name(io::content_hash(folder.read(name).value_or("")));
  };
  std::set<std::string> played{copy_of(ours.profile)};
  std::ranges::transform(ours.earlier_profiles, std::inserter(played, played.end()), copy_of);
  std::vector<std::string> held{theirs.profile};
  std::ranges::copy(theirs.earlier_profiles, std::back_inserter(held));
  std::vector<std::string> names;
  for (const std::string& name : held) {
    if (const auto [copy, is_new] = played.insert(branch.archive(name)); is_new) {
      names.push_back(*copy);
    }
  }
  if (!names.empty()) {
    std::ranges::copy(ours.earlier_profiles, std::back_inserter(names));
    text.set(ours.name, {"earlier_profiles", quoted_list(names)});
  }
}

std::string quoted_addresses(const std::vector<IpAddress>& addresses) {
  std::vector<std::string> texts(addresses.size());
  std::ranges::transform(addresses, texts.begin(), &IpAddress::to_string);
  return quoted_list(texts);
}

void keep_addresses(const config::Decoy& theirs, const config::Decoy& ours,
                    config::FleetText& text) {
  std::vector<IpAddress> addresses = ours.addresses;
  for (const IpAddress& address : theirs.addresses) {
    if (std::ranges::count(addresses, address) == 0) {
      addresses.push_back(address);
      fmt::print("Took in the address {} of {}, since users may depend on it.\n",
                 address.to_string(), ours.name);
    }
  }
  if (addresses != ours.addresses) {
    text.set(ours.name, {"addresses", quoted_addresses(addresses)});
  }
  if (theirs.port != ours.port) {
    fmt::print("Port {} of {} is given up, since a decoy has only one.\n", theirs.port, ours.name);
  }
}

// Returns the new table, or nothing if the station's persona could not play it.
std::optional<config::Decoy> keep_decoy(const FleetFiles& folder, const config::Fleet& fleet,
                                        const Branch& branch, const config::Decoy& theirs,
                                        config::FleetText& text) {
  const std::string copy = branch.archive(theirs.profile);
  const auto profile = cover::Profile::parse(as_bytes(io::read_file(folder.resolve(copy))));
  if (const auto flaw = flaw_of(profile, tls::load_persona(persona_of(folder, fleet)))) {
    fmt::print("{} is given up, since {}.\n", theirs.name, *flaw);
    return std::nullopt;
  }
  text.add("decoy", {{"name", quoted_value(theirs.name)},
                     {"addresses", quoted_addresses(theirs.addresses)},
                     {"port", std::to_string(theirs.port)},
                     {"profile", quoted_value(copy)},
                     {"learned", std::to_string(theirs.learned)},
                     {"max_flows", std::to_string(theirs.max_flows)}});
  fmt::print("Took in {}, since users may depend on it.\n", theirs.name);
  config::Decoy kept = theirs;
  kept.profile = copy;
  kept.earlier_profiles.clear();
  return kept;
}

void take_in(const FleetFiles& folder, const Branch& branch, config::FleetText& text, State& state,
             Contents& files) {
  const config::Fleet fleet = config::parse_fleet(text.text(), folder.fleet_path().string());
  const config::Fleet other = branch.fleet();
  for (const config::Decoy& theirs : other.opted_out) {
    if (std::ranges::count(fleet.opted_out, theirs.name, &config::Decoy::name) == 0) {
      fmt::print("{} stays opted out.\n", theirs.name);
    }
    opt_out_in(text, fleet, theirs.name);
    files[record_name(theirs.name)] = std::nullopt;
  }
  std::vector<config::Decoy> handed_out = other.decoys;
  std::ranges::copy(other.unlisted, std::back_inserter(handed_out));
  for (const config::Decoy& theirs : handed_out) {
    std::optional<config::Decoy> ours;
    if (const config::Decoy* table = fleet.find_decoy(theirs.name)) {
      ours = *table;
    } else if (!theirs.unlisted) {
      ours = keep_decoy(folder, fleet, branch, theirs, text);
    }
    if (!ours || ours->opted_out) {
      continue;
    }
    keep_addresses(theirs, *ours, text);
    keep_profiles(folder, branch, theirs, *ours, text);
    // Goes by the state, since a change that was killed may have written the table already.
    if (const std::string hash = branch.hash_of(theirs.profile);
        ours->profile == archive_name(hash) &&
        state.profiles.try_emplace(theirs.name, hash).second) {
      if (const std::string record = record_name(theirs.name); branch.has(record)) {
        files[record] = branch.read(record);
      }
    }
  }
}

}  // namespace

void take_in_given_up(const FleetFiles& folder, const std::vector<Holding>& nodes,
                      config::FleetText& text, State& state, Contents& files) {
  for (const Holding& held : nodes) {
    if (!held.fleet || !held.fleet->is_relay(held.node) || state.given_up.erase(held.state) == 0) {
      continue;
    }
    try {
      take_in(folder, Branch(folder, held), text, state, files);
    } catch (const Error& error) {
      throw Error(
          "nothing was changed: {0} may have given users profiles that this folder lacks, but {1}; "
          "to give them up, delete its {2}",
          held.node.name, error.what(), FleetFiles::kStateName);
    }
  }
}

void require_taken_in(const State& state, const config::Fleet& fleet, const Holding& held) {
  if (fleet.is_relay(held.node) && state.given_up.contains(held.state)) {
    throw Error("{} may have given users profiles that this folder lacks; {}", held.node.name,
                held.fleet ? "run `refractctl apply` to take them in"
                           : "mend its fleet file, or delete its state.txt to give them up");
  }
}

}  // namespace refract::ctl
