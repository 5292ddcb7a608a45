#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "changes/folder.hpp"
#include "wire/error.hpp"

namespace refract::ctl::test {
namespace {

using testing::HasSubstr;

// One folder's days since it parted from the others, and what its operator has been promised.
struct History {
  void step(uint8_t choice) {
    const std::string host = choice % 2 == 0 ? "a.test" : "b.test";
    const config::Fleet fleet = folder.fleet();
    const config::Decoy* table = fleet.find_decoy(host);
    switch (choice / 2 % 9) {
      case 0:
        promise(opted_out, host, !folder.has_opted_out(host));
        return folder.opt_out(host);
      case 1:
        opted_out.erase(host);
        promise(dropped, host, folder.lists(host));
        return table != nullptr ? folder.remove("decoy", host) : folder.change();
      case 2:
        promise(dropped, host, folder.lists(host));
        return folder.lists(host) ? folder.set(host, "unlisted", "true") : folder.change();
      case 3:
        if (folder.has_opted_out(host)) {
          return;
        }
        dropped.erase(host);
        return table != nullptr ? folder.set(host, "unlisted", "false")
                                : folder.append(decoy_table(host));
      case 4:
        ended.insert(host);
        folder.state.refusals.say(No::kConsent, host, Folder::new_mark());
        return folder.change();
      case 5:
        ended.erase(host);
        folder.state.refusals.take_back(No::kConsent, host);
        return folder.change();
      case 6:
        return add_tap();
      case 7:
        return remove_tap(fleet, choice);
      default:
        replaced.insert(folder.state.files.at(kBackplane));
        return folder.replace_backplane_key();
    }
  }

  static void promise(std::set<std::string>& hosts, const std::string& host, bool is_new) {
    if (is_new) {
      hosts.insert(host);
    }
  }

  // Branches give the same ids to different taps.
  void add_tap() {
    const unsigned serial = 100 + (std::stoul(Folder::new_mark()) % 3000);
    folder.change([&](config::FleetText& text, Intent&) {
      const std::string name = fmt::format("tap{}", serial);
      text = {text.text() + tap_table(name, serial), "test"};
      text.set(name, {"id", std::to_string(folder.state.last_id + 1)});
    });
  }

  void remove_tap(const config::Fleet& fleet, size_t choice) {
    if (!fleet.taps.empty()) {
      const std::string& name = fleet.taps[choice % fleet.taps.size()].name;
      removed.insert(name);
      folder.remove("tap", name);
    }
  }

  Folder folder;
  std::set<std::string> opted_out, dropped, ended, removed, replaced;
};

History lived(const Folder& start, const std::vector<uint8_t>& steps) {
  History history{start};
  history.folder.change();
  for (const uint8_t choice : steps) {
    history.step(choice);
  }
  return history;
}

RC_GTEST_PROP(Branches, EveryNoWinsAndNoOtherTapIsLost, ()) {
  const auto steps = rc::gen::scale(0.08, rc::gen::container<std::vector<uint8_t>>(rc::gen::resize(
                                              100, rc::gen::inRange<uint8_t>(0, 36))));
  const Folder backup = lived(Folder(), *steps).folder;
  const std::array all{lived(backup, *steps), lived(backup, *steps), lived(backup, *steps)};
  Folder chosen = all[0].folder;
  if (*rc::gen::arbitrary<bool>()) {
    chosen.give_up({all[1].folder, all[2].folder});
  } else {
    Folder other = all[1].folder;
    other.give_up({all[2].folder});
    chosen.give_up({other});
  }
  for (const History& branch : all) {
    RC_ASSERT(chosen.state.follows(branch.folder.state.id));
    for (const std::string& host : branch.opted_out) {
      RC_ASSERT(chosen.has_opted_out(host));
    }
    for (const std::string& host : branch.ended) {
      RC_ASSERT(chosen.state.refusals.stands(No::kConsent, host));
    }
    for (const std::set<std::string>* gone : {&branch.dropped, &branch.removed}) {
      RC_ASSERT(std::ranges::none_of(*gone, [&](const auto& name) { return chosen.lists(name); }));
    }
    RC_ASSERT(!branch.replaced.contains(chosen.state.files.at(kBackplane)));
    for (const config::Tap& tap : branch.folder.fleet().taps) {
      RC_ASSERT(chosen.lists(tap.name) != std::ranges::any_of(all, [&](const History& each) {
                  return each.removed.contains(tap.name);
                }));
    }
  }
}

TEST(Branches, AnOptOutThatWasTakenBackDoesNotReturnFromABranchThatMerelyKeptIt) {
  Folder chosen;
  chosen.opt_out("a.test");
  Folder other = chosen;
  other.change();
  chosen.remove("decoy", "a.test");
  chosen.append(decoy_table("a.test"));
  chosen.give_up({other});
  EXPECT_TRUE(chosen.lists("a.test"));
}

TEST(Branches, AnEndedConsentBringsTheMarksOfItsStarters) {
  Folder chosen;
  Folder other = chosen;
  other.state.refusals.say(No::kConsent, "a.test", "1");
  other.state.ended_consents["a.test"] = {"mark"};
  other.change();
  chosen.give_up({other});
  EXPECT_EQ(chosen.state.ended_consents, other.state.ended_consents);
}

TEST(Branches, ATapWhoseIdAnotherHasGetsANewOne) {
  Folder chosen;
  Folder other = chosen;
  chosen.append(relay_table("spare", 3));
  other.append(tap_table("east", 3));
  chosen.give_up({other});
  EXPECT_EQ(chosen.fleet().tap("east").id, 4);
}

// As 0.5.0 stored it.
void forget_removals(Folder& folder) {
  folder.state.refusals = {};
  folder.state.last_unnoted_id = folder.state.last_id;
}

TEST(Branches, ATapThatMayBeStolenKeepsItsPlaceAndLosesItsId) {
  Folder chosen;
  Folder other = chosen;
  chosen.append(relay_table("spare", 3));
  chosen.remove("relay", "spare");
  other.append(tap_table("east", 3));
  forget_removals(chosen);
  forget_removals(other);
  chosen.give_up({other});
  EXPECT_EQ(chosen.fleet().tap("east").id, 4);
  EXPECT_TRUE(chosen.state.refusals.has_removed({"east", 3}));
  EXPECT_THAT(chosen.news.warnings, HasSubstr("tap remove east"));
}

TEST(Branches, TheKeyThatOnlyOneReplacedIsKeptAndTwoNewKeysAreBothGivenUp) {
  const Folder backup;
  Folder chosen = backup, other = backup;
  other.replace_backplane_key();
  chosen.give_up({other});
  EXPECT_EQ(chosen.state.files.at(kBackplane), other.state.files.at(kBackplane));
  Folder third = backup;
  third.replace_backplane_key();
  chosen.give_up({third});
  EXPECT_THAT(chosen.state.files.at(kBackplane),
              testing::Not(testing::AnyOf(other.state.files.at(kBackplane),
                                          third.state.files.at(kBackplane))));
}

TEST(Branches, NoneIsGivenUpWhoseStationKeyUsersHave) {
  Folder chosen;
  Folder other = chosen;
  other.state.files[config::Folder::key_file("tag-2")] = "hash";
  other.state.bundle_key = 2;
  other.state.serial = 5;
  other.change();
  EXPECT_THROW(chosen.give_up({other}), Error);
  chosen.state.retired = {2};
  chosen.give_up({other});
  EXPECT_GT(chosen.state.serial, 5);
}

TEST(Branches, TheNewestStateFollowsAllOthers) {
  const Folder old;
  Folder newer = old, apart = old;
  newer.change();
  apart.change();
  EXPECT_EQ(newest_state(old.state, {{"a", old.state}, {"b", newer.state}}), newer.state);
  EXPECT_EQ(newest_state(newer.state, {{"a", old.state}}), newer.state);
  EXPECT_EQ(newest_state(old.state, {{"a", apart.state}, {"b", newer.state}}), std::nullopt);
}

}  // namespace
}  // namespace refract::ctl::test
