#pragma once

#include "wire/time.hpp"

namespace refract::io {

// How long this machine takes over a fixed piece of a handshake's work, lately.
class Yardstick {
 public:
  Yardstick();

  // Measures once more, which takes about 0.1 ms.
  Duration read();

 private:
  Duration usual_;
};

}  // namespace refract::io
