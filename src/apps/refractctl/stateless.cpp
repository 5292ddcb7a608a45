#include "apps/refractctl/stateless.hpp"

#include "apps/refractctl/opt_outs.hpp"
#include "apps/refractctl/profile_history.hpp"
#include "cover/profile.hpp"
#include "wire/error.hpp"

namespace refract::ctl::stateless {
namespace {

using io::FleetFiles;

// Unlike last_sent(), it throws Error if that file is damaged, since nothing else tells.
config::Fleet sent_fleet(const FleetFiles& files) {
  const io::Path sent = files.resolve(kSentName);
  return exists(sent) ? FleetFiles(sent).fleet() : config::Fleet();
}

// By host and newest first, the hashes of the copies that the folder has.
std::map<std::string, std::vector<std::string>> archived_profiles(const FleetFiles& folder) {
  std::error_code none;
  std::vector<io::Path> paths(std::filesystem::directory_iterator(folder.resolve("profiles"), none),
                              {});
  std::erase_if(paths, [](const io::Path& path) { return !is_regular_file(path); });
  std::ranges::sort(paths, std::greater(),
                    [](const io::Path& path) { return last_write_time(path); });
  std::map<std::string, std::vector<std::string>> hashes;
  for (const io::Path& path : paths) {
    try {
      const std::string content = io::read_file(path);
      if (const std::string hash = io::content_hash(content);
          path == folder.resolve(archive_name(hash))) {
        hashes[cover::Profile::parse(as_bytes(content)).host].push_back(hash);
      }
    } catch (const Error&) {
      continue;
    }
  }
  return hashes;
}

}  // namespace

std::vector<uint8_t> live_keys(const FleetFiles& files) {
  std::vector<uint8_t> keys = sent_fleet(files).keys;
  std::erase_if(keys,
                [&](uint8_t id) { return !exists(files.key_path(fmt::format("tag-{}", id))); });
  return keys;
}

std::map<std::string, std::string> listed_files(const FleetFiles& files) {
  // A bundle may have been made from the fleet file as it stands.
  const config::Fleet fleet = exists(files.bundle_path()) ? files.fleet() : sent_fleet(files);
  std::map<std::string, std::string> names;
  for (const config::Decoy& decoy : fleet.decoys) {
    names[decoy.name] = decoy.profile;
  }
  return names;
}

io::Hashes note_history(const FleetFiles& files, const std::vector<Holding>& nodes,
                        const std::vector<config::Decoy>& kept, State& state) {
  io::Hashes last;
  for (const config::Decoy& decoy : sent_fleet(files).decoys) {
    if (const auto content = as_sent(files, nodes, decoy.profile)) {
      const std::string& hash = last[decoy.name] = io::content_hash(*content);
      if (const io::Path path = files.resolve(archive_name(hash)); !exists(path)) {
        io::write_file(path, *content);
      }
    }
  }
  state.former = archived_profiles(files);
  std::erase_if(state.former, [&](const auto& site) {
    return last.contains(site.first) &&
           std::ranges::count(kept, site.first, &config::Decoy::name) > 0;
  });
  return last;
}

void note_starters(const FleetFiles& files, State& state) {
  for (const auto& [host, hashes] : archived_profiles(files)) {
    for (const std::string& hash : hashes) {
      if (!state.profiles.contains(host) || state.profiles.at(host) != hash) {
        note_starter_in(files, host, archive_name(hash), state);
      }
    }
  }
  for (const config::Decoy& decoy : last_sent(files).decoys) {
    for (const std::string& name : decoy.earlier_profiles) {
      note_starter_in(files, decoy.name, name, state);
    }
  }
}

}  // namespace refract::ctl::stateless
