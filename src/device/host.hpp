#pragma once

#include "device/search_list.hpp"
#include "tunnel/types.hpp"

namespace refract::device {

using tunnel::StreamId;

// What the device's core asks of its surroundings. No call may call the core back.
class Host {
 public:
  virtual ~Host() = default;

  // An IP packet for the kernel.
  virtual void write(ByteView packet) = 0;
  virtual StreamId open(const tunnel::Destination& destination) = 0;
  virtual void send_datagram(StreamId id, const tunnel::Destination& peer, ByteView payload) = 0;
  virtual void close(StreamId id) = 0;
  // Whether both are ready, and in different tunnels.
  virtual bool are_apart(StreamId one, StreamId other) = 0;
  // Whether a datagram for port 53 is the client's own lookup, which a DNS service has passed on.
  virtual bool note_query(ByteView query, const IpAddress& asker, const IpAddress& server) = 0;
  // As it is now: it changes with the network.
  virtual const SearchList& search_list() = 0;
};

}  // namespace refract::device
