#pragma once

// What the functions of refract.h share: the client's type, and errors in place of exceptions.

#include "io/library/refract.h"
#include "io/library/stop_at_exit.hpp"

struct refract_client {
  explicit refract_client(const refract::io::ClientSettings& settings)
      : running(settings), proxy(running.proxy() ? running.proxy()->to_string() : "") {}

  refract::io::RunningClient running;
  std::string proxy;
  refract::io::StopAtExit stop_at_exit{running};
};

namespace refract::io {

struct CodedError : Error {
  CodedError(int32_t of_interface, std::string_view message)
      : Error("{}", message), code(of_interface) {}

  int32_t code;
};

// Returns whether `work` threw nothing.
bool succeeds(refract_error* error, const std::function<void()>& work) noexcept;

}  // namespace refract::io
