#include "cover/share.hpp"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "cover/hand.hpp"
#include "cover/pool_index.hpp"
#include "cover/samples.hpp"
#include "io/system/files.hpp"
#include "wire/error.hpp"

namespace refract::cover {
namespace {

using Sizes = std::multiset<std::pair<Side, size_t>>;

Profile large(size_t recordings, uint64_t seed = 1) {
  return sample_profile(
      {.protocol = Protocol::kHttp2, .receptions = true, .recordings = recordings, .seed = seed});
}

Sizes sizes_of(const Recording& recording) {
  Sizes sizes;
  for (const auto& scenes :
       {recording.scenes.client, recording.scenes.server, {recording.ending}}) {
    for (const Scene& scene : scenes) {
      for (const Beat& beat : scene.beats) {
        sizes.emplace(beat.side, beat.size);
      }
    }
  }
  return sizes;
}

Sizes sizes_of(Visit visit) {
  visit.steps.client[visit.first_request()].size -= visit.cookie;
  Sizes sizes;
  for (const Side side : kSides) {
    for (const Step& step : visit.steps[side]) {
      sizes.emplace(side, step.size);
    }
  }
  return sizes;
}

std::multiset<Sizes> recorded(const Profile& profile) {
  std::multiset<Sizes> all;
  for (const Recording& recording : profile.recordings) {
    all.insert(sizes_of(recording));
  }
  return all;
}

std::shared_ptr<const Profile> as_sent(const Share& share) {
  return std::make_shared<const Profile>(Profile::parse(share.stored));
}

TEST(Starter, RelaysFitItsFirstRecordsToTheClientUnlessItIsOfAnOlderVersion) {
  Profile whole = large(40);
  EXPECT_TRUE(Profile::parse(starter_profile(whole)).receptions.empty());
  EXPECT_EQ(as_relays_play(starter_profile(whole), whole).receptions, whole.receptions);
  whole.version = 5;
  EXPECT_TRUE(as_relays_play(starter_profile(whole), whole).receptions.empty());
}

TEST(Shares, AreSmallAndHoldEachRecordingOnce) {
  const Profile whole = large(1000);
  std::multiset<Sizes> all;
  for (const Share& share : shares_of_listed(whole)) {
    EXPECT_LT(share.stored.size(), whole.store().size() / 10);
    EXPECT_GE(share.profile.recordings.size(), kShareRecordings);
    all.merge(recorded(share.profile));
  }
  EXPECT_EQ(all, recorded(whole));
  EXPECT_TRUE(shares_of_listed(large(2 * kShareRecordings - 1)).empty());
}

// Relays of two versions must cut the same, and must play what clients have stored.
TEST(Shares, KeepTheirIds) {
  Profile listed = large(200);
  listed.version = 7;
  EXPECT_EQ(shares_of_listed(listed).at(2).profile.id, 4121245648U);
  listed.version = 5;
  EXPECT_EQ(shares_of_listed(listed).at(2).profile.id, 1714250083U);
  const Profile old =
      Profile::parse(as_bytes(io::read_file(REFRACT_SOURCE_DIR "/tests/cover/version4.profile")));
  EXPECT_EQ(shares_of_batch(old).at(0).profile.id, 19688572U);
}

TEST(Shares, GiveClientAndRelayTheSameVisitForAnySeed) {
  const Share share = shares_of_batch(large(200)).at(1);
  const auto clients = as_sent(share);
  ASSERT_TRUE(clients->receptions.empty());
  ASSERT_FALSE(share.profile.receptions.empty());
  crypto::Random random(1);
  for (int count = 0; count < 2000; ++count) {
    const Seed seed = Seed{random.u64()}.with_reception(0);
    ASSERT_EQ(draw(*clients, seed), draw(share.profile, seed));
  }
}

TEST(Shares, KeepTheGapsThatOnlyPacesName) {
  Profile whole = large(200);
  whole.gaps.push_back({{7}});
  whole.gaps.push_back({{9}});
  whole.paces.assign(whole.gaps.size(), {.after_own = 4, .after_peer = 3});
  const Visit visit = draw(shares_of_listed(whole).at(0).profile, {});
  const Step& answer = visit.steps.server.at(visit.preamble);
  EXPECT_EQ(answer.gap, 7us);
  EXPECT_EQ(answer.busy_gap, 9);
}

TEST(Shares, AreLargerWhereFewRecordingsHaveAllTheirScenes) {
  Profile whole = sample_profile({.calls = 1, .pushes = 3, .recordings = 512});
  for (Recording& recording : std::span(whole.recordings).subspan(3)) {
    recording.scenes.server.clear();
  }
  EXPECT_EQ(shares_of_listed(Profile::parse(whole.store())).size(), 2);
}

TEST(Dealing, RemixesWhereTheHandshakeWentOtherwise) {
  const Profile share = shares_of_batch(large(40)).at(0).profile;
  crypto::Random random(1);
  const Seed seed = Seed::dealing(share, 3, random);
  ASSERT_TRUE(seed.resumed());
  EXPECT_EQ(&opening_of(share, seed.with_round_trip(300ms).with_reception(2)),
            &share.recordings[3]);
  EXPECT_FALSE(opening_of(share, seed.with_resumed(false)).resumed);
}

TEST(Dealing, LeavesAPagesObjectsInTheirOrder) {
  Profile batch = sample_profile({.download = 5000, .calls = 1});
  Scene& page = batch.recordings[0].scenes.client[0];
  for (uint16_t object = 1; object <= 6; ++object) {
    page.parts.push_back(
        {.kind = Part::Kind::kHead, .last = true, .size = 90, .step = object, .request = object});
    page.beats.push_back({.size = kRecordFrame + 90, .after_own = object});
    page.exchanges.push_back({object, static_cast<uint32_t>(page.beats.size()), 1});
    page.beats.push_back(
        {.side = Side::kServer,
         .size = static_cast<uint16_t>(100 * object),
         .after_peer = static_cast<uint16_t>(object + 1),
         .after_own = static_cast<uint16_t>(count_beats(page.beats, Side::kServer))});
  }
  const Profile share = shares_of_batch(batch).at(0).profile;
  crypto::Random random(1);
  const Visit visit = draw(share, Seed::dealing(share, 0, random));
  EXPECT_TRUE(std::ranges::is_sorted(
      std::span(visit.steps.server).first(visit.ending.server).last(6), {}, &Step::size));
}

class HandTest : public testing::Test {
 protected:
  const std::shared_ptr<const Profile> lasting_ = as_sent(shares_of_listed(large(200)).at(0));
  const std::shared_ptr<const Profile> share_ = as_sent(shares_of_batch(large(64, 2)).at(0));
  const Instant start_{1h};
  crypto::Random random_{1};
  Hand hand_{lasting_};
};

TEST_F(HandTest, PlaysEachUnplayedRecordingOnceAndThenRemixes) {
  hand_.take(share_, ShareKind::kUnplayed, start_);
  std::multiset<Sizes> played;
  for (size_t count = 0; count < share_->recordings.size(); ++count) {
    const Hand::Pick pick = hand_.next(random_);
    played.insert(sizes_of(draw(*pick.profile, pick.seed)));
  }
  EXPECT_EQ(played, recorded(*share_));
  for (int count = 0; count < 500; ++count) {
    const Hand::Pick pick = hand_.next(random_);
    ASSERT_EQ(pick.profile, share_);
    ASSERT_FALSE(pick.is_dealt());
  }
}

TEST_F(HandTest, OnlyRemixesWhatOthersHavePlayed) {
  hand_.take(share_, ShareKind::kPlayed, start_);
  EXPECT_FALSE(hand_.next(random_).is_dealt());
}

TEST_F(HandTest, AsksOnceForEachShareOfVisitsIfNoneComes) {
  size_t asked = 0;
  for (size_t count = 0; count < 10 * kShareRecordings; ++count) {
    hand_.count_visit();
    asked += hand_.poll_worn() ? 1 : 0;
  }
  EXPECT_EQ(asked, 10);
}

TEST_F(HandTest, GoesBackToItsLastingShareWhenABatchsTimeIsOver) {
  hand_.take(share_, ShareKind::kUnplayed, start_);
  EXPECT_FALSE(hand_.expire(start_ + kShareLife - 1s));
  EXPECT_THAT(hand_.ids(), testing::ElementsAre(lasting_->id, share_->id));
  EXPECT_TRUE(hand_.expire(start_ + kShareLife));
  EXPECT_EQ(hand_.next(random_).profile, lasting_);
  EXPECT_THAT(hand_.ids(), testing::ElementsAre(lasting_->id));
}

TEST(PoolIndex, KeepsEveryBatchForAsLongAsAClientMayPlayIt) {
  crypto::Random random(1);
  PoolIndex index;
  WallTime now(1'800'000'000s);
  std::map<size_t, WallTime> last_open;
  size_t refused = 0;
  for (int round = 0; round < 2000; ++round) {
    now += 1min * random.below(15);
    for (const PoolIndex::Batch& batch : index.batches()) {
      if (batch.state == PoolIndex::State::kOpen) {
        last_open[batch.slot] = now;
      }
    }
    if (const auto slot = index.add(now)) {
      ASSERT_LT(*slot, PoolIndex::kSlots);
      ASSERT_GE(now - last_open[*slot], 2 * kShareLife);
      ASSERT_EQ(index.batches().front(),
                (PoolIndex::Batch{*slot, PoolIndex::State::kWaiting, now}));
    } else {
      ++refused;
    }
    if (random.below(4) != 0) {
      index.open(now);
      ASSERT_FALSE(index.has_waiting());
    }
    ASSERT_EQ(PoolIndex::parse(index.text()).batches(), index.batches());
  }
  EXPECT_THAT(refused, testing::AllOf(testing::Gt(0), testing::Lt(1000)));
}

TEST(PoolIndex, HasASlotEveryTenMinutes) {
  PoolIndex index;
  for (WallTime now; now < WallTime(48h); now += 10min) {
    ASSERT_TRUE(index.add(now));
    index.open(now);
  }
}

TEST(PoolIndex, RefusesDamage) {
  for (const char* text : {"1 open", "32 open 5", "-1 open 5", "1 ajar 5", "1 open x",
                           "1 open 5\n1 closed 4", "1 open 5 6", "1 open 99999999999"}) {
    EXPECT_THROW(PoolIndex::parse(text), Error) << text;
  }
}

}  // namespace
}  // namespace refract::cover
