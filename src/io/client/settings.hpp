#pragma once

// What a program says to a client when it starts one, and what it hears back.

#include <functional>
#include <optional>

#include "client/host.hpp"
#include "client/planning/scheduler.hpp"
#include "device/rules.hpp"
#include "io/client/embedder.hpp"
#include "io/system/files.hpp"

namespace refract::io {

struct ClientReport {
  // Nothing once it has stopped.
  std::optional<client::Status> status;
  // For a turn at a crowded relay.
  Duration wait{};
  uint64_t spent_today = 0;
  std::optional<uint64_t> daily_cap;

  bool operator==(const ClientReport&) const = default;
};

struct ClientSettings {
  Path state;
  // Text that holds a bundle. Without it, the stored one is used.
  std::optional<std::string> bundle;
  // A fingerprint that its publisher must have.
  std::optional<std::string> publisher;
  // Asked about a first bundle's, if none is given.
  std::function<bool(const std::string& fingerprint)> confirm_publisher;
  std::function<void(const ClientReport&)> report;
  Embedder::Log log;
  Embedder::Protect protect;
  // Where the proxy is served, if it is.
  std::optional<Endpoint> listen;
  // The descriptor of a TUN device to serve.
  std::optional<int> tun;
  // These sites cost no cover, and see the user's own address. None by default, since the censor
  // sees them too. Add those that refuse foreign visitors. See journal/decisions/whole-device.md.
  device::DirectRules direct;
  // Where their proxy is served, if it is.
  std::optional<Endpoint> direct_listen;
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
  // fault, as the lab does. See journal/decisions/promise-judges.md.
  Path flow_log;
  // If there are any, flows leave only from these.
  std::vector<IpAddress> sources;
};

}  // namespace refract::io
