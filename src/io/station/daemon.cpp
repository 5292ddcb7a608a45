#include "io/station/daemon.hpp"

#include <httplib.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "io/station/http_server.hpp"
#include "io/system/clock.hpp"
#include "wire/error.hpp"
#include "wire/invariant.hpp"

namespace refract::io {
namespace {

sigset_t awaited_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) {
    sigaddset(&signals, signal);
  }
  return signals;
}

constexpr Duration kReloadRetry = 2s;

std::vector<Path> listed_profiles(const FleetFiles& files) {
  std::vector<Path> paths;
  std::ranges::transform(files.fleet().decoys, std::back_inserter(paths),
                         [&](const config::Decoy& decoy) { return files.resolve(decoy.profile); });
  return paths;
}

// A node's control port, under the node key that its folder has, if any. A node whose key the
// operator has lost cannot be drained, so it must take a new one without a restart.
class Orders {
 public:
  Orders(const FleetFiles& files, config::Node self, Daemon::Keyless keyless,
         ControlPort::Answer answer)
      : files_(files), self_(std::move(self)), keyless_(keyless), answer_(std::move(answer)) {
    open();
  }

  void follow_key() try {
    open();
    failure_.clear();
  } catch (const std::exception& error) {
    if (std::exchange(failure_, error.what()) != error.what()) {
      spdlog::error("cannot take orders under the folder's node key: {}", failure_);
    }
  }

 private:
  void open() {
    if (!files_.exported(self_)) {
      port_.reset();
      if (!keyless_port_ && keyless_ == Daemon::Keyless::kListens) {
        keyless_port_.emplace(Endpoint{self_.address, self_.port}, HttpServer::Routes{});
      }
      return;
    }
    if (const crypto::Key key = files_.key(FleetFiles::node_key(self_)); !port_ || key != key_) {
      keyless_port_.reset();
      port_.emplace(self_, key, answer_);
      key_ = key;
    }
  }

  const FleetFiles& files_;
  config::Node self_;
  Daemon::Keyless keyless_;
  ControlPort::Answer answer_;
  crypto::Key key_{};
  std::optional<ControlPort> port_;
  // Turns callers away, since they would fill the kernel's queue.
  std::optional<HttpServer> keyless_port_;
  std::string failure_;
};

}  // namespace

Daemon::Daemon(FleetFiles files, Keyless keyless)
    : files_(std::move(files)),
      keyless_(keyless),
      profiles_(listed_profiles(files_)),
      seen_(stamps()),
      applied_(files_.hashes()),
      challenge_(to_hex(system_random().key())),
      run_(std::to_string(system_random().u64())),
      started_(now()) {
  survive_broken_invariants();
  const sigset_t signals = awaited_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

Daemon::Stamps Daemon::stamps() const {
  Stamps found;
  std::error_code missing;
  const auto note = [&](const Path& path) {
    found[path.string()] = last_write_time(path, missing);
  };
  for (const Path& path :
       {files_.fleet_path(), files_.bundle_path(), files_.resolve(FleetFiles::kPeersName)}) {
    note(path);
  }
  std::ranges::for_each(profiles_, note);
  // A file that is overwritten in place leaves its folder's time as it was.
  for (const char* folder : {"keys", "pools"}) {
    for (std::filesystem::recursive_directory_iterator entry(files_.resolve(folder), missing);
         entry != end(entry); entry.increment(missing)) {
      note(*entry);
    }
  }
  return found;
}

void Daemon::reload() {
  seen_ = stamps();
  if (std::vector<Path> listed = listed_profiles(files_); listed != profiles_) {
    profiles_ = std::move(listed);
    seen_ = stamps();
  }
  Hashes hashes = files_.hashes();
  awaits_restart_ = reload_();
  applied_ = std::move(hashes);
  failure_.store({});
  note_lacking_key();
  note_in_force();
  spdlog::info("applied {}", files_.fleet_path().string());
}

void Daemon::note_lacking_key() {
  const std::optional<std::string> cause = files_.lacking_key(self_);
  if (cause) {
    spdlog::error("{}", *cause);
  }
  lacking_key_ = cause ? std::make_shared<const std::string>(*cause) : nullptr;
}

// A node that takes no orders is sent no state.
void Daemon::note_in_force() {
  constexpr size_t kDigits = 12;
  const std::string state = files_.exported(self_) ? files_.state_id() : "";
  in_force_ = std::make_shared<const InForce>(
      InForce{{{"node", self_.name},
               {"fleet", applied_[FleetFiles::kFleetName].substr(0, kDigits)},
               {"state", state.substr(0, kDigits)}},
              files_.fleet().handoffs});
}

void Daemon::collect(Metrics& metrics) const {
  metrics.gauge("refract_build_info", "The program's version.", 1, {{"version", REFRACT_VERSION}});
  if (const auto in_force = in_force_.load()) {
    metrics.gauge("refract_settings_info", "Digests of its fleet file and of its last change.", 1,
                  in_force->labels);
    metrics.gauge("refract_stopped", "1 after `refractctl stop`.", in_force->handoffs ? 0 : 1);
  }
}

void Daemon::try_reload() try { reload(); } catch (const std::exception& error) {
  const std::string cause = fmt::format("kept the old settings: {}", error.what());
  if (trouble() != cause) {
    spdlog::error("{}", cause);
    failure_ = std::make_shared<const std::string>(cause);
  }
}

std::optional<std::string> Daemon::trouble() const {
  for (const auto& cause : {failure_.load(), lacking_key_.load()}) {
    if (cause) {
      return *cause;
    }
  }
  return std::nullopt;
}

Json Daemon::answer(const config::Node& self, const Json& request) {
  if (request.contains("show")) {
    return {{"text", files_.fleet_text()}};
  }
  if (request.contains("fetch")) {
    return fetch(request.at("fetch"));
  }
  if (request.contains("try") && try_uplink_) {
    return {{"works", try_uplink_()}};
  }
  return request.contains("files") ? apply(request) : status(self);
}

// Only what refractctl could have sent. The folder may be shared with other nodes or the operator.
Json Daemon::fetch(const std::string& name) const {
  const std::string file = Path(name).filename();
  const bool is_withheld =
      file.ends_with(".key") &&
      (file.starts_with("node-") || file.starts_with("peer-") || file == "publisher.key");
  const auto content = FleetFiles::inside(name) && !is_withheld ? files_.read(name) : std::nullopt;
  if (!content) {
    throw Error("it has no {} to give", name);
  }
  return {{"content", Json::binary(to_bytes(as_bytes(*content)))}};
}

Json Daemon::status(const config::Node& self) {
  httplib::Client monitor(self.metrics.address.to_string(), self.metrics.port);
  const auto page = [&](const char* path) {
    const httplib::Result result = monitor.Get(path);
    return result ? result->body : "";
  };
  Json reply{
      {"version", REFRACT_VERSION}, {"health", page("/health")}, {"metrics", page("/metrics")}};
  const std::scoped_lock lock(mutex_);
  reply["fleet"] = applied_[FleetFiles::kFleetName];
  reply["in_force"] = applied_;
  reply["awaits_restart"] = awaits_restart_;
  reply["unsaved"] = why_unsaved_;
  reply["state"] = files_.state_id();
  reply["switch"] = files_.read(FleetFiles::kSwitchName).value_or("");
  reply["challenge"] = challenge_;
  reply["run"] = run_;
  reply["uptime"] = (now() - started_) / 1s;
  return reply;
}

// No fault of the disk may hold up a stop or a drain, so their files can wait in memory.
void Daemon::store(const Contents& contents) {
  // In the order in which refractctl sends them.
  constexpr std::array<std::string_view, 3> kCanWait{
      FleetFiles::kStateName, FleetFiles::kSwitchName, FleetFiles::kFleetName};
  FleetFiles::Unsaved unsaved = *files_.unsaved();
  std::vector<FileWrite> writes;
  for (const std::string_view name : kCanWait) {
    if (unsaved.contains(name)) {
      writes.push_back(files_.to_write(name, files_.read(name)));
    }
  }
  for (const auto& [name, content] : contents) {
    writes.push_back(files_.to_write(name, content));
  }
  try {
    write_files(writes);
    unsaved.clear();
    why_unsaved_.clear();
  } catch (const std::exception& error) {
    for (const auto& [name, content] : contents) {
      if (!content || std::ranges::count(kCanWait, name) == 0) {
        throw;
      }
      unsaved[name] = *content;
    }
    if (std::exchange(why_unsaved_, error.what()).empty()) {
      spdlog::error("a change is only in memory: {}", why_unsaved_);
    }
    stored_at_ = stamps().at(files_.fleet_path());
  }
  files_.set_unsaved(std::move(unsaved));
}

// A fleet file that has been copied here since is the later word.
void Daemon::store_unsaved() try {
  if (why_unsaved_.empty()) {
    return;
  }
  if (stamps().at(files_.fleet_path()) != stored_at_) {
    files_.set_unsaved({});
  }
  const bool has_fleet = files_.unsaved()->contains(FleetFiles::kFleetName);
  store({});
  if (has_fleet && why_unsaved_.empty()) {
    files_.remove_retired_keys(files_.fleet());
  }
} catch (const std::exception& error) {
  spdlog::error("cannot finish storing a change: {}", error.what());
}

Json Daemon::apply(const Json& request) {
  const std::scoped_lock lock(mutex_);
  if (request.at("challenge") != challenge_) {
    throw Error("another change came first; apply again");
  }
  const Json earlier = request.value("after", Json::array());
  if (const std::string own = files_.state_id();
      !own.empty() && std::find(earlier.begin(), earlier.end(), own) == earlier.end()) {
    throw Error("it holds a change that this folder has not seen; run `refractctl recover`");
  }
  Contents before;
  Contents after;
  Json needed = Json::array();
  for (const Json& file : request.at("files")) {
    const std::string name = file.at("name");
    if (!FleetFiles::inside(name)) {
      throw Error("{} lies outside the station's folder", name);
    }
    const auto held = files_.read(name);
    if (held && file.at("hash") == content_hash(*held)) {
      continue;
    }
    if (file.contains("content")) {
      before.insert(before.begin(), {name, held});
      after.emplace_back(name, as_text(file.at("content").get_binary()));
    } else {
      needed.push_back(name);
    }
  }
  if (needed.empty()) {
    challenge_ = to_hex(system_random().key());
    store(after);
    try {
      reload();
    } catch (const std::exception&) {
      store(before);
      throw;
    }
    // The fleet file on disk may still name them.
    if (why_unsaved_.empty()) {
      files_.remove_retired_keys(files_.fleet());
    }
  }
  return {{"needed", needed}, {"unsaved", why_unsaved_}};
}

void Daemon::run(const config::Node& self, std::function<bool()> reload_node,
                 const std::function<void()>& tend, bool awaits_restart) {
  awaits_restart_ = awaits_restart;
  reload_ = std::move(reload_node);
  self_ = self;
  note_lacking_key();
  note_in_force();
  Orders orders(files_, self, keyless_,
                [this, self](const Json& request) { return answer(self, request); });

  const sigset_t signals = awaited_signals();
  constexpr timespec kPoll{.tv_nsec = 500'000'000};
  Stamps latest = stamps();
  Instant retry;
  while (true) {
    const int signal = sigtimedwait(&signals, nullptr, &kPoll);
    if (signal == SIGINT || signal == SIGTERM) {
      return;
    }
    // Not under the mutex, for which an order that the old port is serving may wait.
    orders.follow_key();
    const std::scoped_lock lock(mutex_);
    store_unsaved();
    // A file that is being copied can be valid and yet lack nodes, so it has to hold still first.
    const Stamps before = std::exchange(latest, stamps());
    const bool is_due = latest != seen_ || (failure_.load() && now() >= retry);
    if (signal == SIGHUP || (is_due && latest == before)) {
      try_reload();
      retry = now() + kReloadRetry;
    }
    tend();
  }
}

}  // namespace refract::io
