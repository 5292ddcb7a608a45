#include "wire/backplane/mac.hpp"

namespace refract::backplane {
namespace {

using Words [[gnu::vector_size(kBlockSize)]] = uint32_t;
using Pairs [[gnu::vector_size(kBlockSize)]] = uint64_t;

}  // namespace

#if defined(__x86_64__) && defined(__ELF__)
[[gnu::target_clones("avx2", "default")]]
#endif
static Digest digest_blocks(const uint32_t* key, const uint8_t* body, size_t size) {
  Pairs sums[2] = {};
  for (size_t done = 0; done < size; done += kBlockSize) {
    for (size_t pass = 0; pass < 2; ++pass) {
      Words block;
      Words keys;
      std::memcpy(&block, body + done, kBlockSize);
      std::memcpy(&keys, key + done / 4 + 2 * pass, kBlockSize);
      const auto pairs = reinterpret_cast<Pairs>(block + keys);
      sums[pass] += (pairs & UINT32_MAX) * (pairs >> 32);
    }
  }
  Digest digest{0, 0};
  for (size_t lane = 0; lane < kBlockSize / 8; ++lane) {
    digest.first += sums[0][lane];
    digest.second += sums[1][lane];
  }
  return digest;
}

Digest digest_of(const MacKey& key, const uint8_t* body, size_t size) {
  const size_t whole = size / kBlockSize * kBlockSize;
  ByteArray<kBlockSize> last{};
  std::copy(body + whole, body + size, last.begin());
  const Digest head = digest_blocks(key.inner.data(), body, whole);
  const Digest tail =
      digest_blocks(key.inner.data() + whole / 4, last.data(), padded(size) - whole);
  return {head.first + tail.first, head.second + tail.second};
}

}  // namespace refract::backplane
