#pragma once

#include "relay/egress/egress.hpp"
#include "relay/stats.hpp"
#include "tunnel/tunnel.hpp"

namespace refract::relay {

// What the relay has acknowledged of a stream that has had its error, as for want of a way out. The
// destination still gets these bytes, once it takes them.
class Leftover {
 public:
  // Takes the bytes out of the tunnel.
  Leftover(Stats& stats, tunnel::Tunnel& tunnel, tunnel::StreamId id, Instant now);

  // Returns when to call it again, or nothing once all has arrived or never will.
  std::optional<Instant> deliver(Socket& socket, Instant now);
  // Of the bytes that the socket has yet to take.
  [[nodiscard]] size_t size() const { return bytes_.size() - written_; }

 private:
  Bytes bytes_;
  size_t written_ = 0;
  size_t discarded_ = 0;
  // The client's FIN follows them.
  bool is_whole_ = false;
  // The program has had all of the destination's bytes.
  bool has_receipt_;
  // What the destination had yet to take at the last look.
  size_t left_ = SIZE_MAX;
  Instant give_up_at_;
  Counted stream_;
  Counted buffered_;
};

}  // namespace refract::relay
