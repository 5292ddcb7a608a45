#include "crypto/ladder.hpp"

#include <bit>

#include "crypto/elligator.hpp"
#include "crypto/x86/ladder.hpp"

namespace refract::crypto {
namespace {

using Numbers = std::array<x86::Number, x86::kMostNumbers>;
using Points = std::array<Key, PointBatch::kCapacity>;

#ifdef REFRACT_X86
constexpr std::array<const x86::Ladder*, 3> kLadders{nullptr, &x86::kAvx2Ladder, &x86::kIfmaLadder};
#else
constexpr std::array<const x86::Ladder*, 3> kLadders{};
#endif

const x86::Ladder* ladder_for(Vectors vectors) { return kLadders[static_cast<size_t>(vectors)]; }

}  // namespace

Vectors widest_vectors() {
#ifdef REFRACT_X86
  if (__builtin_cpu_supports("avx512ifma") && __builtin_cpu_supports("avx512dq")) {
    return Vectors::kIfma;
  }
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) {
    return Vectors::kAvx2;
  }
#endif
  return Vectors::kNone;
}

PointBatch PointBatch::of_points(std::span<const Key> points, Vectors vectors) {
  PointBatch batch;
  for (const Key& point : points) {
    batch.points_.at(batch.size_++) = point;
  }
  // Four lanes of AVX2 take as long as two points by libsodium.
  batch.vectors_ = vectors == Vectors::kAvx2 && points.size() == 1 ? Vectors::kNone : vectors;
  return batch;
}

PointBatch PointBatch::of_representatives(std::span<const Key> representatives, Vectors vectors) {
  PointBatch batch = of_points(representatives, vectors);
  const std::span<Key> points = std::span(batch.points_).first(batch.size_);
  if (const x86::Ladder* ladder = ladder_for(batch.vectors_)) {
    std::ranges::transform(points, points.begin(), without_filling);
    auto numbers = std::bit_cast<Numbers>(batch.points_);
    ladder->reveal(numbers.data(), points.size());
    batch.points_ = std::bit_cast<Points>(numbers);
  } else {
    std::ranges::transform(points, points.begin(), reveal);
  }
  return batch;
}

void PointBatch::agree(const Key& private_key, std::span<Key> shared) const {
  if (const x86::Ladder* ladder = ladder_for(vectors_)) {
    auto numbers = std::bit_cast<Numbers>(points_);
    ladder->multiply(private_key.data(), numbers.data(), size_);
    std::copy_n(std::bit_cast<Points>(numbers).begin(), size_, shared.begin());
    return;
  }
  for (size_t i = 0; i < size_; ++i) {
    shared[i] = crypto::agree(private_key, points_[i]).value_or(Key{});
  }
}

}  // namespace refract::crypto
