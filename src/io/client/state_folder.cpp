#include "io/client/state_folder.hpp"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <set>

#include "wire/error.hpp"

namespace refract::io {
namespace {

constexpr const char* kGiven = "given.bundle";
constexpr const char* kRefreshed = "refreshed.bundle";
constexpr const char* kProfiles = "profiles";

const char* name_of(StateFolder::Note note) {
  return note == StateFolder::Note::kDecoys ? "decoys" : "spent";
}

std::optional<config::Bundle> stored_bundle(const Path& path) {
  if (!std::filesystem::exists(path)) {
    return std::nullopt;
  }
  try {
    return config::open_bundle(read_file(path, config::kMaxBundleText));
  } catch (const Error& error) {
    throw Error("{} is damaged ({}); delete it to go on", path.string(), error.what());
  }
}

}  // namespace

Path StateFolder::default_path() {
  if (const char* state = std::getenv("XDG_STATE_HOME"); state != nullptr && *state != '\0') {
    return Path(state) / "refract";
  }
  if (const char* home = std::getenv("HOME"); home != nullptr && *home != '\0') {
    return Path(home) / ".local/state/refract";
  }
  throw Error("HOME is not set, so name a folder for the client's state with --state");
}

config::Bundle StateFolder::admit(std::string_view text, WallTime now) const {
  const config::Bundle offered = config::open_bundle(text);
  const auto given = stored_bundle(path_ / kGiven);
  if (given) {
    try {
      config::check_successor(*given, offered);
    } catch (const Error& error) {
      throw Error("{}. If you are sure of this bundle, delete {}", error.what(),
                  (path_ / kGiven).string());
    }
  }
  // The user's own copy stays as it was when a refresh arrives, and must go on working.
  const auto refreshed = stored_bundle(path_ / kRefreshed);
  const bool superseded =
      refreshed && refreshed->publisher == offered.publisher && refreshed->serial > offered.serial;
  const config::Bundle& newest = superseded ? *refreshed : offered;
  config::check_fresh(newest, now);
  if (given != offered) {
    write_file(path_ / kGiven, text, Access::kPrivate);
  }
  spdlog::info("publisher {}{}", config::fingerprint(offered.publisher),
               given ? "" : " (first use: from now on only this publisher is accepted)");
  return newest;
}

bool StateFolder::has_publisher() const { return exists(path_ / kGiven); }

void StateFolder::save_refreshed(std::string_view text) const {
  write_file(path_ / kRefreshed, text, Access::kPrivate);
}

std::vector<Path> StateFolder::find_profiles(std::span<const config::Bundle::Decoy> decoys) const {
  std::set<Path> listed;
  for (const config::Bundle::Decoy& decoy : decoys) {
    listed.insert(profile_path(decoy));
  }
  std::vector<Path> profiles;
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(path_ / kProfiles, ignored)) {
    if (listed.contains(file.path())) {
      profiles.push_back(file.path());
    } else if (file.path().extension() == ".visits") {
      std::filesystem::remove(file.path(), ignored);
    }
  }
  std::ranges::sort(profiles, std::greater(), [](const Path& path) { return file_size(path); });
  return profiles;
}

void StateFolder::save_profile(const config::Bundle::Decoy& decoy, ByteView stored) const {
  write_file(profile_path(decoy), as_text(stored), Access::kPrivate);
}

std::string StateFolder::read(Note note) const {
  return exists(path_ / name_of(note)) ? read_file(path_ / name_of(note)) : "";
}

void StateFolder::save(Note note, std::string_view content) const {
  write_file(path_ / name_of(note), content, Access::kPrivate);
}

Path StateFolder::profile_path(const config::Bundle::Decoy& decoy) const {
  const crypto::Key starter = crypto::hash(decoy.profile);
  return path_ / kProfiles / (to_hex(ByteView(starter).first(8)) + ".visits");
}

}  // namespace refract::io
