#pragma once

#include <span>

#include "crypto/key.hpp"

namespace refract::crypto {

// What works on the points: libsodium on one at a time, AVX2 on four, or AVX-512 IFMA on eight.
enum class Vectors : uint8_t { kNone, kAvx2, kIfma };

// The widest that this processor has. It has the narrower ones too.
Vectors widest_vectors();

// X25519 on many points at once.
class PointBatch {
 public:
  static constexpr size_t kCapacity = 32;

  static PointBatch of_points(std::span<const Key> points, Vectors vectors = widest_vectors());
  static PointBatch of_representatives(std::span<const Key> representatives,
                                       Vectors vectors = widest_vectors());

  // One secret for each point: zero for a point of low order.
  void agree(const Key& private_key, std::span<Key> shared) const;

 private:
  std::array<Key, kCapacity> points_{};
  size_t size_ = 0;
  Vectors vectors_ = Vectors::kNone;
};

}  // namespace refract::crypto
