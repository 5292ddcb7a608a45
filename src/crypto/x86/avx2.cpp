// The field's arithmetic by AVX2.

#include <immintrin.h>

#include "crypto/x86/montgomery.hpp"

namespace refract::crypto::x86 {
namespace {

using Words = uint64_t __attribute__((vector_size(32)));

// With the intrinsic the optimiser regroups factors, and then needs products of 64 bits.
inline Words times_19(Words limb) {
  Words product;
  asm("vpmuludq %2, %1, %0" : "=x"(product) : "x"(limb), "x"(Words{} + 19));
  return product;
}

// Keeps the optimiser from putting off the sums, which would leave a hundred products on the stack.
inline void add_product(Words& sum, Words a, Words b) {
  sum += (Words)_mm256_mul_epu32((__m256i)a, (__m256i)b);
  asm("" : "+x"(sum));
}

constexpr int kLimbs = 10;
constexpr int width(int limb) { return 26 - limb % 2; }
constexpr int place(int limb) { return (51 * limb + 1) / 2; }
constexpr uint64_t ones(int limb) { return (uint64_t{1} << width(limb)) - 1; }

// Four numbers modulo p = 2^255 - 19, each in ten limbs of 26 and 25 bits in turn, as a product
// leaves them: below 2^59.
struct Loose {
  Words limb[kLimbs];
};

inline Loose operator+(const Loose& a, const Loose& b) {
  Loose sum;
  for (int i = 0; i < kLimbs; ++i) {
    sum.limb[i] = a.limb[i] + b.limb[i];
  }
  return sum;
}

inline Loose operator-(const Loose& a, const Loose& b) {
  Loose difference;
  for (int i = 0; i < kLimbs; ++i) {
    // Adding 2^35 p keeps each limb positive.
    difference.limb[i] = a.limb[i] + ((ones(i) - (i == 0 ? 18 : 0)) << 35) - b.limb[i];
  }
  return difference;
}

// The same, carried. Only the last limb may pass its width, by less than 2^13.
struct Lanes {
  static constexpr size_t kCount = 4;

  Words limb[kLimbs];

  Lanes() = default;
  explicit Lanes(uint64_t small)
      : limb{Words{} + (small & ones(0)), Words{} + (small >> width(0))} {}

  [[gnu::always_inline]] Lanes(const Loose& loose) {
    const Words top = loose.limb[9] + (loose.limb[8] >> width(8));
    const Words beyond = top >> width(9);
    Words eighteen = (beyond << 4) + (beyond << 1);
    asm("" : "+x"(eighteen));
    Words carry = eighteen + beyond;
    for (int i = 0; i < 9; ++i) {
      const Words sum = (i < 8 ? loose.limb[i] : loose.limb[i] & ones(i)) + carry;
      limb[i] = sum & ones(i);
      carry = sum >> width(i);
    }
    limb[9] = (top & ones(9)) + carry;
  }

  operator Loose() const { return __builtin_bit_cast(Loose, *this); }

  [[nodiscard]] Lanes squared() const;

  // Little-endian, without the top bit.
  static Lanes load(const Number* numbers) {
    Lanes lanes;
    for (size_t lane = 0; lane < kCount; ++lane) {
      for (int i = 0; i < kLimbs; ++i) {
        const uint64_t* word = numbers[lane].words + place(i) / 64;
        const int shift = place(i) % 64;
        const uint64_t rest = shift + width(i) > 64 ? word[1] << (64 - shift) : 0;
        lanes.limb[i][lane] = (word[0] >> shift | rest) & ones(i);
      }
    }
    return lanes;
  }

  static Words mask_of(uint64_t bit) {
    Words mask = Words{} - bit;
    asm("" : "+x"(mask));
    return mask;
  }
};

// Two odd limbs each stand half a bit high, and a column past the last is worth 19 in the first.
[[gnu::always_inline]] inline Loose operator*(const Lanes& a, const Lanes& b) {
  Words wrapped[kLimbs];
  for (int i = 1; i < kLimbs; ++i) {
    wrapped[i] = times_19(b.limb[i]);
  }
  Loose product{};
#pragma GCC unroll 10
  for (int i = 0; i < kLimbs; ++i) {
#pragma GCC unroll 10
    for (int j = 0; j < kLimbs; ++j) {
      add_product(product.limb[(i + j) % kLimbs], a.limb[i] << (i & j & 1),
                  i + j < kLimbs ? b.limb[j] : wrapped[j]);
    }
  }
  return product;
}

[[gnu::always_inline]] inline Loose square(const Lanes& a) {
  Loose product{};
#pragma GCC unroll 10
  for (int i = 0; i < kLimbs; ++i) {
#pragma GCC unroll 10
    for (int j = 0; j < kLimbs; ++j) {
      if (j >= i) {
        add_product(product.limb[(i + j) % kLimbs], a.limb[i] << ((i & j & 1) + (j > i ? 1 : 0)),
                    i + j < kLimbs ? a.limb[j] : times_19(a.limb[j]));
      }
    }
  }
  return product;
}

inline Lanes Lanes::squared() const { return square(*this); }

// A carried number is below 2p, and adding 19 reaches 2^255 just when it is p or more.
Lanes least_residue(Lanes number) {
  Words carry = Words{} + 19;
  for (int i = 0; i < kLimbs; ++i) {
    carry = (number.limb[i] + carry) >> width(i);
  }
  carry *= 19;
  for (int i = 0; i < kLimbs; ++i) {
    const Words sum = number.limb[i] + carry;
    number.limb[i] = sum & ones(i);
    carry = sum >> width(i);
  }
  return number;
}

void store(const Lanes& number, Number* numbers) {
  const Lanes value = least_residue(number);
  for (size_t lane = 0; lane < Lanes::kCount; ++lane) {
    numbers[lane] = {};
    for (int i = 0; i < kLimbs; ++i) {
      uint64_t* word = numbers[lane].words + place(i) / 64;
      const int shift = place(i) % 64;
      word[0] |= value.limb[i][lane] << shift;
      if (shift + width(i) > 64) {
        word[1] = value.limb[i][lane] >> (64 - shift);
      }
    }
  }
}

Words zero_lanes(const Lanes& number) {
  Words any{};
  for (const Words limb : least_residue(number).limb) {
    any |= limb;
  }
  return (Words)(any == 0);
}

Lanes select(Words second, const Lanes& a, const Lanes& b) {
  Lanes chosen;
  for (int i = 0; i < kLimbs; ++i) {
    chosen.limb[i] =
        (Words)_mm256_blendv_epi8((__m256i)a.limb[i], (__m256i)b.limb[i], (__m256i)second);
  }
  return chosen;
}

// (A - 2) / 4 times a, plus b.
Loose scale_and_add(const Lanes& a, Loose b) {
  for (int i = 0; i < kLimbs; ++i) {
    add_product(b.limb[i], a.limb[i], Words{} + (kCurveA - 2) / 4);
  }
  return b;
}

}  // namespace

constinit const Ladder kAvx2Ladder{reveal<Lanes>, multiply<Lanes>};

}  // namespace refract::crypto::x86
