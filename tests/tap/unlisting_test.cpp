// What a tap that starts empty waits for when the fleet file changes around its start, or when the
// whole station is new.

#include "known_bug.hpp"
#include "tap/fleet_fixture.hpp"
#include "wire/absence.hpp"
#include "wire/error.hpp"

namespace refract::tap::test {
namespace {

class LoneTap : public Fleet {
 protected:
  LoneTap() {
    fleet.taps.resize(1);
    std::erase_if(taps, [](const auto& tap) { return tap.first > 1; });
    reload();
    tell(kFirstRelay, {1}, Own{.flow = flow.id, .gate = 9});
  }

  void reload() {
    taps[1]->set_fleet(fleet);
    for (auto& [id, relay] : relays) {
      relay->list(fleet.taps, fleet);
    }
    run(2 * kRollCall);
  }

  void unlist_first_relay() {
    fleet.relays.erase(fleet.relays.begin());
    reload();
  }

  // The first relay runs two shards, and is then restarted with one.
  void lower_shards() {
    fleet.taps[0].clients = {Prefix::parse("192.0.2.0/24").value()};
    relays[kFirstRelay] = std::make_unique<MockRelay>(kFirstRelay, fleet.taps, 5, 2);
    reload();
    relays[kFirstRelay] = std::make_unique<MockRelay>(kFirstRelay, fleet.taps, 7);
    relays[kFirstRelay]->list(fleet.taps, fleet);
  }

  bool decoy_is_heard() { return pass(1, Side::kDecoy, flow.down(0, 100)); }
};

TEST_F(LoneTap, TheFlowsOfARelayThatIsUnlistedWhileAwaitedAreWaitedOut) {
  silent = {kFirstRelay};
  wipe(1);
  run(3s);
  unlist_first_relay();
  EXPECT_FALSE(decoy_is_heard());
  EXPECT_TRUE(taps[1]->housekeeping_counts().ends_darkness);
  run(kLongLinger - 5s);
  EXPECT_FALSE(decoy_is_heard());
  run(5s);
  EXPECT_TRUE(taps[1]->ready());
}

TEST_F(LoneTap, ThatHoldsThoughTheTapHasNoRecordAndTheOtherRelaysAreNew) {
  silent = {kFirstRelay};
  for (const uint16_t id : {kFirstRelay + 1, kFirstRelay + 2}) {
    relays[id] = std::make_unique<MockRelay>(id, fleet.taps, random.u64() | 1);
  }
  taps.clear();
  wipe(1);
  unlist_first_relay();
  EXPECT_FALSE(decoy_is_heard());
}

TEST_F(LoneTap, SoAreThoseOfOneThatHasRestartedAndIsThenUnlisted) {
  relays[kFirstRelay] = std::make_unique<MockRelay>(kFirstRelay, fleet.taps, random.u64() | 1);
  wipe(1);
  run(3s);
  ASSERT_FALSE(taps[1]->ready());
  unlist_first_relay();
  EXPECT_FALSE(decoy_is_heard());
}

TEST_F(LoneTap, AndThoseOfOneThatIsUnlistedAsTheTapGetsMoreClients) {
  fleet.taps[0].clients = {Prefix::parse("192.0.2.0/24").value()};
  reload();
  ASSERT_TRUE(taps[1]->ready());
  silent = {kFirstRelay};
  fleet.taps[0].clients = {};
  reload();
  unlist_first_relay();
  EXPECT_FALSE(taps[1]->ready());
  run(kLongLinger);
  EXPECT_TRUE(taps[1]->ready());
}

TEST_F(LoneTap, HoweverLongThatOneHasBeenOutOfHearing) {
  fleet.taps[0].clients = {Prefix::parse("192.0.2.0/24").value()};
  reload();
  silent = {kFirstRelay};
  wipe(1);
  run(kLongLinger + 1s);
  ASSERT_TRUE(taps[1]->ready());
  fleet.taps[0].clients = {};
  unlist_first_relay();
  EXPECT_FALSE(taps[1]->ready());
}

TEST_F(LoneTap, ShardsThatEndedLongAgoDoNotDelayMoreClients) {
  lower_shards();
  run(kLongLinger + 1s);
  fleet.taps[0].clients = {};
  reload();
  EXPECT_TRUE(taps[1]->ready());
}

// The relay's kernel accepts for the shard that is left.
TEST_F(LoneTap, TheUsersOfAShardThatARestartLeftOutAreToldThatItIsGone) {
  relays[kFirstRelay] = std::make_unique<MockRelay>(kFirstRelay, fleet.taps, 5, 2);
  reload();
  relays[kFirstRelay] = std::make_unique<MockRelay>(kFirstRelay, fleet.taps, 7);
  relays[kFirstRelay]->list(fleet.taps, fleet);
  run(kRelayGone + 1s);
  taps[1]->handle_probe_answer(kFirstRelay, true, now, 1ms);
  run(kPingInterval);
  say_hello(tag({kFirstRelay, 1}));
  run(1ms);
  const auto tagged = received(Kind::kTagged);
  ASSERT_EQ(tagged.size(), 1);
  EXPECT_EQ(tagged[0].as<Tagged>().home, Tagged::Home::kGone);
}

TEST_F(LoneTap, ThoseThatEndedLatelyDo) {
  lower_shards();
  run(10s);
  fleet.taps[0].clients = {};
  reload();
  EXPECT_FALSE(taps[1]->ready());
  unlist_first_relay();
  EXPECT_FALSE(taps[1]->ready());
}

// Tap 2 and the first relay never hear of their removal.
TEST_F(Fleet, TheFlowsOfARemovedSiteThatGoesOnAreNotHeard) {
  fleet.taps.resize(1);
  fleet.relays.erase(fleet.relays.begin());
  taps[1]->set_fleet(fleet);
  relays[kFirstRelay + 1]->list(fleet.taps, fleet);
  relays[kFirstRelay + 2]->list(fleet.taps, fleet);
  run(1s);
  tell(kFirstRelay, {2}, Own{.flow = flow.id, .gate = 9});
  ASSERT_FALSE(pass(2, Side::kDecoy, flow.down(0, 100)));
  KNOWN_BUG(190, { EXPECT_FALSE(pass(1, Side::kDecoy, flow.down(0, 100))); });
}

TEST_F(LoneTap, ARelayThatHasToldItsFlowsMayBeUnlisted) {
  silent = {kFirstRelay + 1};
  wipe(1);
  run(1s);
  silent = {kFirstRelay};
  unlist_first_relay();
  EXPECT_TRUE(taps[1]->ready());
}

TEST_F(LoneTap, TheFlowsOfARelayThatWasUnlistedJustBeforeAreWaitedOut) {
  silent = {kFirstRelay};
  unlist_first_relay();
  wipe(1);
  run(1s);
  EXPECT_FALSE(decoy_is_heard());
  wipe(1);
  run(1s);
  EXPECT_FALSE(decoy_is_heard());
}

TEST_F(LoneTap, ARelayThatWasUnlistedLongBeforeIsNotWaitedFor) {
  silent = {kFirstRelay};
  unlist_first_relay();
  run(kLongLinger);
  wipe(1);
  run(1s);
  EXPECT_TRUE(taps[1]->ready());
}

TEST_F(LoneTap, ADecoyThatIsUnlistedDuringTheWaitIsHeldBackButForNewConnections) {
  silent = {kFirstRelay};
  wipe(1);
  fleet.decoys.clear();
  reload();
  EXPECT_FALSE(decoy_is_heard());
  ++flow.id.key.client.port;
  EXPECT_TRUE(pass(1, Side::kDecoy, flow.syn_ack()));
  EXPECT_TRUE(decoy_is_heard());
}

TEST_F(LoneTap, ADecoyThatWasUnlistedJustBeforeIsHeldBack) {
  fleet.decoys.clear();
  reload();
  ASSERT_FALSE(decoy_is_heard());
  wipe(1);
  EXPECT_FALSE(decoy_is_heard());
}

TEST_F(Fleet, AtAStationsFirstStartTheSlowerRouteGroupIsReadyToo) {
  fleet.taps[0].clients = fleet.taps[1].clients = {Prefix::parse("203.0.113.0/24").value()};
  fleet.taps[2].clients = {Prefix::parse("192.0.2.0/24").value()};
  for (auto& [id, relay] : relays) {
    relay = std::make_unique<MockRelay>(id, fleet.taps, random.u64() | 1);
    relay->list(fleet.taps, fleet);
  }
  taps.clear();
  wipe(1);
  wipe(2);
  run(3s);
  ASSERT_TRUE(taps[1]->ready());
  wipe(3);
  run(3s);
  EXPECT_TRUE(taps[3]->ready());
}

TEST_F(Fleet, AnotherGroupsFirstStartDoesNotVouchForRelaysThatHaveRestarted) {
  fleet.taps[0].clients = fleet.taps[1].clients = {Prefix::parse("203.0.113.0/24").value()};
  fleet.taps[2].clients = {Prefix::parse("192.0.2.0/24").value()};
  for (auto& [id, relay] : relays) {
    relay = std::make_unique<MockRelay>(id, fleet.taps, random.u64() | 1);
    relay->list(fleet.taps, fleet);
  }
  std::erase_if(taps, [](const auto& tap) { return tap.first != 3; });
  for (const uint16_t id : {1, 2, 3}) {
    wipe(id);
  }
  run(3s);
  EXPECT_TRUE(taps[1]->ready());
  EXPECT_FALSE(taps[3]->ready());
}

TEST(Record, KeepsWhatWasListedForAWhileAndAcrossAStart) {
  Record first;
  first.list(small_fleet());
  Record record = Record::parse(first.to_text());
  record.list({});
  const Instant now{1h};
  record.age(now);
  record.age(now + kLongLinger - 1s);
  EXPECT_EQ(record.to_text(), first.to_text());
  record.age(now + kLongLinger);
  EXPECT_THAT(record.relays(), IsEmpty());
  EXPECT_EQ(record.decoys().size(), 2);
  record.age(now + Record::kDecoyLife);
  EXPECT_THAT(record.decoys(), IsEmpty());
}

TEST(Record, IsRefusedIfDamaged) {
  EXPECT_THROW(Record::parse(""), Error);
  for (const char* line : {"relay 0", "relay 4096", "relay", "decoy 192.0.2.1", "tap 1"}) {
    EXPECT_THROW(Record::parse(Record().to_text() + line), Error) << line;
  }
}

TEST(Record, OpensWithTheTapsThatAnEarlierReleaseSawInSeries) {
  const std::string heading = Record().to_text();
  EXPECT_EQ(Record::parse(heading + "relay 7\nseries 2\ndecoy 192.0.2.1:443\n").to_text(),
            heading + "relay 7\ndecoy 192.0.2.1:443\n");
}

}  // namespace
}  // namespace refract::tap::test
