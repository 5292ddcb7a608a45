// A decoy that has missed its resets, or a client that has slept, speaks after the flow's entry has
// expired.

#include "known_bug.hpp"
#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

constexpr uint32_t kSynTime = 0xffff'ff00;  // so that it wraps
constexpr uint32_t kUpload = 500'000;
constexpr int64_t kLater = 300'000'000;

class OldSocket : public Path {
 protected:
  // At a tap that never sees a packet of the flow.
  void take_and_close(uint32_t syn_timestamp = kSynTime) {
    ASSERT_EQ(ask<WatchReply>(relay, Watch{.flow = flow.id, .syn_timestamp = syn_timestamp}).status,
              Status::kOk);
    ask(relay, Own{.flow = flow.id, .gate = 2, .next_seq = Connection::kDecoyIsn + 1001});
    ask(relay, Release{flow.id, 1});
  }

  // The decoy's, when the last that it heard of the client was so long after the SYN.
  Bytes echoing(Duration since_syn, uint8_t flags = tcp::kAck, int64_t heard = 600) {
    const Bytes model = flow.packet(Side::kDecoy, flags, 1000, heard);
    tcp::Segment segment = tcp::parse_segment(model).value();
    segment.timestamps = {7, kSynTime + static_cast<uint32_t>(since_syn / 1ms)};
    return to_packet(segment);
  }

  // The client's, when the last that it heard was sent so long after the handoff.
  Bytes client_echoing(Duration since_handoff, uint8_t flags = tcp::kAck, int64_t sent = 600) {
    constexpr uint32_t kServerTime = 0xffff'ff00;
    const Bytes model = flow.packet(Side::kClient, flags, sent, 1000);
    tcp::Segment segment = tcp::parse_segment(model).value();
    segment.timestamps = {7, kServerTime + static_cast<uint32_t>(since_handoff / 1ms)};
    return to_packet(segment);
  }

  // At the client's tap, whose relay gives the flow up.
  void sleep_after(const Bytes& last_segment, Duration asleep) {
    ask<WatchReply>(relay, Watch{flow.id});
    from_client(last_segment);
    ask(relay, Own{.flow = flow.id, .gate = 2, .path = {.ttl = 57}});
    ask(relay, Release{.flow = flow.id, .epoch = 1, .path = {.ttl = 57}});
    age(asleep);
  }

  // The decoy accepts it.
  void forge_syn(int64_t at) {
    ASSERT_TRUE(passes(Side::kClient, flow.packet(Side::kClient, tcp::kSyn, at, 0)));
    ASSERT_TRUE(
        passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kSyn | tcp::kAck, kLater, at + 1)));
  }

  bool draws_reset(const Bytes& packet) {
    const Effects effects = from_decoy(packet);
    return effects.to_client.empty() && effects.to_decoy.size() == 1;
  }

  // The decoy's, once a tap that had only the watch has let an upload through.
  [[nodiscard]] Bytes after_upload() const {
    return flow.packet(Side::kDecoy, tcp::kAck, 1000, kUpload);
  }

  // The decoy's, on a later connection whose handshake took another link.
  [[nodiscard]] Bytes later_data() const {
    return flow.packet(Side::kDecoy, tcp::kAck, kLater, kLater, Bytes(100));
  }

  [[nodiscard]] Bytes later_reset() const {
    return flow.packet(Side::kDecoy, tcp::kRst, kLater + 100, 0);
  }

  // Offers the table more flows than it holds, and says how many watches it stored.
  size_t watch_many() {
    size_t stored = 0;
    for (int i = 0; i < 500; ++i) {
      ++crowd.key.client.port;
      stored += ask<WatchReply>(relay, Watch{crowd}).status == Status::kOk ? 1 : 0;
    }
    return stored;
  }

  // Says how many of them it had room for.
  int take_and_close_crowd(int flows) {
    int taken = 0;
    for (; flows > 0; --flows) {
      ++crowd.key.client.port;
      if (ask<WatchReply>(relay, Watch{crowd}).status == Status::kOk) {
        ask(relay, Release{crowd, 1});
        ++taken;
      }
    }
    return taken;
  }

  FlowId crowd{{endpoint("198.18.1.2:1000"), flow.id.key.decoy}, 1};
};

INSTANTIATE_TEST_SUITE_P(Both, OldSocket, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(OldSocket, ADecoyThatMissedItsResetIsNotHeardHoweverLateItSpeaks) {
  for (const Connection& each : {Connection(), Connection::ipv6()}) {
    flow = each;
    take_and_close();
    for (const Duration pause : {20s, 600s, 7200s}) {
      age(pause);
      EXPECT_TRUE(draws_reset(echoing(300ms, tcp::kFin | tcp::kAck)));
    }
  }
}

// A relay that has stood still may send it for an earlier connection, and a censor can cause one.
TEST_P(OldSocket, ItIsNotHeardThoughAWatchHasTakenItsEntry) {
  take_and_close();
  Connection next = flow;
  next.id.client_isn -= 30'000'000;
  ASSERT_EQ(ask<WatchReply>(other, Watch{next.id}).status, Status::kOk);
  EXPECT_TRUE(draws_reset(echoing(1s)));
  ask(other, Release{next.id});
  EXPECT_TRUE(draws_reset(echoing(1s)));
  EXPECT_TRUE(passes(Side::kDecoy, next.down(1000, 100)));
  age(5s);
  EXPECT_TRUE(draws_reset(echoing(1s)));
}

TEST_P(OldSocket, NorIsOneWhoseFlowNobodyReleased) {
  ask<WatchReply>(relay, Watch{.flow = flow.id, .syn_timestamp = kSynTime});
  ask(relay, Own{flow.id, 1, 2});
  age(10min);
  EXPECT_TRUE(draws_reset(echoing(300ms)));
  EXPECT_TRUE(passes(Side::kClient, flow.packet(Side::kClient, tcp::kSyn, 50'000'000, 0)));
}

TEST_P(OldSocket, OneWithoutTimestampsIsNotHeardEither) {
  flow.has_timestamps = false;
  take_and_close(0);
  age(kLongLinger - 5s);
  EXPECT_TRUE(draws_reset(flow.down(1000, 100)));
  age(10min);
  EXPECT_TRUE(draws_reset(flow.down(1000, 100)));
  age(10min);
  watch_many();
  EXPECT_TRUE(draws_reset(flow.down(1000, 100))) << "by its remnant";
}

TEST_P(OldSocket, ARemnantKnowsItUntilItsPlaceIsNeeded) {
  take_and_close();
  age(2 * kLinger);
  watch_many();
  age(kLastRetry);
  EXPECT_TRUE(draws_reset(echoing(300ms)));
  EXPECT_TRUE(passes(Side::kDecoy, echoing(kSequenceWrap))) << "with both of the old numbers";
}

TEST_P(OldSocket, NorIsItHeardOnceItsRemnantHasGone) {
  take_and_close();
  for (int round = 0; round < 30; ++round) {
    age(kLongLinger);
    take_and_close_crowd(300);
  }
  KNOWN_BUG(32, { EXPECT_TRUE(draws_reset(echoing(300ms))); });
}

TEST_P(OldSocket, AClientThatHasSleptIsResetByARelayAndNotByTheDecoy) {
  for (const Connection& each : {Connection(), Connection::ipv6()}) {
    flow = each;
    sleep_after(client_echoing(0s), 290s);
    expect_client_reset(client_echoing(300ms, tcp::kFin | tcp::kAck));
    age(8h);
    expect_client_reset(client_echoing(300ms));
  }
}

TEST_P(OldSocket, OneWithoutTimestampsThatHasSleptDrawsNoResetFromTheDecoy) {
  flow.has_timestamps = false;
  sleep_after(flow.up(600, {}), 330s);
  expect_client_reset(flow.up(600, Bytes(10)));
  age(8h);
  expect_client_reset(flow.packet(Side::kClient, tcp::kFin | tcp::kAck, 610, 50'000));
}

TEST_P(OldSocket, ALaterConnectionWithoutTimestampsPassesByItsNumbersOrItsSyn) {
  flow.has_timestamps = false;
  sleep_after(flow.up(600, {}), kSequenceWrap);
  EXPECT_TRUE(passes(Side::kClient, flow.up(kLater, Bytes(10))));
  flow.id.client_isn += 100;
  EXPECT_TRUE(passes(Side::kClient, flow.syn()));
  EXPECT_TRUE(passes(Side::kClient, flow.up(0, Bytes(10))));
}

TEST_P(OldSocket, AClientIsResetThatTriesAgainFromTheStartOfALongFlight) {
  ask(relay, Own{.flow = flow.id, .gate = 2, .path = {.ttl = 57}});
  for (int64_t sent = 0; sent <= kUpload; sent += 50'000) {
    from_client(flow.up(sent, Bytes(10)));
  }
  ask(relay, Release{.flow = flow.id, .epoch = 1, .path = {.ttl = 57}});
  EXPECT_TRUE(passes(Side::kClient, flow.packet(Side::kClient, tcp::kAck, 600, 1'000'000)));
  EXPECT_TRUE(passes(Side::kClient, flow.up(-1000, Bytes(10))));
  expect_client_reset(flow.up(600, Bytes(10)));
  age(290s);
  expect_client_reset(flow.up(600, Bytes(10)));
}

TEST_P(OldSocket, AConnectionThatHasWrappedIntoThatFlightPassesByItsSyn) {
  flow.has_timestamps = false;
  sleep_after(flow.up(kUpload, {}), kSequenceWrap);
  flow.id.client_isn += 100;
  EXPECT_TRUE(passes(Side::kClient, flow.syn()));
  EXPECT_TRUE(passes(Side::kClient, flow.up(0, Bytes(10))));
}

TEST_P(OldSocket, AForgedSynLetsNoOldClientDrawTheDecoysReset) {
  for (const Duration asleep : {1s, 285s, 470s}) {
    for (const bool has_timestamps : {true, false}) {
      ++flow.id.key.client.port;
      flow.has_timestamps = has_timestamps;
      sleep_after(flow.up(600, {}), asleep);
      for (const int64_t at : {kLater, 2 * kLater}) {
        forge_syn(at);
        expect_client_reset(flow.up(600, {}));
      }
    }
  }
}

TEST_P(OldSocket, NorDoesOneWithTheSleepersOwnNumber) {
  sleep_after(client_echoing(0s), 285s);
  forge_syn(599);
  expect_client_reset(client_echoing(0s));
  EXPECT_TRUE(passes(Side::kClient, client_echoing(285s))) << "a connection that has wrapped";
}

TEST_P(OldSocket, NorDoesASecondThatTheDecoyAnswersWithABareAck) {
  sleep_after(client_echoing(0s), 285s);
  forge_syn(kLater);
  EXPECT_TRUE(passes(Side::kClient, flow.packet(Side::kClient, tcp::kSyn, 2 * kLater, 0)));
  EXPECT_TRUE(passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kAck, kLater + 1, kLater + 1)));
  expect_client_reset(client_echoing(0s));
}

TEST_P(OldSocket, TheDecoysDataOrFinShowsANewSocket) {
  for (const bool is_fin : {false, true}) {
    ++flow.id.key.client.port;
    sleep_after(client_echoing(0s), 285s);
    forge_syn(kLater);
    const Bytes fin = flow.packet(Side::kDecoy, tcp::kFin | tcp::kAck, kLater + 1, kLater + 1);
    EXPECT_TRUE(passes(Side::kDecoy, is_fin ? fin : later_data()));
    EXPECT_TRUE(passes(Side::kClient, client_echoing(0s)));
  }
}

TEST_P(OldSocket, NorDoesOneThatAForgedAckFollows) {
  sleep_after(client_echoing(0s), 285s);
  forge_syn(kLater);
  from_client(flow.up(kLater + 1, {}));
  KNOWN_BUG(1604, { EXPECT_FALSE(passes(Side::kClient, client_echoing(0s))); });
}

// It answers the old segment with an ACK, so a relay's RST would name the user.
TEST_P(OldSocket, NoRelayAnswersForADecoyThatHasANewSocket) {
  constexpr int64_t kReplayed = -1;
  for (const int64_t at : {kLater, kReplayed}) {
    ++flow.id.key.client.port;
    sleep_after(client_echoing(0s), 285s);
    forge_syn(at);
    EXPECT_TRUE(passes(Side::kClient, flow.packet(Side::kClient, tcp::kAck, at + 1, kLater + 1)));
    EXPECT_TRUE(passes(Side::kClient, client_echoing(0s))) << at;
  }
}

TEST_P(OldSocket, AConnectionThatFollowsAtOnceWithTheOldNumbersAndClockPasses) {
  sleep_after(client_echoing(0s), 1s);
  EXPECT_TRUE(passes(Side::kClient, client_echoing(0s, tcp::kSyn, 66'137)));
  EXPECT_TRUE(passes(Side::kClient, client_echoing(1s, tcp::kAck, 66'138)));
}

TEST_P(OldSocket, ASleeperWhoseEntryHasLostItsPlaceDrawsNoResetFromTheDecoy) {
  sleep_after(client_echoing(0s), 330s);
  watch_many();
  KNOWN_BUG(32, { EXPECT_FALSE(passes(Side::kClient, client_echoing(0s))); });
}

TEST_P(OldSocket, ALaterConnectionPassesOnTheSleepingClientsPorts) {
  sleep_after(client_echoing(0s), 290s);
  EXPECT_TRUE(passes(Side::kClient, client_echoing(kSequenceWrap))) << "with the old numbers";
  EXPECT_TRUE(passes(Side::kClient, client_echoing(1s, tcp::kAck, kLater)));
  EXPECT_TRUE(passes(Side::kClient, client_echoing(1s, tcp::kSyn)));
}

TEST_P(OldSocket, SoDoesAClientWhoseFlowStayedPlain) {
  ask<WatchReply>(relay, Watch{flow.id});
  from_client(client_echoing(0s));
  ask(relay, Release{flow.id});
  age(290s);
  EXPECT_TRUE(passes(Side::kClient, client_echoing(0s)));
}

TEST_P(OldSocket, ALaterConnectionPassesThoughItsHandshakeTookAnotherLink) {
  take_and_close();
  age(2 * kLinger);
  EXPECT_TRUE(passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kAck, 1000, 300'000'000)));
  EXPECT_TRUE(passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kAck, 300'000'000, 600)));
  EXPECT_TRUE(passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kRst, 1000, 0)));
  age(kSequenceWrap);
  EXPECT_TRUE(passes(Side::kDecoy, echoing(kSequenceWrap))) << "with both of the old numbers";
  EXPECT_TRUE(passes(Side::kClient, flow.up(600, Bytes(10))));
}

TEST_P(OldSocket, ItsResetPassesWhileTheEntryLivesIfItsDataHas) {
  take_and_close();
  ASSERT_TRUE(passes(Side::kDecoy, later_data()));
  EXPECT_TRUE(passes(Side::kDecoy, later_reset()));
  EXPECT_TRUE(draws_reset(echoing(300ms))) << "the old socket is still silenced";
}

TEST_P(OldSocket, ItsResetPassesThoughNoDataHas) {
  take_and_close();
  KNOWN_BUG(416, { EXPECT_TRUE(passes(Side::kDecoy, later_reset())); });
}

// A host with no socket answers with no data, whatever numbers a forged segment has.
TEST_P(OldSocket, NoAnswerWithoutDataShowsALaterConnection) {
  take_and_close();
  from_decoy(flow.packet(Side::kDecoy, tcp::kRst | tcp::kAck, kLater, kLater));
  EXPECT_THAT(from_decoy(later_reset()).to_client, IsEmpty());
}

TEST_P(OldSocket, NorDoesDataWhileTheFlowIsOwned) {
  own_at_gate();
  from_decoy(later_data());
  EXPECT_THAT(from_decoy(later_reset()).to_client, IsEmpty());
}

TEST_P(OldSocket, OneThatHasHeardAnUploadIsNotHeardAtItsGate) {
  for (const Connection& each : {Connection(), Connection::ipv6()}) {
    flow = each;
    own_at_gate();
    EXPECT_TRUE(draws_reset(after_upload()));
    EXPECT_TRUE(passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kAck, 3'000'000, kUpload)))
        << "the decoy's own number is another connection's";
  }
}

TEST_P(OldSocket, NorAtATapThatHasOnlyTheWatch) {
  ask<WatchReply>(relay, Watch{flow.id});
  EXPECT_THAT(from_decoy(after_upload()).to_client, IsEmpty());
  expect_carried(relay, Kind::kStray, after_upload());
}

TEST_P(OldSocket, NorOnceItsEntryHasExpiredOrLostItsPlace) {
  take_and_close();
  age(2 * kLinger);
  EXPECT_TRUE(draws_reset(after_upload()));
  age(2 * kLinger);
  watch_many();
  EXPECT_TRUE(draws_reset(after_upload()));
}

TEST_P(OldSocket, ItsGateKnowsOneThatHasHeardAsMuchAsTheOwner) {
  const Bytes acknowledgement = flow.packet(Side::kDecoy, tcp::kAck, 1000, 50'000'000);
  own_at_gate();
  EXPECT_TRUE(passes(Side::kDecoy, acknowledgement)) << "the client cannot have come so far";
  emit(relay, 1, flow.packet(Side::kDecoy, tcp::kAck, 1000, 49'600'000));
  EXPECT_TRUE(draws_reset(acknowledgement));
}

// A RST has the number that the socket last acknowledged. Under a paced upload the socket has moved
// on by the time that it arrives, and ignores it.
TEST_P(OldSocket, OneThatOutrunsEachResetIsNeverHeardAtItsGate) {
  constexpr int64_t kFlight = 100'000, kAll = 20 * kFlight;
  for (const Connection& each : {Connection(), Connection::ipv6()}) {
    flow = each;
    own_at_gate();
    for (int64_t heard = kFlight; heard <= kAll; heard += kFlight) {
      const Bytes acknowledgement = flow.packet(Side::kDecoy, tcp::kAck, 1000, heard);
      ASSERT_TRUE(draws_reset(acknowledgement)) << heard;
      emit(relay, 1, acknowledgement);
    }
    ask(relay, Release{flow.id, 1});
    EXPECT_TRUE(draws_reset(flow.packet(Side::kDecoy, tcp::kAck, 1000, kAll, Bytes(24))));
    EXPECT_TRUE(draws_reset(flow.packet(Side::kDecoy, tcp::kFin | tcp::kAck, 1024, kAll)));
    const Bytes reset = flow.packet(Side::kDecoy, tcp::kRst | tcp::kAck, 1025, kAll);
    EXPECT_THAT(from_decoy(reset).to_client, IsEmpty());
  }
}

TEST_P(OldSocket, AnotherTapKnowsOneThatHasHeardALongUpload) {
  ask(relay, Own{.flow = flow.id, .gate = 2, .next_seq = Connection::kDecoyIsn + 1001});
  const Bytes acknowledgement = flow.packet(Side::kDecoy, tcp::kAck, 1000, 1'000'000);
  EXPECT_TRUE(draws_reset(acknowledgement));
  const Bytes last = flow.packet(Side::kDecoy, tcp::kFin | tcp::kAck, 1024, 200'000'000);
  const Bytes later = flow.packet(Side::kDecoy, tcp::kAck, 1'000'000, 1'000'000);
  EXPECT_TRUE(draws_reset(last));
  EXPECT_TRUE(passes(Side::kDecoy, later));
  ask(relay, Release{flow.id, 1});
  age(kLongestBackoff);
  watch_many();
  EXPECT_TRUE(draws_reset(last)) << "by its remnant";
  EXPECT_TRUE(passes(Side::kDecoy, later));
}

TEST_P(OldSocket, SoDoesTheTapThatLetTheUploadThrough) {
  ask<WatchReply>(relay, Watch{flow.id});
  for (int64_t sent = 0; sent <= 10'000'000; sent += 100'000) {
    ASSERT_TRUE(passes(Side::kClient, flow.up(sent, Bytes(10))));
  }
  EXPECT_THAT(from_decoy(flow.packet(Side::kDecoy, tcp::kAck, 1000, 10'000'010)).to_client,
              IsEmpty());
  EXPECT_TRUE(passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kAck, 1000, 11'000'000)));
}

TEST_P(OldSocket, SoDoesAThirdTapThatHasOnlyTheWatchToo) {
  ask<WatchReply>(relay, Watch{flow.id});
  const Bytes acknowledgement = flow.packet(Side::kDecoy, tcp::kAck, 1000, 1'000'000);
  KNOWN_BUG(338, { EXPECT_FALSE(passes(Side::kDecoy, acknowledgement)); });
}

TEST_P(OldSocket, ItsGateKnowsOneThatIsAWholeFlightAheadOfTheOwner) {
  own_at_gate();
  emit(relay, 1, flow.packet(Side::kDecoy, tcp::kAck, 1000, 3'000'000));
  EXPECT_TRUE(draws_reset(flow.packet(Side::kDecoy, tcp::kAck, 1000, 6'000'000)));
}

// With SYN cookies, the decoy's new numbers may lie anywhere.
TEST_P(OldSocket, AConnectionThatTakesAnUploadsPortsFromTimeWaitPasses) {
  take_and_close();
  ask(relay, Release{.flow = flow.id, .epoch = 1, .client_end = flow.id.client_isn + 2 + kUpload});
  const Bytes later = flow.packet(Side::kDecoy, tcp::kAck, 1000, kUpload + 65'538);
  EXPECT_TRUE(passes(Side::kDecoy, later));
  age(2 * kLinger);
  EXPECT_TRUE(passes(Side::kDecoy, later));
  watch_many();
  EXPECT_TRUE(passes(Side::kDecoy, later));
  EXPECT_TRUE(draws_reset(after_upload()));
}

TEST_P(OldSocket, SoDoesOneWhoseNumbersHaveWrappedToThoseOfALiveEntrysUpload) {
  take_and_close();
  age(kSequenceWrap);
  ASSERT_TRUE(draws_reset(echoing(300ms)));
  EXPECT_TRUE(passes(Side::kDecoy, echoing(kSequenceWrap, tcp::kAck, kUpload)));
  EXPECT_TRUE(draws_reset(echoing(300ms, tcp::kAck, kUpload)));
}

TEST_P(OldSocket, AFlowThatStayedPlainIsNeverSilenced) {
  ask<WatchReply>(relay, Watch{.flow = flow.id, .syn_timestamp = kSynTime});
  ask(relay, Release{flow.id});
  age(2 * kLinger);
  EXPECT_TRUE(passes(Side::kDecoy, echoing(300ms)));
}

TEST_P(OldSocket, ItIsKnownForAsLongWhenAWatchHasTakenItsPlace) {
  for (const Connection& each : {Connection(), Connection::ipv6()}) {
    flow = each;
    take_and_close();
    age(2 * kLinger);
    EXPECT_EQ(watch_many(), shared().home_buckets * Bucket::kWays);
    age(kLongLinger - 3 * kLinger);
    EXPECT_TRUE(draws_reset(echoing(300ms)));
    EXPECT_TRUE(passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kAck, 1000, 300'000'000)));
    EXPECT_TRUE(passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kAck, 300'000'000, 600)));
    EXPECT_TRUE(passes(Side::kClient, flow.up(600, Bytes(10))));
    EXPECT_THAT(tell(neighbour(), Kind::kInquiry, 0, bytes_of(Inquiry{flow.id})).to_backplane,
                testing::IsEmpty())
        << "or the asker takes the flow for a plain one";
    age(kLinger + 5s);
    EXPECT_TRUE(passes(Side::kDecoy, echoing(kSequenceWrap))) << "with both of the old numbers";
    age(kLongLinger);
  }
}

TEST_P(OldSocket, NorIsAnErrorHeardThatItsResetDrawsThen) {
  take_and_close();
  age(2 * kLinger);
  watch_many();
  Bytes refusal = hex("45000044 00000000 40010000");
  append(refusal, ByteView(flow.down(0, 0)).subspan(12, 8));
  append(refusal, hex("03030000 00000000"));
  const Effects reset = from_decoy(echoing(300ms));
  ASSERT_EQ(reset.to_decoy.size(), 1);
  append(refusal, ByteView(reset.to_decoy[0]).last(40));
  EXPECT_THAT(from_decoy(refusal).to_client, testing::IsEmpty());
  age(kLongLinger);
  EXPECT_THAT(from_decoy(refusal).to_client, testing::IsEmpty());
  refusal.resize(refusal.size() - 40);
  flow.has_timestamps = false;
  append(refusal, flow.packet(Side::kClient, tcp::kRst, 600, 0));
  EXPECT_THAT(from_decoy(refusal).to_client, testing::SizeIs(1)) << "a later connection's";
}

TEST_P(OldSocket, FlowsThatEndedLongAgoTakeNoRoomFromNewOnes) {
  // As many in each kLinger as the table is made for.
  const int flows = static_cast<int>(fleet.taps[0].max_flows);
  int refused = 0;
  for (Duration time = 0s; time < kLongLinger + 1min; time += kLinger) {
    refused += flows - take_and_close_crowd(flows);
    age(kLinger);
  }
  EXPECT_LT(refused, flows / 4);
}

TEST_P(OldSocket, NoLoadMakesATapForgetItWhileTheDecoyMayBeTrying) {
  take_and_close();
  int taken = 0;
  for (int round = 0; round < 22; ++round) {
    age(kLinger);
    taken = take_and_close_crowd(300);
  }
  EXPECT_LT(taken, 100) << "there is no room for more remnants";
  EXPECT_TRUE(draws_reset(echoing(300ms)));
}

TEST_P(OldSocket, AfterThatTheOldestPlaceGoesFirst) {
  const auto close_crowd = [&](int flows) {
    take_and_close_crowd(flows);
    age(10min);
  };
  close_crowd(500);
  take_and_close();
  age(10min);
  close_crowd(Bucket::kWays - 1);
  EXPECT_TRUE(draws_reset(echoing(300ms)));
  age(10min);
  EXPECT_EQ(watch_many(), shared().home_buckets * Bucket::kWays);
}

}  // namespace
}  // namespace refract::tap::test
