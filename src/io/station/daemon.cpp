#include "io/station/daemon.hpp"

#include <httplib.h>
#include <spdlog/spdlog.h>

#include <csignal>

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

// A file and what it should hold, or nothing if it should not exist.
using Version = std::pair<Path, std::optional<std::string>>;

void put(const Version& version) {
  const auto& [path, content] = version;
  if (content) {
    write_file(path, *content, FleetFiles::access(path));
  } else {
    remove(path);
  }
}

}  // namespace

std::string content_hash(std::string_view content) {
  return to_hex(crypto::hash(as_bytes(content)));
}

Daemon::Daemon(FleetFiles files)
    : files_(std::move(files)),
      seen_(stamps()),
      applied_(content_hash(read_file(files_.fleet_path()))),
      challenge_(to_hex(system_random().key())) {
  survive_broken_invariants();
  const sigset_t signals = awaited_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

Daemon::Stamps Daemon::stamps() const {
  std::error_code missing;
  return {last_write_time(files_.fleet_path(), missing),
          last_write_time(files_.bundle_path(), missing)};
}

void Daemon::reload() {
  seen_ = stamps();
  const std::string hash = content_hash(read_file(files_.fleet_path()));
  reload_();
  applied_ = hash;
  spdlog::info("applied {}", files_.fleet_path().string());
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
  reply["fleet"] = applied_;
  reply["challenge"] = challenge_;
  return reply;
}

Json Daemon::apply(const Json& request) {
  const std::scoped_lock lock(mutex_);
  if (request.at("challenge") != challenge_) {
    throw Error("another change came first; apply again");
  }
  std::vector<Version> before;
  std::vector<Version> after;
  Json needed = Json::array();
  for (const Json& file : request.at("files")) {
    const std::string name = file.at("name");
    if (!FleetFiles::inside(name)) {
      throw Error("{} lies outside the station's folder", name);
    }
    const Path path = name == FleetFiles::kFleetName ? files_.fleet_path() : files_.resolve(name);
    const auto held = exists(path) ? std::optional(read_file(path)) : std::nullopt;
    if (held && file.at("hash") == content_hash(*held)) {
      continue;
    }
    if (file.contains("content")) {
      before.emplace_back(path, held);
      after.emplace_back(path, as_text(file.at("content").get_binary()));
    } else {
      needed.push_back(name);
    }
  }
  if (needed.empty()) {
    challenge_ = to_hex(system_random().key());
    try {
      std::ranges::for_each(after, put);
      reload();
    } catch (const std::exception&) {
      std::for_each(before.rbegin(), before.rend(), put);
      throw;
    }
    files_.remove_retired_keys(files_.fleet());
  }
  return {{"needed", needed}};
}

void Daemon::run(const config::Node& self, std::function<void()> reload_node) {
  reload_ = std::move(reload_node);
  std::optional<ControlPort> control;
  if (files_.exported(self)) {
    control.emplace(self, files_.key(FleetFiles::node_key(self)),
                    [this, self](const Json& request) {
                      if (request.contains("show")) {
                        return Json{{"text", read_text(files_.fleet_path())}};
                      }
                      return request.contains("files") ? apply(request) : status(self);
                    });
  }

  const sigset_t signals = awaited_signals();
  constexpr timespec kPoll{.tv_nsec = 500'000'000};
  Stamps latest = stamps();
  while (true) {
    const int signal = sigtimedwait(&signals, nullptr, &kPoll);
    if (signal == SIGINT || signal == SIGTERM) {
      return;
    }
    // A file that is being copied can be valid and yet lack nodes, so it has to hold still first.
    const std::scoped_lock lock(mutex_);
    const Stamps before = std::exchange(latest, stamps());
    if (signal == SIGHUP || (latest != seen_ && latest == before)) {
      try {
        reload();
      } catch (const std::exception& error) {
        spdlog::error("kept the old settings: {}", error.what());
      }
    }
  }
}

}  // namespace refract::io
