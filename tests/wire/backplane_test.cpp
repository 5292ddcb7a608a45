#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <sodium.h>

#include <set>

#include "wire/backplane/channel.hpp"

namespace refract::backplane {
namespace {

const MacKey kKey = [] {
  MacKey key;
  randombytes_buf_deterministic(&key, sizeof key, ByteArray<32>{1}.data());
  return key;
}();

// NH as RFC 4418 defines it, but for which words are paired.
uint64_t nh(Bytes body, const uint32_t* key) {
  body.resize(padded(body.size()));
  uint64_t sum = 0;
  for (size_t i = 0; i < body.size() / 4; i += 2) {
    sum += uint64_t{raw::load<uint32_t>(&body[4 * i]) + key[i]} *
           (raw::load<uint32_t>(&body[4 * i + 4]) + key[i + 1]);
  }
  return sum;
}

TEST(Backplane, TheMacIsLibsodiumsSipHashOfTheHeaderAndTwoDigests) {
  EXPECT_TRUE(rc::check([](uint64_t counter) {
    const auto size =
        *rc::gen::resize(100, rc::gen::inRange<uint16_t>(0, kMaxDatagram - kHeaderSize + 1));
    const auto body = *rc::gen::container<Bytes>(size, rc::gen::arbitrary<uint8_t>());
    const Header header{.kind = Kind::kEmit, .size = size, .counter = counter};
    Bytes covered = to_bytes(bytes_of(header).first(offsetof(Header, mac)));
    append(covered, bytes_of(nh(body, kKey.inner.data())));
    append(covered, bytes_of(nh(body, &kKey.inner[2])));
    ByteArray<8> expected;
    crypto_shorthash_siphash24(expected.data(), covered.data(), covered.size(),
                               bytes_of(kKey.outer).data());
    RC_ASSERT(mac_of(kKey, header, body.data()) == raw::word(expected.data(), 0));
  }));
}

TEST(Backplane, APacketThatAPingHasOvertakenByThousandsIsTakenOnce) {
  Identity self;
  self.boot = 7;
  Channel channel;
  const Header emit{.kind = Kind::kEmit, .to_boot = 7, .counter = 1};
  EXPECT_TRUE(channel.is_fresh(self, {.kind = Kind::kPing, .to_boot = 7, .counter = 10'000}));
  EXPECT_TRUE(channel.is_fresh(self, emit));
  EXPECT_FALSE(channel.is_fresh(self, emit));
  EXPECT_EQ(channel.floor(), 10'000);
}

TEST(Backplane, TheWindowTakesARecentCounterExactlyOnce) {
  EXPECT_TRUE(rc::check([] {
    ReplayWindow window;
    std::set<uint64_t> seen;
    uint64_t counter = uint64_t{1} << *rc::gen::inRange(20, 50);
    for (int i = 0; i < 300; ++i) {
      counter += *rc::gen::element(-1500, -500, -16, -1, 0, 1, 1, 16, 500, 1024, 1500);
      const bool recent = counter + 1000 > window.highest();
      const bool accepted = window.accept(counter);
      RC_ASSERT((accepted ? seen.insert(counter).second : !recent || seen.contains(counter)));
    }
  }));
}

}  // namespace
}  // namespace refract::backplane
