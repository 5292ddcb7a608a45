#include "tunnel/spelling.hpp"

#include <gtest/gtest.h>

#include <set>

namespace refract::tunnel {
namespace {

TEST(Spelling, EachOfANamesAddressesHasItsOwnAndIsKept) {
  std::set<std::string> seen;
  for (uint32_t renewals = 0; renewals < 128; ++renewals) {
    const std::string spelling = spell("ftp-7.xyz.org", renewals);
    EXPECT_TRUE(is_kept(spelling) && seen.insert(spelling).second) << spelling;
  }
}

TEST(Spelling, NoKeptOneStandsForTwoAddresses) {
  for (const char* name : {"t.co", "voip.com", "google.com", "call.example"}) {
    std::set<std::string> seen;
    for (uint32_t renewals = 0; renewals < 5000; ++renewals) {
      const std::string spelling = spell(name, renewals);
      ASSERT_TRUE(!is_kept(spelling) || seen.insert(spelling).second) << spelling;
    }
  }
}

TEST(Spelling, AShortNameIsNotKeptHoweverItIsSpelled) {
  EXPECT_FALSE(is_kept("t.cO"));
  EXPECT_FALSE(is_kept("voips.coM"));
}

TEST(Spelling, AShortNameSpendsNoLetterOnThat) {
  EXPECT_EQ(spell("t.co", 0), "t.co");
  EXPECT_EQ(spell("t.co", 3), "T.Co");
}

TEST(Spelling, NoneThatPeopleWriteIsKept) {
  for (const char* host : {"", "A", "192.0.2.1", "a.org", "A.Org", "A.ORG", "a.ORG."}) {
    EXPECT_FALSE(is_kept(host)) << host;
  }
}

}  // namespace
}  // namespace refract::tunnel
