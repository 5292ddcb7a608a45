#include <gmock/gmock.h>

#include <numeric>

#include "tunnel/filler.hpp"
#include "tunnel/pair.hpp"
#include "tunnel/seat.hpp"

namespace refract::tunnel {
namespace {

using Kind = Lane::Opened::Kind;

class LaneTest : public testing::Test {
 protected:
  Welcome greet() {
    return *welcome({.tunnel = 9, .relay = 2, .shard = 1}, tag_, crypto::public_key(tag_private_),
                    relay_private_, random_);
  }

  Bytes filler(uint64_t offset, size_t size, std::optional<tls::Alert> alert = std::nullopt) {
    Bytes record(size);
    write_filler(filler_key(tag_), offset, record, alert);
    return record;
  }

  crypto::Random random_{1};
  Secret tag_ = random_.key();
  CurveKey tag_private_ = random_.key();
  CurveKey relay_private_ = random_.key();
  TestFlow flow_{tag_};
};

TEST_F(LaneTest, AGreetingSpansRecordsAndGivesBothEndsOneSecret) {
  const Welcome made = greet();
  flow_.relay.greet(made.greeting);
  EXPECT_EQ(flow_.down.carry(22)->kind, Kind::kFrames);
  EXPECT_EQ(flow_.down.carry(50)->kind, Kind::kFrames);
  EXPECT_EQ(flow_.down.carry(500)->kind, Kind::kGreeting);
  ASSERT_EQ(flow_.client.greeting(), made.greeting);
  EXPECT_EQ(accept_welcome(made.greeting, tag_, tag_private_, crypto::public_key(relay_private_)),
            made.secret);
}

TEST_F(LaneTest, AGreetingsLastRecordTellsOfASmallSeatIfItHasRoom) {
  constexpr size_t kFull = tls::kHeaderSize + tls::kRecordOverhead + Greeting::kSize;
  for (const bool is_small : {false, true}) {
    for (const size_t size : {kFull, kFull + 1}) {
      TestFlow flow(tag_);
      flow.relay.greet(greet().greeting, is_small);
      EXPECT_EQ(flow.down.carry(size)->kind, Kind::kGreeting);
      EXPECT_EQ(flow.client.greets_small_seat(), is_small && size > kFull);
    }
  }
}

TEST(Seat, OneThatNamesNoTimeAwayGivesNoneAndALongOneIsCut) {
  EXPECT_EQ(Seat::parse(Bytes{3, 0, 90}).away, 0s);
  EXPECT_EQ(Seat::parse(Bytes{3, 0, 90, 255}).away, Seat::kLongestAway);
  EXPECT_EQ(Seat::parse(Seat{Seat::Size::kInLine, 90s, 20s}.store()).away, 20s);
}

TEST_F(LaneTest, OnlyTheRelaysStaticKeyGivesTheSecret) {
  const Welcome made = greet();
  EXPECT_NE(accept_welcome(made.greeting, tag_, tag_private_, crypto::public_key(random_.key())),
            made.secret);
  EXPECT_FALSE(welcome({}, tag_, CurveKey{}, relay_private_, random_));
}

TEST_F(LaneTest, TheTagsSecretAloneOpensNoFrames) {
  Pair pair;
  flow_.client.attach(pair.client);
  pair.client->open(kSomewhere);
  EXPECT_FALSE(flow_.up.carry(200));
}

TEST_F(LaneTest, ATagJoinsATunnelOnlyOnceHoweverLongAgo) {
  Pair pair;
  ASSERT_TRUE(flow_.relay.attach(pair.relay));
  flow_.relay.detach();
  for (int i = 0; i < 1000; ++i) {
    ASSERT_TRUE(Lane(Role::kRelay, random_.key()).attach(pair.relay));
  }
  EXPECT_FALSE(Lane(Role::kRelay, tag_).attach(pair.relay));
}

TEST_F(LaneTest, TwoRelaysThatGreetOneTagShareNoKeyStream) {
  TestFlow replayed(tag_);
  flow_.relay.greet(greet().greeting);
  replayed.relay.greet(greet().greeting);
  const Bytes first = flow_.down.seal(1000);
  const Bytes second = replayed.down.seal(1000);
  EXPECT_LT(std::inner_product(first.begin(), first.end(), second.begin(), 0, std::plus(),
                               std::equal_to()),
            30);
}

TEST_F(LaneTest, FramesRideInTheBodyWithWhichARequestEnds) {
  Pair pair;
  flow_.client.attach(pair.client);
  flow_.relay.attach(pair.relay);
  const StreamId id = *pair.client->open(kSomewhere);
  Bytes http(300, 'h');
  flow_.up.carry(200);
  pair.client->write(id, as_bytes("early"));
  flow_.client.seal_early(1000, MutableBytes(http).last(100), {});
  EXPECT_EQ(as_text(ByteView(http).first(200)), std::string(200, 'h'));
  for (size_t byte = 200; byte < http.size(); ++byte) {
    Bytes altered = http;
    altered[byte] ^= 1;
    flow_.relay.open_early(1000, altered, {});
  }
  flow_.relay.open_early(1001, http, {});
  EXPECT_EQ(as_text(pair.relay->peek(id)), "");
  flow_.relay.open_early(1000, http, {});
  EXPECT_EQ(as_text(pair.relay->peek(id)), "early");
}

TEST_F(LaneTest, AnyFlippedBitOrOtherOffsetFails) {
  const Bytes record = flow_.down.seal(40);
  for (size_t bit = 0; bit < 8 * record.size(); ++bit) {
    Bytes altered = record;
    altered[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(flow_.client.open(0, altered, {})) << bit;
  }
  EXPECT_FALSE(flow_.client.open(1, record, {}));
  EXPECT_FALSE(flow_.relay.open(0, record, {})) << "reflected";
  EXPECT_TRUE(flow_.client.open(0, record, {}));
}

TEST_F(LaneTest, AnAlertTakesTheRoomOfTlssOwn) {
  Bytes record(24);
  flow_.relay.seal_alert(0, record, tls::Alert::kBadRecordMac);
  EXPECT_EQ(to_hex(ByteView(record).first(5)), "1703030013");
  EXPECT_EQ(flow_.client.open(0, record, {})->alert, tls::Alert::kBadRecordMac);
}

TEST_F(LaneTest, ADetachedFlowSaysSoAndAcknowledgesNothingThatItDropped) {
  Pair pair;
  const auto flow = pair.flow();
  EXPECT_EQ(flow->down.carry(200)->kind, Kind::kFrames);
  flow->relay.detach();
  const StreamId id = pair.client->open(kSomewhere).value();
  flow->up.carry(200);
  EXPECT_EQ(flow->down.carry(22)->kind, Kind::kFrames);
  EXPECT_EQ(flow->down.carry(28)->kind, Kind::kDetached);
  EXPECT_EQ(pair.client->flow_count(), 0);
  pair.flow()->up.carry(200);
  ASSERT_THAT(events(*pair.relay), testing::Contains(Event::Kind::kOpened));
  EXPECT_EQ(pair.relay->destination(id).host, kSomewhere.host);
}

TEST_F(LaneTest, ALastAckByAnotherFlowLeavesRecordsUnderWayTheirFrames) {
  Pair pair;
  const auto flow = pair.flow();
  flow->down.seal(200);
  flow->relay.detach();
  pair.flow()->down.carry(200);
  EXPECT_EQ(flow->down.deliver()->kind, Kind::kFrames);
}

TEST_F(LaneTest, FillerDetachesTheFlow) {
  Pair pair;
  flow_.client.attach(pair.client);
  EXPECT_EQ(flow_.client.open(0, filler(0, 300), {})->kind, Kind::kFiller);
  EXPECT_EQ(pair.client->flow_count(), 0);
  EXPECT_EQ(flow_.client.open(300, filler(300, 24, tls::Alert::kCloseNotify), {})->alert,
            tls::Alert::kCloseNotify);
}

TEST_F(LaneTest, FillerCompletesARecordCutAnywhereBeforeItsMark) {
  const Bytes begun = flow_.down.seal(200);
  for (size_t cut = 0; cut <= begun.size() - kFillerMarkSize; ++cut) {
    Bytes record = filler(0, begun.size());
    std::copy_n(begun.begin(), cut, record.begin());
    EXPECT_NE(read_filler(filler_key(tag_), 0, record), Filler::kNone) << cut;
  }
}

TEST_F(LaneTest, AlteredFillerFailsAsAnyRecordDoes) {
  for (size_t at = 0; at < 200; ++at) {
    Bytes record = filler(0, 200);
    record[at] ^= 1;
    // A change to the first body byte is what a cut just after it looks like.
    EXPECT_EQ(read_filler(filler_key(tag_), 0, record) == Filler::kNone, at != 5) << at;
  }
}

}  // namespace
}  // namespace refract::tunnel
