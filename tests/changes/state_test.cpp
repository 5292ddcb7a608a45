#include <gmock/gmock.h>

#include "changes/folder.hpp"
#include "wire/error.hpp"

namespace refract::ctl::test {
namespace {

using testing::ElementsAre;

State stored(const std::string& body) {
  return parse_unchecked_state(std::string(config::Folder::kStateIdSize, '0') + "\n" + body);
}

TEST(State, ReadsAsItWasWrittenAndOnlyUnderItsKey) {
  Folder folder;
  folder.opt_out("a.test");
  EXPECT_EQ(parse_state(kPublisher, folder.state.text), folder.state);
  EXPECT_THROW(parse_state(crypto::Key{8}, folder.state.text), Error);
  EXPECT_THROW(parse_state(kPublisher, folder.state.text + " "), Error);
  EXPECT_THROW(parse_unchecked_state(folder.state.text.substr(0, 50)), Error);
}

TEST(Migration, KeepsWhatAStateListed) {
  const State state = stored(R"({"last_id": 9, "last_unnoted_id": 4, "removed": [["east", 7]],
                                 "replaced": ["hash"], "ended_consents": {"a.test": []}})");
  EXPECT_TRUE(state.refusals.has_removed({"east", 7}));
  EXPECT_TRUE(state.refusals.stands(No::kBackplaneKey, "hash"));
  EXPECT_TRUE(state.refusals.stands(No::kConsent, "a.test"));
  EXPECT_EQ(state.last_unnoted_id, 4);
  EXPECT_EQ(stored(R"({"last_id": 9})").last_unnoted_id, 9);
}

TEST(Migration, ASiteThatIsUnlistedForNoStatedReasonStaysSo) {
  const Contents records{{record_name("by-hand.test"), R"({"listed": true})"},
                         {record_name("by-survey.test"), R"({"listed": false})"},
                         {record_name("damaged.test"), "["},
                         {record_name("unrecorded.test"), std::nullopt},
                         {record_name("unstated.test"), "{}"}};
  std::string text = Folder().fleet_text + decoy_table("gone.test", "opted_out = true");
  for (const char* host : {"by-hand", "by-survey", "damaged", "unrecorded", "unstated"}) {
    text += decoy_table(fmt::format("{}.test", host), "unlisted = true");
  }
  State state = stored("{}");
  migrate_sites(fleet_of(text), [&](const std::string& name) { return records.at(name); }, state);
  EXPECT_THAT(state.refusals.standing(No::kListing),
              ElementsAre("by-hand.test", "damaged.test", "unrecorded.test", "unstated.test"));
  EXPECT_THAT(state.refusals.standing(No::kOptOut), ElementsAre("gone.test"));

  // Later records do not say who unlisted their sites.
  state.advance(kPublisher);
  State next = parse_state(kPublisher, state.text);
  migrate_sites(fleet_of(text), [](const std::string&) { return "{}"; }, next);
  EXPECT_EQ(next, state);
}

TEST(Switch, EachOrderOutranksTheLastWhateverTheClockSays) {
  const Switch stop = Switch().then(true, 1000);
  EXPECT_GT(stop.then(false, 5), stop);
  EXPECT_EQ(Switch::parse(stop.text()), stop);
  EXPECT_EQ(Switch::parse("18446744073709551615 stopped"), Switch());
}

}  // namespace
}  // namespace refract::ctl::test
