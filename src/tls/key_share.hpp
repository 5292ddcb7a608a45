#pragma once

#include <functional>
#include <optional>

#include "tls/ml_kem.hpp"
#include "tls/protocol.hpp"
#include "wire/bytes.hpp"

namespace refract::tls {

// Fills its argument with secret random bytes.
using Entropy = std::function<void(MutableBytes)>;

// The client's half of one key exchange.
class KeyShare {
 public:
  // Nothing for a group that is neither in the enumeration nor in RFC 7919.
  static std::optional<KeyShare> generate(Group group, const Entropy& entropy);

  [[nodiscard]] Group group() const { return group_; }
  [[nodiscard]] ByteView public_key() const { return public_key_; }
  // The shared secret, if the server's share is valid. Before TLS 1.3 a point may be compressed.
  [[nodiscard]] std::optional<Bytes> finish(ByteView peer, uint16_t version = kTls13) const;

 private:
  KeyShare() = default;

  Group group_{};
  Bytes private_key_;
  Bytes public_key_;
  std::optional<MlKem> kem_;
};

}  // namespace refract::tls
