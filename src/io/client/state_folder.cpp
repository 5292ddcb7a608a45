#include "io/client/state_folder.hpp"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <cstring>
#include <set>
#include <thread>

#include "client/decoys/refresh.hpp"
#include "io/client/embedder.hpp"
#include "io/system/clock.hpp"
#include "io/system/os.hpp"
#include "wire/error.hpp"

namespace refract::io {
namespace {

using std::literals::operator""sv;

constexpr size_t kProfileNameBytes = 8;
constexpr const char* kGiven = "given.bundle";
constexpr const char* kRefreshed = "refreshed.bundle";
constexpr const char* kEarlier = "earlier";
constexpr const char* kProfiles = "profiles";
constexpr const char* kAddresses = "addresses";
constexpr std::array kNotes{"decoys", "spent", "bundle-part"};

const char* name_of(StateFolder::Note note) { return kNotes.at(static_cast<size_t>(note)); }

// Where a note goes while its own file cannot be replaced, as when another program holds it open.
// Only `decoys` has the sites that a bundle withdraws, and that bundle is saved in any case.
Path spare_of(const Path& note) { return Path(note) += ".spare"; }
Path latest_of(const Path& note) { return exists(spare_of(note)) ? spare_of(note) : note; }

// People give their files these names too, so there the content decides.
constexpr std::array kCommonNames{"decoys", "spent", kAddresses};

// Also if it was cut short.
bool has_clients_form(const Path& file, const Path& name) {
  std::string start(1024, '\0');
  ptrdiff_t size = 0;
  if (const int open = os::open_to_read(file); open >= 0) {
    size = ::read(open, start.data(), start.size());
    close(open);
  }
  start.resize(std::max<ptrdiff_t>(size, 0));
  if (name == "decoys") {
    return start.empty() || start.front() == '\1';
  }
  std::ranges::replace_if(start, absl::ascii_isdigit, '9');
  return name == kAddresses ? "9999999999\n"sv.starts_with(start)
                            : "9999-99-99 9"sv.starts_with(start.substr(0, 12)) &&
                                  start.find_first_not_of("9- \n") == std::string::npos;
}

// Whether a client has made this file, which lies in the state folder or one folder below it.
bool is_clients(const Path& folder, const Path& file) {
  const Path name = without_draft_ending(file.filename());
  const std::string stem = name.stem().string();
  if (std::error_code ignored; is_directory(file, ignored)) {
    return false;
  }
  if (file.parent_path() == folder / kProfiles) {
    return name.extension() == ".visits" && stem.size() == 2 * kProfileNameBytes &&
           std::ranges::all_of(stem, absl::ascii_isxdigit);
  }
  if (file.parent_path() == folder / kEarlier) {
    return name.extension() == ".bundle" && std::ranges::all_of(stem, absl::ascii_isdigit);
  }
  if (std::count(kCommonNames.begin(), kCommonNames.end(), name) > 0) {
    return has_clients_form(file, name);
  }
  return name == kGiven || name == kRefreshed || std::ranges::any_of(kNotes, [&](const char* note) {
           return name == note || name == spare_of(note);
         });
}

// The client's files in `part` of the state folder, which may be empty.
std::vector<Path> clients_files(const Path& folder, const Path& part) {
  std::error_code ignored;
  std::vector<Path> files{std::filesystem::directory_iterator(folder / part, ignored), {}};
  std::erase_if(files, [&](const Path& file) { return !is_clients(folder, file); });
  return files;
}

void delete_clients_files(const Path& folder, const Path& part) {
  for (const Path& file : clients_files(folder, part)) {
    std::filesystem::remove(file);
  }
}

// A damaged one counts as none.
std::optional<config::Bundle> stored_bundle(const Path& path) {
  if (!std::filesystem::exists(path)) {
    return std::nullopt;
  }
  const std::string text = read_file(path, config::kMaxMailedBundle);
  try {
    return config::open_bundle(text);
  } catch (const Error& error) {
    log_warning("{} is damaged ({}). It is left out", path.string(), error.what());
    return std::nullopt;
  }
}

// The stored bundle, if there is one. Throws BundleError if `offered` may not follow it.
std::optional<config::Bundle> pinned_before(const config::Bundle& offered, const Path& path) try {
  auto given = stored_bundle(path);
  if (given) {
    config::check_successor(*given, offered);
  }
  return given;
} catch (const config::BundleError& error) {
  throw config::BundleError(error.flaw, "{}. If you are sure of this {}, delete {}", error.what(),
                            offered.noun(), path.string());
}

// The publisher's bundles that came through the tunnel, newest first.
std::vector<std::pair<Path, config::Bundle>> refreshed_bundles(const Path& folder,
                                                               const crypto::Key& publisher) {
  std::vector<Path> paths = clients_files(folder, kEarlier);
  paths.push_back(folder / kRefreshed);
  std::vector<std::pair<Path, config::Bundle>> bundles;
  for (const Path& path : paths) {
    try {
      if (auto bundle = stored_bundle(path); bundle && bundle->publisher == publisher) {
        bundles.emplace_back(path, std::move(*bundle));
      }
    } catch (const Error& error) {
      log_warning("{}. It is left out", error.what());
    }
  }
  std::ranges::sort(bundles, std::greater(), [](const auto& each) { return each.second.serial; });
  return bundles;
}

// `given`, and what each newer bundle from the tunnel has made of it, oldest first.
std::vector<std::pair<Path, config::Bundle>> with_refreshes(const Path& folder,
                                                            const config::Bundle& given) {
  std::vector<std::pair<Path, config::Bundle>> choices{{{}, given}};
  for (auto refreshed = refreshed_bundles(folder, given.publisher); !refreshed.empty();
       refreshed.pop_back()) {
    const config::Bundle& last = choices.back().second;
    if (const auto& [path, next] = refreshed.back(); next.serial > last.serial) {
      choices.emplace_back(path, client::no_worse_than(last, next));
    }
  }
  return choices;
}

}  // namespace

StateFolder::StateFolder(const Path& path) : path_(absolute(path)) {
  std::error_code error;
  create_directories(path_, error);
  const Instant deadline = now() + kLongestStop + 1s;
  while ((lock_ = os::lock_folder(path_)) < 0 && errno == EWOULDBLOCK && now() < deadline) {
    std::this_thread::sleep_for(50ms);
  }
  if (lock_ < 0 && errno == EWOULDBLOCK) {
    throw Error(
        "another refract-client is using {}. Stop that one, or give this one a folder of its own "
        "with --state",
        path_.string());
  }
  if (lock_ < 0) {
    throw Error("cannot open {}: {}", path_.string(), error ? error.message() : strerror(errno));
  }
}

StateFolder::~StateFolder() { os::unlock_folder(lock_); }

Path StateFolder::default_path() {
  if (const auto home = os::state_home()) {
    return *home / "refract";
  }
  throw Error("HOME is not set, so name a folder for the client's state with --state");
}

void StateFolder::check(const config::Bundle& offered, WallTime now) const {
  pinned_before(offered, path_ / kGiven);
  config::check_fresh(with_refreshes(path_, offered).back().second, now);
}

config::Bundle StateFolder::admit(std::string_view text, WallTime now,
                                  const std::function<void(const config::Bundle&)>& use) const {
  const config::Bundle offered = config::open_bundle(text);
  const auto given = pinned_before(offered, path_ / kGiven);
  if (!given) {
    for (const char* name : kCommonNames) {
      if (const Path file = path_ / name; exists(file) && !is_clients(path_, file)) {
        throw Error(
            "{} is not the client's, which needs that name. Move it, or name another folder "
            "with --state",
            file.string());
      }
    }
    // Its sites and visits are those of a publisher whom the user may have found false.
    delete_clients_files(path_, kProfiles);
    for (const Note note : {Note::kDecoys, Note::kBundlePart}) {
      std::filesystem::remove(path_ / name_of(note));
      std::filesystem::remove(spare_of(path_ / name_of(note)));
    }
  }
  // The user's own copy stays as it was when a refresh arrives, and must go on working.
  auto choices = with_refreshes(path_, offered);
  for (;; choices.pop_back()) {
    config::check_fresh(choices.back().second, now);
    try {
      use(choices.back().second);
      break;
    } catch (const Error& error) {
      if (choices.size() == 1) {
        throw;
      }
      log_warning("{} cannot be used ({}). It is left out", choices.back().first.string(),
                  error.what());
    }
  }
  if (given != offered) {
    try {
      pin(text);
    } catch (const Error& error) {
      if (!given) {
        throw;
      }
      log_warning("{}. The last bundle goes on pinning the publisher", error.what());
    }
  }
  log_info("publisher {}{}", config::fingerprint(offered.publisher),
           given ? "" : " (first use: from now on only this publisher is accepted)");
  return choices.back().second;
}

std::optional<config::Bundle> StateFolder::replaced_by(std::string_view text) const {
  const uint64_t serial = config::open_bundle(text).serial;
  const auto given = stored_bundle(path_ / kGiven);
  if (!given || given->serial >= serial) {
    return std::nullopt;
  }
  const config::Bundle last = with_refreshes(path_, *given).back().second;
  return last.serial < serial ? std::optional(last) : std::nullopt;
}

bool StateFolder::has_publisher(const Path& folder) {
  return stored_bundle(folder / kGiven).has_value();
}

std::string StateFolder::unpin() const {
  std::string text = given_bundle();
  std::filesystem::remove(path_ / kGiven);
  return text;
}

void StateFolder::pin(std::string_view text) const {
  write_file(path_ / kGiven, text, Access::kPrivate);
}

void StateFolder::wipe() const {
  delete_clients_files(path_, "");
  for (const char* part : {kEarlier, kProfiles}) {
    delete_clients_files(path_, part);
    // If it is empty, and no link.
    rmdir((path_ / part).string().c_str());
  }
}

std::string StateFolder::given_bundle() const {
  return read_file(path_ / kGiven, config::kMaxMailedBundle);
}

void StateFolder::save_refreshed(std::string_view text) const {
  config::Bundle newest = config::open_bundle(text);
  for (const auto& [path, older] : refreshed_bundles(path_, newest.publisher)) {
    const config::Bundle before = std::exchange(newest, client::no_worse_than(older, newest));
    const Path kept = path_ / kEarlier / fmt::format("{}.bundle", older.serial);
    if (newest == before) {
      std::filesystem::remove(kept);
    } else if (path != kept) {
      write_file(kept, read_file(path), Access::kPrivate);
    }
  }
  write_file(path_ / kRefreshed, text, Access::kPrivate);
}

std::vector<Path> StateFolder::find_profiles(std::span<const config::Bundle::Decoy> decoys) const {
  std::set<Path> listed;
  for (const config::Bundle::Decoy& decoy : decoys) {
    listed.insert(profile_path(decoy));
  }
  std::vector<Path> profiles;
  std::error_code ignored;
  for (const Path& file : clients_files(path_, kProfiles)) {
    if (listed.contains(file)) {
      profiles.push_back(file);
    } else {
      std::filesystem::remove(file, ignored);
    }
  }
  std::ranges::sort(profiles, std::greater(),
                    [&](const Path& path) { return file_size(path, ignored); });
  return profiles;
}

void StateFolder::save_profile(const config::Bundle::Decoy& decoy, ByteView stored) const {
  write_file(profile_path(decoy), as_text(stored), Access::kPrivate);
}

std::string StateFolder::read_or_do_without(const Path& path) {
  try {
    return read_file(path);
  } catch (const Error& error) {
    log_warning("{}. It is left out", error.what());
    return "";
  }
}

std::string StateFolder::read(Note note) const {
  const Path latest = latest_of(path_ / name_of(note));
  return exists(latest) ? read_or_do_without(latest) : "";
}

void StateFolder::save(Note note, std::string_view content) const {
  const Path own = path_ / name_of(note);
  try {
    write_file(own, content, Access::kPrivate);
    std::filesystem::remove(spare_of(own));
  } catch (const std::exception&) {
    if (note == Note::kSpent) {
      // Its few lines fit the block that the file has, even on a full disk.
      if (const int file = os::open_to_overwrite(latest_of(own)); file >= 0) {
        const std::string text = fmt::format("{:512}", content);
        std::ignore = ::write(file, text.data(), text.size());
        close(file);
      }
    }
    write_file(spare_of(own), content, Access::kPrivate);
    throw;
  }
}

Path StateFolder::address_count() const { return path_ / kAddresses; }

Path StateFolder::profile_path(const config::Bundle::Decoy& decoy) const {
  const crypto::Key starter = crypto::hash(decoy.profile);
  return path_ / kProfiles / (to_hex(ByteView(starter).first(kProfileNameBytes)) + ".visits");
}

}  // namespace refract::io
