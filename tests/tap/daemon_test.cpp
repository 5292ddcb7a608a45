// What the daemons do about tags, dead relays and silent peers.

#include "crypto/envelope.hpp"
#include "tap/fleet_fixture.hpp"
#include "tap/fragments.hpp"
#include "tap/relay_choice.hpp"
#include "wire/absence.hpp"

namespace refract::tap::test {
namespace {

TEST_F(Fleet, ATaggedTellsHowLongTheHelloCameAfterTheHandshakesAck) {
  pass(1, Side::kClient, flow.syn());
  for (const Duration wait : {40ms, 3ms}) {
    run(wait);
    pass(1, Side::kClient, flow.up(0, {}));
  }
  run(4ms);
  pass(1, Side::kClient, flow.up(0, hello_with(tag())));
  run(1ms);
  EXPECT_EQ(received(Kind::kTagged).at(0).as<Tagged>().hello_wait_us, 7000);
  say_hello(tag());
  run(1ms);
  EXPECT_EQ(received(Kind::kTagged).at(0).as<Tagged>().hello_wait_us, 0);
}

TEST_F(Fleet, ARelayGetsATagsSecretAndAllOfItsHello) {
  const crypto::Tag sent = tag();
  const Bytes hello = hello_with(sent, 3000);
  const auto segment = [&](size_t from) {
    return flow.up(static_cast<int64_t>(from), ByteView(hello).subspan(from, 750));
  };
  pass(1, Side::kClient, flow.syn());
  pass(1, Side::kClient, segment(750));
  run(1ms);
  pass(1, Side::kClient, segment(0));
  pass(1, Side::kClient, segment(1500));
  run(1ms);
  pass(1, Side::kClient, segment(2250));
  run(1ms);

  const MockRelay::Received message = received(Kind::kTagged).at(0);
  const auto tagged = message.as<Tagged>();
  EXPECT_EQ(tagged.flow, flow.id);
  for (const config::Relay& relay : fleet.relays) {
    EXPECT_EQ(crypto::Envelope(tap_keys().pair_key(1, relay.id).envelopes).open_secret(tagged),
              relay.id == message.header.to.node ? std::optional(sent.secret) : std::nullopt);
  }
  EXPECT_TRUE(std::ranges::search(message.body, sent.secret).empty());
  EXPECT_EQ(to_bytes(ByteView(message.body).subspan(sizeof tagged)), segment(0));
  std::vector<Bytes> others;
  for (const MockRelay::Received& other : received(Kind::kFromClient)) {
    EXPECT_EQ(other.header.to, message.header.to);
    others.push_back(other.body);
  }
  EXPECT_THAT(others, testing::ElementsAre(segment(750), segment(1500), segment(2250)));
}

TEST_F(Fleet, FindsATagInAHelloThatAToolHasCutUp) {
  for (const size_t cut : {1, 2, 40, 75, 140}) {
    for (const bool reversed : {false, true}) {
      ++flow.id.key.client.port;
      const Bytes hello = hello_with(tag());
      std::array pieces{flow.up(0, ByteView(hello).first(cut)),
                        flow.up(static_cast<int64_t>(cut), ByteView(hello).subspan(cut))};
      Bytes fake = flow.up(0, hello_with({crypto::Key{1}, crypto::Key{2}}));
      fake.back() ^= 1;
      pass(1, Side::kClient, flow.syn());
      pass(1, Side::kClient, fake);
      pass(1, Side::kClient, pieces.at(reversed ? 1 : 0));
      run(1ms);
      pass(1, Side::kClient, pieces.at(reversed ? 0 : 1));
      run(1ms);
      ASSERT_EQ(received(Kind::kTagged).size(), 1) << cut;
      EXPECT_EQ(received(Kind::kFromClient).size(), cut < kHelloTagEnd ? 2 : 1) << cut;
    }
  }
}

TEST_F(Fleet, AnOwnerGetsWhatItsClientSentInFragments) {
  for (const Connection& each : {Connection(), Connection::ipv6()}) {
    flow = each;
    hand_off();
    for (const size_t size : {100, 2500}) {
      const Bytes payload = hello_with(tag(), size);
      const Bytes packet = flow.up(0, payload);
      for (size_t from = 0; from < 32 + size; from += 96) {
        pass(1, Side::kClient, fragment_of(packet, from, from + 96));
      }
      run(1ms);
      Bytes got;
      for (const MockRelay::Received& diverted : received(Kind::kDiverted)) {
        const tcp::Segment segment = tcp::parse_segment(diverted.body).value();
        EXPECT_EQ(segment.seq.value, flow.id.client_isn + 1 + got.size());
        append(got, segment.payload);
      }
      EXPECT_EQ(got, payload);
    }
  }
}

TEST_F(Fleet, AnOwnerGetsWhatItsClientSentBehindManyExtensions) {
  flow = Connection::ipv6();
  hand_off();
  const Bytes packet = flow.up(0, hello_with(tag(), 100));
  pass(1, Side::kClient, behind_extensions(packet, 30));
  pass(1, Side::kClient, fragment_of(behind_extensions(packet, 6), 0, 96));
  pass(1, Side::kClient, behind_extensions(fragment_of(behind_extensions(packet, 6), 96, 999), 6));
  run(1ms);
  const auto whole = testing::Field(&MockRelay::Received::body, packet);
  EXPECT_THAT(received(Kind::kDiverted), testing::ElementsAre(whole, whole));
}

TEST_F(Fleet, OrdinaryAlteredAndStaleHellosGoToNobody) {
  crypto::Tag altered = tag();
  altered.session_id[31] ^= 1;
  for (const crypto::Tag& hello :
       {crypto::Tag{random.key(), random.key()}, altered, tag({}, kWall - 2 * crypto::kTagLife)}) {
    say_hello(hello);
  }
  run(1ms);
  EXPECT_EQ(taps[1]->checker_counts().checked, 3);
  EXPECT_THAT(received(Kind::kTagged), IsEmpty());
}

TEST_F(Fleet, ATunnelsFlowGoesHomeOrNowhere) {
  loads[12] = 255;
  say_hello(tag({12}));
  run(1ms);
  EXPECT_EQ(received(Kind::kTagged).at(0).header.to.node, 12);
  silent = {12};
  run(kSilence);
  say_hello(tag({12}));
  run(1ms);
  EXPECT_THAT(received(Kind::kTagged), IsEmpty());
}

TEST_F(Fleet, AnotherRelayGetsTheFlowsOfOneThatIsNotListed) {
  for (const crypto::Home home : {crypto::Home{11, 1}, {2}, {99}}) {
    say_hello(tag(home));
    run(1ms);
    const auto tagged = received(Kind::kTagged);
    ASSERT_EQ(tagged.size(), 1);
    EXPECT_GE(tagged[0].header.to.node, 11);
  }
}

TEST_F(Fleet, AnotherRelayGetsTheFlowsOfOneThatIsGone) {
  const auto goes_elsewhere = [&] {
    say_hello(tag({12}));
    run(1ms);
    const auto tagged = received(Kind::kTagged);
    return !tagged.empty() && tagged[0].header.to.node != 12 &&
           tagged[0].as<Tagged>().home == Tagged::Home::kGone;
  };
  silent = refusing = {12};
  run(kLongestAbsence);
  EXPECT_FALSE(goes_elsewhere());
  run(kRelayGone - kLongestAbsence + kSilence);
  EXPECT_TRUE(goes_elsewhere());

  silent = {11, 12, 13};
  run(10s);
  silent = {12};
  run(kLongestAbsence);
  EXPECT_FALSE(goes_elsewhere()) << "it was the tap that was away";
}

TEST_F(Fleet, ARelayIsNotGoneWhileAnotherTapHearsIt) {
  refusing = {12};
  arrives = [](uint16_t from, const Endpoint& to, const Bytes&) {
    return from != 12 || to.address.bytes[15] != 1;
  };
  run(3 * kRelayGone);
  say_hello(tag({12}));
  run(1ms);
  EXPECT_THAT(received(Kind::kTagged), IsEmpty());
  silent = {12};
  run(kRelayGone + kSilence);
  say_hello(tag({12}));
  run(1ms);
  EXPECT_EQ(received(Kind::kTagged).size(), 1);
}

TEST_F(Fleet, NewTunnelsAvoidLoadedFarAndSilentRelays) {
  Shared& shared = *taps[1]->tables().shared;
  const auto chosen = [&] {
    std::set<uint16_t> nodes;
    for (int i = 0; i < 200; ++i) {
      nodes.insert(choose_relay(shared, random.u64(), now)->id.node);
    }
    return nodes;
  };
  EXPECT_EQ(chosen(), (std::set<uint16_t>{11, 12, 13}));
  loads[11] = 200;
  run(kPingInterval);
  EXPECT_EQ(chosen(), (std::set<uint16_t>{12, 13}));
  shared.peer(shared.find_peer({12})).round_trip_us = 5000;
  EXPECT_EQ(chosen(), (std::set<uint16_t>{13}));
  silent = {12, 13};
  run(kSilence);
  EXPECT_EQ(chosen(), (std::set<uint16_t>{11}));
}

TEST_F(Fleet, OnASlowNetworkARelayThatIsALittleFartherGetsItsShare) {
  Shared& shared = *taps[1]->tables().shared;
  for (const auto& [node, microseconds] : {std::pair(11, 2000), {12, 3400}, {13, 2200}}) {
    shared.peer(shared.find_peer({static_cast<uint16_t>(node)})).round_trip_us = microseconds;
  }
  int farthest = 0;
  for (int i = 0; i < 900; ++i) {
    farthest += choose_relay(shared, random.u64(), now)->id.node == 12 ? 1 : 0;
  }
  EXPECT_NEAR(farthest, 300, 60);
}

TEST_F(Fleet, AFloodShedsOldHellosButNoToken) {
  const crypto::Token token = crypto::TokenMint(tap_keys().backplane).issue({13}, kWall, random);
  say_hello(crypto::make_tag(token, flow.id.key.decoy.address));
  for (int i = 0; i < 1200; ++i) {
    say_hello({random.key(), random.key()});
  }
  run(1ms);
  EXPECT_EQ(received(Kind::kTagged).size(), 1);
  EXPECT_EQ(taps[1]->checker_counts().checked + taps[1]->checker_counts().crowded_out, 1200);
  EXPECT_GT(taps[1]->checker_counts().crowded_out, 0);
}

TEST_F(Fleet, ACopyTooOldToWinIsNotChecked) {
  say_hello(tag());
  now += Checker::kDeadline + 1ms;
  run(1ms);
  EXPECT_EQ(taps[1]->checker_counts().too_old, 1);
  EXPECT_EQ(taps[1]->checker_counts().checked, 0);
}

TEST_F(Fleet, StoppedHandoffsAreCountedAndWithheld) {
  fleet.handoffs = false;
  taps[1]->set_fleet(fleet);
  say_hello(tag());
  run(1ms);
  EXPECT_EQ(taps[1]->checker_counts().tags, 1);
  EXPECT_THAT(received(Kind::kTagged), IsEmpty());
}

TEST_F(Fleet, AStrayGoesStraightToAKnownGate) {
  pass(2, Side::kDecoy, flow.syn_ack());
  tell(kFirstRelay, {1, 2, 3}, Watch{flow.id, 2});
  EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100)));
  EXPECT_THAT(received(Kind::kStray), IsEmpty());
  EXPECT_EQ(received(Kind::kFromDecoy).at(0).header.from.node, 2);
}

TEST_F(Fleet, TheGateOffersADeadRelaysFlowUntilItIsClaimed) {
  hand_off();
  run(3 * kSilence);
  EXPECT_THAT(received(Kind::kOrphan), IsEmpty());
  EXPECT_EQ(taps[3]->housekeeping_counts().owned, 1);
  relays.erase(kFirstRelay);
  run(kSilence + 2 * kPingInterval);
  const Received offers = received(Kind::kOrphan);
  ASSERT_GE(offers.size(), 2);
  EXPECT_EQ(offers[0].header.from.node, 2);
  EXPECT_EQ(offers[0].as<Orphan>().flow, flow.id);
  tell(12, {2}, Claim{flow.id, 0, 2});
  run(kSilence);
  EXPECT_THAT(received(Kind::kOrphan), IsEmpty());
}

TEST_F(Fleet, OffersShowTheWillUntilAnySuccessorWillDo) {
  pass(2, Side::kDecoy, flow.syn_ack());
  tell(kFirstRelay, {1, 2, 3}, Watch{flow.id});
  tell(kFirstRelay, {2}, Claim{.flow = flow.id, .will = {.bytes = {'w'}, .size = 1}});
  silent = {kFirstRelay};
  run(2s);
  const Received offers = received(Kind::kOrphan);
  EXPECT_EQ(offers.at(0).as<Orphan>().will.size, 1);
  EXPECT_EQ(offers.back().as<Orphan>().will.size, 0);
}

TEST_F(Fleet, OffersThatNobodyTakesThinOut) {
  hand_off();
  silent = {kFirstRelay};
  run(1s);
  received(Kind::kOrphan);
  run(2s);
  EXPECT_THAT(received(Kind::kOrphan).size(), testing::AllOf(testing::Ge(7), testing::Le(8)));
}

TEST_F(Fleet, ATapThatIsCutOffLetsANewConnectionOnOwnedPortsThrough) {
  hand_off();
  auto later = flow;
  later.id.client_isn += 1 << 24;
  silent = {kFirstRelay, kFirstRelay + 1, kFirstRelay + 2};
  run(1s);
  EXPECT_FALSE(pass(2, Side::kDecoy, flow.down(0, 100)));
  pass(1, Side::kClient, later.syn());
  EXPECT_THAT(received(Kind::kDiverted), IsEmpty());
  EXPECT_TRUE(pass(2, Side::kDecoy, later.syn_ack()));
}

TEST_F(Fleet, ANewDaemonFindsTheFlowsOfARelayThatRestartedMeanwhile) {
  hand_off();
  taps[2]->kill_daemon();
  relays[kFirstRelay] = std::make_unique<MockRelay>(kFirstRelay, fleet.taps, 78);
  run(2 * kPingInterval);
  EXPECT_FALSE(pass(2, Side::kDecoy, flow.down(0, 100)));
  taps[2]->start_daemon(now);
  run(1ms);
  EXPECT_EQ(received(Kind::kOrphan).size(), 1);
}

TEST_F(Fleet, AStallOfTheWholeBackplaneDeposesNobody) {
  hand_off();
  silent = {11, 12, 13};
  run(3 * kSilence);
  silent = {11};
  run(kPingInterval);
  silent = {};
  run(3 * kSilence);
  EXPECT_THAT(received(Kind::kOrphan), IsEmpty());
}

TEST_F(Fleet, AStrayOfADeadWatcherGoesToAnotherRelay) {
  tell(kFirstRelay, {3}, Watch{flow.id});
  silent = {kFirstRelay};
  run(2 * kSilence);
  relays[kFirstRelay]->inbox.clear();
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
  EXPECT_THAT(relays[kFirstRelay]->inbox, IsEmpty());
  EXPECT_EQ(received(Kind::kStray).size(), 1);
}

TEST_F(Fleet, AWipedTapWithAWitnessWaitsForLiveRelaysOnly) {
  lagging = 12;
  wipe(1);
  run(3 * kRollCall);
  EXPECT_FALSE(taps[1]->ready());
  EXPECT_EQ(taps[1]->housekeeping_counts().awaited, 12);
  silent = {12};
  run(kSilence + kPingInterval);
  EXPECT_TRUE(taps[1]->ready());
}

TEST_F(Fleet, AnIdleShardPingsATapOnlyInItsTurnAndBothStayAlive) {
  enlarge_fleet();
  Port& port = relays[kFirstRelay]->port;
  const uint64_t before = port.find(1)->channel.sent;
  for (const Instant end = now + 2 * port.turn(); now < end; run(1ms)) {
    ASSERT_TRUE(port.find(1)->is_live(now));
    ASSERT_EQ(taps[1]->housekeeping_counts().relays_up, 3);
  }
  EXPECT_EQ(port.find(1)->channel.sent - before, 2);
  silent = {kFirstRelay};
  run(port.turn() + kSilence + kPingInterval);
  EXPECT_EQ(taps[1]->housekeeping_counts().relays_up, 2);
}

TEST_F(Fleet, AGateMissesAnOwnerAtOnceThoughItWasResting) {
  enlarge_fleet();
  hand_off();
  silent = {kFirstRelay};
  run(kOwnerSilence + 1ms);
  EXPECT_EQ(taps[2]->housekeeping_counts().orphans, 1);
}

TEST_F(Fleet, NeighboursHaveADeadTapNoticedBeforeItsTurn) {
  enlarge_fleet();
  taps.erase(3);
  run(kSilence + 3 * kPingInterval);
  for (auto& [id, relay] : relays) {
    EXPECT_FALSE(relay->port.find(3)->is_live(now));
    EXPECT_TRUE(relay->port.find(2)->is_live(now));
  }
}

TEST_F(Fleet, AWipedTapWaitsForARestingShard) {
  enlarge_fleet();
  lagging = 12;
  wipe(1);
  run(3 * kRollCall);
  EXPECT_FALSE(taps[1]->ready());
  lagging = 0;
  run(3 * kPingInterval);
  EXPECT_TRUE(taps[1]->ready());
}

}  // namespace
}  // namespace refract::tap::test
