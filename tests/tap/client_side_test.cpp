// What a tap does by itself when a flow's owner cannot be relied on.

#include "tap/fragments.hpp"
#include "tap/path/gate.hpp"
#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

TEST_P(Path, APacketThatWouldNotReachTheDecoyIsLeftToTheRouters) {
  for (const Connection& each : {Connection(), Connection::ipv6()}) {
    flow = each;
    ask(relay, Own{.flow = flow.id, .gate = 2, .path = {.ttl = 57}});
    const Bytes packet = flow.up(600, Bytes(10));
    tcp::Segment segment = tcp::parse_segment(packet).value();
    segment.ttl = 7;
    EXPECT_TRUE(passes(Side::kClient, to_packet(segment)));
    segment.ttl = 8;
    EXPECT_THAT(from_client(to_packet(segment)).to_decoy, IsEmpty());
    expect_carried(relay, Kind::kDiverted, to_packet(segment), 1);
  }
}

TEST_P(Path, ATapThatIsCutOffWhileItCatchesUpLetsANewConnectionHaveAFlowsPorts) {
  shared().ready = false;
  ASSERT_EQ(ask(relay, Own{flow.id, 1, 2}).status, Status::kOk);
  Connection next = flow;
  next.id.client_isn += 50'000'000;
  EXPECT_FALSE(passes(Side::kClient, next.syn()));
  age(1s);
  ask(relay, Own{flow.id, 1, 2});
  EXPECT_FALSE(passes(Side::kClient, next.syn())) << "the owner has answered";
  age(1s);
  EXPECT_TRUE(passes(Side::kClient, next.syn()));
  EXPECT_TRUE(passes(Side::kDecoy, next.syn_ack()));
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100)));
}

TEST_P(Path, ASynOfAnOwnedFlowIsWithheldWhateverItsTtl) {
  for (const Connection& each : {Connection(), Connection::ipv6()}) {
    flow = each;
    const Bytes packet = flow.packet(Side::kClient, tcp::kSyn, 50'000'000, 0);
    tcp::Segment syn = tcp::parse_segment(packet).value();
    ask(relay, Own{.flow = flow.id, .gate = 2, .path = {.ttl = 57}});
    for (syn.ttl = 1; syn.ttl <= 8; ++syn.ttl) {
      const Effects effects = from_client(to_packet(syn));
      EXPECT_THAT(effects.to_decoy, IsEmpty());
      EXPECT_EQ(effects.to_backplane.size(), syn.ttl == 8 ? 1 : 0) << "only that one is answered";
    }
    ask(relay, Release{.flow = flow.id, .epoch = 1, .path = {.ttl = 57}});
    syn.ttl = 3;
    EXPECT_TRUE(passes(Side::kClient, to_packet(syn)));
  }
}

TEST_P(Path, TheDecoyOfAnOwnedFlowCannotJoinAFragmentedSyn) {
  for (const Connection& each : {Connection(), Connection::ipv6()}) {
    flow = each;
    const Bytes data = flow.up(600, Bytes(100));
    for (const bool owned : {false, true}) {
      if (owned) {
        ask(relay, Own{flow.id, 1, 2});
      }
      EXPECT_EQ(passes(Side::kClient, fragment_of(flow.syn(), 0, 16)), !owned);
      EXPECT_EQ(passes(Side::kClient, fragment_of(data, 0, 8)), !owned) << "no flags are seen";
      EXPECT_TRUE(passes(Side::kClient, fragment_of(data, 0, 16)));
    }
  }
}

TEST_P(Path, NoChainOfExtensionsHidesASynOnAnOwnedFlow) {
  flow = Connection::ipv6();
  const Bytes syn = flow.syn();
  for (const bool owned : {false, true}) {
    if (owned) {
      ask(relay, Own{flow.id, 1, 2});
    }
    for (const Bytes& hidden :
         {behind_extensions(syn, 5), behind_extensions(syn, 170), behind_extensions(syn, 1, 120),
          behind_extensions(syn, 2, 256), behind_extensions(fragment_of(syn, 0, 24), 6),
          fragment_of(behind_extensions(syn, 6), 0, 72)}) {
      EXPECT_EQ(passes(Side::kClient, hidden), !owned) << hidden.size();
    }
    EXPECT_TRUE(passes(Side::kClient, behind_extensions(flow.up(600, Bytes(100)), 5)));
  }
}

TEST_P(Path, AClientThatGoesOnAfterTheCloseIsResetForAsLongAsItTries) {
  for (const Connection& each : {Connection(), Connection::ipv6()}) {
    flow = each;
    ask(relay, Own{.flow = flow.id, .gate = 2, .path = {.ttl = 57}});
    ask(relay, Release{.flow = flow.id, .epoch = 1, .path = {.ttl = 57}});
    const Bytes again = flow.up(600, Bytes(10));
    for (int tries = 0; tries < 8; ++tries) {
      expect_client_reset(again);
      age(120s);
    }
    age(kLongestBackoff);
    EXPECT_TRUE(passes(Side::kClient, again));
  }
}

TEST_P(Path, TheDecoysResetsStaySilencedWhileTheClientTriesByAnotherLink) {
  ask(relay, Own{flow.id, 1, 2});
  ask(relay, Release{flow.id, 1});
  for (int tries = 0; tries < 8; ++tries) {
    EXPECT_FALSE(passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kRst, 0, 0)));
    age(120s);
  }
}

TEST_P(Path, AClientThatTriesAgainRaisesADoubtUntilItsOwnerAnswers) {
  const Own own{.flow = flow.id, .gate = 2};
  ask(relay, own);
  from_client(flow.up(600, {}));
  expect_carried(relay, Kind::kDiverted, flow.up(600, {}));
  const Bytes data = flow.up(600, Bytes(10));
  for (const uint32_t doubts : {0, 1}) {
    from_client(data);
    expect_carried(relay, Kind::kDiverted, data, doubts);
  }
  ask(relay, own);
  from_client(flow.up(610, Bytes(10)));
  expect_carried(relay, Kind::kDiverted, flow.up(610, Bytes(10)));
}

// Pings still come, as they do to a tap that hears but cannot send.
TEST_P(Path, AFlowWhoseOwnerPingsIsResetOnlyOnceThatHasDisownedIt) {
  const Own own{.flow = flow.id, .gate = 2, .path = {.ttl = 57}};
  ask(relay, own);
  const Bytes data = flow.up(600, Bytes(10));
  for (int tries = 0; tries < 4; ++tries) {
    tell(other, Kind::kDisowned, 0, bytes_of(Disowned{{flow.id.key}}));
    age(5s);
    from_client(data);
    expect_carried(relay, Kind::kDiverted, data, kInDoubt);
  }
  disown(relay);
  age(kOrphanLife - 1s);
  from_client(data);
  expect_carried(relay, Kind::kDiverted, data, kInDoubt);
  age(2s);
  expect_client_reset(data);
  EXPECT_EQ(ask(relay, own).status, Status::kUnknown);
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100)));
}

TEST_P(Path, ASuccessorEndsAnOrphansTime) {
  ask(relay, Own{.flow = flow.id, .gate = 2});
  disown(relay);
  age(2 * kOrphanLife);
  ask(other, Own{.flow = flow.id, .epoch = 2, .gate = 2});
  disown(other);
  from_client(flow.up(610, {}));
  expect_carried(other, Kind::kDiverted, flow.up(610, {}), kInDoubt);
}

TEST_P(Path, AnOwnerNoticeOutranksTheDisownedThatItOvertook) {
  ask(relay, Own{.flow = flow.id, .gate = 2});
  age(0s);
  tell(relay, Kind::kDisowned, 0, bytes_of(Disowned{{flow.id.key}}));
  age(2 * kOrphanLife);
  from_client(flow.up(600, {}));
  expect_carried(relay, Kind::kDiverted, flow.up(600, {}));
}

TEST_P(Path, ALongTransferEitherWayIsKnownToATapThatHasSeenNoneOfIt) {
  ask(relay, Own{.flow = flow.id, .gate = 2, .next_seq = Connection::kDecoyIsn + 3000});
  ask(relay, Release{.flow = flow.id, .epoch = 1, .path = {.ttl = 57}});
  constexpr int64_t kFar = 50'000'000;
  expect_client_reset(flow.packet(Side::kClient, tcp::kAck, kFar, 5000, Bytes(10)));
  expect_client_reset(flow.packet(Side::kClient, tcp::kAck, 5000, kFar, Bytes(10)));
  EXPECT_TRUE(passes(Side::kClient, flow.packet(Side::kClient, tcp::kAck, kFar, kFar, Bytes(10))))
      << "a later connection's";
}

TEST_P(Path, AClientThatHasUploadedByAnotherLinkIsResetAtTheTapThatItLeft) {
  for (const uint32_t end : {0U, flow.id.client_isn + 9'000'000}) {
    ++flow.id.key.client.port;
    ask(relay, Own{.flow = flow.id, .gate = 2, .next_seq = Connection::kDecoyIsn + 3000});
    from_client(flow.up(600, Bytes(10)));
    age(2s);
    ask(relay, Release{.flow = flow.id, .epoch = 1, .path = {.ttl = 57}, .client_end = end});
    expect_client_reset(flow.packet(Side::kClient, tcp::kAck, 300'000, 5000, Bytes(10)));
    expect_client_reset(flow.packet(Side::kClient, tcp::kAck, 8'000'000, 900'000, Bytes(10)));
  }
}

TEST_P(Path, ATapThatAClientHasLeftPassesALaterConnectionThatBeganOnAnotherLink) {
  const auto passes_at = [&](int64_t seq, int64_t ack) {
    return passes(Side::kClient, flow.packet(Side::kClient, tcp::kAck, seq, ack, Bytes(10)));
  };
  for (const bool has_reset : {false, true}) {
    ++flow.id.key.client.port;
    ask(relay, Own{.flow = flow.id, .gate = 2, .next_seq = Connection::kDecoyIsn + 3000});
    from_client(flow.up(600, {}));
    if (has_reset) {
      from_client(flow.packet(Side::kClient, tcp::kRst, 600, 0));
    }
    ask(relay, Release{flow.id, 1});
    age(2s);
    EXPECT_TRUE(passes_at(30'000'000, 30'000'000)) << "by Linux's clock";
    EXPECT_TRUE(passes_at(1'000'000, 1'000'000'000)) << "only the client's number fits";
    EXPECT_TRUE(passes_at(1'000'000'000, 5000)) << "only the decoy's number fits";
  }
  EXPECT_TRUE(passes_at(1'000'000, 5000)) << "both fit, but the old client has gone";
}

TEST_P(Path, TheFirstBytesOfAClientThatIsBackFromAnotherLinkRaiseADoubt) {
  ask(relay, Own{.flow = flow.id, .gate = 2});
  const auto expect_doubt = [&](uint32_t offset, uint32_t doubt) {
    from_client(flow.up(offset, Bytes(10)));
    expect_carried(relay, Kind::kDiverted, flow.up(offset, Bytes(10)), doubt);
  };
  expect_doubt(600, kInDoubt);
  ask(relay, Own{.flow = flow.id, .gate = 2});
  expect_doubt(700, kNoDoubt);  // behind a loss
  age(2s);
  expect_doubt(710, kNoDoubt);  // after a pause
  age(2s);
  expect_doubt(50'000, kInDoubt);
}

TEST_P(Path, AResetHasTheDecoysTtlThoughTheTapMissedTheOwner) {
  ask<WatchReply>(relay, Watch{flow.id});
  ask(relay, Release{.flow = flow.id, .epoch = 1, .path = {.ttl = 57}});
  expect_client_reset(flow.up(600, Bytes(10)));
}

TEST_P(Path, NobodySpeaksThroughAGateThatHasClosedTheFlowItself) {
  own_at_gate();
  disown(relay);
  age(2 * kOrphanLife);
  from_client(flow.up(600, Bytes(10)));
  ASSERT_EQ(relay.inbox.back().header.kind, Kind::kStraggler);
  EXPECT_THAT(emit(relay, 1, flow.down(1000, 100)).to_client, IsEmpty());
}

TEST_P(Path, OnlyAClosedFlowTakesAResetFromAnyRelayAndThenNothingElse) {
  const Bytes reset = flow.packet(Side::kDecoy, tcp::kRst, 1000, 0);
  own_at_gate();
  EXPECT_THAT(send_reset(reset).to_client, IsEmpty());
  ask(relay, Release{.flow = flow.id, .epoch = 1, .time_wait = 1});
  EXPECT_THAT(send_reset(flow.down(1000, 10)).to_client, IsEmpty());
  EXPECT_EQ(emit(relay, 1, flow.down(1000, 0)).to_client.size(), 1);
  EXPECT_EQ(send_reset(reset).to_client.size(), 1);
  EXPECT_THAT(emit(relay, 1, flow.down(1000, 0)).to_client, IsEmpty());
}

// Pings still come, as they do to a tap that hears but cannot send.
TEST_P(Path, ANewConnectionPassesUnlessTheOwnerAnswersForTheOldOne) {
  own_at_gate();
  Connection next = flow;
  next.id.client_isn += 50'000'000;
  EXPECT_FALSE(passes(Side::kClient, next.syn()));
  ask(relay, Own{flow.id, 1, 1});
  age(1s);
  EXPECT_FALSE(passes(Side::kClient, next.syn()));
  age(1s);
  EXPECT_TRUE(passes(Side::kClient, next.syn()));
  EXPECT_TRUE(passes(Side::kDecoy, next.syn_ack()));
  EXPECT_TRUE(passes(Side::kClient, next.up(0, Bytes(10))));
}

TEST_P(Path, AReportSaysWhereTheClientsLastUnbrokenBytesBegin) {
  const auto run_after = [&](uint32_t offset) {
    from_client(flow.up(offset, Bytes(100)));
    return ask<OwnReply>(relay, Own{flow.id, 1, 2}).client.run_start;
  };
  ask(relay, Own{flow.id, 1, 2});
  EXPECT_EQ(run_after(500), 0);
  EXPECT_EQ(run_after(600), 0);
  EXPECT_EQ(run_after(800), flow.id.client_isn + 801);
  EXPECT_EQ(run_after(900), flow.id.client_isn + 801);
}

TEST_P(Path, AnExactResetIsReportedUntilTheClientGoesOn) {
  const auto known_after = [&](const Bytes& packet) {
    from_client(packet);
    return ask<OwnReply>(relay, Own{flow.id, 1, 2}).client.known;
  };
  ask(relay, Own{flow.id, 1, 2});
  const tcp::Header header = tcp::parse_segment(flow.up(600, {})).value();
  const auto reset = [&](int64_t ahead) {
    return to_packet(tcp::Segment{
        {.seq = header.seq + ahead, .flags = tcp::kRst}, flow.id.key.client, flow.id.key.decoy});
  };
  EXPECT_EQ(known_after(flow.up(600, {})), 1);
  EXPECT_EQ(known_after(reset(1)), 1);
  EXPECT_EQ(known_after(reset(0)), ClientProgress::kReset);
  EXPECT_EQ(known_after(flow.up(600, {})), 1);
}

TEST_P(Path, AStaleOwnedEntryPassesAConnectionThatBeganOnAnotherLink) {
  ask(relay, Own{flow.id, 1, 2});
  flow.id.client_isn += 50'000'000;
  EXPECT_TRUE(passes(Side::kClient, flow.up(0, Bytes(10))));
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 10)));
  EXPECT_FALSE(ask<OwnReply>(relay, Own{Connection().id, 1, 2}).client.known);
}

// Linux starts it 65,537 beyond the old one's end. With SYN cookies the decoy's numbers lie
// anywhere.
TEST_P(Path, AConnectionThatTakesThePortsFromTimeWaitPassesWhereverItBegan) {
  for (const bool began_here : {false, true}) {
    ++flow.id.key.client.port;
    const uint32_t end = flow.id.client_isn + 3000;
    ask(relay, Own{.flow = flow.id, .gate = 2, .next_seq = Connection::kDecoyIsn + 5000});
    ask(relay, Release{.flow = flow.id, .epoch = 1, .path = {.ttl = 57}, .client_end = end});
    expect_client_reset(flow.packet(Side::kClient, tcp::kAck | tcp::kFin, 2998, 5000));
    Connection next = flow;
    next.id.client_isn = end + 65'537;
    if (began_here) {
      EXPECT_TRUE(passes(Side::kClient, next.syn()));
      EXPECT_TRUE(passes(Side::kDecoy, next.syn_ack()));
    }
    EXPECT_TRUE(passes(Side::kClient, next.up(0, Bytes(10))));
    EXPECT_TRUE(passes(Side::kDecoy, next.down(0, 10)));
    EXPECT_FALSE(passes(Side::kDecoy, flow.down(5000, 10))) << "the old socket";
  }
}

TEST_P(Path, AGateClosesAFlowWhoseClientAnotherTapHasReset) {
  own_at_gate();
  const Bytes data = flow.down(1000, 100);
  tell(other, Kind::kStraggler, 0, flow.packet(Side::kClient, tcp::kAck, 50'000'000, 50'000'000));
  EXPECT_EQ(emit(relay, 1, data).to_client.size(), 1) << "that was another connection's";
  tell(other, Kind::kStraggler, 0, flow.up(600, {}));
  EXPECT_THAT(emit(relay, 1, data).to_client, IsEmpty());
  EXPECT_FALSE(passes(Side::kDecoy, data));
}

TEST_P(Path, WithoutADaemonADeadOwnersStragglersGoToARelayThatPings) {
  ask(relay, Own{flow.id, 1, 2});
  ask(relay, Release{flow.id, 1});
  shared().spare_relay = shared().find_peer({kFirstRelay});
  shared().peer(shared().spare_relay).heard -= 2s;
  path->wait(2 * kPingInterval);
  greet(other);
  other.inbox.clear();
  from_client(flow.up(600, Bytes(10)));
  EXPECT_EQ(take(other).header.kind, Kind::kStraggler);
}

TEST_P(Path, AStaleWatchDoesNotTakeALaterConnectionForItsClient) {
  const FlowId old = flow.id;
  ask<WatchReply>(relay, Watch{old});
  flow.id.client_isn += 50'000'000;
  from_client(flow.up(0, Bytes(10)));
  ask(relay, Release{old, 1});
  EXPECT_TRUE(passes(Side::kClient, flow.up(10, Bytes(10))));
}

TEST_P(Path, AClosedFlowDoesNotComeBackOnceItsEntryHasExpired) {
  ask(relay, Own{flow.id, 1, 2});
  ask(relay, Release{flow.id, 1});
  age(80s);
  EXPECT_EQ(ask(other, Own{flow.id, 2, 2}).status, Status::kUnknown);
  EXPECT_TRUE(passes(Side::kClient, flow.up(600, Bytes(10))));
}

TEST_P(Path, NoOldFlowComesBackOnPortsWhereALaterConnectionWasSeen) {
  const std::vector<std::function<void()>> sightings{[&] { from_decoy(flow.syn_ack()); },
                                                     [&] { ask(relay, Release{flow.id}); }};
  for (const auto& see_later_connection : sightings) {
    ++flow.id.key.client.port;
    const Own old{.flow = flow.id, .epoch = 2, .gate = 1, .age = {80'000}};
    const Bytes reset = flow.packet(Side::kDecoy, tcp::kRst, 0, 0);
    flow.id.client_isn += 50'000'000;
    see_later_connection();
    age(kWatchLease);
    EXPECT_EQ(ask(other, old).status, Status::kUnknown);
    EXPECT_THAT(tell(other, Kind::kEmit, emit_number(old.flow, 2), reset).to_client, IsEmpty());
    EXPECT_TRUE(passes(Side::kDecoy, reset));
  }
}

TEST_P(Path, OfTwoConnectionsOnTheSamePortsTheYoungerStays) {
  const FlowId old = flow.id;
  flow.id.client_isn += 50'000'000;
  ask(relay, Own{.flow = old, .gate = 2, .age = {9000}});
  EXPECT_EQ(ask<WatchReply>(other, Watch{flow.id}).status, Status::kTaken);
  EXPECT_EQ(ask(other, Own{.flow = flow.id, .gate = 2, .age = {2000}}).status, Status::kOk);
  ask(other, Release{.flow = flow.id, .epoch = 1, .age = {2000}});
  EXPECT_EQ(ask(relay, Own{.flow = old, .gate = 2, .age = {9000}}).status, Status::kTaken);
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 10)));
}

}  // namespace
}  // namespace refract::tap::test
