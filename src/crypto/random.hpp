#pragma once

#include <cstdint>

#include "crypto/key.hpp"

namespace refract::crypto {

// A ChaCha20 generator that erases its past. A seed gives the same stream on every machine.
// Programs seed it with io::system_random(); a number is a seed for tests and simulations.
class Random {
 public:
  explicit Random(const Key& seed) : key_(seed) {}
  explicit Random(uint64_t seed);
  // A copy would repeat the stream.
  Random(const Random&) = delete;
  Random(Random&&) = default;
  Random& operator=(Random&&) = default;

  void fill(MutableBytes out);

  template <size_t N>
  ByteArray<N> bytes() {
    ByteArray<N> value;
    if (N <= block_.size() - used_) {
      take(value);
    } else {
      fill(value);
    }
    return value;
  }

  Key key() { return bytes<32>(); }
  uint64_t u64() { return Reader(bytes<8>()).u64(); }
  // Uniform in [0, bound).
  uint64_t below(uint64_t bound) { return static_cast<__uint128_t>(u64()) * bound >> 64; }
  // Uniform in [0, 1).
  double unit() { return static_cast<double>(u64() >> 11) * 0x1p-53; }
  // An independent generator.
  Random fork() { return Random(key()); }

  // For <random> and std::shuffle.
  using result_type = uint64_t;
  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }
  uint64_t operator()() { return u64(); }

 private:
  void take(MutableBytes out) {
    std::copy_n(block_.begin() + used_, out.size(), out.begin());
    std::fill_n(block_.begin() + used_, out.size(), 0);
    used_ += out.size();
  }

  Key key_{};
  ByteArray<256> block_{};
  size_t used_ = block_.size();
};

}  // namespace refract::crypto
