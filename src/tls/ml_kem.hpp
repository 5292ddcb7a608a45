#pragma once

#include <memory>

#include "wire/bytes.hpp"

namespace refract::tls {

// The receiver's half of ML-KEM-768 (FIPS 203), which Debian 12's libcrypto lacks.
class MlKem {
 public:
  static constexpr size_t kSeedSize = 64;
  static constexpr size_t kPublicSize = 1184;
  static constexpr size_t kCiphertextSize = 1088;

  // The seed is d and then z. It is expanded here, so that this is done before the answer comes.
  explicit MlKem(ByteView seed);

  [[nodiscard]] const Bytes& public_key() const;
  // A forged ciphertext gives a secret that its sender does not know.
  [[nodiscard]] ByteArray<32> decapsulate(ByteView ciphertext) const;

 private:
  struct KeyPair;

  std::shared_ptr<const KeyPair> keys_;
};

}  // namespace refract::tls
