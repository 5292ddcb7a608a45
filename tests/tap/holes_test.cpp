// What a gate tells a relay about the path from a decoy.

#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

enum class Fate : uint8_t { kInOrder, kLost, kHeld, kLostNearTheClient, kLostBeforeAPause };

class Holes : public Path {
 protected:
  // An ordinary flow's burst of three segments, of which the second meets this fate.
  void burst(Fate fate, Duration hold = 1ms) {
    const auto send = [&](int index, Duration after) {
      path->wait(after);
      EXPECT_TRUE(passes(Side::kDecoy, ordinary_.down(sent_ + 100 * index, 100)));
    };
    send(0, 50ms);
    if (fate == Fate::kInOrder || fate == Fate::kLostNearTheClient) {
      send(1, 10us);
    }
    send(2, fate == Fate::kLostBeforeAPause ? 5ms : 10us);
    if (fate != Fate::kInOrder) {
      send(1, fate == Fate::kHeld ? hold - 5us : 60ms);
    }
    sent_ += 300;
  }

  Roughness told_for(const Connection& tagged) {
    flow = tagged;
    from_client(flow.syn());
    from_decoy(flow.syn_ack());
    return ask<WatchReply>(relay, Watch{flow.id}).roughness;
  }

  Connection ordinary_{{{endpoint("198.18.1.2:50000"), flow.id.key.decoy}, 7}};
  int64_t sent_ = 0;
};

// The kernel keeps no such exact times. `./run bench probes` tries it.
INSTANTIATE_TEST_SUITE_P(Native, Holes, testing::Values("native"));

// Anybody may visit a decoy with a small MSS, so a relay must get no segment size from that.
TEST_P(Holes, AVisitorsSmallSegmentsChangeNothingInAGatesAnswer) {
  for (const uint8_t flags : std::array<uint8_t, 3>{tcp::kAck, tcp::kAck, tcp::kAck | tcp::kPsh}) {
    EXPECT_TRUE(passes(Side::kDecoy, ordinary_.packet(Side::kDecoy, flags, sent_, 0, Bytes(524))));
    sent_ += 524;
  }
  const Roughness told = told_for(flow);
  EXPECT_EQ(told.loss + told.reordering + told.hold_us, 0);
  tell(relay, Kind::kWatch, 0, bytes_of(Watch{flow.id}));
  EXPECT_EQ(take(relay).header.number, 0);
}

TEST_P(Holes, InOrdinaryFlowsGiveTheRatesOfTheirDecoyAlone) {
  for (int i = 0; i < 5000; ++i) {
    burst(i % 250 == 1 ? Fate::kLost : i % 100 == 0 ? Fate::kHeld : Fate::kInOrder);
  }
  const Roughness told = told_for(flow);
  EXPECT_NEAR(1.0 * told.loss / Roughness::kWhole, 0.004, 0.0001);
  EXPECT_NEAR(1.0 * told.reordering / Roughness::kWhole, 0.01, 0.0002);
  EXPECT_NEAR(told.hold_us, 1000, 5);
  const Roughness elsewhere = told_for(Connection::ipv6());
  EXPECT_EQ(elsewhere.loss + elsewhere.reordering, 0);
}

TEST_P(Holes, TellHowManyLostSegmentsFollowAnother) {
  const auto lose = [&](int count) {
    for (const auto& [index, after] : {std::pair{0, 50ms}, {count + 1, 0ms}, {1, 60ms}}) {
      path->wait(after + 10us);
      EXPECT_TRUE(passes(Side::kDecoy, ordinary_.down(sent_ + 100 * index, 100)));
    }
    sent_ += 100 * (count + 2);
  };
  for (int i = 0; i < 300; ++i) {
    lose(1 + i % 3);
  }
  told_for(flow);
  EXPECT_NEAR(ask<WatchReply>(relay, Watch{flow.id}).bursts, WatchReply::kEveryLoss / 2.0, 1);
}

TEST_P(Holes, TellTheLastHoldAndNoMean) {
  burst(Fate::kHeld, 300us);
  burst(Fate::kHeld, 3ms);
  EXPECT_NEAR(told_for(flow).hold_us, 3000, 5);
}

TEST_P(Holes, AreNotMadeByWhatACensorDropsAndNotCountedAcrossAPause) {
  for (int i = 0; i < 100; ++i) {
    burst(i % 2 == 0 ? Fate::kLostNearTheClient : Fate::kLostBeforeAPause);
  }
  const Roughness told = told_for(flow);
  EXPECT_EQ(told.loss + told.reordering, 0);
}

}  // namespace
}  // namespace refract::tap::test
