#pragma once

#include "tunnel/tunnel.hpp"

namespace refract::client {

// For how long a tunnel that carries little may go without a word from its relay. A relay can speak
// only in a visit, so each word costs one, unless a long visit is under way.
//
// An answer is likeliest just after the user's line, and a push soon after any other message.
class Attention {
 public:
  // `spoke` is when a program last opened a stream or wrote to one.
  void observe(const tunnel::Tunnel& tunnel, Instant spoke, Instant now);
  [[nodiscard]] Duration longest_silence(Instant now) const;

 private:
  Instant spoke_ = Instant::min();
  // The last time that a stream received, or a datagram passed either way, and their count.
  Instant heard_ = Instant::min();
  uint64_t count_ = 0;
};

}  // namespace refract::client
