#include "config/keys.hpp"

#include "crypto/random.hpp"

namespace refract::config {

backplane::PairKey NodeKeys::pair_key(uint16_t self, uint16_t peer) const {
  const auto known = peers.find(peer);
  const crypto::Key agreed =
      known == peers.end() ? own : crypto::agree(own, known->second).value_or(own);
  Writer ids;
  ids.u16(std::min(self, peer)).u16(std::max(self, peer));
  backplane::PairKey key;
  crypto::Random(crypto::derive(agreed, "pair of nodes", {ids.view()}))
      .fill({reinterpret_cast<uint8_t*>(&key), sizeof key});
  return key;
}

bool NodeKeys::keep_backplane_of(const NodeKeys& running) {
  const bool waits = backplane != running.backplane;
  if (waits || lacking) {
    *this = {running.backplane, std::move(station), running.wills, running.own, running.peers};
  }
  return waits;
}

}  // namespace refract::config
