#include <gmock/gmock.h>

#include "changes/folder.hpp"
#include "wire/error.hpp"

namespace refract::ctl::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct UnionTest : testing::Test {
  config::Decoy merged(const std::string& host) {
    chosen.change();
    chosen.give_up({other});
    return *chosen.fleet().find_decoy(host);
  }

  Folder chosen;
  Folder other = chosen;
};

TEST_F(UnionTest, HasTheAddressesAndProfilesOfBoth) {
  other.set("a.test", "addresses", "['192.0.2.9']");
  other.learn("a.test", "q");
  const config::Decoy site = merged("a.test");
  EXPECT_THAT(texts_of(site.addresses), ElementsAre("192.0.2.1", "192.0.2.9"));
  EXPECT_EQ(site.profile, "p");
  ASSERT_EQ(site.earlier_profiles.size(), 1);
  EXPECT_EQ(chosen.copies.at(site.earlier_profiles[0]), "q");
  EXPECT_TRUE(chosen.clashes.empty());
}

TEST_F(UnionTest, ListsASiteThatOnlyTheOtherHas) {
  other.append(decoy_table("c.test", "port = 8443"));
  const config::Decoy site = merged("c.test");
  EXPECT_TRUE(chosen.lists("c.test"));
  EXPECT_EQ(site.port, 8443);
}

void find_unfit(config::FleetText& text, Intent& intent) {
  text.set("a.test", {"unlisted", "true"});
  intent.unfit = {"a.test"};
}

TEST_F(UnionTest, ListsNoSiteThatEitherSurveyHasFoundUnfitAndLeavesItToTheNext) {
  const Folder shared = chosen;
  for (Folder* surveyed : {&chosen, &other}) {
    chosen = other = shared;
    other.change();
    surveyed->change(find_unfit);
    EXPECT_TRUE(merged("a.test").unlisted);
    EXPECT_FALSE(chosen.state.refusals.stands(No::kListing, "a.test"));
    chosen.set("a.test", "unlisted", "false");
    chosen.change();
    EXPECT_TRUE(chosen.lists("a.test"));
  }
}

TEST_F(UnionTest, ListsASiteThatHasSincePassedTheOthersSurvey) {
  chosen.change(find_unfit);
  other = chosen;
  other.set("a.test", "unlisted", "false");
  EXPECT_FALSE(merged("a.test").unlisted);
}

TEST_F(UnionTest, KeepsARelayThatOnlyTheOtherHas) {
  other.append(relay_table("relay1", 3));
  merged("a.test");
  EXPECT_TRUE(chosen.lists("relay1"));
}

TEST_F(UnionTest, ListsASiteThatTheOtherHasKnowinglyListedAgain) {
  chosen.set("a.test", "unlisted", "true");
  other = chosen;
  other.set("a.test", "unlisted", "false");
  EXPECT_FALSE(merged("a.test").unlisted);
}

TEST_F(UnionTest, KeepsTheProfileOfARemovedSiteAndDoesNotListIt) {
  other.learn("a.test", "q");
  chosen.remove("decoy", "a.test");
  const config::Decoy site = merged("a.test");
  EXPECT_TRUE(site.unlisted);
  EXPECT_EQ(chosen.copies.at(site.profile), "q");
}

TEST_F(UnionTest, NamesAnotherPortAndAProfileThatCannotBePlayed) {
  other.set("a.test", "port", "8443");
  other.append(decoy_table("c.test"));
  other.learn("c.test", "x");
  EXPECT_EQ(merged("a.test").port, 443);
  EXPECT_THAT(chosen.clashes, ElementsAre(HasSubstr("8443 there"), HasSubstr("it is flawed")));
  EXPECT_EQ(chosen.fleet().find_decoy("c.test"), nullptr);
}

TEST_F(UnionTest, FailsIfTheOtherHasLostAProfile) {
  other.learn("a.test", "lost");
  EXPECT_THROW(merged("a.test"), Error);
}

}  // namespace
}  // namespace refract::ctl::test
