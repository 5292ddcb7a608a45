#include "relay/timing/calibration.hpp"

#include <gtest/gtest.h>

#include <functional>

#include "known_bug.hpp"
#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

using enum tcp::Reaction::Kind;
using Draw = std::function<Duration()>;

class CalibrationTest : public testing::Test {
 protected:
  // Both sides' reactions cross a path with jitter.
  void run(tcp::Reaction::Kind kind, const Draw& real, const Draw& own, Duration span = 300s) {
    for (const Instant end = now_ + span; now_ < end; now_ += 2s) {
      for (int i = 0; i < 100; ++i) {
        calibration.add_real({kind, real() + even(-150us, 150us) + even(-150us, 150us)}, 0s);
        calibration.add_own({kind, own() + even(-150us, 150us) + even(-150us, 150us)}, 0s);
      }
      calibration.correct(now_);
    }
  }

  Duration even(Duration low, Duration high) {
    return low + Duration(random.below((high - low).count()));
  }

  [[nodiscard]] Duration played(Duration recorded, bool is_queued = false) const {
    cover::Visit visit;
    visit.steps.server.push_back({.after_peer = 1, .gap = recorded});
    return calibration.applied_to(visit, is_queued).steps.server.front().gap;
  }

  crypto::Random random{1};
  Calibration calibration;

 private:
  Instant now_;
};

TEST_F(CalibrationTest, AHandshakeShowsTheDecoysLoadAmongItsOwnKind) {
  const auto load = [&](Duration work, bool resumed, uint32_t acked_first = 517) {
    const Instant acked{1s};
    return calibration.load_in(
        {.from_decoy = {{{.ack = {acked_first}}, 0, acked}, {{.ack = {517}}, 1000, acked + work}}},
        resumed, 0);
  };
  for (int i = 0; i < 40; ++i) {
    load(even(800us, 1200us), false);
    load(even(200us, 400us), true);
  }
  EXPECT_EQ(load(600us, false), 0);
  EXPECT_GT(load(600us, true), UINT16_MAX * 9 / 10);
  // The rest of the hello may have met a queue.
  EXPECT_EQ(load(5ms, false, 100), std::nullopt);
}

TEST_F(CalibrationTest, FindsHowFarHandshakesMislead) {
  run(kRelease, [] { return -40us; }, [&] { return calibration.offset(); });
  EXPECT_NEAR(calibration.offset() / 1.0us, -40, 8);
}

TEST_F(CalibrationTest, ForgedVisitsMoveTheDistanceOnlySoFar) {
  run(kRelease, [] { return -500us; }, [&] { return calibration.offset(); });
  EXPECT_EQ(calibration.offset(), -150us);
}

TEST_F(CalibrationTest, FollowsADecoyThatGrowsSlowerAndQuickerAgain) {
  const Draw recorded = [&] { return even(2ms, 4ms); };
  const Draw own = [&] { return played(recorded()); };
  run(kAnswer, [&] { return recorded() + even(2ms, 10ms); }, own);
  EXPECT_NEAR(played(3ms) / 1.0ms, 9, 1);
  run(kAnswer, recorded, own, 15min);
  EXPECT_NEAR(played(3ms) / 1.0ms, 3, 0.2);
}

TEST_F(CalibrationTest, BehindAQueueAnswersFollowTheGapsBetweenWrites) {
  const Draw recorded = [&] { return even(300us, 900us); };
  run(kSequel, [&] { return 2 * recorded(); }, [&] { return played(recorded(), true); });
  EXPECT_NEAR(played(600us, true) / 1.0us, 1200, 150);
  EXPECT_EQ(played(600us), 600us);
}

TEST_F(CalibrationTest, FollowsItWithinOneReport) {
  run(kAnswer, [] { return 9ms; }, [&] { return played(3ms); }, 2s);
  KNOWN_BUG(1406, { EXPECT_NEAR(played(3ms) / 1.0ms, 9, 1); });
}

TEST_F(CalibrationTest, MoreSlowRequestsAmongRealVisitorsLeaveQuickAnswersAlone) {
  const auto mix = [&](double slow) {
    return random.unit() < slow ? even(20ms, 80ms) : even(100us, 400us);
  };
  run(kAnswer, [&] { return mix(0.6); }, [&] { return played(mix(0.3)); });
  EXPECT_NEAR(played(250us) / 1.0us, 250, 30);
}

TEST_F(CalibrationTest, FollowsTheShareOfLateTimers) {
  const auto timer = [&](double late) {
    return even(40ms, 44ms) + (random.unit() < late ? 4ms : 0ms);
  };
  const auto own_share = [&] {
    return calibration.applied_to(tcp::Habits{.late_timers = 115}).late_timers / 256.0;
  };
  run(kBareAck, [&] { return timer(0.15); }, [&] { return timer(own_share()); });
  EXPECT_NEAR(own_share(), 0.15, 0.08);
}

TEST(Calibration, NothingMovesWithoutRealReactions) {
  Calibration calibration;
  for (int i = 0; i < 10'000; ++i) {
    calibration.add_own({i % 2 == 0 ? kBareAck : kRelease, 200us}, 0s);
    calibration.correct(Instant(i * 10ms));
  }
  EXPECT_EQ(calibration.offset(), 0ns);
  EXPECT_EQ(calibration.applied_to(tcp::Habits{}), tcp::Habits{});
}

TEST(Calibration, NoOffsetMakesAnAnswerSoonerThanItsRouteAllows) {
  Distances distances;
  for (int i = 0; i < 100; ++i) {
    distances.add({}, 10ms);
  }
  EXPECT_EQ(distances.of({}, 10ms, 0us, 0us, -5ms)->delay, 9800us);
}

// From a shard's first flow to its first emitted bytes after the request.
Duration time_to_answer(Rig& rig, uint32_t number) {
  Conversation flow(rig, number);
  flow.offer_in_time();
  const Instant asked = rig.now;
  flow.answer_claim(backplane::Status::kOk);
  flow.acknowledge(backplane::Kind::kOwnReply, 1);
  const size_t opening =
      flow.heard().size() +
      Conversation::visit.offset(cover::Side::kServer, Conversation::visit.preamble);
  while (flow.heard().size() <= opening && rig.now < asked + 100ms) {
    rig.wait(100us);
    flow.hear(rig);
  }
  const Duration taken = rig.now - asked;
  flow.from_client({}, tcp::kRst, backplane::Kind::kDiverted);
  return taken;
}

TEST(Calibration, AShardAnswersLaterOnceTapsSayThatTheDecoyDoes) {
  Rig rig;
  const Duration before = time_to_answer(rig, 0);
  const backplane::Reactions head{Conversation(rig).flow.key.decoy, {4, 0, 0, 200}};
  Writer report;
  report.bytes(backplane::bytes_of(head));
  for (int i = 0; i < 204; ++i) {
    report.u32((i < 4 ? Conversation::kDecoyTrip : before + 1ms) / 1us);
  }
  Duration after{};
  for (uint32_t number = 1; number < 400; ++number) {
    rig.send(Conversation::kUpTap, backplane::Kind::kReactions, report.view());
    after = time_to_answer(rig, number);
    rig.wait(200ms);
  }
  EXPECT_GT(after, before + 400us);
  EXPECT_LT(after, before + 1500us);
}

}  // namespace
}  // namespace refract::relay
