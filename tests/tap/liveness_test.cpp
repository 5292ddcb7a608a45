#include "tap/liveness.hpp"

#include <gmock/gmock.h>

#include "io/station/boot_clock.hpp"
#include "io/station/socket_address.hpp"
#include "io/tap/tcp_prober.hpp"
#include "tap/fleet_fixture.hpp"
#include "wire/absence.hpp"

namespace refract::tap::test {
namespace {

struct QuietRelay : Fleet {
  QuietRelay() {
    hand_off();
    silent = {kFirstRelay};
  }

  void probe(uint16_t relay, const Endpoint& control_port) override {
    const config::Relay& listed = fleet.relays[relay - kFirstRelay];
    EXPECT_EQ(control_port, (Endpoint{listed.address, listed.port}));
    probed.push_back(relay);
  }

  // Its kernel gives `answer` to one probe in `one_in`.
  void stay_quiet(Duration time, std::optional<bool> answer, unsigned one_in = 1) {
    for (const Instant end = now + time; now < end; run(1ms)) {
      for (const uint16_t relay : std::exchange(probed, {})) {
        if (answer && ++probes % one_in == 0) {
          for (auto& [id, tap] : taps) {
            tap->handle_probe_answer(relay, *answer, now);
          }
        }
      }
    }
    deliver();
  }

  void pause_daemons(Duration time) {
    for (const Instant end = now + time; now < end; now += kPingInterval) {
      relays[kFirstRelay + 1]->port.ping_due(0, true, now);
      relays[kFirstRelay + 2]->port.ping_due(0, true, now);
      deliver();
    }
    probed.clear();
  }

  bool lost_its_flow() { return !received(Kind::kOrphan).empty(); }

  bool lost_its_tunnels() {
    received(Kind::kTagged);
    say_hello(tag({kFirstRelay}));
    run(1ms);
    return !received(Kind::kTagged).empty();
  }

  std::vector<uint16_t> probed;
  unsigned probes = 0;
};

TEST_F(QuietRelay, LeavesTheSegmentsOfItsClosedFlowsToAnother) {
  tell(kFirstRelay, {1}, backplane::Release{.flow = flow.id, .epoch = 1});
  const auto answerer_after = [&](Duration stall) {
    stay_quiet(stall, true);
    pass(1, Side::kClient, flow.up(600, Bytes(10)));
    return received(Kind::kStraggler).at(0).header.to.node;
  };
  EXPECT_EQ(answerer_after(90ms), kFirstRelay);
  EXPECT_NE(answerer_after(90ms), kFirstRelay);
}

TEST_F(QuietRelay, KeepsItsFlowsForASecondWhileItsKernelAnswers) {
  stay_quiet(950ms, true);
  EXPECT_FALSE(lost_its_flow());
  stay_quiet(100ms, true);
  EXPECT_TRUE(lost_its_flow());
}

TEST_F(QuietRelay, KeepsItsTunnelsUntilItIsKilledInMidStall) {
  stay_quiet(3 * kRelayGone, true, 2);
  EXPECT_FALSE(lost_its_tunnels());
  stay_quiet(kRelayGone + kSilence, false);
  EXPECT_TRUE(lost_its_tunnels());
}

// It may be cut off, or be paused with a full accept queue. Or it has lost power, and then boots.
TEST_F(QuietRelay, KeepsItsTunnelsThroughAnySilenceUntilItsKernelRefuses) {
  for (const Duration stall : {0s, 5s}) {
    silent = {kFirstRelay};
    stay_quiet(stall, true);
    stay_quiet(20s, std::nullopt);
    EXPECT_FALSE(lost_its_tunnels());
    stay_quiet(600ms, false);
    EXPECT_TRUE(lost_its_tunnels());
    silent = {};
    run(1s);
  }
}

TEST_F(QuietRelay, KeepsItsTunnelsAtATapThatHearsNeitherItNorAnyOtherTap) {
  silent = {};
  arrives = [](uint16_t from, const Endpoint& to, const Bytes&) {
    return from > kFirstRelay || to.address.bytes[15] != 1;
  };
  stay_quiet(8s, std::nullopt);
  EXPECT_FALSE(lost_its_tunnels());
}

TEST_F(QuietRelay, LosesThemAtOnceIfItIsRemoved) {
  stay_quiet(10s, std::nullopt);
  fleet.relays.erase(fleet.relays.begin());
  for (auto& [id, tap] : taps) {
    tap->set_fleet(fleet);
  }
  EXPECT_TRUE(lost_its_tunnels());
}

// A firewall refuses the first tap's probe.
TEST_F(QuietRelay, KeepsItsTunnelsWhileItsKernelAnswersAnotherTap) {
  for (const Instant end = now + 3 * kRelayGone; now < end; run(100ms)) {
    for (auto& [id, tap] : taps) {
      if (id != 1 || now + 3 * kRelayGone == end + 100ms) {
        tap->handle_probe_answer(kFirstRelay, id != 1, now);
      }
    }
  }
  EXPECT_FALSE(lost_its_tunnels());
  stay_quiet(kRelayGone + kSilence, false);
  EXPECT_TRUE(lost_its_tunnels());
}

TEST_F(QuietRelay, LosesThemAtOnceIfItIsKilledAfterALongStall) {
  stay_quiet(3 * kRelayGone, true);
  stay_quiet(500ms, false);
  EXPECT_TRUE(lost_its_tunnels());
}

TEST_F(QuietRelay, KeepsItsTunnelsThoughATapsDaemonStartsInMidStall) {
  stay_quiet(2s, true);
  for (auto& [id, tap] : taps) {
    tap->kill_daemon();
    tap->start_daemon(now);
  }
  probed.clear();
  stay_quiet(2 * kRelayGone, true);
  EXPECT_FALSE(lost_its_tunnels());
  stay_quiet(kRelayGone + kSilence, false);
  EXPECT_TRUE(lost_its_tunnels());
}

TEST_F(QuietRelay, KeepsItsTunnelsThoughTheTapsAreCutOffInMidStall) {
  stay_quiet(2s, true);
  silent = {kFirstRelay, kFirstRelay + 1, kFirstRelay + 2};
  stay_quiet(4s, std::nullopt);
  silent = {kFirstRelay};
  stay_quiet(2 * kRelayGone, true);
  EXPECT_FALSE(lost_its_tunnels());
}

TEST_F(QuietRelay, KeepsItsTunnelsThoughTheDaemonsPauseToo) {
  for (const Duration head_start : {2s, 0s}) {
    silent = {kFirstRelay};
    stay_quiet(head_start, true);
    pause_daemons(4s);
    stay_quiet(2 * kRelayGone, true);
    EXPECT_FALSE(lost_its_tunnels());
    silent = {};
    run(1s);
  }
}

TEST_F(QuietRelay, KeepsThemThoughMostProbesAreLost) {
  stay_quiet(950ms, true, 4);
  EXPECT_FALSE(lost_its_flow());
}

TEST_F(QuietRelay, LosesThemAtOnceIfItsProcessIsGone) {
  stay_quiet(kOwnerSilence / 2 + 2ms, false);
  EXPECT_TRUE(lost_its_flow());
}

TEST_F(QuietRelay, LosesThemSoonIfItsMachineIsGone) {
  stay_quiet(100ms, true);
  silent = {};
  stay_quiet(100ms, true);
  silent = {kFirstRelay};
  stay_quiet(kSilence + 2ms, std::nullopt);
  EXPECT_TRUE(lost_its_flow());
}

TEST_F(QuietRelay, LosesThemAfterASecondIfItsMachineGoesInMidStall) {
  stay_quiet(200ms, true);
  stay_quiet(850ms, std::nullopt);
  EXPECT_TRUE(lost_its_flow());
}

TEST_F(QuietRelay, KeepsThemIfProbesAreLostInMidStallButNotIfItIsKilled) {
  stay_quiet(50ms, true);
  stay_quiet(200ms, std::nullopt);
  EXPECT_FALSE(lost_its_flow());
  stay_quiet(kOwnerSilence, false);
  EXPECT_TRUE(lost_its_flow());
}

TEST_F(QuietRelay, IsNotConvictedByAStallOfTheTapsDaemon) {
  pause_daemons(250ms);
  stay_quiet(100ms, true);
  EXPECT_FALSE(lost_its_flow());
}

TEST_F(QuietRelay, KeepsThemIfTheBackplaneHeldTheAnswersUp) {
  silent = {kFirstRelay, kFirstRelay + 1, kFirstRelay + 2};
  run(100ms);
  silent = {kFirstRelay};
  stay_quiet(150ms, true);
  EXPECT_FALSE(lost_its_flow());
}

TEST_F(QuietRelay, DrawsNoProbesOnceItSpeaksAgain) {
  stay_quiet(100ms, true);
  silent = {};
  stay_quiet(2 * kPingInterval, true);
  run(1s);
  EXPECT_THAT(probed, IsEmpty());
}

TEST(TcpProber, TellsAListenerFromAClosedPortAndLeavesNothingToAccept) {
  io::Descriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  auto address = io::SocketAddress::of({*IpAddress::parse("127.0.0.1"), 0});
  socklen_t size = address.size();
  ASSERT_EQ(bind(listener.get(), &address.any, size), 0);
  ASSERT_EQ(getsockname(listener.get(), &address.any, &size), 0);

  io::TcpProber prober;
  using testing::ElementsAre;
  using testing::FieldsAre;
  prober.probe(7, address.endpoint());
  EXPECT_THAT(prober.await(io::boot_now() + 900ms), ElementsAre(FieldsAre(7, false, testing::_)));
  ASSERT_EQ(listen(listener.get(), 1), 0);
  for (int i = 0; i < 20; ++i) {
    prober.probe(7, address.endpoint());
    EXPECT_THAT(prober.await(io::boot_now() + 900ms),
                ElementsAre(FieldsAre(7, true, testing::Gt(0us))));
  }
  EXPECT_LT(accept(listener.get(), nullptr, nullptr), 0);
}

}  // namespace
}  // namespace refract::tap::test
