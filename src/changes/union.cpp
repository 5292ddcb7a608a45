#include "changes/union.hpp"

#include "changes/edits.hpp"
#include "changes/profiles.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using config::Decoy;
using config::quoted_list;
using config::quoted_value;

std::string read_from(const Branch& branch, const std::string& name) {
  if (auto content = branch.read(name)) {
    return *std::move(content);
  }
  throw Error("its {} is not the one that it was sent", name);
}

// The change's own edit may be about to replace a profile that is missing.
std::string read_ours(const Union& all, const std::string& name) {
  return all.copies.contains(name) ? all.copies.at(name) : all.read_folder(name).value_or("");
}

// Returns the name that a profile of the branch has in the folder.
std::string copy_of(const Branch& branch, const std::string& name, Union& all) {
  const std::string& hash = branch.state.files.at(name);
  std::string copy = archive_name(hash);
  if (config::content_hash(read_ours(all, copy)) != hash) {
    all.copies[copy] = read_from(branch, name);
  }
  return copy;
}

void add_addresses(const Decoy& theirs, const Decoy& ours, Union& all) {
  std::vector<IpAddress> addresses = ours.addresses;
  for (const IpAddress& address : theirs.addresses) {
    if (std::ranges::count(addresses, address) == 0) {
      addresses.push_back(address);
      all.news.note("Took in the address {} of {}, since users may depend on it.",
                    address.to_string(), ours.name);
    }
  }
  if (addresses != ours.addresses) {
    all.text.set(ours.name, {"addresses", quoted_list(texts_of(addresses))});
  }
}

void add_profiles(const Branch& branch, const Decoy& theirs, const Decoy& ours, Union& all) {
  std::set<std::string> played;
  for (const std::string& name : profiles_of(ours)) {
    played.insert(archive_name(config::content_hash(read_ours(all, name))));
  }
  std::vector<std::string> names;
  for (const std::string& name : profiles_of(theirs)) {
    if (const auto [copy, is_new] = played.insert(copy_of(branch, name, all)); is_new) {
      names.push_back(*copy);
    }
  }
  if (!names.empty()) {
    std::ranges::copy(ours.earlier_profiles, std::back_inserter(names));
    all.text.set(ours.name, {"earlier_profiles", quoted_list(names)});
  }
  // Goes by the state, since a change that was killed may have written the table already.
  const std::string& hash = branch.state.files.at(theirs.profile);
  const std::string record = record_name(theirs.name);
  if (ours.profile == archive_name(hash) &&
      all.state.profiles.try_emplace(theirs.name, hash).second &&
      branch.state.files.contains(record)) {
    all.files[record] = read_from(branch, record);
  }
}

// Returns why it cannot be listed as the branch has it.
std::optional<std::string> add_decoy(const config::Fleet& fleet, const Branch& branch,
                                     const Decoy& theirs, Union& all) {
  const Decoy* table = fleet.find_decoy(theirs.name);
  Decoy ours = table != nullptr ? *table : theirs;
  if (table == nullptr) {
    ours.profile = copy_of(branch, theirs.profile, all);
    ours.earlier_profiles.clear();
  }
  const bool is_wanted = !theirs.unlisted && !all.state.refusals.stands(No::kListing, ours.name) &&
                         !all.state.refusals.stands(No::kUnfit, ours.name);
  const bool is_new = is_wanted && (table == nullptr || ours.unlisted);
  const auto flaw = is_new ? all.flaw_of(fleet, read_ours(all, ours.profile)) : std::nullopt;
  if (table == nullptr && !flaw) {
    all.text.add("decoy", {{"name", quoted_value(ours.name)},
                           {"addresses", quoted_list(texts_of(ours.addresses))},
                           {"port", std::to_string(ours.port)},
                           {"profile", quoted_value(ours.profile)},
                           {"learned", std::to_string(ours.learned)},
                           {"max_flows", std::to_string(ours.max_flows)},
                           {"unlisted", fmt::to_string(!is_wanted)}});
    if (ours.recorded != 0) {
      all.text.set(ours.name, {"recorded", std::to_string(ours.recorded)});
    }
  } else if (is_new && !flaw) {
    all.text.set(ours.name, {"unlisted", "false"});
  }
  if (is_new && !flaw) {
    all.news.note("Listed {}, since users may depend on it.", ours.name);
  }
  if (table != nullptr || !flaw) {
    add_addresses(theirs, ours, all);
    add_profiles(branch, theirs, ours, all);
  }
  if (is_wanted && theirs.port != ours.port) {
    return fmt::format("{} has port {} there and {} here", ours.name, theirs.port, ours.port);
  }
  return flaw ? std::optional(fmt::format("{} cannot be listed here, since {}", ours.name, *flaw))
              : std::nullopt;
}

}  // namespace

std::vector<std::string> Union::take_in(const Branch& branch) {
  const config::Fleet fleet = config::parse_fleet(text.text(), config::Folder::kFleetName);
  const config::Fleet other = branch.fleet();
  std::vector<std::string> clashes;
  for (const std::vector<Decoy>* list : {&other.decoys, &other.unlisted}) {
    for (const Decoy& theirs : *list) {
      if (std::ranges::count(fleet.opted_out, theirs.name, &Decoy::name) > 0) {
        for (const std::string& name : profiles_of(theirs)) {
          note_starter(state, theirs.name, read_from(branch, name));
        }
      } else if (const auto clash = add_decoy(fleet, branch, theirs, *this)) {
        clashes.push_back(*clash);
      }
    }
  }
  return clashes;
}

}  // namespace refract::ctl
