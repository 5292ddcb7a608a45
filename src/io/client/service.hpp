#pragma once

#include <functional>
#include <optional>

#include "client/scheduler.hpp"
#include "io/client/state_folder.hpp"

namespace refract::io {

struct ClientSettings {
  Endpoint listen;
  // Empty for none.
  std::string password;
  client::Scheduler scheduler;
  // In bytes on the wire.
  std::optional<uint64_t> daily_cap;
  // One JSON line for each flow that ends. Empty for none.
  Path flow_log;
  bool exit_with_stdin = false;
  // Told the proxy's address once it accepts connections.
  std::function<void(const Endpoint&)> listening;
};

// Serves the proxy until SIGINT or SIGTERM. Throws Error if it cannot start.
void run_client(const config::Bundle& bundle, const StateFolder& state,
                const ClientSettings& settings);

}  // namespace refract::io
