#pragma once

// Stops the clients that still run when their program exits, before OpenSSL is torn down under
// them. A static that is made after the first start would be destroyed even earlier, so the
// library's own statics are never destroyed.

#include "io/client/running_client.hpp"

namespace refract::io {

// Holds for as long as it lives. `client` must outlive it.
class StopAtExit {
 public:
  explicit StopAtExit(RunningClient& client);
  StopAtExit(const StopAtExit&) = delete;
  StopAtExit& operator=(const StopAtExit&) = delete;
  ~StopAtExit();

 private:
  RunningClient& client_;
};

}  // namespace refract::io
