#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include "io/client/settings.hpp"
#include "io/client/state_folder.hpp"

namespace refract::io {

// The client's core with its sockets, timers and stored state. Once run() has begun, call it only
// from handlers on io().
class Service {
 public:
  // `former` is the bundle of the last run, if this one is newer. `state` must outlive
  // the result. Throws Error if the bundle is of no use.
  static std::unique_ptr<Service> make(const config::Bundle& bundle,
                                       const std::optional<config::Bundle>& former,
                                       const StateFolder& state, const ClientSettings& settings,
                                       std::function<void(const ClientReport&)> report);
  virtual ~Service() = default;

  virtual asio::io_context& io() = 0;
  // Opens the ports, the device and the flow log. Returns the proxy's address, if it has one.
  virtual std::optional<Endpoint> open(const ClientSettings& settings) = 0;
  // Until it has taken its leave, or its device is removed.
  virtual void run() = 0;

  virtual void take_leave() = 0;
  // The same, but first serves on for as long as the uploads of closed programs move.
  virtual void leave_after_uploads() = 0;
  virtual void handle_network_change() = 0;
  virtual void set_daily_cap(std::optional<uint64_t> bytes) = 0;
  // Serves a connection from within the process, as the proxy would with no password.
  virtual void serve(asio::ip::tcp::socket connection) = 0;
};

}  // namespace refract::io
