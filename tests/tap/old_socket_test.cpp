// A decoy that has missed its resets, and speaks after the flow's entry has expired.

#include "known_bug.hpp"
#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

constexpr uint32_t kSynTime = 0xffff'ff00;  // so that it wraps

class OldSocket : public Path {
 protected:
  // At a tap that never sees a packet of the flow.
  void take_and_close(uint32_t syn_timestamp = kSynTime) {
    ASSERT_EQ(ask<WatchReply>(relay, Watch{.flow = flow.id, .syn_timestamp = syn_timestamp}).status,
              Status::kOk);
    ask(relay, Own{.flow = flow.id, .gate = 2, .next_seq = Connection::kDecoyIsn + 1001});
    ask(relay, Release{flow.id, 1});
  }

  // The decoy's, when the last that it heard of the client was so long after the SYN.
  Bytes echoing(Duration since_syn, uint8_t flags = tcp::kAck) {
    const Bytes model = flow.packet(Side::kDecoy, flags, 1000, 600);
    tcp::Segment segment = tcp::parse_segment(model).value();
    segment.timestamps = {7, kSynTime + static_cast<uint32_t>(since_syn / 1ms)};
    return to_packet(segment);
  }

  bool draws_reset(const Bytes& packet) {
    const Effects effects = from_decoy(packet);
    return effects.to_client.empty() && effects.to_decoy.size() == 1;
  }

  // Offers the table more flows than it holds, and says how many watches it stored.
  size_t watch_many() {
    size_t stored = 0;
    for (int i = 0; i < 500; ++i) {
      ++crowd.key.client.port;
      stored += ask<WatchReply>(relay, Watch{crowd}).status == Status::kOk ? 1 : 0;
    }
    return stored;
  }

  FlowId crowd{{endpoint("198.18.1.2:1000"), flow.id.key.decoy}, 1};
};

INSTANTIATE_TEST_SUITE_P(Both, OldSocket, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(OldSocket, ADecoyThatMissedItsResetIsNotHeardHoweverLateItSpeaks) {
  for (const Connection& each : {Connection(), Connection::ipv6()}) {
    flow = each;
    take_and_close();
    for (const Duration pause : {20s, 600s, 7200s}) {
      age(pause);
      EXPECT_TRUE(draws_reset(echoing(300ms, tcp::kFin | tcp::kAck)));
    }
  }
}

TEST_P(OldSocket, NorIsOneWhoseFlowNobodyReleased) {
  ask<WatchReply>(relay, Watch{.flow = flow.id, .syn_timestamp = kSynTime});
  ask(relay, Own{flow.id, 1, 2});
  age(10min);
  EXPECT_TRUE(draws_reset(echoing(300ms)));
  EXPECT_TRUE(passes(Side::kClient, flow.packet(Side::kClient, tcp::kSyn, 50'000'000, 0)));
}

TEST_P(OldSocket, OneWithoutTimestampsIsNotHeardEither) {
  take_and_close(0);
  age(kLongLinger - 5s);
  EXPECT_TRUE(draws_reset(flow.down(1000, 100)));
  age(10min);
  KNOWN_BUG(32, { EXPECT_TRUE(draws_reset(flow.down(1000, 100))); });
}

TEST_P(OldSocket, ALaterConnectionPassesThoughItsHandshakeTookAnotherLink) {
  take_and_close();
  age(2 * kLinger);
  EXPECT_TRUE(passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kAck, 1000, 300'000'000)));
  EXPECT_TRUE(passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kAck, 300'000'000, 600)));
  EXPECT_TRUE(passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kRst, 1000, 0)));
  age(kSequenceWrap);
  EXPECT_TRUE(passes(Side::kDecoy, echoing(kSequenceWrap))) << "with both of the old numbers";
  EXPECT_TRUE(passes(Side::kClient, flow.up(600, Bytes(10))));
}

TEST_P(OldSocket, AFlowThatStayedPlainIsNeverSilenced) {
  ask<WatchReply>(relay, Watch{.flow = flow.id, .syn_timestamp = kSynTime});
  ask(relay, Release{flow.id});
  age(2 * kLinger);
  EXPECT_TRUE(passes(Side::kDecoy, echoing(300ms)));
}

TEST_P(OldSocket, NoWatchTakesItsPlaceWhileTheDecoyMayBeTrying) {
  take_and_close();
  age(kLongLinger - 1min);
  EXPECT_EQ(watch_many(), shared().home_buckets * Bucket::kWays - 1);
  EXPECT_TRUE(draws_reset(echoing(300ms)));
}

TEST_P(OldSocket, AfterThatTheOldestPlaceGoesFirst) {
  const auto close_crowd = [&](int flows) {
    for (; flows > 0; --flows) {
      ++crowd.key.client.port;
      if (ask<WatchReply>(relay, Watch{crowd}).status == Status::kOk) {
        ask(relay, Release{crowd, 1});
      }
    }
    age(10min);
  };
  close_crowd(500);
  take_and_close();
  age(10min);
  close_crowd(Bucket::kWays - 1);
  EXPECT_TRUE(draws_reset(echoing(300ms)));
  age(10min);
  EXPECT_EQ(watch_many(), shared().home_buckets * Bucket::kWays);
}

}  // namespace
}  // namespace refract::tap::test
