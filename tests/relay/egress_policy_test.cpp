#include "relay/egress/egress_policy.hpp"

#include <gtest/gtest.h>

#include <ctime>

#include "known_bug.hpp"
#include "relay/fake_egress.hpp"
#include "relay/station.hpp"

namespace refract::relay {
namespace {

struct TranslatorTest : testing::Test {
  [[nodiscard]] bool permits(const char* text) const {
    return policy.permits(address(text), egress);
  }

  FakeEgress egress;
  EgressPolicy policy{{}, {*Prefix::parse("11.1.0.0/16")}, {}};
};

TEST_F(TranslatorTest, APrivateAddressIsClosedBehindAPrefixOfEveryLength) {
  for (const char* text : {"3ffe:64::10.9.8.7", "3ffe:64:0:0:a:908:700:0", "3ffe:64:0:a:9:807::",
                           "3ffe:64:0:a09:8:700::", "3ffe:64:a:908:7::", "3ffe:64:a09:807::",
                           "3ffe:64:1:2:64:1:127.0.0.1", "3ffe:64::200:5efe:10.9.8.7"}) {
    EXPECT_FALSE(permits(text)) << text;
  }
}

TEST_F(TranslatorTest, SoAreDeniedAddressesAndTheHostsOwn) {
  egress.own = address("11.2.0.1");
  EXPECT_FALSE(permits("3ffe:64::11.1.0.1"));
  EXPECT_FALSE(permits("3ffe:64::11.2.0.1"));
  EXPECT_TRUE(permits("3ffe:64::11.2.0.2"));
}

TEST_F(TranslatorTest, OpeningATranslatorsRangeOpensOnlyPublicHosts) {
  policy = {{*Prefix::parse("::/0"), *Prefix::parse("3ffe::10.0.0.1")}, {}, {}};
  EXPECT_TRUE(permits("64:ff9b::11.2.0.2"));
  EXPECT_FALSE(permits("64:ff9b::10.9.8.7"));
  EXPECT_FALSE(permits("2002:a09:807::1"));
  EXPECT_FALSE(permits("2001:0:b02:2:8000:1:f5f6:f7f8"));
  EXPECT_TRUE(permits("3ffe::10.0.0.1")) << "the operator has named this one";
}

TEST_F(TranslatorTest, StrayBitsHideNothingInTheRelaysOwnNetwork) {
  egress.source = address("3ffe:61::2");
  EXPECT_FALSE(permits("3ffe:64:a:908:7::1"));
  EXPECT_FALSE(permits("3ffe:64::ff00:0:10.9.8.7"));
  EXPECT_TRUE(permits("3ffe:64::1"));
}

TEST_F(TranslatorTest, NorInTheNetworkOfAnAddressThatItsSettingsName) {
  config::Fleet fleet = small_fleet();
  fleet.relays.at(0).egress_addresses = {address("3ffe:61::2")};
  fleet.relays.at(0).public_addresses = std::vector<Prefix>{{address("3ffe:71::2")}};
  policy = settings_of(fleet)->egress_policy();
  EXPECT_FALSE(permits("3ffe:60:a:908:7::1"));
  EXPECT_FALSE(permits("3ffe:74:a:908:7::1"));
  EXPECT_TRUE(permits("3ffe:64::1"));
}

TEST_F(TranslatorTest, NorBehindTheWellKnownPrefix) {
  policy = {{*Prefix::parse("64:ff9b::/96")}, {}, {}};
  EXPECT_FALSE(permits("64:ff9b::10.9.8.0"));
  EXPECT_TRUE(permits("64:ff9b::11.9.8.0"));
}

TEST_F(TranslatorTest, NorBehindAPrefixThatTheResolverHasEverNamed) {
  Instant now{1s};
  egress.translators.review(egress, now);
  egress.queries.at(0).listener->handle_no_answer(now);
  egress.translators.review(egress, now += 10s);
  ASSERT_EQ(egress.queries.at(1).name, "ipv4only.arpa.");
  egress.queries.at(1).answer({"192.0.0.170", "3ffe:64:c0:0:aa::"}, now);
  egress.translators.review(egress, now += 1h);
  egress.queries.at(2).answer({"192.0.0.170"}, now);
  EXPECT_FALSE(permits("3ffe:64:a:908:7::1"));
  EXPECT_FALSE(permits("3ffe:64:a:908::"));
  EXPECT_TRUE(permits("3ffe:64:b:a08:7::")) << "only that prefix's reading counts";
}

TEST_F(TranslatorTest, NorBehindAPrefixThatIsStatedForAnyRelay) {
  config::Fleet fleet = small_fleet();
  fleet.relays.push_back(fleet.relays.at(0));
  fleet.relays.back().name = "far";
  fleet.relays.back().nat64_prefixes = std::vector{*Prefix::parse("3ffe:64::/40")};
  policy = settings_of(fleet)->egress_policy();
  EXPECT_FALSE(permits("3ffe:64:a:908:7::1"));
  EXPECT_FALSE(permits("3ffe:64:a:908::"));
  EXPECT_TRUE(permits("3ffe:64:b:a08:7::")) << "public hosts are still reached through it";
}

TEST_F(TranslatorTest, OrdinaryAddressesStayOpen) {
  egress.source = address("3ffe:61::2");
  for (const char* text : {"3ffe::", "3ffe::1", "3ffe:1450:400a:803::200e", "3ffe:67c:4e8:f004::a",
                           "3ffe:1:2:3:9c41:77e2:a09:807"}) {
    EXPECT_TRUE(permits(text)) << text;
  }
}

TEST_F(TranslatorTest, SoDoThoseThatEndInZerosOrReadAsUnassigned) {
  for (const char* text : {"3ffe:1901:0:38f7::", "3ffe:1901:0:380a::", "3ffe:41d0:a:2b29::",
                           "3ffe:127:f00f:5::", "3ffe:4f8:1::face:b00c"}) {
    egress.source = address("3ffe:61::2");
    EXPECT_TRUE(permits(text)) << text;
    egress.source = address(text);
    EXPECT_FALSE(permits(text)) << text;
  }
}

TEST_F(TranslatorTest, SoDoesOneThatOnlyLooksTranslated) {
  KNOWN_BUG(1224, { EXPECT_TRUE(permits("3ffe:4f8:1::a01:1")); });
}

// By the processor's time, which other work on the machine does not add to.
TEST(EgressPolicy, AListAThousandTimesAsLongIsHardlyDearer) {
  const auto cost_with = [](uint32_t count) {
    config::Fleet fleet = small_fleet();
    for (uint32_t index = 0; index < count; ++index) {
      fleet.egress.deny.push_back(
          {IpAddress::from_bytes(Writer().u32(11 << 24 | 2 * index).view())});
    }
    const auto settings = settings_of(fleet);
    const Endpoint peer{address("11.0.0.1"), 443};
    const std::clock_t start = std::clock();
    for (int asked = 0; asked < 20'000; ++asked) {
      EXPECT_TRUE(EgressPolicy(settings->egress_policy()).permits(peer));
    }
    return std::clock() - start;
  };
  EXPECT_LT(cost_with(30'000), 50 * cost_with(30));
}

}  // namespace
}  // namespace refract::relay
