#include "crypto/offer.hpp"

#include <gtest/gtest.h>

namespace refract::crypto {
namespace {

struct Carried {
  Carried(uint64_t seed, size_t before, size_t after) {
    Random random(seed);
    offer = {.suite = static_cast<uint16_t>(0x1301 + seed % 3),
             .key = random.key(),
             .iv = random.bytes<12>(),
             .handshake_records = 4,
             .peepholes = random.bytes<4>(),
             .frame_groups = 255,
             .station_key = 200,
             .profile = 0xfedcba98,
             .seed = random.u64(),
             .tunnel = random.u64()};
    std::fill(offer.key.begin() + (offer.suite == 0x1301 ? 16 : 32), offer.key.end(), 0);
    key = random.key();
    text.resize(offer.characters());
    record.resize(before + text.size() + after);
    random.fill(record);
    const MutableBytes field = MutableBytes(record).subspan(before, text.size());
    spell_offer(offer, key, field, text, random);
    std::ranges::transform(field, text, field.begin(), std::bit_xor<uint8_t>());
  }

  Offer offer;
  Key key{};
  Bytes text;
  Bytes record;
};

TEST(Offer, IsFoundAnywhereInARecord) {
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    const size_t before = seed % 251;
    const Carried carried(seed, before, seed % 31);
    const SpelledOffer found = find_offer(carried.record, carried.key).value();
    ASSERT_EQ(found.offer, carried.offer);
    ASSERT_EQ(found.end, before + (carried.offer.suite == 0x1301 ? 81 : kOfferChars));
    ASSERT_GT(std::ranges::min(carried.text), ' ');
    ASSERT_LE(std::ranges::max(carried.text), '~');
    ASSERT_EQ(as_text(carried.text).find_first_of("\",;\\"), std::string::npos);
  }
}

TEST(Offer, IsNotFoundIfCutOrUnderAnotherKey) {
  for (const uint64_t seed : {0, 1}) {
    const Carried carried(seed, 0, 0);
    EXPECT_FALSE(find_offer(carried.record, {1}));
    for (size_t size = 0; size < carried.record.size(); ++size) {
      EXPECT_FALSE(find_offer(ByteView(carried.record).first(size), carried.key)) << size;
    }
  }
}

// The search for a salt must not show. With 255 degrees of freedom, chance passes 370 once in
// 300,000 tries.
TEST(Offer, EachByteOfItsCiphertextIsUniform) {
  constexpr size_t kEach = 20;
  std::vector<std::array<double, 256>> counts(kOfferChars);
  for (uint64_t index = 0; index < 256 * kEach; ++index) {
    const Carried carried(3 * index + 1, 0, 0);
    for (size_t at = 0; at < kOfferChars; ++at) {
      ++counts[at][carried.record[at]];
    }
  }
  for (size_t at = 0; at < kOfferChars; ++at) {
    double chi_square = 0;
    for (const double count : counts[at]) {
      chi_square += (count - kEach) * (count - kEach) / kEach;
    }
    EXPECT_LT(chi_square, 370) << at;
  }
}

TEST(Offer, ItsKeyDependsOnTheTagTheServerAndEveryEarlierByte) {
  Hasher whole;
  whole.add(as_bytes("hello, finished"));
  Hasher pieces;
  pieces.add(as_bytes("hello,"));
  const Key early = offer_key({1}, {2}, pieces);
  pieces.add(as_bytes(" finished"));
  const Key key = offer_key({1}, {2}, whole);
  EXPECT_EQ(key, offer_key({1}, {2}, pieces));
  EXPECT_NE(key, early);
  EXPECT_NE(key, offer_key({3}, {2}, whole));
  EXPECT_NE(key, offer_key({1}, {3}, whole));
}

}  // namespace
}  // namespace refract::crypto
