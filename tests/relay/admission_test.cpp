#include "relay/handoff/admission.hpp"

#include <gtest/gtest.h>

#include "relay/host.hpp"
#include "relay/rig.hpp"
#include "wire/backplane/load.hpp"

namespace refract::relay {
namespace {

struct AdmissionTest : testing::Test {
  AdmissionTest() {
    settings->catalogue().add_decoy(small_fleet().decoys[0], Rig::stored_profile());
  }

  // Why it refuses a new user, a large seat's flow, and any flow.
  using Refusals = std::array<std::optional<Outcome>, 3>;
  Refusals refusals() {
    return {admission.check_tunnel(*settings), admission.check_large_seat(*settings),
            admission.check_flow(*settings, {address("198.18.4.1"), 443})};
  }

  // `fill` takes the shard to a share of its limit.
  void expect_refusals_in_order(Outcome why, const std::function<void(double)>& fill) {
    fill(0.45);
    EXPECT_EQ(refusals(), Refusals{});
    EXPECT_EQ(admission.pressure(*settings), 0);
    fill(0.79);
    EXPECT_LT(backplane::Load::unpack(admission.rank(*settings)).step, backplane::Load::kCrowded);
    fill(0.81);
    EXPECT_EQ(backplane::Load::unpack(admission.rank(*settings)).step, backplane::Load::kCrowded);
    fill(0.89);
    EXPECT_EQ(refusals(), Refusals{});
    EXPECT_LT(admission.pressure(*settings), 1);
    fill(0.91);
    EXPECT_EQ(refusals(), (Refusals{why}));
    EXPECT_GT(admission.pressure(*settings), 1);
    stats.rationing = 1;
    EXPECT_EQ(refusals(), Refusals{}) << "a new user gets a small seat";
    stats.rationing = 0;
    fill(0.94);
    EXPECT_EQ(refusals(), (Refusals{why}));
    for (const double share : {0.96, 0.99}) {
      fill(share);
      EXPECT_EQ(refusals(), (Refusals{why, why}));
    }
    fill(1);
    EXPECT_EQ(refusals(), (Refusals{why, why, why}));
  }

  std::shared_ptr<Settings> settings = settings_of(small_fleet());
  Stats stats;
  crypto::Random random{1};
  Admission admission{stats, random};
  Host host{admission.lag()};
  Instant now{100s};
};

TEST_F(AdmissionTest, ShortOfTimeItRefusesNewUsersThenHeavyOnesThenAll) {
  expect_refusals_in_order(Outcome::kOverloaded, [&](double share) {
    admission.set_busy(std::cbrt(share));
    // Just under and over 4, 6 and 7 ms.
    const std::map<double, Duration> lags{{0.81, 0us},    {0.89, 3900us}, {0.91, 4100us},
                                          {0.94, 5900us}, {0.96, 6100us}, {0.99, 6900us},
                                          {1, 7100us}};
    host.run(5s, lags.lower_bound(share)->second);
  });
}

// Bug 5403.
TEST_F(AdmissionTest, EntriesOfEndedFlowsRaiseThePressureBeforeTheyRefuseFlows) {
  stats.flows = 2;
  while (!refusals().back()) {
    ++stats.entries;
  }
  EXPECT_EQ(admission.load(*settings), 1);
  EXPECT_TRUE(admission.lacks_room(*settings));
  expect_refusals_in_order(Outcome::kFlowLimit, [&, most = stats.entries](double share) {
    stats.entries = static_cast<size_t>(share * static_cast<double>(most));
  });
}

TEST_F(AdmissionTest, FormerUsersAreGreetedInAShortageButTakeLittleFromLightOnes) {
  stats.flows = 160;
  admission.set_busy(0.9);
  admission.surplus_tunnels() = 1000;
  EXPECT_EQ(admission.check_surplus(*settings), std::nullopt);
  host.run(5s, 5ms);
  EXPECT_EQ(admission.check_surplus(*settings), Outcome::kOverloaded);
  admission.surplus_tunnels() = 10;
  EXPECT_EQ(admission.check_surplus(*settings), std::nullopt);
  EXPECT_EQ(admission.check_shortage(*settings), Outcome::kOverloaded);
}

TEST_F(AdmissionTest, SilentTunnelsHoldNoPlaceButAreBounded) {
  const size_t places = settings->share(settings->self().max_tunnels);
  stats.tunnels = admission.placeless_tunnels() = 3 * places - 1;
  EXPECT_EQ(admission.check_tunnel(*settings), std::nullopt);
  admission.placeless_tunnels() = ++stats.tunnels;
  EXPECT_EQ(admission.check_tunnel(*settings), Outcome::kTunnelLimit);
}

// Bug 5601.
TEST_F(AdmissionTest, StallsAreNoPressureWhileTheShardCatchesUp) {
  for (const Duration stall : {10ms, 40ms, 200ms}) {
    host.stall_often(stall, stall * 10 / 3, 0.25);
    EXPECT_LT(admission.pressure(*settings), 0.4) << stall / 1ms;
    EXPECT_EQ(refusals(), Refusals{}) << stall / 1ms;
    EXPECT_TRUE(admission.has_room_for_orphan(*settings));
  }
}

TEST_F(AdmissionTest, AStalledShardWithTooMuchToDoRationsBeforeItRefusesEveryFlow) {
  host.stall_often(40ms, 133ms, 0.55);
  EXPECT_GT(admission.pressure(*settings), 1);
  EXPECT_EQ(refusals(), Refusals{Outcome::kOverloaded});
  host.stall_often(40ms, 133ms, 0.75);
  EXPECT_GT(admission.pressure(*settings), 2);
}

TEST_F(AdmissionTest, NobodyIsRefusedAfterOneLongStall) {
  host.run(1s);
  host.stall(5s);
  EXPECT_EQ(refusals(), Refusals{});
  EXPECT_FALSE(admission.is_worth_leaving());
}

TEST_F(AdmissionTest, AShardThatIsStoppedHalfOfTheTimeLeavesUsersAndOrphansToOthers) {
  host.stall_often(50ms, 100ms);
  EXPECT_LT(admission.pressure(*settings), 0.1);
  EXPECT_TRUE(admission.is_worth_leaving());
  EXPECT_EQ(backplane::Load::unpack(admission.rank(*settings)).step, backplane::Load::kCrowded);
  EXPECT_FALSE(admission.has_room_for_orphan(*settings));
  EXPECT_TRUE(admission.has_room_for_orphan(*settings, true)) << "all others may stall too";
  EXPECT_EQ(refusals(), Refusals{}) << "there may be no other";
}

// A censor could measure its packets' lateness.
TEST_F(AdmissionTest, AShardThatIsStoppedNearlyAllTheTimeRefusesEveryFlow) {
  host.stall_often(80ms, 100ms);
  const Outcome why = Outcome::kOverloaded;
  EXPECT_EQ(refusals(), (Refusals{why, why, why}));
  EXPECT_FALSE(admission.is_accepting(*settings));
  host.run(1s);
  EXPECT_EQ(refusals(), Refusals{});
}

TEST_F(AdmissionTest, ShortOfFlowsLikewise) {
  expect_refusals_in_order(Outcome::kFlowLimit, [&](double share) {
    stats.flows = static_cast<size_t>(share * settings->self().max_flows);
  });
}

TEST_F(AdmissionTest, ShortOfMemoryLikewise) {
  expect_refusals_in_order(Outcome::kMemoryLimit, [&](double share) {
    stats.in_flight = static_cast<size_t>(share * settings->self().max_megabytes * (1 << 20));
  });
}

// Bug 1471.
TEST_F(AdmissionTest, AndOnAMachineWithLessMemoryThanItsSettingsAllow) {
  constexpr size_t kRoom = 600 << 20;
  settings->fit_into(kRoom);
  expect_refusals_in_order(Outcome::kMemoryLimit, [&](double share) {
    stats.in_flight = static_cast<size_t>(share * kRoom);
  });
}

TEST_F(AdmissionTest, AShardThatRationsStillRefusesNewUsersOnceItIsFarBehind) {
  stats.rationing = 1;
  host.run(5s, 5900us);
  EXPECT_EQ(admission.check_tunnel(*settings), std::nullopt);
  host.run(5s, 6100us);
  EXPECT_EQ(admission.check_tunnel(*settings), Outcome::kOverloaded);
}

TEST_F(AdmissionTest, AShardThatIsFullOfChatsRefusesOnlyNewUsers) {
  admission.set_full_of_chats(true);
  EXPECT_EQ(refusals(), Refusals{Outcome::kOverloaded});
}

// Or taps would spread new users over idle shards, whose pings would fill it further.
TEST_F(AdmissionTest, AFullBackplaneIsPressureButNoLoadOfTheShard) {
  admission.set_queue(30ms);
  EXPECT_GT(admission.pressure(*settings), 1);
  EXPECT_EQ(admission.rank(*settings), 0);
  EXPECT_EQ(refusals(), Refusals{});
  admission.set_full_of_chats(true);
  EXPECT_EQ(refusals(), Refusals{Outcome::kOverloaded});
  EXPECT_TRUE(admission.is_accepting(*settings));
}

TEST_F(AdmissionTest, AShardThatIsBusyWithHalfOfWhatFillsItHasRoomForOthersUsers) {
  admission.set_busy(0.85);
  EXPECT_LT(backplane::Load::unpack(admission.rank(*settings)).step, backplane::Load::kCrowded - 1);
}

TEST_F(AdmissionTest, AStalledShardGreetsADeadRelaysUsersAndAnOverworkedOneDoesNot) {
  const Endpoint decoy{address("198.18.4.1"), 443};
  admission.surplus_tunnels() = 10;
  host.run(10s, 8ms);
  EXPECT_FALSE(admission.is_stalled());
  EXPECT_EQ(admission.check_flow(*settings, decoy, true), Outcome::kOverloaded);
  EXPECT_EQ(admission.check_surplus(*settings, true), Outcome::kOverloaded);
  host.stall_often(80ms, 100ms);
  EXPECT_TRUE(admission.is_stalled());
  EXPECT_EQ(admission.check_flow(*settings, decoy, true), std::nullopt);
  EXPECT_EQ(admission.check_surplus(*settings, true), std::nullopt);
}

TEST_F(AdmissionTest, DatagramsThatKeepWaitingArePressure) {
  for (int i = 0; i < 200; ++i) {
    host.run(10ms);
    admission.lag().review(i % 4 == 0 ? 40ms : 0ms);
  }
  EXPECT_EQ(admission.pressure(*settings), 0) << "the backplane stalls";
  Lag lag;
  for (Instant at = now; at < now + 2s; at += 15ms) {
    lag.look(0s, at);
    lag.review(6ms);
  }
  admission.lag() = lag;
  EXPECT_GT(admission.pressure(*settings), 1);
}

TEST_F(AdmissionTest, AShardThatRationsForItsOwnLatenessIsCrowdedThoughItSeemsIdle) {
  const auto step = [&] {
    admission.review(*settings, Instant(100s));
    return backplane::Load::unpack(admission.rank(*settings)).step;
  };
  stats.rationing = 1;
  admission.set_queue(30ms);
  EXPECT_EQ(step(), 0) << "other shards have the same backplane";
  host.run(10s, 2ms);
  EXPECT_EQ(step(), backplane::Load::kCrowded);
  stats.rationing = 0;
  EXPECT_EQ(step(), 0);
}

TEST_F(AdmissionTest, ALinesOwnFlowsLeaveRoomForTurnsButOnlyOneForEachTunnel) {
  const size_t most = settings->self().max_flows;
  stats.flows = most;
  stats.tunnels = most / 2;
  ASSERT_GT(admission.pressure(*settings), 1);
  stats.in_line = most / 2;
  EXPECT_EQ(admission.pressure(*settings), 0);
  stats.flows = most + stats.tunnels;
  EXPECT_EQ(refusals().back(), Outcome::kFlowLimit);
}

TEST_F(AdmissionTest, StreamsThatFillTheirBuffersLeaveRoomForOtherUsers) {
  while (admission.has_room_for_stream(*settings, 100)) {
    ++stats.streams;
  }
  stats.buffered = stats.streams * (32 << 10);
  EXPECT_TRUE(admission.has_room_for_stream(*settings, 1));
}

// Only flows can empty buffers and end streams.
TEST_F(AdmissionTest, FullBuffersDoNotShutOutEveryFlow) {
  stats.buffered = size_t{settings->self().max_megabytes} << 21;
  EXPECT_EQ(refusals(), (Refusals{Outcome::kMemoryLimit, Outcome::kMemoryLimit}));
}

TEST_F(AdmissionTest, EveryShardTellsOfTheFlowsThatAskedItsRelayForWhatItLacks) {
  const Stats idle;
  Admission other_shard{idle, random};
  const auto misses = [&] {
    admission.review(*settings, now);
    other_shard.review(*settings, now);
    return backplane::Load::unpack(other_shard.rank(*settings)).misses;
  };
  EXPECT_EQ(misses(), 0);
  for (int i = 0; i < 3; ++i) {
    stats.count(Outcome::kUnknownKey);
    stats.count(Outcome::kUnknownProfile);
    EXPECT_EQ(admission.check_flow(*settings, {address("198.18.4.2"), 443}), Outcome::kStopped);
  }
  EXPECT_EQ(misses(), 4);
  now += 1min;
  EXPECT_EQ(misses(), 2);
  settings = settings_of(small_fleet());
  EXPECT_EQ(misses(), 0);
}

}  // namespace
}  // namespace refract::relay
