// Finds and erases what packaging/refract-browser has made.

#include <absl/strings/numbers.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "apps/refract-client/page/desktop.hpp"
#include "io/system/clock.hpp"

namespace refract::page {
namespace {

constexpr Duration kLongestEnd = 30s;

std::string variable_or(const char* name, const std::string& otherwise) {
  const char* value = std::getenv(name);
  return value == nullptr || *value == '\0' ? otherwise : value;
}

// The entries of a folder that are this account's.
std::vector<io::Path> own_entries(const io::Path& folder) {
  std::error_code ignored;
  std::vector<io::Path> entries{std::filesystem::directory_iterator(folder, ignored), {}};
  std::erase_if(entries, [](const io::Path& entry) {
    struct stat found{};
    return lstat(entry.c_str(), &found) != 0 || found.st_uid != geteuid();
  });
  return entries;
}

// With a space before and after each word, since Chromium joins its own with spaces.
std::string words_in(const io::Path& file) {
  std::ostringstream read;
  read << std::ifstream(file).rdbuf();
  std::string words = ' ' + read.str() + ' ';
  std::ranges::replace(words, '\0', ' ');
  return words;
}

// Firefox names its profile in the environment once it has restarted itself.
bool is_browser_of(const io::Path& process, std::span<const std::string> profiles) {
  const std::string words = words_in(process / "cmdline") + words_in(process / "environ");
  return std::ranges::any_of(profiles, [&](const std::string& profile) {
    return std::ranges::any_of(
        std::array{" --user-data-dir=", " --profile ", " XRE_PROFILE_PATH="},
        [&](const char* lead) { return words.find(lead + profile + ' ') != std::string::npos; });
  });
}

// Returns whether there was one.
bool kill_browsers_of(std::span<const std::string> profiles) {
  bool has_found = false;
  for (const io::Path& process : own_entries("/proc")) {
    if (pid_t id = 0;
        absl::SimpleAtoi(process.filename().string(), &id) && is_browser_of(process, profiles)) {
      has_found |= kill(id, SIGKILL) == 0;
    }
  }
  return has_found;
}

}  // namespace

void erase_safe_browsers() {
  // Spelled as the launcher spells it.
  const std::string kept =
      variable_or("XDG_DATA_HOME", variable_or("HOME", "") + "/.local/share") + "/refract";
  std::vector<std::string> profiles{kept + "/chromium", kept + "/firefox"}, folders = profiles;
  const std::string memory = variable_or("XDG_RUNTIME_DIR", "/dev/shm");
  for (const io::Path& entry : own_entries(memory)) {
    const std::string name = entry.filename();
    if (std::error_code ignored;
        name.starts_with("refract.") && read_symlink(entry / "owner", ignored) == kept) {
      folders.push_back(fmt::format("{}/{}", memory, name));
      profiles.push_back(folders.back() + "/profile");
    }
  }
  // A restarted Firefox has resolved the links in its profile's path.
  for (const std::string& profile : std::vector(profiles)) {
    std::error_code error;
    if (const io::Path resolved = std::filesystem::canonical(profile, error); !error) {
      profiles.push_back(resolved);
    }
  }
  // The launcher deletes its temporary folder too, which can make one try here fail.
  for (const Instant deadline = io::now() + kLongestEnd; !folders.empty();) {
    if (io::now() > deadline) {
      throw Error("cannot delete {}, which may have a browser's history", folders.front());
    }
    if (!kill_browsers_of(profiles)) {
      std::erase_if(folders, [](const std::string& folder) {
        std::error_code error;
        std::filesystem::remove_all(folder, error);
        return !error;
      });
    }
    std::this_thread::sleep_for(20ms);
  }
  // If it is empty.
  rmdir(kept.c_str());
}

}  // namespace refract::page
