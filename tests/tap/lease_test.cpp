// How three taps lease to each other, and when relays may leave one out.

#include "known_bug.hpp"
#include "tap/fleet_fixture.hpp"
#include "tap/leasing.hpp"
#include "tap/path/fence.hpp"

namespace refract::tap::test {
namespace {

class Leases : public Fleet {
 protected:
  Leases() {
    run(1s);
    for (config::Tap& tap : fleet.taps) {
      tap.not_in_series = true;
      tap.lease = config::Lease::kLeavingOut;
    }
    reload();
  }

  void reload() {
    for (auto& [id, tap] : taps) {
      tap->set_fleet(fleet);
    }
    for (auto& [id, relay] : relays) {
      relay->list(fleet.taps);
    }
    run(100ms);
  }

  relay::Tap& seen_by_relay(uint16_t tap) { return *relays[kFirstRelay]->port.find(tap); }
  bool is_out(uint16_t tap) { return seen_by_relay(tap).is_dispensable(now, now); }
  bool fences(uint16_t tap) { return is_fenced(*taps[tap]->tables().shared, now); }

  void run_checked(Duration time) {
    for (const Instant end = now + time; now < end; run(1ms)) {
      for (const auto& [id, tap] : taps) {
        ASSERT_FALSE(is_out(id) && has_lease(*tap->tables().shared, now)) << "tap " << id;
      }
    }
  }

  void cut_off(uint16_t tap, Duration time) {
    mute = deaf = tap;
    run_checked(time);
  }

  void stall_backplane() {
    const auto before = std::exchange(arrives, [](auto&&...) { return false; });
    run_checked(2s);
    arrives = before;
  }

  // How many of the first two taps say so of a new flow's decoy.
  int say_all_fence(const Endpoint& decoy) {
    FlowId id = flow.id;
    id.key.decoy = decoy;
    id.key.client.port = ++flow.id.key.client.port;
    tell(kFirstRelay, {1, 2}, Watch{id});
    int count = 0;
    for (const auto& reply : received(Kind::kWatchReply)) {
      count += reply.as<WatchReply>().all_fence_decoy;
    }
    return count;
  }

  void hand_off_without_the_third() {
    pass(2, Side::kDecoy, flow.syn_ack());
    seen_by_relay(3).left_out_at = now;
    tell(kFirstRelay, {1, 2}, Watch{flow.id});
    tell(kFirstRelay, {2}, Claim{flow.id});
    tell(kFirstRelay, {1, 2}, Own{.flow = flow.id, .gate = 2});
  }
};

TEST_F(Leases, ATapThatWasLeftOutLearnsOfTheFlowBeforeItsFenceGoes) {
  cut_off(3, 2s);
  ASSERT_TRUE(is_out(3));
  EXPECT_FALSE(fences(1) || fences(2));
  hand_off_without_the_third();
  for (int step = 0; step < 1500; ++step) {
    cut_off(0, 1ms);
    ASSERT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100))) << step;
  }
  EXPECT_FALSE(fences(3) || is_out(3));
}

TEST_F(Leases, ATapThatOnlyTheRelaysMissIsLeftOutToo) {
  arrives = [](uint16_t from, const Endpoint& to, const Bytes&) {
    return from != 3 || to.address.bytes[15] < kFirstRelay;
  };
  run_checked(2s);
  EXPECT_TRUE(is_out(3));
}

TEST_F(Leases, OneRelayCannotHaveATapFenced) {
  arrives = [](uint16_t from, const Endpoint& to, const Bytes&) {
    return from != 3 || to.address.bytes[15] != kFirstRelay;
  };
  run_checked(4s);
  EXPECT_FALSE(fences(3));
}

TEST_F(Leases, ADeadDaemonCostsNoLease) {
  daemonless = 3;
  cut_off(2, 4s);
  EXPECT_FALSE(fences(1) || fences(3));
}

TEST_F(Leases, TapsThatStartEmptyKeepTheirEarlierPromises) {
  wipe(1);
  wipe(2);
  cut_off(3, 2s);
  ASSERT_TRUE(is_out(3));
  wipe(1);
  cut_off(0, 2s);
  EXPECT_FALSE(is_out(3));
}

TEST_F(Leases, TapsThatLapseTogetherVouchForEachOther) {
  // Neither the third tap nor this relay can tell them anything.
  silent = {kFirstRelay + 1};
  cut_off(3, 2s);
  stall_backplane();
  ASSERT_TRUE(fences(1) && fences(2));
  run_checked(1500ms);
  EXPECT_FALSE(fences(1) || fences(2));
}

TEST_F(Leases, AFirstStartOutlastsAStallJustAsOneTapIsReady) {
  taps.clear();
  for (uint16_t i = 0; i < 3; ++i) {
    wipe(1 + i);
    relays[kFirstRelay + i] = std::make_unique<MockRelay>(kFirstRelay + i, fleet.taps);
  }
  run(500ms);
  arrives = [&](uint16_t from, const Endpoint& to, const Bytes&) {
    return !taps[1]->ready() && (from < kFirstRelay || to.address.bytes[15] == 1);
  };
  run(1s);
  ASSERT_TRUE(taps[1]->ready());
  stall_backplane();
  arrives = [](auto&&...) { return true; };
  run(2s);
  EXPECT_TRUE(taps[1]->ready() && taps[2]->ready() && taps[3]->ready());
}

TEST_F(Leases, TwoTapsOfFourVouchForEachOtherWhenTheOthersHaveStartedEmpty) {
  config::Tap& fourth = fleet.taps.emplace_back(config::Tap(fleet.taps[2]));
  fourth.name = "fourth";
  fourth.id = fourth.address.bytes[15] = 4;
  wipe(4);
  reload();
  run(3s);
  ASSERT_TRUE(taps[4]->ready());
  cut_off(3, 3s);
  ASSERT_TRUE(is_out(3));
  hand_off_without_the_third();
  relays[kFirstRelay] = std::make_unique<MockRelay>(kFirstRelay, fleet.taps);
  stall_backplane();
  wipe(2);
  wipe(4);
  for (int step = 0; step < 3000; ++step) {
    cut_off(0, 1ms);
    ASSERT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100))) << step;
  }
  for (const auto& [id, tap] : taps) {
    EXPECT_TRUE(tap->ready()) << id;
  }
}

TEST_F(Leases, RelaysVouchForATapThatTheyNeverLeftOut) {
  cut_off(3, 2s);
  hand_off_without_the_third();
  stall_backplane();
  wipe(2);
  run_checked(2s);
  EXPECT_TRUE(taps[1]->ready() && taps[2]->ready());
}

TEST_F(Leases, NobodyVouchesForATapWhoseWitnessesHaveForgotten) {
  cut_off(3, 2s);
  hand_off_without_the_third();
  wipe(1);
  wipe(2);
  cut_off(0, 5s);
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(Leases, TheFenceOutlastsAFlowOfWhichOnlyRemnantsAreLeft) {
  for (const uint16_t id : {1, 2}) {
    fleet.taps[id - 1].max_flows = 100;
    wipe(id);
    run(2s);
  }
  cut_off(3, 2s);
  hand_off_without_the_third();
  ASSERT_FALSE(pass(2, Side::kDecoy, flow.down(0, 100)));
  const Instant over = now + kLongLinger;
  for (FlowId crowd = flow.id; crowd.key.client.port < flow.id.key.client.port + 1000;
       ++crowd.key.client.port) {
    tell(kFirstRelay, {1, 2}, Release{crowd, 1});
    run(40ms);
  }
  cut_off(0, 3s);
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
  run(over + 40s - now);
  EXPECT_FALSE(fences(3));
}

TEST_F(Leases, TheFenceOutlastsTheEndOfLeases) {
  cut_off(3, 2s);
  hand_off_without_the_third();
  for (config::Tap& tap : fleet.taps) {
    tap.lease = config::Lease::kNone;
  }
  reload();
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
  cut_off(0, 1s);
  EXPECT_FALSE(fences(3) || pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(Leases, ATapWhoseOwnFileAsksForNoLeaseIsNotLeftOut) {
  taps[3]->set_fleet(small_fleet());
  run(100ms);
  cut_off(3, 3s);
  EXPECT_FALSE(is_out(3));
}

TEST_F(Leases, ATapSeenInSeriesIsNotLeftOutUntilTheOperatorStatesItAnew) {
  seen_by_relay(3).is_in_series = true;
  run(100ms);
  seen_by_relay(3).is_in_series = false;
  wipe(1);
  wipe(2);
  cut_off(3, 3s);
  EXPECT_FALSE(is_out(3));
  for (const bool stated : {false, true}) {
    fleet.taps[2].not_in_series = stated;
    reload();
  }
  EXPECT_TRUE(is_out(3));
}

TEST_F(Leases, ASilentTapIsCountedOnToFenceOnlyTheDecoysThatItHasListed) {
  const Endpoint old = flow.id.key.decoy;
  const Endpoint added{old.address, 8443};
  cut_off(3, 2s);
  fleet.decoys.push_back({.name = "new.example", .addresses = {added.address}, .port = added.port});
  taps[1]->set_fleet(fleet);
  taps[2]->set_fleet(fleet);
  run(100ms);
  EXPECT_EQ(say_all_fence(old), 2);
  EXPECT_EQ(say_all_fence(added), 0);
  wipe(2);
  run(2s);
  EXPECT_EQ(say_all_fence(old), 1);
  EXPECT_EQ(say_all_fence(added), 0);
  cut_off(0, 2s);
  EXPECT_EQ(say_all_fence(added), 0);
  reload();
  EXPECT_EQ(say_all_fence(added), 2);
}

TEST_F(Leases, NoDecoyIsHeardAtATapWhoseClockStoodStill) {
  daemonless = 3;
  cut_off(3, 2s);
  ASSERT_TRUE(is_out(3));
  hand_off_without_the_third();
  ASSERT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
  ahead[3] = -2s;
  KNOWN_BUG(651, { EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100))); });
}

TEST_F(Leases, ATapWhoseClockStoodStillIsFencedByTheFirstPing) {
  silent = {3};
  daemonless = 3;
  run(3s);
  ASSERT_TRUE(is_out(3));
  hand_off_without_the_third();
  ahead[3] = -3s;
  silent = {};
  daemonless = 0;
  run(kPingInterval);
  for (int step = 0; step < 2000; ++step) {
    ASSERT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100))) << step;
    run(1ms);
  }
  EXPECT_TRUE(taps[3]->ready());
}

TEST_F(Leases, ARelayWhoseClockStoodStillDisplacesNoLaterFlow) {
  const FlowId earlier{flow.id.key, flow.id.client_isn - 50'000'000};
  hand_off();
  run(1s);
  tell(kFirstRelay + 1, {1, 2, 3}, Release{earlier, 1});
  EXPECT_FALSE(pass(1, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(Leases, AfterAPauseANoteOpensTheFenceOnlyAtTheVeryByte) {
  ASSERT_TRUE(pass(3, Side::kDecoy, flow.down(5000, 100)));
  cut_off(3, 2s);
  ahead[3] = kSequenceWrap;
  for (const int64_t at : {-100'000, 0, 4999, 5001, 5098, 5101, 60'000}) {
    EXPECT_FALSE(pass(3, Side::kDecoy, flow.packet(Side::kDecoy, tcp::kRst, at, 0))) << at;
    EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(at, 100))) << at;
  }
  // A repeat, new bytes, a keep-alive, and the answer of a host that has lost the socket.
  for (const Bytes& packet : {flow.down(5000, 100), flow.down(5100, 100), flow.down(5199, 0),
                              flow.packet(Side::kDecoy, tcp::kRst, 5200, 0)}) {
    EXPECT_TRUE(pass(3, Side::kDecoy, packet));
    ahead[3] += 1h;
  }
}

TEST_F(Leases, NoDecoyIsHeardOnAFlowWithAnEarlierConnectionsNumbers) {
  ASSERT_TRUE(pass(3, Side::kDecoy, flow.syn_ack()));
  cut_off(3, 2s);
  ahead[3] = kSequenceWrap;
  hand_off_without_the_third();
  KNOWN_BUG(652, { EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100))); });
}

TEST_F(Leases, AConnectionThatEndedOnTheLinkOpensNoFenceOnceItsNumbersHaveComeRound) {
  const Bytes fin = flow.packet(Side::kDecoy, tcp::kFin | tcp::kAck, 100, 0);
  ASSERT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100)) && pass(3, Side::kDecoy, fin));
  cut_off(3, 2s);
  for (int tries = 0; tries < 3; ++tries) {
    ahead[3] += kLongestBackoff;
    ASSERT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100)));
  }
  ahead[3] = 2 * kSequenceWrap;
  hand_off_without_the_third();
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.packet(Side::kDecoy, tcp::kRst, 100, 0)));
}

TEST_F(Leases, AnOpenConnectionMayIdleAtAFenceThoughAnEarlierOneHasEnded) {
  ASSERT_TRUE(pass(3, Side::kDecoy, flow.packet(Side::kDecoy, tcp::kFin | tcp::kAck, 100, 0)));
  ASSERT_TRUE(pass(3, Side::kDecoy, flow.syn_ack()));
  cut_off(3, 2s);
  ahead[3] = 20min;
  EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(Leases, NoStrayOfASlowTapComesLateThoughNoRelayCarriesIt) {
  pass(2, Side::kDecoy, flow.syn_ack());
  tell(kFirstRelay, {1, 2, 3}, Watch{flow.id});
  const Tables& tables = taps[3]->tables();
  const auto is_heard_after = [&](Duration delay) {
    to_client = 0;
    Courier(tables, *this)
        .send(tables.shared->peer(tables.shared->find_peer({2})),
              Header{.kind = Kind::kStray, .time = now - delay}, flow.down(0, 100));
    deliver();
    return to_client > 0;
  };
  ASSERT_TRUE(is_heard_after(0ms));
  EXPECT_FALSE(is_heard_after(250ms));
}

TEST(Notes, AFullLineForgetsTheConnectionThatWasSilentForLongest) {
  const auto scratch = std::make_unique<Scratch>();
  tap::Notes line;
  for (uint32_t time = 1; time < 1000; ++time) {
    scratch->note.time = time;
    add_note(*scratch, line, 2 * time - 1);
    const size_t first = std::ranges::find(line.marks, 1) - line.marks.begin();
    ASSERT_LT(first, line.marks.size()) << time;
    ASSERT_TRUE(time % 6 != 0 || follow_note(*scratch, line.notes[first], Numbers::kBoth, true));
  }
}

}  // namespace
}  // namespace refract::tap::test
