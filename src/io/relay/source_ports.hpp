#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <vector>

#include "crypto/random.hpp"
#include "wire/address.hpp"

namespace refract::io {

// Chooses the local ports of a relay's connections, in bounded time. Left to the kernel, each
// connect() searches the whole range once a destination has taken half of it, TIME-WAIT included.
// It also lets a port that was asked for take the place of a connection in TIME-WAIT.
// Any thread may call it.
class SourcePorts {
 public:
  // Reads the host's ephemeral and reserved ports. Throws Error if it cannot.
  explicit SourcePorts(crypto::Random& random);

  // Offers ports until `is_taken` says no. False if it gives up first, as it begins to when the
  // destination has about three quarters of them.
  bool choose(const Endpoint& to, crypto::Random& random,
              absl::FunctionRef<bool(uint16_t)> is_taken);
  // The rest of the range is left to the host and to lookups. That holds for UDP too.
  [[nodiscard]] size_t count() const { return ports_.size(); }

 private:
  std::vector<uint16_t> ports_;
  // A destination's connections take the ports in turn, so that each rests as long as it can.
  std::array<std::atomic<uint32_t>, 4096> turns_;
};

}  // namespace refract::io
