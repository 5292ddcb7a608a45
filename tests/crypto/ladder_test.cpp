#include "crypto/ladder.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "crypto/elligator.hpp"

namespace refract::crypto {
namespace {

Key key(std::string_view hex) { return Reader(*from_hex(hex)).array<32>(); }

class Ladder : public testing::TestWithParam<Vectors> {
 protected:
  void SetUp() override {
    if (GetParam() > widest_vectors()) {
      GTEST_SKIP() << "the processor lacks these instructions";
    }
  }

  static Key x25519(const Key& private_key, const Key& point) {
    std::array<Key, 2> shared;
    PointBatch::of_points(std::array{Key{9}, point}, GetParam()).agree(private_key, shared);
    return shared[1];
  }
};

INSTANTIATE_TEST_SUITE_P(Each, Ladder,
                         testing::Values(Vectors::kNone, Vectors::kAvx2, Vectors::kIfma));

// Every point of low order, some of them again as p and above, and with the unused top bit set.
std::vector<Key> awkward_points() {
  std::vector<Key> points{Key{0}, Key{1},
                          key("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"),
                          key("5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157")};
  for (unsigned low = 0xec; low <= 0xff; ++low) {
    Key& point = points.emplace_back();
    point.fill(0xff);
    point[0] = low;
    point[31] = low % 3 == 0 ? 0xff : 0x7f;
  }
  return points;
}

TEST_P(Ladder, PassesRfc7748) {
  EXPECT_EQ(x25519(key("a546e36bf0527c9d3b16154b82465edd62144c0ac1fc5a18506a2244ba449ac4"),
                   key("e6db6867583030db3594c1a424b15f7c726624ec26b3353b10a903a6d0ab1c4c")),
            key("c3da55379de9c6908e94ea4df28d084f32eccf03491c71f754b4075577a28552"));
  EXPECT_EQ(x25519(key("4b66e9d4d1b4673c5ad22691957d6af5c11b6421e0ea01d42ca4169e7918ba0d"),
                   key("e5210f12786811d3f4b7959d0538ae2c31dbe7106fc03c3efc4cd549c715a493")),
            key("95cbde9476e8907d7aade45cb4b873f88b595a68799fa152e6f8f7647aac7957"));
  Key scalar{9};
  Key point{9};
  for (int i = 0; i < 1000; ++i) {
    point = std::exchange(scalar, x25519(scalar, point));
  }
  EXPECT_EQ(scalar, key("684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51"));
}

TEST_P(Ladder, AgreesWithLibsodiumWhateverElseIsInTheBatch) {
  EXPECT_TRUE(rc::check([](uint64_t seed) {
    Random random(seed);
    const std::vector<Key> awkward = awkward_points();
    std::vector<Key> points(1 + random.below(PointBatch::kCapacity));
    for (Key& point : points) {
      point = random.below(2) == 0
                  ? random.key()
                  : awkward[random.below(random.below(2) == 0 ? 7 : awkward.size())];
    }
    const Key private_key = random.key();
    std::vector<Key> shared(points.size());
    PointBatch::of_points(points, GetParam()).agree(private_key, shared);
    for (size_t i = 0; i < points.size(); ++i) {
      RC_ASSERT(shared[i] == agree(private_key, points[i]).value_or(Key{}));
    }

    PointBatch::of_representatives(points, GetParam()).agree(private_key, shared);
    for (size_t i = 0; i < points.size(); ++i) {
      RC_ASSERT(shared[i] == agree(private_key, reveal(points[i])).value_or(Key{}));
    }
  }));
}

}  // namespace
}  // namespace refract::crypto
