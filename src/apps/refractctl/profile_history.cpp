#include "apps/refractctl/profile_history.hpp"

#include "apps/refractctl/stateless.hpp"
#include "cover/profile.hpp"
#include "io/system/clock.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using io::FleetFiles;

// Notes the profiles of the sites that had some in `last`, and have none in `state`.
void note_former(const FleetFiles& folder, const io::Hashes& last, State& state) {
  std::optional<config::Fleet> sent;
  for (const auto& [host, hash] : last) {
    if (state.profiles.contains(host)) {
      continue;
    }
    std::vector<std::string> hashes{hash};
    if (!sent) {
      sent = last_sent(folder);
    }
    if (const config::Decoy* table = sent->find_decoy(host)) {
      for (const std::string& name : profiles_of(*table)) {
        if (state.files.contains(name) && state.files.at(name) != hash) {
          hashes.push_back(state.files.at(name));
        }
      }
    }
    state.former[host] = interleaved(hashes, state.former[host]);
  }
}

// Strikes a site that is listed again off the former ones, and returns those of its profiles that
// can be had. A folder that was restored may lack some, but relays delete none.
std::vector<std::string> take_former(const FleetFiles& folder, const std::vector<Holding>& nodes,
                                     const std::string& host, State& state) {
  const auto former = state.former.extract(host);
  std::vector<std::string> hashes;
  for (const std::string& hash : former ? former.mapped() : std::vector<std::string>()) {
    const std::string name = archive_name(hash);
    if (!exists(folder.resolve(name))) {
      if (const auto copy = as_sent(folder, nodes, name); copy && io::content_hash(*copy) == hash) {
        io::write_file(folder.resolve(name), *copy);
      }
    }
    if (io::content_hash(folder.read(name).value_or("")) == hash) {
      hashes.push_back(hash);
    } else {
      fmt::print(stderr,
                 "warning: {} is lost, so users who have that profile of {} need the new bundle.\n",
                 name, host);
    }
  }
  return hashes;
}

void require_archived(const FleetFiles& folder, const std::string& host, const std::string& hash) {
  if (io::content_hash(folder.read(archive_name(hash)).value_or("")) != hash) {
    throw Error(
        "{} no longer holds the profile that users of {} have; move it elsewhere, fetch the old "
        "one with `refractctl recover` or from a relay's folder, and list the new one with `decoy "
        "add`",
        archive_name(hash), host);
  }
}

// By the hashes that their files had when they were last sent, newest first.
std::vector<std::string> earlier_names(const std::vector<std::string>& hashes,
                                       const std::string& present, size_t listed) {
  constexpr size_t kKept = 3;
  std::vector<std::string> names;
  for (const std::string& hash : hashes) {
    if (hash != present && std::ranges::count(names, archive_name(hash)) == 0) {
      names.push_back(archive_name(hash));
    }
  }
  names.resize(std::min(names.size(), std::max(listed, kKept)));
  return names;
}

// Unless the change gives a time of its own. Only after a count are the visits older than that.
void note_learned(const Change& change, const config::Decoy& decoy, config::FleetText& text) {
  const config::Decoy* was = change.in_force.find_decoy(decoy.name);
  if (decoy.learned <= (was != nullptr ? was->learned : 0)) {
    text.set(decoy.name, {"learned", std::to_string(io::wall_now().time_since_epoch() / 1s)});
  }
  const unsigned recorded =
      was != nullptr && change.intent.recounts == decoy.name ? was->visits_date() : 0;
  if (recorded != decoy.recorded && (was == nullptr || decoy.recorded == was->recorded)) {
    text.set(decoy.name, {"recorded", std::to_string(recorded)});
  }
}

}  // namespace

std::optional<std::string> as_sent(const FleetFiles& folder, const std::vector<Holding>& nodes,
                                   const std::string& name) {
  for (const Holding& held : nodes) {
    try {
      if (held.fleet && held.fleet->is_relay(held.node)) {
        return fetch(folder, held.node, name);
      }
    } catch (const Error&) {
      continue;
    }
  }
  return folder.read(name);
}

void require_not_archive(const io::Path& path) {
  if (is_regular_file(path) &&
      path.filename() == io::Path(archive_name(io::content_hash(io::read_file(path)))).filename()) {
    throw Error(
        "{} is the station's own copy, which users who were away need; work on another file, and "
        "list that with `refractctl decoy add`",
        path.string());
  }
}

void note_sent_profiles(const FleetFiles& folder, const config::Fleet& sent, State& state,
                        Contents& files) {
  for (const config::Decoy& decoy : sent.decoys) {
    try {
      const std::string content = io::read_file(folder.resolve(decoy.profile));
      const std::string hash = io::content_hash(content);
      if (std::ranges::count(state.files, hash, &io::Hashes::value_type::second) == 0 &&
          cover::Profile::parse(as_bytes(content)).host == decoy.name) {
        // Last, so that it displaces none that the nodes have handed out.
        if (auto& former = state.former[decoy.name]; std::ranges::count(former, hash) == 0) {
          former.push_back(hash);
        }
        files[archive_name(hash)] = content;
      }
    } catch (const Error&) {
      continue;
    }
  }
}

std::set<std::string> keep_replaced_profiles(const FleetFiles& folder, const Change& change,
                                             config::FleetText& text, State& state,
                                             Contents& files) {
  const std::vector<Holding>& nodes = change.nodes;
  const auto archive = [&](const std::string& name) {
    std::string content = io::read_file(folder.resolve(name));
    std::string hash = io::content_hash(content);
    if (!exists(folder.resolve(archive_name(hash)))) {
      files[archive_name(hash)] = std::move(content);
    }
    return hash;
  };
  config::Fleet fleet = config::parse_fleet(text.text(), folder.fleet_path().string());
  std::ranges::move(fleet.unlisted, std::back_inserter(fleet.decoys));
  const io::Hashes last = state.id.empty()
                              ? stateless::note_history(folder, nodes, fleet.decoys, state)
                              : state.profiles;
  state.profiles.clear();
  std::set<std::string> relearned;
  for (const config::Decoy& decoy : fleet.decoys) {
    const std::string& present = state.profiles[decoy.name] = archive(decoy.profile);
    std::vector<std::string> hashes{last.contains(decoy.name) ? last.at(decoy.name) : present};
    bool is_replaced = hashes[0] != present;
    if (is_replaced) {
      require_archived(folder, decoy.name, hashes[0]);
    }
    if (is_replaced || (!last.contains(decoy.name) && change.state.former.contains(decoy.name))) {
      relearned.insert(decoy.name);
      note_learned(change, decoy, text);
    }
    for (const std::string& name : decoy.earlier_profiles) {
      const std::string hash = archive(name);
      hashes.push_back(state.files.contains(name) ? state.files.at(name) : hash);
      if (hashes.back() != hash) {
        require_archived(folder, decoy.name, hashes.back());
        is_replaced = true;
      }
    }
    std::vector<std::string> former = take_former(folder, nodes, decoy.name, state);
    std::erase_if(former,
                  [&](const std::string& hash) { return std::ranges::count(hashes, hash) > 0; });
    if (!is_replaced && former.empty()) {
      continue;
    }
    // A site that had a table and former profiles too has them from two branches, and keeps all.
    const bool is_union = last.contains(decoy.name);
    hashes.insert(is_union ? hashes.begin() + 1 : hashes.end(), former.begin(), former.end());
    const auto names = earlier_names(
        hashes, present, decoy.earlier_profiles.size() + (is_union ? former.size() : 0));
    for (const std::string& name : names) {
      // The checks read it from the folder.
      if (const auto waiting = files.extract(name)) {
        io::write_file(folder.resolve(name), waiting.mapped().value());
      }
    }
    text.set(decoy.name, {"earlier_profiles", config::quoted_list(names)});
  }
  note_former(folder, last, state);
  return relearned;
}

}  // namespace refract::ctl
