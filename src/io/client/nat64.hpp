#pragma once

#include <asio/io_context.hpp>
#include <functional>

#include "wire/nat64.hpp"
#include "wire/time.hpp"

namespace refract::io {

// Reaches decoys' IPv4 addresses from a network that has only IPv6 and a translator. A bundle has
// addresses and no names to look up, so the network's DNS64 cannot do that for us.
class Nat64 {
 public:
  // `found` is called when there is a new way to such addresses.
  Nat64(asio::io_context& io, std::function<void()> found) : io_(io), found_(std::move(found)) {}

  // The resolver is asked only while nothing else works, only if IPv4 has no route, and only until
  // it answers.
  void set_needed(bool needed);
  // The address to connect to.
  Endpoint way_to(const Endpoint& decoy);

 private:
  void search();

  asio::io_context& io_;
  std::function<void()> found_;
  std::optional<Prefix> prefix_;
  bool needed_ = false;
  // So it was for the last IPv4 address.
  bool lacks_route_ = false;
  // Our own IPv6 address. Another one means another network, which is asked afresh.
  std::optional<IpAddress> source_;
  // When the last search ended, or kNever while one runs.
  Instant searched_ = Instant::min();
  Duration pause_{};
  // This network has named its prefix, or has said that it has none.
  bool has_answered_ = false;
};

}  // namespace refract::io
