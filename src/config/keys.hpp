#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "crypto/key.hpp"
#include "wire/backplane/mac.hpp"

namespace refract::config {

struct StationKey {
  uint8_t id = 0;
  crypto::Key private_key{};
};

// The secrets that one node holds. A station key has two halves: taps hold the one that opens
// tags, and relays the one that authenticates tunnels.
struct NodeKeys {
  // Every node has it, since any tap must recognise any relay's tokens. No message rests on it.
  crypto::Key backplane{};
  std::vector<StationKey> station;
  // Every relay has it, and no tap.
  crypto::Key wills{};
  // This node's X25519 key, and the public halves of the others', by their ids.
  crypto::Key own{};
  std::map<uint16_t, crypto::Key> peers;
  // What the folder lacks for those three to be whole. Random keys stand in for the missing ones.
  std::optional<std::string> lacking;

  // Both ends get the same. With no public half it rests on `own` alone, so that the peer stays
  // listed, and silent.
  [[nodiscard]] backplane::PairKey pair_key(uint16_t self, uint16_t peer) const;

  // A new backplane key comes with new keys of every kind but the station's, and all wait for a
  // restart. Says whether they do. The running keys also stay while the new set is not whole.
  bool keep_backplane_of(const NodeKeys& running);
};

}  // namespace refract::config
