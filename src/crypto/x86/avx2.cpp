// The field's arithmetic by AVX2. Its integer products have only 32 bits a factor, so limbs are
// kept as doubles: two fused multiply-adds give both halves of a product of 51 bits, exactly. Every
// value is a whole number, so none is subnormal, and no time depends on one.

#include <immintrin.h>

#include "crypto/x86/montgomery.hpp"

namespace refract::crypto::x86 {
namespace {

using Words = uint64_t __attribute__((vector_size(32)));
using Doubles = double __attribute__((vector_size(32)));

constexpr int kLimbs = 5;
constexpr int kWidth = 51;
constexpr uint64_t kOnes = (uint64_t{1} << kWidth) - 1;

constexpr uint64_t bits_of(double value) { return __builtin_bit_cast(uint64_t, value); }

// Within a third of these two, a double's bits count up in steps of 1 and of 2^51.
constexpr double kLowBase = 0x1.8p52;
constexpr double kHighBase = 0x1.8p103;

inline Words times_19(Words value) {
  Words eighteen = (value << 4) + (value << 1);
  // Otherwise the optimiser makes it a product of 64 bits, which AVX2 lacks.
  asm("" : "+x"(eighteen));
  return eighteen + value;
}

// Four numbers modulo p = 2^255 - 19, each in five signed limbs that stand 51 bits apart. A product
// leaves them within 2^58 of zero.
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
    difference.limb[i] = a.limb[i] - b.limb[i];
  }
  return difference;
}

// The same, carried: each limb is within 2^50 + 2^16 of zero.
struct Lanes {
  static constexpr size_t kCount = 4;

  Doubles limb[kLimbs];

  Lanes() = default;
  explicit Lanes(uint64_t small) : limb{Doubles{} + static_cast<double>(small)} {}

  [[gnu::always_inline]] Lanes(const Loose& loose) {
    // AVX2 shifts only unsigned words, so each carry is too high by kLift. Half a limb rounds it.
    constexpr uint64_t kLift = 1 << 11;
    constexpr uint64_t kHalf = uint64_t{1} << (kWidth - 1);
    const auto lifted = [&](int i) { return loose.limb[i] + ((kLift << kWidth) + kHalf); };
    for (int i = 0; i < kLimbs; ++i) {
      const uint64_t weight = i == 0 ? 19 : 1;
      const Words sum = (lifted(i) & kOnes) + (lifted((i + 4) % kLimbs) >> kWidth) * weight;
      limb[i] =
          (Doubles)(sum | bits_of(0x1p52)) - (0x1p52 + static_cast<double>(kHalf + kLift * weight));
    }
  }

  operator Loose() const {
    Loose loose;
    for (int i = 0; i < kLimbs; ++i) {
      loose.limb[i] = (Words)(limb[i] + kLowBase) - bits_of(kLowBase);
    }
    return loose;
  }

  [[nodiscard]] Lanes squared() const;

  // Little-endian, without the top bit.
  static Lanes load(const Number* numbers) {
    Loose loose;
    for (size_t lane = 0; lane < kCount; ++lane) {
      for (int i = 0; i < kLimbs; ++i) {
        const uint64_t* word = numbers[lane].words + i * kWidth / 64;
        const int shift = i * kWidth % 64;
        const uint64_t rest = shift + kWidth > 64 ? word[1] << (64 - shift) : 0;
        loose.limb[i][lane] = (word[0] >> shift | rest) & kOnes;
      }
    }
    return loose;
  }

  static Words mask_of(uint64_t bit) {
    Words mask = Words{} - bit;
    asm("" : "+x"(mask));
    return mask;
  }
};

// A product in the making.
class Columns {
 public:
  // `a` times `b` is within 2^102 of zero.
  [[gnu::always_inline]] void add(int column, Doubles a, Doubles b) {
    const Doubles high = _mm256_fmadd_pd(a, b, Doubles{} + kHighBase);
    add_half(column, _mm256_fmadd_pd(a, b, (kHighBase + kLowBase) - high), kLowBase);
    add_half(column + 1, high, kHighBase);
  }

  // A column past the fifth is worth 19 in the one five before it.
  [[nodiscard, gnu::always_inline]] Loose folded() const {
    Loose loose;
    for (int i = 0; i < kLimbs; ++i) {
      loose.limb[i] =
          sums_[i] + times_19(sums_[i + kLimbs]) - (bases_[i] + 19 * bases_[i + kLimbs]);
    }
    return loose;
  }

 private:
  [[gnu::always_inline]] void add_half(int column, Doubles half, double base) {
    sums_[column] += (Words)half;
    bases_[column] += bits_of(base);
  }

  Words sums_[2 * kLimbs]{};
  // By how much each sum is too high. The compiler knows these.
  uint64_t bases_[2 * kLimbs]{};
};

[[gnu::always_inline]] inline Loose operator*(const Lanes& a, const Lanes& b) {
  Columns product;
#pragma GCC unroll 5
  for (int i = 0; i < kLimbs; ++i) {
#pragma GCC unroll 5
    for (int j = 0; j < kLimbs; ++j) {
      product.add(i + j, a.limb[i], b.limb[j]);
    }
  }
  return product.folded();
}

[[gnu::always_inline]] inline Loose square(const Lanes& a) {
  Columns product;
#pragma GCC unroll 5
  for (int i = 0; i < kLimbs; ++i) {
#pragma GCC unroll 5
    for (int j = 0; j < kLimbs; ++j) {
      if (j >= i) {
        product.add(i + j, j > i ? a.limb[i] + a.limb[i] : a.limb[i], a.limb[j]);
      }
    }
  }
  return product.folded();
}

inline Lanes Lanes::squared() const { return square(*this); }

// Adds `carry`, and leaves each limb its 51 bits. Returns what passes 2^255.
Words carry_through(Loose& number, Words carry) {
  for (Words& limb : number.limb) {
    const Words sum = limb + carry;
    limb = sum & kOnes;
    carry = sum >> kWidth;
  }
  return carry;
}

// With p added, every limb is positive and the number is below 2p. Adding 19 to such a number
// reaches 2^255 just when it is p or more.
Loose least_residue(Loose number) {
  for (int i = 0; i < kLimbs; ++i) {
    number.limb[i] += kOnes - (i == 0 ? 18 : 0);
  }
  Loose trial = number;
  carry_through(number, times_19(carry_through(trial, Words{} + 19)));
  return number;
}

void store(const Lanes& number, Number* numbers) {
  const Loose value = least_residue(number);
  for (size_t lane = 0; lane < Lanes::kCount; ++lane) {
    numbers[lane] = {};
    for (int i = 0; i < kLimbs; ++i) {
      uint64_t* word = numbers[lane].words + i * kWidth / 64;
      const int shift = i * kWidth % 64;
      word[0] |= value.limb[i][lane] << shift;
      if (shift + kWidth > 64) {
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
    chosen.limb[i] = _mm256_blendv_pd(a.limb[i], b.limb[i], (Doubles)second);
  }
  return chosen;
}

// (A - 2) / 4 times a, plus b.
[[gnu::always_inline]] inline Loose scale_and_add(const Lanes& a, const Loose& b) {
  constexpr uint64_t kScale = (kCurveA - 2) / 4;
  Columns product;
  for (int i = 0; i < kLimbs; ++i) {
    product.add(i, a.limb[i], Doubles{} + double{kScale});
  }
  return product.folded() + b;
}

}  // namespace

constinit const Ladder kAvx2Ladder{reveal<Lanes>, multiply<Lanes>};

}  // namespace refract::crypto::x86
