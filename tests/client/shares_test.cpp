// A client's shares of a large profile and of a pool.

#include "client/echo_client.hpp"

namespace refract::client {
namespace {

using cover::kShareRecordings;
using testing::Each;

Bytes recordings(size_t count, uint64_t seed) {
  return site({.upload = 30'000, .download = 30'000, .recordings = count, .seed = seed}).profile;
}

class SharesTest : public ClientTest {
 protected:
  SharesTest() : ClientTest({}, {{recordings(3000, 1)}}) {}

  // Returns the visits that were taken over meanwhile.
  std::vector<cover::Hand::Pick> browse(size_t visits) {
    played().clear();
    const StreamId id = open();
    while (played().size() < visits && !HasFailure()) {
      EXPECT_TRUE(echoes(id, std::string(100'000, 'x'), 60s));
    }
    client_.finish(id, world_.now());
    EXPECT_TRUE(world_.run(30s, [&] { return programs_[id].ending.has_value(); }));
    client_.close(id, Ending::kFinished, world_.now());
    return played();
  }

  std::vector<cover::Hand::Pick>& played() { return world_.sites[0].played; }
};

TEST_F(SharesTest, ANewClientLeavesItsStarterAfterASmallDownload) {
  const auto visits = browse(6);
  EXPECT_EQ(visits.front().profile->recordings.size(), cover::kStarterRecordings);
  EXPECT_GE(visits.back().profile->recordings.size(), kShareRecordings);
  EXPECT_LT(world_.fetched_bytes, world_.sites[0].profile.size() / 10);
}

TEST_F(SharesTest, ItTakesAnotherShareAsOftenAsItHasPlayedOneThrough) {
  std::map<uint32_t, size_t> uses;
  for (const auto& visit : browse(6 * kShareRecordings)) {
    ++uses[visit.profile->id];
  }
  EXPECT_THAT(uses, Each(testing::Pair(testing::_, testing::Lt(2 * kShareRecordings))));
  EXPECT_LE(world_.profiles_received, 8);
  EXPECT_THAT(world_.outcomes, Each(Outcome::kRefracted));
}

TEST_F(SharesTest, OnceItHasAShareOfThePoolItPlaysNoOther) {
  world_.add_batch(0, recordings(47 * kShareRecordings, 2));
  std::vector<int> deals;
  for (const auto& visit : browse(kShareRecordings)) {
    deals.push_back(visit.profile->deals ? 1 : 0);
  }
  EXPECT_THAT(std::vector(deals.begin() + 12, deals.end()), Each(1));
}

TEST_F(SharesTest, NoRecordingIsPlayedTwiceThoughItRestarts) {
  world_.add_batch(0, recordings(4 * kShareRecordings, 2));
  // Until it has earned an unplayed share, and begun on it.
  for (int pages = 0; std::ranges::none_of(browse(8), &cover::Hand::Pick::is_dealt); ++pages) {
    ASSERT_LT(pages, 50);
  }
  browse(kShareRecordings / 2);
  world_.run(5min);
  auto visits = played();
  world_.restart_client();
  programs_.clear();
  std::ranges::copy(browse(7 * kShareRecordings), std::back_inserter(visits));
  std::set<const cover::Recording*> dealt;
  for (const auto& [profile, seed] : visits) {
    if (const cover::Recording* recording = dealt_by(*profile, seed)) {
      EXPECT_TRUE(dealt.insert(recording).second);
    }
  }
  EXPECT_GT(dealt.size(), 2 * kShareRecordings);
  EXPECT_FALSE(visits.back().is_dealt()) << "they have run out";
  EXPECT_THAT(world_.outcomes, Each(Outcome::kRefracted));
}

TEST_F(SharesTest, ItOffersNoVisitOfABatchThatMayHaveRolledAway) {
  world_.add_batch(0, recordings(40 * kShareRecordings, 2));
  // Until the deck has no card left of the stored share.
  ASSERT_TRUE(std::ranges::any_of(browse(4 * kShareRecordings), &cover::Hand::Pick::is_dealt));
  ASSERT_TRUE(world_.run(5min, [&] { return client_.flow_count() == 0; }));
  world_.run(cover::kShareLife + 1min);
  world_.drop_batches(0);
  browse(kShareRecordings);
  EXPECT_THAT(world_.outcomes, Each(Outcome::kRefracted));
}

TEST_F(SharesTest, ARelayThatLacksTheBatchCostsAFewPlainVisits) {
  world_.add_batch(0, recordings(4 * kShareRecordings, 2));
  browse(3 * kShareRecordings);
  world_.run(5min);
  world_.drop_batches(0);
  browse(2 * kShareRecordings);
  const auto plain =
      world_.outcomes.size() - std::ranges::count(world_.outcomes, Outcome::kRefracted);
  EXPECT_THAT(plain, testing::AllOf(testing::Gt(0), testing::Lt(12)));
}

}  // namespace
}  // namespace refract::client
