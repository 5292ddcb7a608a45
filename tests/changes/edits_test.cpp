#include <gmock/gmock.h>

#include "changes/folder.hpp"
#include "wire/error.hpp"

namespace refract::ctl::test {
namespace {

using config::FleetText;

TEST(Edits, OnlyARemovalByNameEndsAnOptOut) {
  Folder folder;
  folder.opt_out("a.test");
  EXPECT_THROW(folder.set("a.test", "opted_out", "false"), Error);
  EXPECT_THROW(folder.change([](FleetText& text, Intent&) { text.remove("decoy", "a.test"); }),
               Error);
  folder.remove("decoy", "a.test");
  folder.append(decoy_table("a.test"));
  folder.change();
  EXPECT_TRUE(folder.lists("a.test"));
}

TEST(Edits, AnEditorsOlderCopyGetsItsOptOutsBack) {
  Folder folder;
  FleetText in_editor(folder.fleet_text, "test");
  folder.opt_out("a.test");
  folder.opt_out("never-listed.test");
  Contents files;
  enforce(folder.state.refusals, folder.fleet(), in_editor, files, folder.news);
  EXPECT_EQ(fleet_of(in_editor.text()), folder.fleet());
  EXPECT_EQ(files.at(record_name("a.test")), std::nullopt);
}

TEST(Edits, AnUnlistingIsTheOperatorsUnlessARuleMadeIt) {
  Folder folder;
  folder.change([](FleetText& text, Intent& intent) {
    text.set("a.test", {"unlisted", "true"});
    text.set("b.test", {"unlisted", "true"});
    intent.unfit = {"b.test"};
  });
  folder.change();
  EXPECT_THAT(folder.state.refusals.standing(No::kListing), testing::ElementsAre("a.test"));
  folder.set("a.test", "unlisted", "false");
  EXPECT_THAT(folder.state.refusals.standing(No::kListing), testing::IsEmpty());
}

TEST(Edits, AChangeThatChangesNothingAddsNoRefusal) {
  Folder folder;
  folder.opt_out("a.test");
  folder.remove("decoy", "b.test");
  folder.remove("tap", "tap0");
  const Refusals before = folder.state.refusals;
  folder.change();
  EXPECT_EQ(folder.state.refusals, before);
}

std::vector<Candidate> every_candidate() {
  std::vector<Candidate> all;
  for (const Posting posting : {Posting::kAllowed, Posting::kUntilRelearned, Posting::kForbidden}) {
    for (const char* profile : {"get", "post"}) {
      all.push_back({posting, profile, "", false});
      for (const char* in_force : {"get", "post", "other get", "other post"}) {
        all.push_back({posting, profile, in_force, false});
        all.push_back({posting, profile, in_force, true});
      }
    }
  }
  return all;
}

TEST(Consent, NoPostIsListedBeyondItAndNoSiteIsUnlistedWithoutNeed) {
  const auto posts = [](const std::string& profile) { return profile.ends_with("post"); };
  for (const Candidate& site : every_candidate()) {
    SCOPED_TRACE(fmt::format("{}: {} after {}, {}", static_cast<int>(site.posting), site.profile,
                             site.profile_in_force, site.was_listed));
    const Admission got = admit(site, posts);
    const std::string result = got.reverts ? site.profile_in_force : site.profile;
    if (site.posting == Posting::kAllowed || !posts(site.profile)) {
      EXPECT_EQ(got, Admission());
    } else if (!site.was_listed) {
      EXPECT_FALSE(got.is_listed);
    } else {
      EXPECT_EQ(result, site.profile_in_force);
      EXPECT_EQ(got.is_listed, site.posting == Posting::kUntilRelearned || !posts(result));
    }
  }
}

// The spare's addresses, after relay0's have changed.
std::string spares_addresses(const std::string& relay_drains, const std::string& spare_has) {
  const std::string start = "version = 1\n[station]\nkeys = [1]\n";
  const std::string before =
      start +
      relay_table("relay0", 1, "egress_addresses = '192.0.2.1'\ndraining = " + relay_drains) +
      relay_table("spare", 2, fmt::format("egress_addresses = '{}'\ndraining = true", spare_has));
  FleetText text(before, "test");
  text.set("relay0", {"egress_addresses", "'192.0.2.2'"});
  News news;
  keep_spares_alike(fleet_of(before), text, news);
  return fleet_of(text.text()).relay("spare").egress_addresses.at(0).to_string();
}

TEST(Spare, FollowsItsRelayWhetherOrNotThatIsDrained) {
  EXPECT_EQ(spares_addresses("false", "192.0.2.1"), "192.0.2.2");
  EXPECT_EQ(spares_addresses("true", "192.0.2.1"), "192.0.2.2");
}

TEST(Spare, KeepsAddressesOfItsOwn) {
  EXPECT_EQ(spares_addresses("true", "192.0.2.9"), "192.0.2.9");
}

}  // namespace
}  // namespace refract::ctl::test
