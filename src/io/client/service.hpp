#pragma once

#include <functional>
#include <optional>

#include "client/planning/scheduler.hpp"
#include "device/rules.hpp"
#include "io/client/state_folder.hpp"

namespace refract::io {

struct ClientSettings {
  // Where the proxy is served, if it is.
  std::optional<Endpoint> listen;
  // The descriptor of a TUN device to serve.
  std::optional<int> tun;
  // These sites cost no cover, and see the user's own address. None by default, since the censor
  // sees them too. Add those that refuse foreign visitors. See journal/decisions/whole-device.md.
  device::DirectRules direct;
  // If there are any, their proxy is served at the port after this.
  std::optional<Endpoint> direct_proxy_after;
  // Keeps other programs and machines from using the proxy; that gain is not measured. Empty by
  // default, since Chromium cannot give a SOCKS password. Set it on a shared machine; beyond
  // loopback it is required. See journal/bugs/open/0044-local-exposures.md.
  std::string password;
  client::Scheduler scheduler;
  // In bytes on the wire. A fast download passed it by 0.3 and 2.2 MB. Off, since it cuts the user
  // off until midnight. Set it on a metered link. See journal/bugs/fixed/0115-cap-passed.md.
  std::optional<uint64_t> daily_cap;
  // One JSON line for each flow that ends, which shows why flows stay plain; that gain is not
  // measured. Empty by default, since it leaves a record of use on the disk. Set it to trace a
  // fault, as the lab does. It has no journal entry.
  Path flow_log;
  // Lets Tor end the client, and is on when Tor asks for it. Off otherwise, since a service has no
  // standard input. There is no gain to measure. See journal/runs/review.md.
  bool exit_with_stdin = false;
  // If there are any, flows leave only from these.
  std::vector<IpAddress> sources;
  // Told the proxy's address once it accepts connections.
  std::function<void(const Endpoint&)> listening;
};

// Serves programs until SIGINT, SIGTERM or SIGHUP. `bundle` is its text, for `state` to admit.
// Throws Error if it cannot start.
void run_client(std::string_view bundle, const StateFolder& state, const ClientSettings& settings);

}  // namespace refract::io
