// A flow whose watch reached the gate after the decoy's flight, which the gate has kept.

#include "relay/handoff_fixture.hpp"

namespace refract::relay {
namespace {

// The backplane takes `round_trip`, and the watch is answered after the flight or before.
void make_offer(Rig& rig, Conversation& talk, Duration round_trip, bool is_late) {
  rig.pong_delays = {{1, round_trip}, {2, round_trip}, {3, round_trip}};
  rig.wait(1min);
  talk.hello();
  const auto answer = [&] {
    for (const uint16_t tap : {1, 2, 3}) {
      talk.answer_watch(tap, tap == Conversation::kGate);
    }
  };
  if (!is_late) {
    answer();
  }
  // The rig hands the copies over at once, and the flow holds them until it knows its gate.
  talk.flight();
  rig.wait(Conversation::kDecoyTrip);
  if (is_late) {
    answer();
  }
  rig.wait(2 * Conversation::kDecoyTrip);
  talk.finished();
  talk.from_client(talk.request());
}

using LateWatchTest = HandoffTest;

TEST_F(LateWatchTest, IsClaimedWithTheKeptPacketsCounted) {
  make_offer(rig, talk, Conversation::kDecoyTrip / 2, true);
  EXPECT_EQ(rig.take<Claim>().at(0).passed, talk.decoy_packets);
}

TEST_F(LateWatchTest, StaysPlainIfTheDecoyIsNearerThanTheRelay) {
  make_offer(rig, talk, 2 * Conversation::kDecoyTrip, true);
  expect_plain(Outcome::kWatchLate);
}

TEST_F(LateWatchTest, AWatchThatWasInTimeIsNotJudgedSo) {
  make_offer(rig, talk, 2 * Conversation::kDecoyTrip, false);
  EXPECT_EQ(rig.take<Claim>().size(), 1);
}

TEST(LateWatch, ChangesNoPacketOfTheRelaysAndNoneOfTheirTimes) {
  const auto emitted = [](bool is_late) {
    Rig rig;
    Conversation talk(rig);
    talk.acknowledges_hello = true;
    make_offer(rig, talk, 2ms, is_late);
    talk.answer_claim(Status::kOk);
    rig.wait(1s);
    std::vector<std::pair<Instant, Bytes>> packets;
    for (const Rig::Sent& sent : rig.take(Kind::kEmit)) {
      packets.emplace_back(sent.header.time, sent.body);
    }
    return packets;
  };
  const auto in_time = emitted(false);
  ASSERT_GT(in_time.size(), 1);
  EXPECT_EQ(emitted(true), in_time);
}

}  // namespace
}  // namespace refract::relay
