#pragma once

// What the nodes of a fleet use to hide a secret from the backplane.

#include "crypto/key.hpp"
#include "crypto/random.hpp"
#include "wire/backplane/messages.hpp"

namespace refract::crypto {

// XChaCha20-Poly1305 under a random nonce, since several senders share a key.
class Envelope {
 public:
  static constexpr size_t kOverhead = 40;

  explicit Envelope(const Key& key) : key_(key) {}

  // `out` is kOverhead longer than `plain`. An envelope opens only with the same `context`.
  void seal(ByteView plain, ByteView context, Random& random, MutableBytes out) const;
  [[nodiscard]] bool open(ByteView sealed, ByteView context, MutableBytes out) const;

  // Tagged::secret, whose context is its flow.
  [[nodiscard]] std::optional<Key> open_secret(const backplane::Tagged& tagged) const;

 private:
  Key key_;
};

}  // namespace refract::crypto
