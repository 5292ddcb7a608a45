#include "io/client/address_count.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include "device/names.hpp"

namespace refract::io {
namespace {

TEST(AddressCount, EachBlockIsStoredBeforeItIsAskedFor) {
  constexpr uint32_t kBlock = device::Names::kReservedAtOnce;
  const Path file = Path(testing::TempDir()) / fmt::format("addresses-{}", getpid());
  crypto::Random random{1};
  uint32_t first = 0;
  {
    AddressCount count(file, random);
    first = count.first();
    EXPECT_EQ(read_file(file), std::to_string(first + kBlock));
    EXPECT_TRUE(count.reserve(first + kBlock));
    EXPECT_TRUE(count.reserve(first + 2 * kBlock));
  }
  EXPECT_EQ(AddressCount(file, random).first(), first + 3 * kBlock);
  std::filesystem::remove(file);
}

}  // namespace
}  // namespace refract::io
