#include "tcp/follower.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tcp/rig.hpp"

namespace refract::tcp::test {
namespace {

RC_GTEST_PROP(Reassembler, KeepsTheFirstCopyOfEachByte,
              (const std::vector<std::pair<uint8_t, uint8_t>>& pieces)) {
  Reassembler reassembler;
  Bytes delivered;
  Bytes expected(600);
  for (uint8_t mark = 1; const auto& [offset, length] : pieces) {
    std::replace(expected.begin() + offset, expected.begin() + offset + length, uint8_t{0}, mark);
    reassembler.add(offset, Bytes(length, mark++),
                    [&](ByteView bytes) { append(delivered, bytes); });
  }
  expected.erase(std::ranges::find(expected, 0), expected.end());
  RC_ASSERT(delivered == expected);
}

class FollowerTest : public testing::Test, protected Rig {
 protected:
  static constexpr Instant kLater = kStart + 90ms;
  Segment request() { return segment(true, kHello, 100, kAnswer, kLater); }
  bool can_take_over_after(const Segment& seen) {
    followed.handle_segment(seen, kLater);
    return followed.can_take_over();
  }

  Follower followed = follower();
};

TEST_F(FollowerTest, FindsTheMssInSegmentsThatDoNotEndAWrite) {
  const auto from_decoy = [&](int64_t offset, size_t length, uint8_t flags) {
    Segment sent = segment(false, kAnswer + offset, length, kHello, kLater);
    sent.flags |= flags;
    followed.handle_segment(sent, kLater);
  };
  EXPECT_FALSE(followed.shown_mss());
  from_decoy(0, 1388, 0);
  from_decoy(1388, 1388, kPsh);
  EXPECT_EQ(followed.shown_mss().value().last, 1400);
  from_decoy(0, 1288, 0);
  from_decoy(1288, 100, 0);
  EXPECT_EQ(followed.shown_mss().value().first, 1400);
  EXPECT_EQ(followed.shown_mss().value().last, 1300);
}

TEST_F(FollowerTest, TakesATooBigOnlyForBytesInFlight) {
  followed.handle_packet_too_big({1000, kDecoyBase + kAnswer + 1});
  followed.handle_packet_too_big({1300, kDecoyBase});
  followed.handle_segment(request(), kLater);
  followed.handle_packet_too_big({1000, kDecoyBase});
  EXPECT_EQ(Legacy::of(followed).terms.mss(), 1260);
}

TEST_F(FollowerTest, JoinsSegmentsInAnyOrderAndNotesEachOnce) {
  followed.handle_segment(segment(true, kHello + 100, 50, kAnswer, kLater), kLater);
  followed.handle_segment(request(), kLater);
  EXPECT_TRUE(can_take_over_after(request()));
  EXPECT_EQ(to_bytes(followed.client_bytes()), stream_bytes(0, kHello + 150));
  EXPECT_EQ(followed.trace().from_client.size(), 4U);
}

TEST_F(FollowerTest, WaitsForMissingDecoyBytes) {
  EXPECT_FALSE(can_take_over_after(segment(false, kAnswer + 10, 10, kHello, kLater)));
  EXPECT_TRUE(can_take_over_after(segment(false, kAnswer, 10, kHello, kLater)));
}

TEST_F(FollowerTest, WaitsForClientBytesThatTheDecoyHasAcknowledged) {
  EXPECT_FALSE(can_take_over_after(segment(false, kAnswer, 0, kHello + 100, kLater)));
  EXPECT_TRUE(can_take_over_after(request()));
}

TEST_F(FollowerTest, IpIdsGoOnFromTheHighestThoughItPassedFirst) {
  for (Instant at = kLater; const uint16_t ip_id : {1002, 1001}) {
    Segment ack = segment(false, kAnswer, 0, kHello, at);
    ack.ip_id = ip_id;
    followed.handle_segment(ack, at += 1us);
  }
  host.now = kLater + 1ms;
  host.filled = kAnswer;
  connection.emplace(std::move(followed), Habits{}, Distance{}, host, random).write(10, host.now);
  wait(1ms);
  EXPECT_EQ(last_sent().ip_id, 1003);
}

TEST_F(FollowerTest, NoAcknowledgementGoesBackThoughTheTapSawAnotherOrder) {
  followed.handle_segment(segment(true, kHello + 200, 50, kAnswer, kLater), kLater + 1ms);
  followed.handle_segment(request(), kLater + 2ms);
  followed.handle_segment(segment(false, kAnswer, 0, kHello + 100, kLater), kLater);
  host.now = kLater + 3ms;
  host.filled = kAnswer;
  connection.emplace(std::move(followed), Habits{}, Distance{}, host, random).write(10, host.now);
  wait(1ms);
  EXPECT_EQ(parse_segment(host.sent.at(0).packet)->ack, kClientBase + kHello + 100);
}

// A relay dates a copy by its own clock while the tap's pongs are late, and by the tap's after.
TEST_F(FollowerTest, NoAcknowledgementGoesBackThoughACopyIsDatedAfterItsEffects) {
  constexpr int64_t kAcknowledged = kHello + 200;
  // Whether the client sent it, its offset, its length, and what it acknowledges.
  const std::vector<std::tuple<bool, int64_t, size_t, int64_t>> talk{
      {true, kHello, 60, kAnswer},
      {true, kHello + 60, 40, kAnswer},
      {false, kAnswer, 50, kHello + 100},
      {true, kHello + 100, 100, kAnswer + 50},
      {false, kAnswer + 50, 0, kAcknowledged}};
  int taken = 0;
  for (size_t late = 0; late <= talk.size(); ++late) {
    Follower misdated = follower();
    for (size_t i = 0; i < talk.size(); ++i) {
      const auto [up, offset, length, acked] = talk.at(i);
      misdated.handle_segment(segment(up, offset, length, acked, kLater),
                              kLater + (i == late ? 200ms : 30ms * static_cast<int>(i)));
    }
    if (misdated.can_take_over()) {
      ++taken;
      host.now = kLater + 300ms;
      host.filled = kAnswer + 50;
      connection.emplace(std::move(misdated), Habits{}, Distance{}, host, random)
          .write(10, host.now);
      wait(1ms);
      EXPECT_EQ(last_sent().ack, kClientBase + kAcknowledged) << "copy " << late << " is late";
    }
  }
  EXPECT_GE(taken, 3);
}

TEST_F(FollowerTest, RefusesAfterFinButKeepsItsBytes) {
  Segment fin = request();
  fin.flags |= kFin;
  EXPECT_FALSE(can_take_over_after(fin));
  EXPECT_EQ(followed.client_bytes().size(), kHello + 100);
}

TEST_F(FollowerTest, RefusesDataThatAcknowledgesTooMuch) {
  EXPECT_FALSE(can_take_over_after(segment(true, kHello, 100, kAnswer + 1, kLater)));
}

TEST_F(FollowerTest, RefusesDataWithAnOldTimestamp) {
  EXPECT_FALSE(can_take_over_after(segment(true, kHello, 100, kAnswer, kStart)));
}

TEST_F(FollowerTest, RefusesDataThatMayExpireBeforeTheDecoy) {
  Segment short_lived = request();
  short_lived.ttl = 31;
  EXPECT_FALSE(can_take_over_after(short_lived));
}

TEST_F(FollowerTest, TakesDataThatHasPassedMoreRoutersThanAFirewallsSyn) {
  Segment forwarded = request();
  forwarded.ttl -= 5;
  EXPECT_TRUE(can_take_over_after(forwarded));
}

TEST_F(FollowerTest, RefusesWhatExceedsItsBounds) {
  EXPECT_FALSE(can_take_over_after(segment(true, Follower::kMaxBytes, 1, kAnswer, kLater)));
}

TEST_F(FollowerTest, RefusesTermsThatWeDoNotMimic) {
  Segment answer = syn(false);
  answer.flags |= kEce;
  answer.sack_permitted = false;
  EXPECT_TRUE(Follower(syn(true), kStart, answer, kStart).can_take_over());
  answer.flags |= kCwr;
  EXPECT_FALSE(Follower(syn(true), kStart, answer, kStart).can_take_over());
}

}  // namespace
}  // namespace refract::tcp::test
