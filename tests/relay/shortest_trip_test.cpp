#include "relay/timing/shortest_trip.hpp"

#include <gtest/gtest.h>

namespace refract::relay {
namespace {

// A connection on a path of 10 ms, half each way, with a flight of the client's every 100 ms.
struct Exchanges {
  static constexpr uint8_t kScale = 7;

  // The decoy's answer to the next flight, after those waits. The first is the SYN-ACK.
  tcp::Sighting exchange(Duration up, Duration back) {
    const bool is_first = trace.from_client.empty();
    now += 100ms;
    const tcp::Sighting asked{{.seq = is_first ? tcp::Seq{} : trace.from_client.back().end(),
                               .flags = is_first ? tcp::kSyn : tcp::kAck,
                               .timestamps = {{stamp_at(now) - 77, 0}}},
                              is_first ? 0U : 100U,
                              now};
    trace.from_client.push_back(asked);
    trace.from_client.front().header.window_scale = kScale;
    const Instant left = now + 5ms + up;
    return {{.ack = asked.end(),
             .flags = static_cast<uint8_t>(tcp::kAck | (is_first ? tcp::kSyn : 0)),
             .timestamps = {{stamp_at(left), asked.header.timestamps->value}}},
            0,
            left + 5ms + back};
  }
  void pass(Duration up, Duration back) { trace.from_decoy.push_back(exchange(up, back)); }

  static uint32_t stamp_at(Instant time) { return time.time_since_epoch() / 1ms; }

  Instant now{100s};
  tcp::Trace trace;
};

struct ShortestTripTest : testing::Test, Exchanges {};

TEST_F(ShortestTripTest, TheQuickestWaysUpAndBackMayBeOfDifferentTrips) {
  pass(0ms, 9ms);
  pass(7ms, 0ms);
  EXPECT_EQ(ShortestTrip(trace).value(), 11ms);
}

TEST_F(ShortestTripTest, TheSilencedAnswerCounts) {
  pass(6ms, 6ms);
  pass(4ms, 4ms);
  const tcp::Sighting silenced = exchange(0ms, 0ms);
  ShortestTrip shortest(trace);
  EXPECT_EQ(shortest.value(), 18ms);
  shortest.add(silenced.header, silenced.at);
  EXPECT_EQ(shortest.value(), 10ms);
}

TEST_F(ShortestTripTest, AnAnswerToACopyThatWeMissedShowsNoTrip) {
  pass(0ms, 0ms);
  const tcp::Sighting late = exchange(300ms, 0ms);
  tcp::Sighting& repeat = trace.from_client.back();
  repeat.at += 305ms;
  repeat.header.timestamps->value += 305;
  trace.from_decoy.push_back(late);
  EXPECT_EQ(ShortestTrip(trace).value(), 10ms);
}

TEST(ShortestTrip, IsNeverBelowThePathWhateverTheQueuesAndTheDecoysClock) {
  crypto::Random random(1);
  const auto wait = [&] { return 1us * random.below(2) * random.below(8000); };
  for (int i = 0; i < 2000; ++i) {
    Exchanges flow{.now = Instant(1us * random.below(uint64_t{1} << 43))};
    for (int flight = 0; flight < 3; ++flight) {
      flow.now += 1us * random.below(1000);
      flow.pass(wait(), wait());
    }
    // A SYN cookie puts options into the low bits of its timestamp, and never dates it ahead.
    if (uint32_t& stamp = flow.trace.from_decoy.front().header.timestamps->value; i % 2 == 0) {
      stamp -= (stamp - (0x10 | Exchanges::kScale)) % 64;
    }
    ASSERT_GE(ShortestTrip(flow.trace).value(), 10ms) << i;
  }
}

}  // namespace
}  // namespace refract::relay
