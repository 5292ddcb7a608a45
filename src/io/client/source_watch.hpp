#pragma once

#include <asio/io_context.hpp>
#include <map>

#include "wire/address.hpp"

namespace refract::io {

// The address that this machine would send from, if it has a route. Nothing is sent.
std::optional<IpAddress> source_for(asio::io_context& io, const Endpoint& destination);

// Tells a change of network from a machine that reaches different decoys from different addresses.
class SourceWatch {
 public:
  explicit SourceWatch(asio::io_context& io) : io_(io) {}

  // For each new connection. Returns whether another source of its family is no longer the one for
  // the decoy that was last reached from it.
  bool shows_change(const IpAddress& source, const Endpoint& decoy);

 private:
  asio::io_context& io_;
  std::map<IpAddress, Endpoint> last_reached_;
};

}  // namespace refract::io
