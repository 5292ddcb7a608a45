#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <string_view>
#include <vector>

#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::relay {

// The servers to which each tunnel has a name's sockets open. A program behind the whole device has
// one address for a name, and expects one server there, though the name may list several in turn.
// Each of its addresses has its own spelling, so capitals matter. Names are held only as hashes.
class ServersInUse {
 public:
  // The server counts as in use for as long as this is kept.
  using Use = std::shared_ptr<void>;
  static constexpr Duration kLinger = 5min;

  Use use(uint64_t tunnel, std::string_view spelling, const IpAddress& server);
  // The same for a connection, which may be short. A kept spelling's counts for kLinger at least.
  Use connect(uint64_t tunnel, std::string_view spelling, const IpAddress& server, Instant now);
  void expire(Instant now);

  // Highest for the one that has been in use for longest, and 0 for one that is not in use.
  [[nodiscard]] uint64_t seniority(uint64_t tunnel, std::string_view spelling,
                                   const IpAddress& server) const;
  // What a lookup has found, and for a kept spelling also the servers that it has in use.
  [[nodiscard]] std::vector<IpAddress> candidates(uint64_t tunnel, std::string_view spelling,
                                                  std::span<const IpAddress> found) const;

 private:
  struct Server {
    IpAddress address;
    size_t uses = 0;
  };

  [[nodiscard]] std::span<const Server> servers_of(uint64_t tunnel,
                                                   std::string_view spelling) const;

  // Each list has the oldest first.
  absl::flat_hash_map<size_t, std::vector<Server>> servers_;
  std::deque<std::pair<Instant, Use>> lingering_;
};

}  // namespace refract::relay
