#include "relay/egress/servers_in_use.hpp"

#include <absl/hash/hash.h>

#include "tunnel/spelling.hpp"

namespace refract::relay {
namespace {

constexpr size_t kMostLingering = 16384;

}  // namespace

ServersInUse::Use ServersInUse::use(uint64_t tunnel, std::string_view spelling,
                                    const IpAddress& server) {
  const size_t key = absl::HashOf(tunnel, spelling);
  std::vector<Server>& servers = servers_[key];
  const auto known = std::ranges::find(servers, server, &Server::address);
  ++(known == servers.end() ? servers.emplace_back(Server{server}) : *known).uses;
  return {this, [key, server](ServersInUse* self) {
            std::vector<Server>& left = self->servers_.at(key);
            const auto found = std::ranges::find(left, server, &Server::address);
            if (--found->uses == 0) {
              left.erase(found);
            }
            if (left.empty()) {
              self->servers_.erase(key);
            }
          }};
}

ServersInUse::Use ServersInUse::connect(uint64_t tunnel, std::string_view spelling,
                                        const IpAddress& server, Instant now) {
  Use made = use(tunnel, spelling, server);
  if (tunnel::is_kept(spelling)) {
    lingering_.emplace_back(now + kLinger, made);
  }
  expire(now);
  return made;
}

void ServersInUse::expire(Instant now) {
  while (!lingering_.empty() &&
         (lingering_.front().first <= now || lingering_.size() > kMostLingering)) {
    lingering_.pop_front();
  }
}

std::span<const ServersInUse::Server> ServersInUse::servers_of(uint64_t tunnel,
                                                               std::string_view spelling) const {
  const auto found = servers_.find(absl::HashOf(tunnel, spelling));
  return found == servers_.end() ? std::span<const Server>() : found->second;
}

uint64_t ServersInUse::seniority(uint64_t tunnel, std::string_view spelling,
                                 const IpAddress& server) const {
  const auto servers = servers_of(tunnel, spelling);
  return servers.end() - std::ranges::find(servers, server, &Server::address);
}

std::vector<IpAddress> ServersInUse::candidates(uint64_t tunnel, std::string_view spelling,
                                                std::span<const IpAddress> found) const {
  std::vector all(found.begin(), found.end());
  if (tunnel::is_kept(spelling)) {
    for (const Server& server : servers_of(tunnel, spelling)) {
      if (std::ranges::count(found, server.address) == 0) {
        all.push_back(server.address);
      }
    }
  }
  return all;
}

}  // namespace refract::relay
