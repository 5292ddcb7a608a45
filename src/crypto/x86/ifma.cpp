// The field's arithmetic by AVX-512 IFMA.

#include <immintrin.h>

#include "crypto/x86/montgomery.hpp"

namespace refract::crypto::x86 {
namespace {

using Words = uint64_t __attribute__((vector_size(64)));

// Both read only the low 52 bits of `a` and `b`.
inline Words add_low(Words sum, Words a, Words b) {
  return (Words)_mm512_madd52lo_epu64((__m512i)sum, (__m512i)a, (__m512i)b);
}
inline Words add_high(Words sum, Words a, Words b) {
  return (Words)_mm512_madd52hi_epu64((__m512i)sum, (__m512i)a, (__m512i)b);
}

inline constexpr uint64_t kMask = (uint64_t{1} << 52) - 1;
inline constexpr uint64_t kTopMask = (uint64_t{1} << 47) - 1;
inline constexpr uint64_t kPrime[5] = {kMask - 18, kMask, kMask, kMask, kTopMask};
// 2^260 modulo p: what a sixth limb is worth in the first.
inline constexpr uint64_t kWrap = 19 << 5;

// Eight numbers modulo p = 2^255 - 19, each in five limbs worth 2^52 apiece, as a product leaves
// them: below 2^56. Two can be added or subtracted as they are, and have to be carried before the
// next product.
struct Loose {
  Words limb[5];
};

inline Loose operator+(const Loose& a, const Loose& b) {
  Loose sum;
  for (int i = 0; i < 5; ++i) {
    sum.limb[i] = a.limb[i] + b.limb[i];
  }
  return sum;
}

inline Loose operator-(const Loose& a, const Loose& b) {
  Loose difference;
  for (int i = 0; i < 5; ++i) {
    // Adding 2^10 p keeps each limb positive.
    difference.limb[i] = a.limb[i] + (kPrime[i] << 10) - b.limb[i];
  }
  return difference;
}

// The same, carried. Only the low 52 bits of a limb count, so nothing has to clear the others for
// the multiplier. The last limb is below 2^47 + 2^12.
//
// The conversions are implicit so that formulas read as they do for one number.
struct Lanes {
  static constexpr size_t kCount = 8;

  Words limb[5];

  Lanes() = default;
  explicit Lanes(uint64_t small) : limb{Words{} + small} {}

  Lanes(const Loose& loose) {
    limb[0] = add_low(loose.limb[0], loose.limb[4] >> 47, Words{} + 19);
    for (int i = 1; i < 5; ++i) {
      limb[i] = (i < 4 ? loose.limb[i] : loose.limb[i] & kTopMask) + (limb[i - 1] >> 52);
    }
  }

  operator Loose() const {
    return {{limb[0] & kMask, limb[1] & kMask, limb[2] & kMask, limb[3] & kMask, limb[4]}};
  }

  [[nodiscard]] Lanes squared() const;

  static Lanes load(const Number* numbers);
  static __mmask8 mask_of(unsigned bit) {
    auto mask = static_cast<__mmask8>(-bit);
    asm("" : "+k"(mask));
    return mask;
  }
};

// Folds columns 5 to 9 of a product into 0 to 4. The last is below 2^42 + 2^8, so it fits in one.
[[gnu::always_inline]] inline Loose fold(Words (&column)[10]) {
  const Words wrap = Words{} + kWrap;
#pragma GCC unroll 4
  for (int i = 0; i < 4; ++i) {
    column[i + 6] += column[i + 5] >> 52;
    column[i] = add_low(column[i], column[i + 5], wrap);
    column[i + 1] = add_high(column[i + 1], column[i + 5], wrap);
  }
  return {{column[0], column[1], column[2], column[3], add_low(column[4], column[9], wrap)}};
}

[[gnu::always_inline]] inline Loose operator*(const Lanes& a, const Lanes& b) {
  Words column[10]{};
#pragma GCC unroll 5
  for (int i = 0; i < 5; ++i) {
#pragma GCC unroll 5
    for (int j = 0; j < 5; ++j) {
      column[i + j] = add_low(column[i + j], a.limb[i], b.limb[j]);
      column[i + j + 1] = add_high(column[i + j + 1], a.limb[i], b.limb[j]);
    }
  }
  return fold(column);
}

[[gnu::always_inline]] inline Loose square(const Lanes& a) {
  Words column[10]{};
#pragma GCC unroll 5
  for (int i = 0; i < 5; ++i) {
#pragma GCC unroll 5
    for (int j = i + 1; j < 5; ++j) {
      column[i + j] = add_low(column[i + j], a.limb[i], a.limb[j]);
      column[i + j + 1] = add_high(column[i + j + 1], a.limb[i], a.limb[j]);
    }
  }
#pragma GCC unroll 5
  for (int i = 0; i < 5; ++i) {
    column[2 * i] = add_low(2 * column[2 * i], a.limb[i], a.limb[i]);
    column[2 * i + 1] = add_high(2 * column[2 * i + 1], a.limb[i], a.limb[i]);
  }
  return fold(column);
}

inline Lanes Lanes::squared() const { return square(*this); }

// Little-endian, without the top bit.
Lanes Lanes::load(const Number* numbers) {
  Words word[4];
  for (size_t i = 0; i < 4 * Lanes::kCount; ++i) {
    word[i % 4][i / 4] = numbers[i / 4].words[i % 4];
  }
  Lanes number;
  number.limb[0] = word[0];
  for (int i = 1; i < 4; ++i) {
    number.limb[i] = word[i - 1] >> (64 - 12 * i) | word[i] << 12 * i;
  }
  number.limb[4] = word[3] >> 16 & kTopMask;
  return number;
}

// A carried number is below 2p, and adding 19 reaches 2^255 just when it is p or more.
Loose least_residue(const Lanes& number) {
  Loose value = number;
  Words carry = Words{} + 19;
  for (int i = 0; i < 5; ++i) {
    carry = (value.limb[i] + carry) >> (i < 4 ? 52 : 47);
  }
  carry *= 19;
  for (int i = 0; i < 5; ++i) {
    const Words sum = value.limb[i] + carry;
    value.limb[i] = sum & (i < 4 ? kMask : kTopMask);
    carry = sum >> 52;
  }
  return value;
}

void store(const Lanes& number, Number* numbers) {
  const Loose value = least_residue(number);
  for (int i = 0; i < 4; ++i) {
    const Words word = value.limb[i] >> 12 * i | value.limb[i + 1] << (52 - 12 * i);
    for (size_t lane = 0; lane < Lanes::kCount; ++lane) {
      numbers[lane].words[i] = word[lane];
    }
  }
}

__mmask8 zero_lanes(const Lanes& number) {
  Words any{};
  for (const Words limb : least_residue(number).limb) {
    any |= limb;
  }
  return _mm512_testn_epi64_mask((__m512i)any, (__m512i)any);
}

Lanes select(__mmask8 second, const Lanes& a, const Lanes& b) {
  Lanes chosen;
  for (int i = 0; i < 5; ++i) {
    chosen.limb[i] = (Words)_mm512_mask_blend_epi64(second, (__m512i)a.limb[i], (__m512i)b.limb[i]);
  }
  return chosen;
}

// (A - 2) / 4 times a, plus b.
Loose scale_and_add(const Lanes& a, Loose b) {
  const Words factor = Words{} + (kCurveA - 2) / 4;
  for (int i = 0; i < 5; ++i) {
    b.limb[i] = add_low(b.limb[i], a.limb[i], factor);
  }
  for (int i = 0; i < 4; ++i) {
    b.limb[i + 1] = add_high(b.limb[i + 1], a.limb[i], factor);
  }
  b.limb[0] = add_low(b.limb[0], add_high(Words{}, a.limb[4], factor), Words{} + kWrap);
  return b;
}

}  // namespace

constinit const Ladder kIfmaLadder{reveal<Lanes>, multiply<Lanes>};

}  // namespace refract::crypto::x86
