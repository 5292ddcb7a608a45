#include "relay/egress/spare_sockets.hpp"

namespace refract::relay {
namespace {

// Half of what the resolver is sure to take. The rest is for tunnels that have few.
constexpr size_t kManyLookups = 4096;
constexpr size_t kFewLookups = 32;

}  // namespace

size_t SpareSockets::Tally::of(uint64_t tunnel) const {
  const auto found = by_tunnel.find(tunnel);
  return found == by_tunnel.end() ? 0 : found->second;
}

void SpareSockets::Tally::set(uint64_t tunnel, size_t& part, size_t count) {
  // It wraps around for fewer.
  const size_t more = count - std::exchange(part, count);
  if (more == 0) {
    return;
  }
  total += more;
  size_t& of_tunnel = by_tunnel[tunnel];
  of_tunnel += more;
  if (of_tunnel == 0) {
    by_tunnel.erase(tunnel);
  }
}

bool SpareSockets::Claim::may_grow() const {
  const size_t of_tunnel = pool_.sockets_.of(tunnel_);
  return of_tunnel < kMostOfATunnel && pool_.held() + of_tunnel < pool_.limit_;
}

void SpareSockets::Claim::set_sockets(size_t count) {
  pool_.sockets_.set(tunnel_, held_, std::max<size_t>(count, 1) - 1);
}

bool SpareSockets::Claim::may_look_up() const {
  return pool_.lookups_.total < kManyLookups || pool_.lookups_.of(tunnel_) < kFewLookups;
}

void SpareSockets::Claim::set_lookups(size_t count) {
  pool_.lookups_.set(tunnel_, lookups_, count);
}

bool SpareSockets::Claim::may_take_port() const {
  return pool_.ports_.total + pool_.ports_.of(tunnel_) < pool_.port_limit_;
}

void SpareSockets::Claim::set_ports(size_t count) { pool_.ports_.set(tunnel_, ports_, count); }

}  // namespace refract::relay
