// A connection whose decoy lies behind a queue that moves.

#include <gtest/gtest.h>

#include "tcp/rig.hpp"

namespace refract::tcp::test {
namespace {

struct Queued : testing::Test, Rig {
  Queued() {
    take_over({.delay = 10ms, .queue = 20ms, .latest_trip = latest});
    send(kHello, 0, kAnswer);
    wait(100ms);
  }

  std::shared_ptr<Duration> latest = std::make_shared<Duration>(30ms);
};

TEST_F(Queued, AllHasLeftWhenPromisedThoughTheQueueGrowsAfterTheEnd) {
  connection->write(1000, host.now);
  connection->abort(host.now + 1ms);
  wait(12ms);
  ASSERT_TRUE(!host.endings.empty() && connection->has_waiting_packets());
  const Instant promised = connection->all_left_by(host.now);
  *latest = 300ms;
  wait(promised - host.now);
  EXPECT_FALSE(connection->has_waiting_packets());
  EXPECT_TRUE(last_sent().has(kRst));
}

TEST_F(Queued, ItsTimestampsCarryOnFromTheDecoys) {
  Rig steady;
  steady.take_over({.delay = 30ms});
  steady.send(kHello, 0, kAnswer);
  steady.wait(100ms);
  for (Rig* rig : {static_cast<Rig*>(this), &steady}) {
    rig->connection->write(1000, rig->host.now);
    rig->wait(50ms);
  }
  EXPECT_EQ(last_sent().timestamps->value, steady.last_sent().timestamps->value);
}

}  // namespace
}  // namespace refract::tcp::test
