#include "relay/timing/queues.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "known_bug.hpp"

namespace refract::relay {
namespace {

using backplane::QueueReading;

// In milliseconds. The first changes quickly, and the second rises for 2 s and drains at once.
double waves(Instant time) {
  const double seconds = time.time_since_epoch() / 1.0s;
  return std::max(4 + 5 * std::sin(17 * seconds) + 4 * std::sin(7.1 * seconds), 0.0);
}
double sawtooth(Instant time) {
  const double part = time.time_since_epoch() % 2200ms / 2200.0ms;
  return 12 * std::min(part / 0.9, (1 - part) / 0.1);
}

// A route of 10 ms, whose gate reads the queue on the way back.
struct QueuesTest : testing::TestWithParam<double (*)(Instant)> {
  struct Course {
    double mean = 0;
    // The mean change in 50 ms.
    double speed = 0;
    // The mean distance from the real queue.
    double error = 0;
  };

  [[nodiscard]] Duration queue_at(Instant time) const {
    return duration_cast<Duration>(1ms * shape(time));
  }

  void wait(Duration span) {
    for (const Instant end = now + span; now < end;) {
      now += 1ms;
      if (is_measured && now.time_since_epoch() % QueueReading::kStep == 0ms) {
        const QueueReading reading{
            .up = 0, .back = static_cast<uint16_t>(queue_at(now) / QueueReading::kUnit)};
        queues.handle_report({{.from = {1}}, backplane::bytes_of(reading)}, now);
      }
    }
  }

  // A flow's handshake on a path of that length, which crosses the measured queue if `shares`.
  FirstTrips shake_hands(Duration path, bool shares = true) {
    const auto trip = [&] { return path + queue_at(shares ? now : now + 12345ms); };
    FirstTrips trips{.syn = trip(), .is_pair = true, .is_hello_prompt = true};
    wait(90ms);
    trips.hello = trip();
    trips.hello_answered = now;
    wait(90ms);
    return trips;
  }

  tcp::Distance play(const FirstTrips& trips) {
    distances.add(route, trips);
    return queues.play(
        route, trips, trips.fit(distances.of(route, trips.quicker(), 0us).value()).value(), random);
  }

  void learn() {
    for (int i = 0; i < 100; ++i) {
      play(shake_hands(10ms));
    }
  }

  // Of half a minute.
  template <typename Queue>
  Course follow(Queue queue) {
    constexpr int kSteps = 600;
    Course course;
    double last = queue(now) / 1.0ms;
    for (int i = 0; i < kSteps; ++i) {
      wait(50ms);
      const double length = queue(now) / 1.0ms;
      course.mean += length / kSteps;
      course.speed += std::abs(length - std::exchange(last, length)) / kSteps;
      course.error += std::abs(length - shape(now)) / kSteps;
    }
    return course;
  }
  Course follow_played(tcp::PlayedQueue queue) {
    return follow([&](Instant time) { return queue.wait_at(time, random); });
  }

  double (*shape)(Instant) = GetParam();
  bool is_measured = true;
  Instant now{100s};
  crypto::Random random{1};
  const Route route{.up_tap = 1, .gate = 1};
  Distances distances;
  Queues queues;
};

INSTANTIATE_TEST_SUITE_P(Shapes, QueuesTest, testing::Values(waves, sawtooth));

TEST_P(QueuesTest, AFlowFollowsTheQueueThatTheGateReads) {
  learn();
  const tcp::Distance played = play(shake_hands(10ms));
  EXPECT_LT(follow_played(played.back).error, 1.5);
  EXPECT_EQ(follow_played(played.up).mean, 0);
}

TEST_P(QueuesTest, WithoutReadingsItGoesOnAsTheQueueUsedTo) {
  learn();
  const Course real = follow([&](Instant time) { return queue_at(time); });
  is_measured = false;
  const Course played = follow_played(play(shake_hands(10ms)).back);
  EXPECT_NEAR(played.mean / real.mean, 1, 0.35);
  EXPECT_NEAR(played.speed / real.speed, 1, 0.35);
}

TEST_P(QueuesTest, ItEndsOnceTheGateReadsNone) {
  learn();
  const tcp::Distance played = play(shake_hands(10ms));
  shape = [](Instant) { return 0.0; };
  wait(2s);
  is_measured = false;
  EXPECT_EQ(follow_played(played.back).mean, 0);
}

TEST_P(QueuesTest, ReadingsAloneSlowNoRouteWhoseHandshakesAreSteady) {
  tcp::Distance played;
  for (int i = 0; i < 20; ++i) {
    wait(200ms);
    played = play({.syn = 10ms,
                   .hello = 10ms,
                   .is_pair = true,
                   .is_hello_prompt = true,
                   .hello_answered = now});
  }
  EXPECT_EQ(follow_played(played.back).mean, 0);
}

TEST_P(QueuesTest, AFlowSpeedsUpOnceTheQueueThatItsHandshakeMetHasDrained) {
  learn();
  Duration longest{};
  for (int i = 0; i < 20; ++i) {
    longest = std::max(longest, play(shake_hands(10ms)).round_trip());
  }
  KNOWN_BUG(3420, { EXPECT_LT(longest, 11ms); });
}

TEST_P(QueuesTest, OneFlowsFalseTripsLetNoOtherFallBelowTheRoute) {
  learn();
  play({.syn = 7ms, .hello = 7ms, .is_pair = true, .is_hello_prompt = true, .hello_answered = now});
  for (int i = 0; i < 20; ++i) {
    tcp::Distance played = play(shake_hands(10ms));
    played.allow(7ms);
    EXPECT_GT(played.round_trip(), 9500us);
  }
}

TEST_P(QueuesTest, NoFlowOnARareLongerPathIsAnsweredSoonerThanThatAllows) {
  for (const Duration path : {13ms, 16ms, 30ms}) {
    for (int i = 0; i < 30; ++i) {
      learn();
      ASSERT_GT(play(shake_hands(path)).round_trip(), path - 1ms);
    }
  }
}

TEST_P(QueuesTest, NorIsOneWhosePathHasAQueueOfItsOwn) {
  for (const Duration path : {13ms, 16ms, 30ms}) {
    for (int i = 0; i < 100; ++i) {
      learn();
      ASSERT_GT(play(shake_hands(path, false)).round_trip(), path - 1ms) << i;
    }
  }
}

}  // namespace
}  // namespace refract::relay
