#pragma once

#include "crypto/key.hpp"

namespace refract::crypto {

// Aead's counterpart for a key that somebody else can make us use again. The tag is a hash of the
// message and selects its key stream, so two messages never share one, even under one nonce.
class Siv {
 public:
  static constexpr size_t kTagSize = 16;

  explicit Siv(const Key& key) : key_(key) {}

  // As Aead's.
  void seal(uint64_t nonce, ByteView header, ByteView plain, MutableBytes out) const;
  [[nodiscard]] bool open(uint64_t nonce, ByteView header, ByteView sealed, MutableBytes out) const;

 private:
  [[nodiscard]] ByteArray<kTagSize> tag_of(uint64_t nonce, ByteView header, ByteView plain) const;
  void mask(ByteView tag, ByteView in, MutableBytes out) const;

  Key key_;
};

}  // namespace refract::crypto
