#pragma once

#include "wire/bytes.hpp"

namespace refract::tls {

// The receiver's half of ML-KEM-768 (FIPS 203), which Debian 12's libcrypto lacks.
class MlKem {
 public:
  static constexpr size_t kSeedSize = 64;
  static constexpr size_t kPublicSize = 1184;
  static constexpr size_t kCiphertextSize = 1088;

  // The seed is d and then z.
  static Bytes public_key(ByteView seed);
  // A forged ciphertext gives a secret that its sender does not know.
  static ByteArray<32> decapsulate(ByteView seed, ByteView ciphertext);
};

}  // namespace refract::tls
