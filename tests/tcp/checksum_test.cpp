#include "tcp/checksum.hpp"

#include <gtest/gtest.h>

#include "crypto/random.hpp"

namespace refract::tcp {
namespace {

TEST(Checksum, ACopyOfAnySizeIsExactAndHasItsSum) {
  crypto::Random random(1);
  for (size_t size = 0; size < 300; ++size) {
    Bytes framed(size + 2);
    const MutableBytes bytes = MutableBytes(framed).subspan(1, size);
    random.fill(bytes);
    uint64_t sum = 0;
    for (size_t at = 0; at < size; ++at) {
      sum += uint64_t{bytes[at]} << (at % 2 * 8);
    }
    Bytes copy(size + 2);
    EXPECT_EQ(fold(copy_and_sum(bytes, &copy[1])), fold(sum)) << size;
    EXPECT_EQ(copy, framed) << size;
  }
}

}  // namespace
}  // namespace refract::tcp
