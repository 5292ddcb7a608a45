#pragma once

#include <array>

#include "wire/time.hpp"

namespace refract::io {

// How long this machine takes over a fixed piece of a handshake's work, lately.
class Yardstick {
 public:
  // For a reading that is kept: a core's speed changes from one moment to the next.
  static constexpr Duration kThorough = 500ms;

  // Spreads its first measurements over `span`.
  explicit Yardstick(Duration span = {});

  // Measures once more, which takes about 0.1 ms.
  Duration read();

 private:
  static constexpr int kSamples = 128;

  std::array<Duration, kSamples> times_{};
  size_t count_ = 0;
};

}  // namespace refract::io
