#include "relay/egress/spare_sockets.hpp"

namespace refract::relay {

bool SpareSockets::Claim::may_grow() const {
  const auto found = pool_.held_by_.find(tunnel_);
  const size_t of_tunnel = found == pool_.held_by_.end() ? 0 : found->second;
  return of_tunnel < kMostOfATunnel && pool_.held_ + of_tunnel < pool_.limit_;
}

void SpareSockets::Claim::set_sockets(size_t count) {
  const size_t spare = std::max<size_t>(count, 1) - 1;
  // It wraps around for fewer.
  const size_t more = spare - std::exchange(held_, spare);
  if (more == 0) {
    return;
  }
  pool_.held_ += more;
  size_t& of_tunnel = pool_.held_by_[tunnel_];
  of_tunnel += more;
  if (of_tunnel == 0) {
    pool_.held_by_.erase(tunnel_);
  }
}

}  // namespace refract::relay
