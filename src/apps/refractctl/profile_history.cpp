#include "apps/refractctl/profile_history.hpp"

#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using io::FleetFiles;

// A relay's copy if there is one to be had, since the folder's may have been replaced already.
std::optional<std::string> as_sent(const FleetFiles& folder, const std::vector<Holding>& nodes,
                                   const std::string& name) {
  for (const Holding& held : nodes) {
    try {
      if (!held.in_force.empty() && held.fleet && held.fleet->is_relay(held.node)) {
        return fetch(folder, held.node, name);
      }
    } catch (const Error&) {
      continue;
    }
  }
  return folder.read(name);
}

// Before the folder's first state, its last fleet file tells.
io::Hashes last_profiles(const FleetFiles& folder, const std::vector<Holding>& nodes,
                         const State& state) {
  io::Hashes hashes = state.profiles;
  if (state.id.empty() && exists(folder.resolve(kSentName))) {
    for (const config::Decoy& decoy : FleetFiles(folder.resolve(kSentName)).fleet().decoys) {
      if (const auto content = as_sent(folder, nodes, decoy.profile)) {
        const std::string& hash = hashes[decoy.name] = io::content_hash(*content);
        if (const io::Path path = folder.resolve(archive_name(hash)); !exists(path)) {
          io::write_file(path, *content);
        }
      }
    }
  }
  return hashes;
}

void require_archived(const FleetFiles& folder, const std::string& host, const std::string& hash) {
  if (io::content_hash(folder.read(archive_name(hash)).value_or("")) != hash) {
    throw Error(
        "{} no longer holds the profile that users of {} have; move it elsewhere, fetch the old "
        "one "
        "with `refractctl recover` or from a relay's folder, and list the new one with `decoy add`",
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

}  // namespace

std::string archive_name(std::string_view hash) {
  return fmt::format("profiles/{}.profile", hash.substr(0, 16));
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

void keep_replaced_profiles(const FleetFiles& folder, const std::vector<Holding>& nodes,
                            config::FleetText& text, State& state, Contents& files) {
  const io::Hashes last = last_profiles(folder, nodes, state);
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
  state.profiles.clear();
  for (const config::Decoy& decoy : fleet.decoys) {
    const std::string& present = state.profiles[decoy.name] = archive(decoy.profile);
    std::vector<std::string> hashes{last.contains(decoy.name) ? last.at(decoy.name) : present};
    bool is_replaced = hashes[0] != present;
    if (is_replaced) {
      require_archived(folder, decoy.name, hashes[0]);
    }
    for (const std::string& name : decoy.earlier_profiles) {
      const std::string hash = archive(name);
      hashes.push_back(state.files.contains(name) ? state.files.at(name) : hash);
      if (hashes.back() != hash) {
        require_archived(folder, decoy.name, hashes.back());
        is_replaced = true;
      }
    }
    if (!is_replaced) {
      continue;
    }
    const auto names = earlier_names(hashes, present, decoy.earlier_profiles.size());
    for (const std::string& name : names) {
      // The checks read it from the folder.
      if (const auto waiting = files.extract(name)) {
        io::write_file(folder.resolve(name), waiting.mapped().value());
      }
    }
    text.set(decoy.name, {"earlier_profiles", config::quoted_list(names)});
  }
}

}  // namespace refract::ctl
