#pragma once

#include "relay/context.hpp"
#include "relay/egress/association.hpp"
#include "tunnel/datagrams.hpp"

namespace refract::relay {

// Moves one association's datagrams between its tunnel and its sockets as they come, outside the
// turns that streams take, and within the tunnel's rate limit.
class DatagramPump final : private Socket::Listener, private Timed {
 public:
  DatagramPump(Context& context, Session& session, tunnel::StreamId id, SpareSockets::Claim& claim,
               Uplink::Dependant& way_out);

  void send(const tunnel::Datagram& datagram, Instant now);

 private:
  void handle_socket(Instant now) override;
  void handle_timer(Instant now) override { handle_socket(now); }

  Session& session_;
  tunnel::StreamId id_;
  Uplink& uplink_;
  Uplink::Dependant& way_out_;
  Association association_;
};

}  // namespace refract::relay
