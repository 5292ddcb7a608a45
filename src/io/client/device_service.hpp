#pragma once

#include "io/client/loop.hpp"
#include "io/client/state_folder.hpp"

namespace refract::io {

struct DeviceSettings {
  // A TUN device's, of which the service takes a copy.
  int descriptor = -1;
  size_t most_connections = 0;
  // Called before each new stream.
  std::function<void()> in_demand;
  // Called if the device is removed, perhaps more than once.
  std::function<void()> removed;
};

class ServedDevice {
 public:
  virtual ~ServedDevice() = default;
  // Resets the programs' connections, which nobody can do once the device is no longer read.
  virtual void take_leave(std::function<void()> done) = 0;
};

// Serves a TUN device for as long as the result is kept. Throws Error if it cannot start.
std::unique_ptr<ServedDevice> serve_device(asio::io_context& io, Loop& loop,
                                           const StateFolder& state, crypto::Random& random,
                                           DeviceSettings settings);

}  // namespace refract::io
