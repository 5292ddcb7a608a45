#include "crypto/random.hpp"

#include "crypto/sodium.hpp"

namespace refract::crypto {

Random::Random(uint64_t seed) { store_number(MutableBytes(key_).first(8), seed); }

void Random::fill(MutableBytes out) {
  while (!out.empty()) {
    if (used_ == block_.size()) {
      constexpr ByteArray<crypto_stream_chacha20_NONCEBYTES> kNonce{};
      crypto_stream_chacha20(block_.data(), block_.size(), kNonce.data(), key_.data());
      std::copy_n(block_.begin(), key_.size(), key_.begin());
      used_ = key_.size();
    }
    const size_t count = std::min(out.size(), block_.size() - used_);
    take(out.first(count));
    out = out.subspan(count);
  }
}

}  // namespace refract::crypto
