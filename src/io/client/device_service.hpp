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
};

// Serves a TUN device for as long as the result is kept, and stops `io` if the device is removed.
// Throws Error if it cannot start.
std::shared_ptr<void> serve_device(asio::io_context& io, Loop& loop, const StateFolder& state,
                                   crypto::Random& random, DeviceSettings settings);

}  // namespace refract::io
