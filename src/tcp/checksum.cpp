#include "tcp/checksum.hpp"

#include <cstring>

namespace refract::tcp {
namespace {

constexpr size_t kBlock = 64;
using Lanes [[gnu::vector_size(kBlock)]] = uint32_t;

// From offset n, a block's worth of this keeps the last n bytes.
constexpr auto kTailMasks = [] {
  ByteArray<2 * kBlock> masks{};
  std::fill(masks.begin() + kBlock, masks.end(), UINT8_MAX);
  return masks;
}();

// For an even size of one block or more. The lanes may overflow, because what they lose is kept in
// the sums of their upper halves.
// It copies them too, unless `to` is null.
#if defined(__x86_64__) && defined(__ELF__)
[[gnu::target_clones("avx512f", "avx2", "default")]]
#endif
uint64_t sum_blocks(const uint8_t* bytes, size_t size, uint8_t* to) {
  Lanes whole;
  Lanes mask;
  std::memcpy(&whole, bytes + size - kBlock, kBlock);
  std::memcpy(&mask, &kTailMasks[size % kBlock], kBlock);
  if (to != nullptr) {
    std::memcpy(to + size - kBlock, &whole, kBlock);
  }
  whole &= mask;
  Lanes upper = whole >> 16;
  for (size_t at = 0; at + kBlock <= size; at += kBlock) {
    Lanes words;
    std::memcpy(&words, bytes + at, kBlock);
    if (to != nullptr) {
      std::memcpy(to + at, &words, kBlock);
    }
    whole += words;
    upper += words >> 16;
  }
  const Lanes both = whole - (upper << 16) + upper;
  uint32_t sum = 0;
  for (size_t lane = 0; lane < kBlock / 4; ++lane) {
    sum += both[lane];
  }
  return sum;
}

uint64_t sum_any(ByteView bytes, uint8_t* to) {
  const size_t even = bytes.size() / 2 * 2;
  uint64_t sum = even < bytes.size() ? bytes.back() : 0;
  if (even >= kBlock) {
    if (to != nullptr) {
      to[bytes.size() - 1] = bytes.back();
    }
    return sum + sum_blocks(bytes.data(), even, to);
  }
  if (to != nullptr) {
    std::ranges::copy(bytes, to);
  }
  for (size_t at = 0; at < even; at += 2) {
    sum += raw::load<uint16_t>(bytes.data() + at);
  }
  return sum;
}

}  // namespace

uint64_t sum_words(ByteView bytes) { return sum_any(bytes, nullptr); }

uint64_t copy_and_sum(ByteView bytes, uint8_t* to) { return sum_any(bytes, to); }

}  // namespace refract::tcp
