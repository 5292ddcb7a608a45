#include "relay/timing/departures.hpp"

#include <gtest/gtest.h>

#include "relay/station.hpp"

namespace refract::relay {
namespace {

struct DeparturesTest : testing::Test, backplane::Sink {
  MutableBytes datagram(const Endpoint& /*to*/, size_t size) override {
    return sent = Bytes(size), sent;
  }

  Duration lead_after(Duration delay) {
    for (int i = 0; i < 100; ++i, now += 100ms) {
      departures.sample(gate, now, now);
      const backplane::Pong pong{.echo = now};
      departures.handle_pong(gate, {{.time = now + delay}, backplane::bytes_of(pong)});
    }
    return departures.to_gate(gate);
  }

  Bytes sent;
  Port port{{}, key_of, *this};
  Tap gate{.round_trip = 600us};
  Departures departures{port};
  Instant now{1h};
};

TEST_F(DeparturesTest, MakeUpForAWakeUpButNotForAStall) {
  EXPECT_EQ(lead_after(400us), 400us);
  EXPECT_LT(lead_after(18ms), 600us);
}

TEST_F(DeparturesTest, ForgetASlowBackplaneAsSoonAsItsPingsAreQuick) {
  gate.round_trip = 8ms;
  EXPECT_EQ(lead_after(4ms), 4ms);
  gate.round_trip = 600us;
  EXPECT_LT(departures.to_gate(gate), 600us);
}

TEST_F(DeparturesTest, TakeNoLeadFromAGateThatHasBeenLateFromTheStart) {
  gate.round_trip = 250ms;
  EXPECT_EQ(lead_after(125ms), 0ns);
}

TEST_F(DeparturesTest, MakeUpForNoQueueThoughItStandsForMinutes) {
  lead_after(400us);
  gate.round_trip = 40ms;
  for (const Instant end = now + 4min; now < end;) {
    ASSERT_LT(lead_after(20ms), 600us) << "a flow keeps its lead when the queue has gone";
  }
  for (const Instant end = now + 7min; now < end;) {
    lead_after(20ms);
  }
  EXPECT_EQ(departures.to_gate(gate), 20ms) << "the way has become longer";
}

}  // namespace
}  // namespace refract::relay
