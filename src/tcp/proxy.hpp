#pragma once

#include <algorithm>

#include "tcp/follower.hpp"

namespace refract::tcp {

// Whether a SYN proxy made the SYN-ACK, and another TCP the rest. The SYN-ACK then tells neither
// that TCP's state nor its distance. A proxy on the server offers no window until it has connected
// onward, and one in front of it has another TTL.
inline bool is_proxied(const Trace& trace) {
  const Header& syn_ack = trace.from_decoy.front().header;
  const auto flight =
      std::ranges::find_if(trace.from_decoy, [](const Sighting& seen) { return seen.length > 0; });
  return flight != trace.from_decoy.end() &&
         (flight->header.ack - syn_ack.ack > syn_ack.window || flight->header.ttl != syn_ack.ttl);
}

}  // namespace refract::tcp
