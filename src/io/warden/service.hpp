#pragma once

#include <mutex>
#include <thread>

#include "io/station/daemon.hpp"
#include "io/station/fleet_files.hpp"
#include "io/station/monitor.hpp"
#include "io/warden/hook.hpp"

namespace refract::io {

// A running warden: one thread for the backplane and the hook, and its /metrics and /health.
class WardenService : private backplane::Sink {
 public:
  WardenService(FleetFiles files, std::string_view name, Path hook, const Daemon& daemon);

  // Returns whether a setting waits for a restart.
  bool reload();

 private:
  MutableBytes datagram(const Endpoint& to, size_t size) override;
  void run(const std::stop_token& stop);
  void log_changes();
  void collect(Metrics& metrics);
  std::optional<std::string> trouble();

  FleetFiles files_;
  config::Warden self_;
  Descriptor socket_;
  std::mutex mutex_;
  std::vector<std::pair<Endpoint, Bytes>> outgoing_;
  Hook hook_;
  warden::Warden warden_;
  // By tap: what the log last said of it.
  std::map<uint16_t, std::string> logged_;
  std::optional<Monitor> monitor_;
  std::jthread thread_;
};

}  // namespace refract::io
