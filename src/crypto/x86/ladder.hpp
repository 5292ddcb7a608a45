#pragma once

// The batched X25519. The interface has plain types so that no inline library function gets
// compiled with instructions that other processors lack.

#include <cstddef>
#include <cstdint>

namespace refract::crypto::x86 {

inline constexpr size_t kMostNumbers = 32;

// As X25519 writes it.
struct Number {
  uint64_t words[4];
};

// Both work in place on the first `count` of kMostNumbers numbers, and may change the rest.
struct Ladder {
  // Turns representatives, their top two bits cleared, into the points that they stand for.
  void (*reveal)(Number* numbers, size_t count);
  // Multiplies points by a 32-byte private key, in a time that depends on neither. A point of low
  // order gives zero.
  void (*multiply)(const uint8_t* private_key, Number* points, size_t count);
};

// Use each only on a processor that has those instructions.
extern const Ladder kIfmaLadder;
extern const Ladder kAvx2Ladder;

}  // namespace refract::crypto::x86
