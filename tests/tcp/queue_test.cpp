// A connection whose decoy lies behind queues that move.

#include <gtest/gtest.h>

#include "tcp/rig.hpp"

namespace refract::tcp::test {
namespace {

struct SetQueues : QueueSource {
  QueueLength after(Way way, QueueLength last, crypto::Random& /*random*/) const override {
    return {last.at + 20ms, way == Way::kUp ? up : back};
  }

  Duration up{};
  Duration back{};
};

struct Queued : testing::Test, Rig {
  struct Answer {
    Duration took;
    // By how much its timestamp is later than its cause.
    Duration stamped;

    bool operator==(const Answer&) const = default;
  };

  void start(Duration least_queue) {
    take_over({.least_queue = least_queue,
               .up = {queues, Way::kUp, {host.now}},
               .back = {queues, Way::kBack, {host.now}}});
    send(kHello, 0, kAnswer);
    wait(100ms);
  }

  // A segment behind a hole is acknowledged at once.
  Answer answer_behind(Duration up, Duration back) {
    queues->up = up;
    queues->back = back;
    wait(100ms);
    const Instant asked = host.now;
    send(kHello + 10, 10, kAnswer);
    wait(100ms);
    return {round<std::chrono::milliseconds>(host.sent.back().at - asked),
            1ms * (last_sent().timestamps->value - stamp(asked))};
  }

  std::shared_ptr<SetQueues> queues = std::make_shared<SetQueues>();
};

TEST_F(Queued, OnlyTheWayBackShowsAgainstTheTimestamps) {
  start(0ms);
  const Answer calm = answer_behind(0ms, 0ms);
  EXPECT_EQ(answer_behind(7ms, 0ms), Answer(7ms, calm.stamped + 7ms));
  EXPECT_EQ(answer_behind(0ms, 7ms), Answer(7ms, calm.stamped));
  EXPECT_EQ(answer_behind(3ms, 20ms), Answer(23ms, calm.stamped + 3ms));
}

TEST_F(Queued, NoAnswerIsSoonerThanTheLeastQueueHoweverTheQueuesMove) {
  start(12ms);
  for (int i = 0; i < 300; ++i) {
    queues->up = 1ms * random.below(10);
    queues->back = 1ms * random.below(15);
    wait(1us * random.below(30'000));
    const size_t before = host.sent.size();
    const Instant asked = host.now;
    send(kHello + 10, 10, kAnswer);
    wait(25ms);
    ASSERT_EQ(host.sent.size(), before + 1);
    ASSERT_GE(host.sent.back().at - asked, 12ms);
  }
}

TEST_F(Queued, ItSpeedsUpAsFarAsItsPathHasProvedShort) {
  start(12ms);
  EXPECT_EQ(answer_behind(0ms, 0ms).took, 12ms);
  connection->allow_round_trip(-20ms);
  EXPECT_EQ(answer_behind(0ms, 0ms).took, 12ms);
  connection->allow_round_trip(4ms);
  connection->allow_round_trip(Duration::max());
  EXPECT_EQ(answer_behind(0ms, 0ms).took, 4ms);
  EXPECT_EQ(answer_behind(3ms, 6ms).took, 9ms);
}

TEST_F(Queued, TheTakeoverTearsNoFlightApart) {
  queues->up = 9ms;
  Distance distance{.met_up = 1ms, .up = {queues, Way::kUp, {kStart}}};
  Follower followed = follower();
  host.now += 50ms;
  const Instant asked = host.now;
  followed.handle_segment(segment(true, kHello, 100, kAnswer, asked), asked);
  followed.add_jitter(distance, 1);
  EXPECT_EQ(followed.trace().from_client.back().at, asked + 9ms);
  EXPECT_EQ(distance.up.wait_at(asked + 1ms, random), 9ms);
  // The decoy has answered the hello, so that has waited as the handshake showed.
  EXPECT_EQ(followed.trace().from_client[1].at, kStart + 40ms + 1ms);
}

TEST_F(Queued, AllHasLeftWhenPromisedThoughTheQueueGrowsAfterTheEnd) {
  queues->back = 20ms;
  start(0ms);
  connection->write(1000, host.now);
  connection->abort(host.now + 1ms);
  wait(2ms);
  ASSERT_TRUE(!host.endings.empty() && connection->has_waiting_packets());
  const Instant promised = connection->all_left_by(host.now);
  queues->back = 300ms;
  wait(promised - host.now);
  EXPECT_FALSE(connection->has_waiting_packets());
  EXPECT_TRUE(last_sent().has(kRst));
}

TEST_F(Queued, ItsTimestampsCarryOnFromTheDecoys) {
  take_over({.delay = 10ms, .least_queue = 20ms, .met_back = 20ms});
  Rig steady;
  steady.take_over({.delay = 30ms});
  for (Rig* rig : {static_cast<Rig*>(this), &steady}) {
    rig->send(kHello, 0, kAnswer);
    rig->wait(100ms);
    rig->connection->write(1000, rig->host.now);
    rig->wait(50ms);
  }
  EXPECT_EQ(last_sent().timestamps->value, steady.last_sent().timestamps->value);
}

}  // namespace
}  // namespace refract::tcp::test
