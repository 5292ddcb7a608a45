#include "tunnel/spelling.hpp"

#include <gtest/gtest.h>

#include <set>

namespace refract::tunnel {
namespace {

TEST(Spelling, EachOfANamesAddressesHasItsOwnAndIsKept) {
  std::set<std::string> seen;
  for (uint32_t renewals = 0; renewals < 32; ++renewals) {
    const std::string spelling = spell("ftp-7.x.org", renewals);
    EXPECT_TRUE(is_kept(spelling) && seen.insert(spelling).second) << spelling;
  }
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
