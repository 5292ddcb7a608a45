#pragma once

// X25519 over a type `Lanes`, which holds several numbers side by side. Its sums and products are
// of a looser type, and are carried when they become Lanes again. Its mask_of() hides the mask from
// the optimiser, which might otherwise branch on a secret.

#include "crypto/curve.hpp"
#include "crypto/x86/ladder.hpp"

namespace refract::crypto::x86 {

// Several groups of lanes in step. In a power each square waits for the last, so one group alone
// leaves the multiplier idle half the time.
template <typename Lanes>
struct Batch {
  static constexpr size_t kGroups = 4;

  Lanes group[kGroups];

  explicit Batch(uint64_t small = 0) {
    for (Lanes& lanes : group) {
      lanes = Lanes(small);
    }
  }

  template <typename Make>
  [[gnu::always_inline]] static Batch of(Make make) {
    Batch batch;
    for (size_t i = 0; i < kGroups; ++i) {
      batch.group[i] = make(i);
    }
    return batch;
  }

  Batch operator+(const Batch& other) const {
    return of([&](size_t i) { return group[i] + other.group[i]; });
  }
  Batch operator-(const Batch& other) const {
    return of([&](size_t i) { return group[i] - other.group[i]; });
  }
  Batch operator*(const Batch& other) const {
    return of([&](size_t i) { return group[i] * other.group[i]; });
  }
  [[nodiscard, gnu::always_inline]] Batch squared() const {
    return of([&](size_t i) { return square(group[i]); });
  }
};

template <typename Lanes>
struct Point {
  using Loose = decltype(Lanes() * Lanes());

  Loose x;
  Loose z;
};

// One step of RFC 7748 section 5, with its names. The sum of the two points is the same either way
// round, so only the one to double has to be selected. Each carry stands behind a product that does
// not need it: the processor looks only about one product ahead.
template <typename Lanes>
[[gnu::always_inline]] inline void step(auto swap, const Lanes& u, Point<Lanes>& twice,
                                        Point<Lanes>& sum) {
  const Lanes a = twice.x + twice.z;
  const Lanes b = twice.x - twice.z;
  const Lanes c = sum.x + sum.z;
  const Lanes d = sum.x - sum.z;
  const auto aa = square(select(swap, a, c));
  const auto bb = square(select(swap, b, d));
  const auto da = d * a;
  const Lanes e = aa - bb;
  const auto cb = c * b;
  const Lanes aa_carried = aa;
  const Lanes bb_carried = bb;
  const Lanes scaled = scale_and_add(e, aa);
  const Lanes minus = da - cb;
  twice.x = aa_carried * bb_carried;
  const Lanes plus = da + cb;
  const auto minus_squared = square(minus);
  twice.z = e * scaled;
  const Lanes minus_squared_carried = minus_squared;
  sum.x = square(plus);
  sum.z = u * minus_squared_carried;
}

// Clamping sets bit 254 and clears the last three, so no swap is left over at the end.
template <typename Lanes>
Point<Lanes> ladder(const uint8_t* private_key, const Lanes& u) {
  Point<Lanes> twice{Lanes(1), Lanes(0)};
  Point<Lanes> sum{u, Lanes(1)};
  unsigned previous = 0;
  for (int i = 254; i >= 0; --i) {
    const unsigned bit = i == 254 ? 1 : i < 3 ? 0 : private_key[i / 8] >> (i % 8) & 1;
    step(Lanes::mask_of(bit ^ previous), u, twice, sum);
    previous = bit;
  }
  return twice;
}

template <typename Lanes>
void reveal(Number* numbers, size_t count) {
  constexpr size_t kGroups = Batch<Lanes>::kGroups;
  size_t done = 0;
  for (; done + Lanes::kCount < count; done += kGroups * Lanes::kCount) {
    const auto group = [&](size_t i) { return numbers + done + i * Lanes::kCount; };
    const auto points =
        elligator_point(Batch<Lanes>::of([&](size_t i) { return Lanes::load(group(i)); }));
    for (size_t i = 0; i < kGroups; ++i) {
      store(points.group[i], group(i));
    }
  }
  if (done < count) {
    store(elligator_point(Lanes::load(numbers + done)), numbers + done);
  }
}

template <typename Lanes>
void multiply(const uint8_t* private_key, Number* points, size_t count) {
  const size_t groups = (count + Lanes::kCount - 1) / Lanes::kCount;
  // The groups share one inversion. A z of zero would wipe out the others in its lane, so that
  // point becomes 0 / 1 first.
  Lanes x[kMostNumbers / Lanes::kCount];
  Lanes z[kMostNumbers / Lanes::kCount];
  Lanes product(1);
  for (size_t i = 0; i < groups; ++i) {
    const Point<Lanes> point = ladder(private_key, Lanes::load(points + i * Lanes::kCount));
    const auto zero = zero_lanes(point.z);
    x[i] = select(zero, point.x, Lanes(0)) * product;
    z[i] = select(zero, point.z, Lanes(1));
    product = product * z[i];
  }
  product = inverse(product);
  for (size_t i = groups; i-- > 0;) {
    store(x[i] * product, points + i * Lanes::kCount);
    product = product * z[i];
  }
}

}  // namespace refract::crypto::x86
