#include "apps/refractctl/profile_history.hpp"

namespace refract::ctl {
namespace {

using io::FleetFiles;

// Before the folder's first state, its last fleet file tells.
io::Hashes last_profiles(const FleetFiles& folder, const State& state) {
  io::Hashes hashes = state.profiles;
  if (state.id.empty() && exists(folder.resolve(kSentName))) {
    for (const config::Decoy& decoy : FleetFiles(folder.resolve(kSentName)).fleet().decoys) {
      if (const auto content = folder.read(decoy.profile)) {
        const std::string& hash = hashes[decoy.name] = io::content_hash(*content);
        if (const io::Path path = folder.resolve(archive_name(hash)); !exists(path)) {
          io::write_file(path, *content);
        }
      }
    }
  }
  return hashes;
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

void keep_replaced_profiles(const FleetFiles& folder, config::FleetText& text, State& state,
                            Contents& files) {
  const io::Hashes last = last_profiles(folder, state);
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
    for (const std::string& name : decoy.earlier_profiles) {
      const std::string hash = archive(name);
      hashes.push_back(state.files.contains(name) ? state.files.at(name) : hash);
      is_replaced |= hashes.back() != hash && name != archive_name(hashes.back());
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
