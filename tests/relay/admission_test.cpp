#include "relay/handoff/admission.hpp"

#include <gtest/gtest.h>

#include "relay/rig.hpp"
#include "wire/backplane/load.hpp"

namespace refract::relay {
namespace {

struct AdmissionTest : testing::Test {
  AdmissionTest() {
    settings->catalogue().add_decoy(small_fleet().decoys[0], Rig::stored_profile());
  }

  // Why it refuses a new user, a heavy user's flow, a light user's, and any flow.
  using Refusals = std::array<std::optional<Outcome>, 4>;
  Refusals refusals() {
    return {admission.check_tunnel(*settings), admission.check_join(*settings, 50),
            admission.check_join(*settings, 1),
            admission.check_flow(*settings, {address("198.18.4.1"), 443})};
  }

  // `fill` takes the shard to a share of its limit.
  void expect_refusals_in_order(Outcome why, const std::function<void(double)>& fill) {
    fill(0.45);
    EXPECT_EQ(refusals(), Refusals{});
    fill(0.85);
    EXPECT_EQ(refusals(), (Refusals{why}));
    fill(0.95);
    EXPECT_EQ(refusals(), (Refusals{why, why}));
    fill(1);
    EXPECT_EQ(refusals(), (Refusals{why, why, std::nullopt, why}));
  }

  size_t let_in_a_crowd() {
    const size_t before = stats.tunnels;
    while (!admission.check_tunnel(*settings) &&
           !admission.charge_source(*settings, address("198.18.0.1"), now)) {
      ++stats.tunnels;
    }
    return stats.tunnels - before;
  }

  std::shared_ptr<Settings> settings = settings_of(small_fleet());
  Stats stats;
  crypto::Random random{1};
  Admission admission{stats, random};
  Instant now{100s};
};

TEST_F(AdmissionTest, ShortOfTimeItRefusesNewUsersThenHeavyOnesThenAll) {
  expect_refusals_in_order(Outcome::kOverloaded, [&](double share) {
    admission.set_busy(share);
    admission.add_lag(share < 0.9 ? 2ms : share < 1 ? 5ms : 8ms, 5s);
  });
}

TEST_F(AdmissionTest, FormerUsersAreGreetedInAShortageButTakeLittleFromLightOnes) {
  stats.flows = 160;
  admission.set_busy(0.9);
  admission.surplus_tunnels() = 1000;
  EXPECT_EQ(admission.check_surplus(*settings), std::nullopt);
  admission.add_lag(5ms, 5s);
  EXPECT_EQ(admission.check_surplus(*settings), Outcome::kOverloaded);
  admission.surplus_tunnels() = 10;
  EXPECT_EQ(admission.check_surplus(*settings), std::nullopt);
  EXPECT_EQ(admission.check_join(*settings, 1, true), Outcome::kOverloaded);
}

TEST_F(AdmissionTest, SilentTunnelsHoldNoPlaceButAreBounded) {
  const size_t places = settings->share(settings->self().max_tunnels);
  stats.tunnels = admission.placeless_tunnels() = 3 * places - 1;
  EXPECT_EQ(admission.check_tunnel(*settings), std::nullopt);
  admission.placeless_tunnels() = ++stats.tunnels;
  EXPECT_EQ(admission.check_tunnel(*settings), Outcome::kTunnelLimit);
}

// A processor cap looks like sleep.
TEST_F(AdmissionTest, StallsCountThoughTheShardSeemsIdle) {
  const auto stall_for = [&](Duration stall, Duration period) {
    for (int i = 0; i < 50; ++i) {
      admission.add_lag(0ms, period - stall);
      admission.add_lag(stall, stall);
    }
  };
  const Outcome why = Outcome::kOverloaded;
  stall_for(100ms, 1s);
  EXPECT_EQ(refusals(), Refusals{});
  EXPECT_TRUE(admission.has_room_for_orphan(*settings));
  stall_for(50ms, 100ms);
  EXPECT_EQ(refusals(), (Refusals{why, why}));
  EXPECT_FALSE(admission.has_room_for_orphan(*settings));
  stall_for(80ms, 100ms);
  EXPECT_EQ(refusals(), (Refusals{why, why, std::nullopt, why}));
  admission.add_lag(0ms, 1s);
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

TEST_F(AdmissionTest, TheLullAfterARefusalIsNoRoomForNewUsers) {
  stats.tunnels = 1;
  stats.flows = settings->self().max_flows;
  admission.review(*settings, now);
  stats.flows = 0;
  admission.review(*settings, now + 1s);
  EXPECT_EQ(refusals(), Refusals{Outcome::kFlowLimit});
  admission.review(*settings, now + 10s);
  EXPECT_EQ(refusals(), Refusals{});
}

TEST_F(AdmissionTest, ACrowdIsLetInOnlyAsFarAsItWouldFitOnceItsLoadShows) {
  stats.tunnels = 100;
  admission.set_busy(0.4);
  admission.review(*settings, now);
  EXPECT_NEAR(let_in_a_crowd(), 100, 1);
  // They turn out to be idle.
  for (const Instant end = now + 10s; now < end; now += 15ms) {
    admission.review(*settings, now);
  }
  EXPECT_NEAR(let_in_a_crowd(), 200, 3);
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
