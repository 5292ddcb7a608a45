// The shares that relays deal and play.

#include <gmock/gmock.h>

#include <set>

#include "relay/voice_fixture.hpp"

namespace refract::relay {
namespace {

using cover::ShareKind;
using State = cover::PoolIndex::State;
using Pool = std::vector<Catalogue::Batch>;

constexpr size_t kShares = 5;
const std::string kHost = "decoy.example";

Catalogue::Batch batch(size_t slot, State state, const std::string& host = kHost) {
  return {{slot, state, WallTime(100s)},
          cover::SampleBuilder({.host = host,
                                .download = 5000,
                                .calls = 1,
                                .recordings = kShares * cover::kShareRecordings,
                                .seed = 2 + slot})
              .store()};
}

Catalogue catalogue_of(const Pool& pool, const Catalogue* earlier = nullptr,
                       cover::Dealer::Place place = {}, unsigned learned = 0) {
  Catalogue catalogue(place);
  catalogue.add_decoy({.name = kHost, .learned = learned}, Rig::stored_profile(), earlier);
  EXPECT_THAT(catalogue.add_pool(kHost, pool, earlier), testing::IsEmpty());
  return catalogue;
}

std::multiset<uint32_t> deal(const Catalogue& catalogue, size_t count, ShareKind kind,
                             size_t flows = 10'000) {
  std::multiset<uint32_t> ids;
  cover::Dealer::Account account{flows};
  for (; count > 0; --count) {
    if (const auto deal = catalogue.named(kHost)->dealer->next(account);
        deal && deal->kind == kind) {
      ids.insert(deal->share->profile.id);
    }
  }
  return ids;
}

bool deals_any(const Catalogue& catalogue) {
  cover::Dealer::Account account{10'000};
  return catalogue.named(kHost)->dealer->next(account).has_value();
}

TEST(Pool, PingsTellOfTheLastRound) {
  Rig rig;
  EXPECT_EQ(rig.last_ping.at(1).edition, 0);
  rig.pool = {batch(0, State::kOpen), batch(1, State::kClosed)};
  rig.pool[0].listed.since = WallTime(200s);
  rig.reload(small_fleet());
  rig.wait(backplane::kSilence);
  EXPECT_EQ(rig.last_ping.at(1).edition, 200);
}

TEST(Pool, ATunnelEarnsTheNewestUnplayedSharesByItsFlows) {
  const Catalogue waits = catalogue_of({batch(0, State::kWaiting)});
  const Catalogue open = catalogue_of({batch(0, State::kOpen)}, &waits);
  EXPECT_EQ(deal(open, 100, ShareKind::kPlayed, 1).size(), 100);
  EXPECT_EQ(deal(open, 100, ShareKind::kUnplayed, cover::kShareRecordings).size(), 2);
}

TEST(Pool, ANewTunnelGetsAFewOfThoseThatWereLeftOver) {
  const auto four = [](State state) {
    return Pool{batch(3, state), batch(2, state), batch(1, state), batch(0, state)};
  };
  const Catalogue waits = catalogue_of(four(State::kWaiting));
  const Catalogue open = catalogue_of(four(State::kOpen), &waits);
  EXPECT_EQ(deal(open, 100, ShareKind::kUnplayed, 1).size(), 8);
  EXPECT_EQ(deal(open, 100, ShareKind::kUnplayed).size(), 4 * kShares - 8);
}

TEST(Pool, RelaysBeginTheirTurnsFarApart) {
  const Pool pool{batch(1, State::kOpen), batch(0, State::kOpen)};
  auto ids = deal(catalogue_of(pool, nullptr, {0, 2}), kShares, ShareKind::kPlayed);
  ids.merge(deal(catalogue_of(pool, nullptr, {1, 2}), kShares, ShareKind::kPlayed));
  EXPECT_EQ(std::set(ids.begin(), ids.end()).size(), 2 * kShares);
}

TEST(Pool, AFleetDealsEachShareAsUnplayedOnceAndAnyRelayPlaysIt) {
  for (const size_t relays : {1, 2, 7}) {
    const Catalogue last = catalogue_of({batch(0, State::kWaiting)});
    std::multiset<uint32_t> unplayed;
    for (size_t index = 0; index < relays; ++index) {
      const Catalogue waits = catalogue_of({batch(0, State::kWaiting)}, nullptr, {index, relays});
      EXPECT_FALSE(deals_any(waits));
      const Catalogue open = catalogue_of({batch(0, State::kOpen)}, &waits, {index, relays});
      unplayed.merge(deal(open, 1, ShareKind::kUnplayed));
      // The others have left the fleet.
      unplayed.merge(deal(catalogue_of({batch(0, State::kOpen)}, &open), 20, ShareKind::kUnplayed));
    }
    EXPECT_EQ(unplayed.size(), kShares);
    for (const uint32_t id : unplayed) {
      EXPECT_EQ(unplayed.count(id), 1);
      EXPECT_TRUE(last.profile(id));
    }
  }
}

TEST(Pool, ARestartedRelayDealsAllInTurnAndNoneAsUnplayed) {
  const Catalogue catalogue = catalogue_of({batch(1, State::kOpen), batch(0, State::kOpen)});
  const auto ids = deal(catalogue, 6 * kShares, ShareKind::kPlayed);
  EXPECT_EQ(ids.size(), 6 * kShares);
  for (const uint32_t id : ids) {
    EXPECT_EQ(ids.count(id), 3);
  }
}

TEST(Pool, ABatchThatIsClosedOrOlderThanTheProfileIsOnlyPlayed) {
  const Catalogue open = catalogue_of({batch(0, State::kOpen)});
  const uint32_t id = *deal(open, 1, ShareKind::kPlayed).begin();
  for (const Catalogue& later : {catalogue_of({batch(0, State::kClosed)}, &open),
                                 catalogue_of({batch(0, State::kOpen)}, &open, {}, 101)}) {
    EXPECT_FALSE(deals_any(later));
    EXPECT_EQ(later.profile(id), open.profile(id));
  }
  EXPECT_FALSE(catalogue_of({}, &open).profile(id));
}

// The site may have withdrawn its consent to POSTs.
TEST(Pool, ClientsAreToldToDropABatchThatIsOlderThanTheProfile) {
  EXPECT_EQ(catalogue_of({batch(0, State::kOpen)}, nullptr, {}, 101).named(kHost)->current,
            catalogue_of({}).named(kHost)->current);
}

TEST(Pool, ABadBatchCostsOnlyItself) {
  Catalogue catalogue = catalogue_of({});
  Pool pool{batch(2, State::kOpen), batch(1, State::kOpen, "other.example"),
            batch(0, State::kOpen)};
  pool[0].stored.pop_back();
  EXPECT_THAT(catalogue.add_pool(kHost, pool),
              ElementsAre(testing::HasSubstr("2.profile: the profile is damaged"),
                          testing::HasSubstr("1.profile: it was learned from other.example")));
  const auto ids = deal(catalogue, 4 * kShares, ShareKind::kPlayed);
  EXPECT_EQ(std::set(ids.begin(), ids.end()).size(), kShares);
}

TEST(Pool, TheSharesOfAnEarlierProfileAreStillPlayed) {
  const Bytes earlier = batch(0, State::kOpen).stored;
  Catalogue catalogue = catalogue_of({});
  catalogue.add_profile(earlier);
  const uint32_t id = shares_of_listed(cover::Profile::parse(earlier)).at(3).profile.id;
  EXPECT_TRUE(catalogue.profile(id));
  EXPECT_THAT(catalogue.named(kHost)->current, testing::Not(testing::Contains(id)));
}

struct DealtVisit : VoiceTest {
  DealtVisit()
      : VoiceTest(Rig::stored_profile(), [](Rig& relay, crypto::Offer& offer) {
          give(relay, State::kOpen);
          offer.profile = share().id;
          offer.seed = seed().bits;
        }) {}

  static void give(Rig& relay, State state) {
    relay.pool = {batch(0, state)};
    relay.reload(small_fleet());
  }
  static cover::Profile share() {
    return shares_of_batch(cover::Profile::parse(batch(0, State::kOpen).stored)).at(1).profile;
  }
  static cover::Seed seed() {
    crypto::Random random(1);
    return cover::Seed::dealing(share(), 0, random).with_round_trip({});
  }
};

TEST_F(DealtVisit, ASuccessorFinishesItThoughItsBatchStillWaits) {
  Rig heir(small_fleet(), 2);
  give(heir, State::kWaiting);
  die_after(1, heir);
  talk.hear(heir);
  expect_the_visits_records(draw(share(), seed()));
}

TEST_F(DealtVisit, ARelayThatLacksItsBatchLeavesItToAnother) {
  Rig heir(small_fleet(), 2);
  const backplane::Orphan orphan{{.flow = talk.flow, .epoch = 1}, claim.will};
  heir.send(Conversation::kGate, orphan);
  EXPECT_THAT(heir.take<backplane::Claim>(), testing::IsEmpty());
  give(heir, State::kOpen);
  heir.send(Conversation::kGate, orphan);
  EXPECT_EQ(heir.take<backplane::Claim>().size(), 1);
}

}  // namespace
}  // namespace refract::relay
