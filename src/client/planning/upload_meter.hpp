#pragma once

#include "tunnel/tunnel.hpp"

namespace refract::client {

// Tells of a costly upload while stopping it still saves most. Where no decoy takes uploads, each
// byte upward rides on a request, whose answer must be paid for too.
class UploadMeter {
 public:
  // `spent` is all that the client has put on the wire. Returns how many bytes each one sent
  // takes, if the user should hear that. It gives no time, since an upload begins much faster than
  // it goes on.
  std::optional<double> review(const tunnel::Tunnel& tunnel, uint64_t spent, Instant now);

 private:
  struct Reading {
    tunnel::Tunnel::Counters carried;
    uint64_t spent = 0;
  };

  // When the present stretch of an upload began.
  std::optional<Reading> start_;
  Instant last_backlog_{};
  Instant silent_until_{};
};

}  // namespace refract::client
