#include "relay/departures.hpp"

#include <gtest/gtest.h>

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
  Port port{{}, *this};
  Port::Tap gate{.round_trip = 600us};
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

}  // namespace
}  // namespace refract::relay
