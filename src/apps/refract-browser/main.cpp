// Starts a browser on Windows that uses the client's proxy and nothing else. It has a profile of
// its own, since one that is already running would ignore these settings.

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "apps/refract-browser/process.hpp"
#include "io/system/clock.hpp"
#include "io/system/os.hpp"
#include "io/system/program.hpp"

namespace refract {
namespace {

using Words = std::vector<std::string>;

constexpr const char* kList =
#include "settings.inc"
    ;

// The lines of one section of packaging/browser-settings.txt.
Words settings(std::string_view section, int port) {
  Words lines;
  bool is_within = false;
  for (const std::string& line : Words(absl::StrSplit(kList, '\n', absl::SkipEmpty()))) {
    if (line.starts_with('[')) {
      is_within = line == fmt::format("[{}]", section);
    } else if (is_within && !line.starts_with('#')) {
      lines.push_back(absl::StrReplaceAll(line, {{"$PORT", std::to_string(port)}}));
    }
  }
  return lines;
}

void write_settings(const io::Path& file, std::string_view section, int port) {
  io::write_file(file, absl::StrJoin(settings(section, port), "\n") + '\n');
}

// So that the profile is safe even if it is opened without the flags.
void add_fixed_preferences(const io::Path& file, int port) {
  using nlohmann::json;
  json stored = json::parse(exists(file) ? io::read_file(file) : "", nullptr, false);
  if (!stored.is_object()) {
    stored = json::object();
  }
  stored.update(
      json::parse('{' + absl::StrJoin(settings("chromium fixed preferences", port), "\n") + '}'));
  if (file.filename() == "Local State") {
    stored["profile"].merge_patch(
        json::parse('{' + settings("chromium new profiles", port).front() + '}'));
  }
  io::write_file(file, stored.dump());
}

Words prepare_chromium(const io::Path& profile, int port, const Words& given) {
  if (const io::Path file = profile / "Default" / "Preferences"; !exists(file)) {
    write_settings(file, "chromium preferences", port);
  }
  add_fixed_preferences(profile / "Local State", port);
  for (const auto& entry : std::filesystem::directory_iterator(profile)) {
    if (const io::Path file = entry.path() / "Preferences"; exists(file)) {
      add_fixed_preferences(file, port);
    }
  }
  Words words{"--user-data-dir=" + profile.string(), "--no-first-run"};
  std::ranges::copy(settings("chromium flags", port), std::back_inserter(words));
  // Here a switch may also begin with a slash, and its case does not count.
  const auto names_features = [](const std::string& word) {
    const size_t start = std::min(word.find_first_not_of("-/"), word.size());
    const std::string name = word.substr(start, word.find('=') - start);
    return start > 0 && absl::EqualsIgnoreCase(name, "disable-features");
  };
  const size_t features = std::ranges::find_if(words, names_features) - words.begin();
  for (const std::string& word : given) {
    if (!names_features(word)) {
      words.push_back(word);
    } else if (const size_t sign = word.find('='); sign != std::string::npos) {
      words.at(features) += ',' + word.substr(sign + 1);
    }
  }
  return words;
}

Words prepare_firefox(const io::Path& profile, int port, const Words& given) {
  write_settings(profile / "user.js", "firefox preferences", port);
  // Without the first, firefox.exe ends once it has started the browser.
  Words words{"--wait-for-browser", "--no-remote", "--profile", profile.string()};
  words.insert(words.end(), given.begin(), given.end());
  return words;
}

struct Browser {
  std::string name;
  // Google's Chrome registers the same one as Chromium.
  std::string file;
  decltype(prepare_firefox)* prepare;
};

const std::array kBrowsers{Browser{"firefox", "firefox.exe", prepare_firefox},
                           Browser{"chromium", "chrome.exe", prepare_chromium}};

std::pair<Browser, io::Path> choose_browser(const std::optional<std::string>& name) {
  for (const Browser& browser : kBrowsers) {
    const auto program = installed_program(browser.file);
    if (program && name.value_or(browser.name) == browser.name) {
      return {browser, *program};
    }
    if (name == browser.name) {
      throw Error("{} is not installed", *name);
    }
  }
  if (name) {
    throw Error("the browser must be firefox or chromium, not \"{}\"", *name);
  }
  throw Error("neither Firefox nor Chrome is installed");
}

// Those that no launcher holds, as after a power cut. Each lies beside its lock.
void delete_unused_profiles(const io::Path& temporary) {
  std::error_code error;
  for (const auto& folder : std::filesystem::directory_iterator(temporary, error)) {
    if (const int lock = io::os::lock_folder(folder); lock >= 0) {
      remove_all(folder.path() / "profile", error);
      close(lock);
      if (error) {
        spdlog::warn("cannot delete {}, which has a browser's history: {}", folder.path().string(),
                     error.message());
      }
      remove(folder.path(), error);
    }
  }
}

void launch(int port, bool keeps_profile, Words words) {
  const auto [browser, program] =
      choose_browser(words.empty() ? std::nullopt : std::optional(words.front()));
  words.erase(words.begin(), words.begin() + (words.empty() ? 0 : 1));
  const auto home = io::os::state_home();
  if (!home) {
    throw Error("LOCALAPPDATA is not set, so there is no place for a profile");
  }
  const io::Path kept = *home / "refract-browser" / browser.name;
  const io::Path temporary = *home / "refract-browser" / "temporary";
  delete_unused_profiles(temporary);

  _putenv("no_proxy=");
  for (const std::string& variable : settings("environment", port)) {
    _putenv(variable.c_str());
  }
  if (keeps_profile) {
    run_to_the_end(program, browser.prepare(kept, port, words));
    return;
  }
  if (exists(kept)) {
    spdlog::warn("{} has an earlier profile, with its history. --keep-profile opens it",
                 kept.string());
  }
  const io::Path own = temporary / fmt::format("{:016x}", io::system_random()());
  create_directories(own);
  const int lock = io::os::lock_folder(own);
  if (lock < 0) {
    throw Error("cannot lock {}: {}", own.string(), std::strerror(errno));
  }
  const absl::Cleanup deleter = [&] {
    close(lock);
    delete_unused_profiles(temporary);
  };
  const io::Path profile = own / "profile";
  _wputenv_s(L"TMP", profile.c_str());
  _wputenv_s(L"TEMP", profile.c_str());
  spdlog::info("{} uses the proxy at port {}. Closing this window ends it", browser.name, port);
  run_to_the_end(program, browser.prepare(profile, port, words));
}

}  // namespace
}  // namespace refract

int main(int argc, char** argv) {
  CLI::App app("Starts a browser that uses refract-client's proxy and nothing else.");
  app.footer("Then comes firefox or chromium [the first that is installed], and its arguments.");
  app.prefix_command();
  int port = 1080;
  app.add_option("--port", port, "The proxy's port")
      ->check(CLI::Range(1, 65535))
      ->capture_default_str();
  // Its cache saves data; how much is not measured. Off, since its history shows where the user
  // has been. Turn it on where the machine is safe. See journal/decisions/user-warnings.md.
  bool keeps_profile = false;
  app.add_flag("--keep-profile", keeps_profile, "Use a lasting profile, which keeps its history");
  return refract::io::run_program(app, argc, argv,
                                  [&] { refract::launch(port, keeps_profile, app.remaining()); });
}
