#pragma once

#include <memory>

#include "crypto/key.hpp"
#include "wire/prefetch.hpp"

namespace refract::crypto {

// AES-128-GCM for our own records and messages: libipsec-mb on an x86 station, libcrypto otherwise.
// Use one from one thread at a time, and never seal twice with one nonce.
class Aead {
 public:
  static constexpr size_t kTagSize = 16;

  // The first 16 bytes are the key, and the next 12 the IV that nonces are XORed into.
  explicit Aead(const Key& key);
  Aead(Aead&&) noexcept;
  Aead& operator=(Aead&&) noexcept;
  ~Aead();

  // `out` is kTagSize longer than `plain`, and may start where it starts.
  void seal(uint64_t nonce, ByteView header, ByteView plain, MutableBytes out) const;

  // `out` is kTagSize shorter than `sealed`, and may start where it starts. It holds garbage after
  // a failure.
  [[nodiscard]] bool open(uint64_t nonce, ByteView header, ByteView sealed, MutableBytes out) const;

  // libipsec-mb's round keys, and its powers of the hash key.
  void prefetch() const { refract::prefetch<1024>(engine_.get()); }

 private:
  struct Engine;

  [[nodiscard]] ByteArray<12> iv(uint64_t nonce) const {
    ByteArray<12> value = iv_;
    for (size_t i = 0; i < 8; ++i) {
      value[11 - i] ^= static_cast<uint8_t>(nonce >> (8 * i));
    }
    return value;
  }

  ByteArray<12> iv_;
  std::unique_ptr<Engine> engine_;
};

}  // namespace refract::crypto
