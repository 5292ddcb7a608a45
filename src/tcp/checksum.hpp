#pragma once

// The Internet checksum. Words are added in the machine's byte order, which RFC 1071 allows, so a
// folded sum is stored as it is.

#include "wire/bytes.hpp"
#include "wire/raw.hpp"

namespace refract::tcp {

// Of up to 64 KB. Nothing is folded.
uint64_t sum_words(ByteView bytes);
// The same, and it copies them to `to` on the way.
uint64_t copy_and_sum(ByteView bytes, uint8_t* to);

template <size_t Size>
uint64_t sum_words(const uint8_t* bytes) {
  static_assert(Size % 4 == 0);
  uint64_t sum = 0;
  for (size_t at = 0; at < Size; at += 4) {
    sum += raw::load<uint32_t>(bytes + at);
  }
  return sum;
}

// Adding a word to itself with its halves swapped leaves their sum, and its carry, in the upper.
inline uint16_t fold(uint64_t sum) {
  const uint32_t half = (sum + std::rotl(sum, 32)) >> 32;
  return (half + std::rotl(half, 16)) >> 16;
}

// What the pseudo-header adds besides the addresses.
inline uint64_t sum_of_extent(uint8_t protocol, size_t size) {
  return __builtin_bswap32(protocol + size);
}

}  // namespace refract::tcp
