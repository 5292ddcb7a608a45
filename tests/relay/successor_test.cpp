// How a relay goes on with a dead relay's flow.

#include "known_bug.hpp"
#include "relay/speaking/will.hpp"
#include "relay/voice_fixture.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;
using backplane::Status;

TEST_F(VoiceTest, ASuccessorCompletesAHalfSentRecordAndTheVisit) {
  Rig heir(small_fleet(), 2);
  ASSERT_GT(talk.visit.steps.server.at(3).size, 1500);
  rig.wait(20ms);
  size_t count = 0;
  while (tcp::parse_segment(rig.peek(Kind::kEmit).at(count++).body)->payload.size() < 1400) {
  }
  die_after(count, heir);
  const auto packets = talk.hear(heir);
  EXPECT_EQ(tcp::parse_segment(packets.at(0))->ip_id, static_cast<uint16_t>(last.ip_id + 1));
  expect_the_visits_records();
  EXPECT_EQ(records().back().second.kind, Opened::Kind::kFiller);
  EXPECT_EQ(heir.stats()[Outcome::kSucceeded], 1);
}

// The gate took the dead relay's first bytes for sent, but its link had just failed.
struct LostBeforeSuccession : VoiceTest {
  // Returns what the gate is to pass once its link is back, and a SYN has asked for an answer.
  std::vector<Rig::Sent> answers_if_client_has(std::optional<int64_t> bytes,
                                               bool link_is_still_down = true) {
    rig.wait(20ms);
    const tcp::Seq first = tcp::parse_segment(rig.peek(Kind::kEmit).at(0).body).value().seq;
    heir.unplugged = {Conversation::kGate};
    if (!link_is_still_down) {
      heir.wait(rig.now + 40ms - heir.now);
      heir.unplugged = {};
    }
    inherit_after(3, heir, 60ms);
    EXPECT_GT(last.seq, first);
    talk.acknowledge(heir, Kind::kOwnReply, 2);
    if (bytes) {
      heir.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2},
                                                          {.advanced = heir.now,
                                                           .seq_end = last.ack.value,
                                                           .ack = (first + *bytes).value,
                                                           .known = 1,
                                                           .window = 60'000}});
    }
    heir.wait(30ms);
    heir.unplugged = {};
    heir.wait(30ms);
    heir.take(Kind::kEmit);
    heir.send(Conversation::kUpTap, Kind::kDiverted, talk.client_packet(tcp::kSyn, {}));
    heir.wait(Conversation::kDecoyTrip);
    auto sent = heir.take(Kind::kEmit);
    EXPECT_FALSE(sent.empty());
    std::erase_if(sent, [&](const Rig::Sent& each) {
      return each.header.number != backplane::emit_number(talk.flow, 2);
    });
    return sent;
  }

  Rig heir{small_fleet(), 2};
};

TEST_F(LostBeforeSuccession, NothingPassesBeyondBytesThatTheClientLacks) {
  EXPECT_TRUE(answers_if_client_has(0).empty());
}

struct UnheardGate : VoiceTest {
  void expect_no_gap(Rig& heir, Duration silence) {
    inherit_after(3, heir, silence);
    talk.acknowledge(heir, Kind::kOwnReply, 2);
    heir.wait(30ms);
    heir.send(Conversation::kUpTap, Kind::kDiverted, talk.client_packet(tcp::kSyn, {}));
    heir.wait(Conversation::kDecoyTrip);
    const auto sent = heir.take(Kind::kEmit);
    ASSERT_FALSE(sent.empty());
    for (const Rig::Sent& each : sent) {
      EXPECT_NE(each.header.number, backplane::emit_number(talk.flow, 2));
    }
  }
};

TEST_F(UnheardGate, ASuccessorLeavesNoGapBehindAGateThatWasAway) {
  Rig heir(small_fleet(), 2);
  rig.wait(20ms);
  heir.silent = {Conversation::kGate};
  heir.wait(2500ms);
  heir.silent = {};
  expect_no_gap(heir, 2600ms);
}

config::Fleet fleet_without_gate() {
  config::Fleet fleet = small_fleet();
  std::erase_if(fleet.taps, [](const config::Tap& tap) { return tap.id == Conversation::kGate; });
  return fleet;
}

TEST_F(UnheardGate, NorDoesOneThatFirstHeardTheGateAfterTheHandoff) {
  Rig heir(fleet_without_gate(), 2);
  rig.wait(20ms);
  heir.wait(rig.now + 100ms - heir.now);
  heir.reload(small_fleet());
  expect_no_gap(heir, 500ms);
}

// The client has every byte. But no tap says so, the successor has started since the handoff, and
// the gate's archive has moved on.
struct DoubtedStart : VoiceTest {
  DoubtedStart() {
    rig.wait(20ms);
    heir.wait(rig.now + 100ms - heir.now);
    heir.reload(small_fleet());
    inherit_after(3, heir, 500ms);
    talk.acknowledge(heir, Kind::kOwnReply, 2);
  }

  // What the gate is to pass in that time.
  std::vector<tcp::Header> passed_within(Duration span) {
    for (const Instant end = heir.now + span; heir.now < end; heir.wait(1ms)) {
      for (const Rig::Sent& recall : heir.take(Kind::kRecall)) {
        heir.send(Conversation::kGate, Kind::kRecalled,
                  tcp::to_packet(tcp::parse_segment(recall.body).value()));
      }
    }
    std::vector<tcp::Header> passed;
    for (const Rig::Sent& sent : heir.take(Kind::kEmit)) {
      if (sent.header.number == backplane::emit_number(talk.flow, 2)) {
        passed.push_back(tcp::parse_segment(sent.body).value());
      }
    }
    return passed;
  }

  Rig heir{fleet_without_gate(), 2};
};

TEST_F(DoubtedStart, TheFlowGoesOnOnceItsClientSpeaks) {
  ASSERT_TRUE(passed_within(3s).empty());
  const Bytes request = talk.client_packet(tcp::kAck, Bytes(1));
  heir.send(Conversation::kUpTap, Kind::kDiverted, request);
  const tcp::Header answer = passed_within(100ms).at(0);
  EXPECT_FALSE(answer.has(tcp::kRst));
  EXPECT_EQ(answer.ack, tcp::parse_segment(request).value().end());
}

TEST_F(DoubtedStart, TheSuccessorsFirstPacketSkipsNoIpId) {
  ASSERT_TRUE(passed_within(3s).empty());
  heir.send(Conversation::kUpTap, Kind::kDiverted, talk.client_packet(tcp::kAck, Bytes(1)));
  const tcp::Header answer = passed_within(100ms).at(0);
  KNOWN_BUG(3960, { EXPECT_EQ(static_cast<uint16_t>(answer.ip_id - last.ip_id), 1); });
}

TEST_F(DoubtedStart, AClientIsResetOnceTheSuccessorHasGivenUp) {
  while (heir.peek(Kind::kRelease).empty() && heir.now < rig.now + 1h) {
    ASSERT_TRUE(passed_within(1s).empty());
    talk.acknowledge(heir, Kind::kOwnReply, 2);
  }
  const Bytes again = talk.client_packet(tcp::kAck | tcp::kFin);
  heir.send(Conversation::kUpTap, Kind::kStraggler, again);
  const tcp::Header answer = passed_within(100ms).at(0);
  EXPECT_EQ(answer.flags, tcp::kRst);
  EXPECT_EQ(answer.seq, tcp::parse_segment(again).value().ack);
}

TEST_F(DoubtedStart, AClientThatOnlyWaitsHearsFromTheSuccessor) {
  KNOWN_BUG(2100, { EXPECT_FALSE(passed_within(25s).empty()); });
}

TEST_F(VoiceTest, ASuccessorAsksAboutTheGatesLinkThoughItIsNotItsTurn) {
  config::Fleet fleet = small_fleet();
  for (uint16_t id = 100; id < 120; ++id) {
    config::Tap tap = fleet.taps[0];
    tap.id = id;
    tap.name = "tap" + std::to_string(id);
    tap.address.bytes.back() = id;
    fleet.taps.push_back(tap);
    config::Relay other = fleet.relays[0];
    other.id = id + 100;
    other.name = "relay" + std::to_string(id);
    other.shards = 8;
    fleet.relays.push_back(other);
  }
  Rig heir(fleet, 2);
  heir.wait(2s);
  for (heir.last_ping.clear(); !heir.last_ping.contains(Conversation::kGate);) {
    heir.wait(1ms);
  }
  heir.last_ping.clear();
  heir.wait(50ms);
  ASSERT_FALSE(heir.last_ping.contains(Conversation::kGate));
  heir.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
  ASSERT_EQ(heir.take<backplane::Claim>().size(), 1);
  EXPECT_TRUE(heir.last_ping.contains(Conversation::kGate));
}

TEST_F(LostBeforeSuccession, NothingIsHeldBackIfItHasAnyOfThem) {
  EXPECT_FALSE(answers_if_client_has(1).empty());
}

TEST_F(LostBeforeSuccession, NothingPassesThoughTheLinkWasBackBeforeTheSuccessorBegan) {
  EXPECT_TRUE(answers_if_client_has(0, false).empty());
}

TEST_F(LostBeforeSuccession, NothingPassesThoughNoTapKnowsHowFarTheClientHasCome) {
  EXPECT_TRUE(answers_if_client_has(std::nullopt).empty());
  heir.wait(1s);
  EXPECT_EQ(tcp::parse_segment(heir.take(Kind::kRecall).at(0).body)->seq.value, claim.next_seq);
}

TEST_F(VoiceTest, ASuccessorNeverSpeaksIfAnyTapHasClosedTheFlow) {
  Rig heir(small_fleet(), 2);
  inherit_after(1, heir, 100ms);
  heir.send(Conversation::kGate, backplane::OwnReply{{.flow = talk.flow, .epoch = 2}});
  heir.wait(30ms);
  heir.send(Conversation::kUpTap,
            backplane::OwnReply{{.flow = talk.flow, .status = Status::kUnknown, .epoch = 1}});
  heir.wait(1s);
  EXPECT_EQ(heir.take<backplane::Release>().at(0).epoch, 2);
  EXPECT_TRUE(heir.take(Kind::kEmit).empty());
}

TEST_F(VoiceTest, ASuccessorSpeaksThoughATapHasNoRoomForTheFlow) {
  Rig heir(small_fleet(), 2);
  inherit_after(1, heir, 0ms);
  for (const uint16_t tap : {1, 2, 3}) {
    heir.send(tap, backplane::OwnReply{{.flow = talk.flow,
                                        .status = tap == 3 ? Status::kFull : Status::kOk,
                                        .epoch = 2}});
  }
  heir.wait(200ms);
  EXPECT_FALSE(heir.take(Kind::kEmit).empty());
  EXPECT_TRUE(heir.take<backplane::Release>().empty());
}

TEST_F(VoiceTest, ASuccessorOnlyReleasesAFlowThatItsGateSaysIsOver) {
  Rig heir(small_fleet(), 2);
  inherit_after(1, heir, 4s, 1);
  talk.acknowledge(heir, Kind::kOwnReply, 2);
  heir.wait(1s);
  EXPECT_EQ(heir.take<backplane::Release>().at(0).epoch, 2);
  EXPECT_TRUE(heir.take(Kind::kEmit).empty());
}

TEST_F(VoiceTest, ASuccessorOnlyReleasesAFlowThatWasAborted) {
  rig.wait(20ms);
  tcp::Segment abort = tcp::parse_segment(rig.peek(Kind::kEmit).at(0).body).value();
  abort.payload = {};
  abort.flags = tcp::kRst | tcp::kAck;
  Rig heir(small_fleet(), 2);
  heir.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
  heir.send(Conversation::kGate, backplane::ClaimReply{.flow = talk.flow,
                                                       .epoch = 2,
                                                       .next_seq = abort.seq.value,
                                                       .last = talk.passed(tcp::to_packet(abort)),
                                                       .will = claim.will});
  talk.acknowledge(heir, Kind::kOwnReply, 2);
  heir.wait(1s);
  EXPECT_EQ(heir.take<backplane::Release>().at(0).epoch, 2);
  EXPECT_TRUE(heir.take(Kind::kEmit).empty());
}

TEST_F(VoiceTest, ASuccessorAcknowledgesWhatWasDivertedToTheDeadRelay) {
  Rig heir(small_fleet(), 2);
  die_after(1, heir);
  const tcp::Seq next = last.ack + 20'001;
  heir.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2},
                                                      {.advanced = heir.now,
                                                       .seq_end = next.value,
                                                       .ack = last.seq.value,
                                                       .known = 1,
                                                       .fin = 1,
                                                       .window = 60'000}});
  heir.wait(60ms);
  EXPECT_EQ(tcp::parse_segment(talk.hear(heir).back())->ack, next);
}

TEST_F(VoiceTest, ASuccessorAcknowledgesNoByteThatPassedNoTap) {
  Rig heir(small_fleet(), 2);
  die_after(1, heir);
  const tcp::SeqRange run{last.ack + 2000, last.ack + 3000};
  heir.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2},
                                                      {.advanced = heir.now,
                                                       .seq_end = run.end.value,
                                                       .ack = last.seq.value,
                                                       .known = 1,
                                                       .window = 60'000,
                                                       .run_start = run.start.value}});
  heir.wait(60ms);
  const tcp::Header answer = tcp::parse_segment(talk.hear(heir).back()).value();
  EXPECT_EQ(answer.ack, last.ack);
  EXPECT_EQ(answer.sack, (tcp::SackBlocks{{run}, 1}));
}

TEST_F(VoiceTest, ASuccessorKeepsTheBytesThatTheDeadRelayHadSacked) {
  listen(20ms);
  const Bytes lost = talk.client_packet(tcp::kAck, Bytes(1000));
  talk.from_client(Bytes(1000), tcp::kAck, Kind::kDiverted);
  Rig heir(small_fleet(), 2);
  die_after(1, heir);
  ASSERT_EQ(last.sack.count, 1);
  // A second gap has followed.
  heir.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2},
                                                      {.advanced = heir.now,
                                                       .seq_end = (last.ack + 4000).value,
                                                       .ack = last.seq.value,
                                                       .known = 1,
                                                       .window = 60'000,
                                                       .run_start = (last.ack + 3000).value}});
  heir.send(Conversation::kUpTap, Kind::kDiverted, lost);
  heir.wait(60ms);
  const tcp::Seq acked = tcp::parse_segment(talk.hear(heir).back()).value().ack;
  EXPECT_EQ(acked - last.ack, 2000);
}

TEST_F(VoiceTest, ALateSuccessorDoesNotMakeUpForEveryTimeoutSince) {
  Rig heir(small_fleet(), 2);
  inherit_after(1, heir, 10s);
  talk.acknowledge(heir, Kind::kOwnReply, 2);
  heir.wait(20ms);
  std::set<uint32_t> starts;
  size_t repeats = 0;
  for (const Rig::Sent& sent : heir.take(Kind::kEmit)) {
    const tcp::Segment segment = tcp::parse_segment(sent.body).value();
    repeats += segment.payload.empty() || starts.insert(segment.seq.value).second ? 0 : 1;
  }
  EXPECT_FALSE(starts.empty());
  EXPECT_LE(repeats, 1) << "a tail-loss probe";
}

TEST_F(VoiceTest, ASuccessorIsNotMisledByATapThatTheRouteHasLeft) {
  Rig heir(small_fleet(), 2);
  rig.wait(20ms);
  const std::vector<Rig::Sent> emitted = rig.peek(Kind::kEmit);
  const tcp::Seq end = tcp::parse_segment(emitted.back().body)->end();
  die_after(emitted.size(), heir);
  for (const auto& [tap, ack] : {std::pair{3, end - 100}, {1, end}}) {
    heir.send(tap,
              backplane::OwnReply{
                  {.flow = talk.flow, .epoch = 2},
                  {.seq_end = last.ack.value, .ack = ack.value, .known = 1, .window = 60'000}});
  }
  heir.wait(5s);
  EXPECT_EQ(heir.stats().endings, Stats().endings);
}

struct SuccessorOfAnUnpluggedGate : VoiceTest {
  // The client tries again a second after the link has failed.
  bool gives_up_after_own_cut(Duration cut) {
    Rig heir(small_fleet(), 2);
    heir.silent = {Conversation::kGate};
    heir.wait(cut);
    rig.wait(cut);
    heir.silent = {};
    heir.unplugged = {Conversation::kGate};
    die_after(1, heir);
    heir.wait(1s);
    heir.send(Conversation::kUpTap, Kind::kDiverted, talk.client_packet(tcp::kAck),
              backplane::kInDoubt);
    return !heir.take<backplane::Release>().empty();
  }
};

TEST_F(SuccessorOfAnUnpluggedGate, WaitsForIt) { EXPECT_FALSE(gives_up_after_own_cut(0s)); }

TEST_F(SuccessorOfAnUnpluggedGate, WaitsAsLongThoughItWasItselfCutOffBefore) {
  EXPECT_FALSE(gives_up_after_own_cut(1600ms));
}

TEST_F(VoiceTest, ASuccessorAnswersAtOnceWhatTheDecoyWouldHaveAnsweredByNow) {
  Rig heir(small_fleet(), 2);
  rig.wait(20ms);
  const Instant requested = rig.now + 20ms;
  inherit_after(rig.peek(Kind::kEmit).size(), heir, 80ms);
  const tcp::Seq next = last.ack + 1;
  heir.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2},
                                                      {.advanced = requested,
                                                       .seq_end = next.value,
                                                       .ack = last.seq.value,
                                                       .known = 1,
                                                       .window = 60'000}});
  talk.acknowledge(heir, Kind::kOwnReply, 2);
  heir.wait(Conversation::kDecoyTrip / 2);
  EXPECT_EQ(tcp::parse_segment(talk.hear(heir).at(0))->ack, next);
}

TEST_F(VoiceTest, ASuccessorThatNoTapTellsOfTheClientSendsTheLastSegmentAgain) {
  Rig heir(small_fleet(), 2);
  rig.wait(20ms);
  die_after(rig.peek(Kind::kEmit).size(), heir);
  heir.wait(100ms);
  EXPECT_TRUE(heir.take(Kind::kRecall).empty());
  heir.wait(1s);
  EXPECT_FALSE(heir.take(Kind::kRecall).empty());
}

TEST_F(VoiceTest, ASuccessorAnswersAFinThatTheDeadRelayOnlyAcknowledged) {
  Rig heir(small_fleet(), 2);
  rig.wait(20ms);
  const tcp::Seq end = tcp::parse_segment(rig.peek(Kind::kEmit).back().body)->end();
  die_after(rig.peek(Kind::kEmit).size(), heir);
  heir.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2},
                                                      {.advanced = heir.now,
                                                       .seq_end = last.ack.value,
                                                       .ack = end.value,
                                                       .known = 1,
                                                       .fin = 1,
                                                       .window = 60'000}});
  heir.wait(50ms);
  const auto packets = talk.hear(heir);
  EXPECT_TRUE(!packets.empty() && (flags_of(packets.back()) & tcp::kFin));
}

TEST_F(VoiceTest, ASuccessorReleasesAFlowThatTheClientHasLeft) {
  enum class Report : uint8_t { kFin, kReset, kOldBytes, kNeither };
  rig.wait(20ms);
  tcp::Segment fin = tcp::parse_segment(rig.peek(Kind::kEmit).back().body).value();
  fin.seq = fin.end();
  fin.payload = {};
  fin.flags = tcp::kFin | tcp::kAck;
  for (const Report report : {Report::kFin, Report::kReset, Report::kOldBytes, Report::kNeither}) {
    Rig heir(small_fleet(), 2);
    heir.wait(50s);
    heir.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
    heir.send(Conversation::kGate, backplane::ClaimReply{.flow = talk.flow,
                                                         .fin_sent = 1,
                                                         .epoch = 2,
                                                         .next_seq = fin.end().value,
                                                         .last = talk.passed(tcp::to_packet(fin)),
                                                         .will = claim.will});
    backplane::ClientProgress client{.advanced = rig.now,
                                     .seq_end = fin.ack.value,
                                     .ack = fin.end().value,
                                     .known = 1,
                                     .window = 60'000};
    client.seq_end += report == Report::kOldBytes ? 24 : 0;
    client.fin = report == Report::kFin ? 1 : 0;
    client.known = report == Report::kReset ? backplane::ClientProgress::kReset : 1;
    heir.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2}, client});
    talk.acknowledge(heir, Kind::kOwnReply, 2);
    // With no word of it, the minute counts from the last packet and not from the succession.
    heir.wait(report >= Report::kOldBytes ? 11s : 100ms);
    EXPECT_FALSE(heir.take<backplane::Release>().empty());
    EXPECT_TRUE(heir.take(Kind::kEmit).empty());
  }
}

TEST_F(VoiceTest, ASuccessorDoesNotAnswerAReportOfTheClientsLastAck) {
  Rig heir(small_fleet(), 2);
  rig.wait(20ms);
  const tcp::Seq end = tcp::parse_segment(rig.peek(Kind::kEmit).back().body)->end();
  die_after(rig.peek(Kind::kEmit).size(), heir);
  const auto report = [&](tcp::Seq ack) {
    heir.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2},
                                                        {.advanced = heir.now,
                                                         .seq_end = (last.ack + 1).value,
                                                         .ack = ack.value,
                                                         .known = 1,
                                                         .fin = 1,
                                                         .window = 60'000}});
    heir.wait(50ms);
    return talk.hear(heir);
  };
  const Bytes packet = report(end).back();
  const tcp::Segment fin = tcp::parse_segment(packet).value();
  ASSERT_TRUE(fin.has(tcp::kFin));
  const FlowKey& key = talk.flow.key;
  const tcp::Segment ack{{.seq = fin.ack, .ack = fin.end(), .flags = tcp::kAck, .window = 60'000},
                         key.client,
                         key.decoy};
  heir.send(Conversation::kUpTap, Kind::kDiverted, tcp::to_packet(ack));
  EXPECT_TRUE(report(fin.end()).empty());
}

TEST_F(VoiceTest, AnOldReportOfTheClientsWindowDoesNotPutAResetBehindIt) {
  Rig heir(small_fleet(), 2);
  rig.wait(20ms);
  const tcp::Seq end = tcp::parse_segment(rig.peek(Kind::kEmit).back().body)->end();
  die_after(rig.peek(Kind::kEmit).size(), heir);
  heir.send(3,
            backplane::OwnReply{
                {.flow = talk.flow, .epoch = 2},
                {.seq_end = last.ack.value, .ack = (end - 4000).value, .known = 1, .window = 1}});
  heir.wait(5s);
  const std::vector<Rig::Sent> emitted = heir.take(Kind::kEmit);
  const auto reset = std::ranges::find_if(
      emitted, [](const Rig::Sent& sent) { return (flags_of(sent.body) & tcp::kRst) != 0; });
  ASSERT_NE(reset, emitted.end());
  EXPECT_EQ(tcp::parse_segment(reset->body)->seq, end);
}

// The client has all but the dead relay's last packet.
struct HoleTest : VoiceTest {
  HoleTest() {
    rig.wait(20ms);
    lost = rig.peek(Kind::kEmit).back().body;
    die_after(rig.peek(Kind::kEmit).size(), heir);
    heir.send(
        Conversation::kUpTap,
        backplane::OwnReply{
            {.flow = talk.flow, .epoch = 2},
            {.seq_end = last.ack.value, .ack = last.seq.value, .known = 1, .window = 60'000}});
    while (heir.peek(Kind::kRecall).empty() && heir.now < rig.now + 2s) {
      heir.wait(1ms);
    }
    heir.take(Kind::kEmit);
    const Bytes padded = heir.take(Kind::kRecall).at(0).body;
    blank = tcp::to_packet(tcp::parse_segment(padded).value());
  }

  Rig heir{small_fleet(), 2};
  Bytes lost;
  Bytes blank;
};

TEST_F(HoleTest, ASuccessorFillsItFromTheGatesArchive) {
  heir.send(Conversation::kGate, Kind::kRecalled, blank, 77);
  EXPECT_EQ(heir.take(Kind::kRecall).at(0).header.number, 77);
  Bytes torn = lost;
  torn.back() ^= 1;
  heir.send(Conversation::kGate, Kind::kRecalled, torn);
  heir.wait(20ms);
  EXPECT_TRUE(heir.take(Kind::kEmit).empty());
  heir.send(Conversation::kGate, Kind::kRecalled, lost);
  heir.wait(1ms);
  const Bytes again = heir.take(Kind::kEmit).at(0).body;
  EXPECT_EQ(tcp::parse_segment(again)->seq, last.seq);
  EXPECT_EQ(to_bytes(tcp::parse_segment(again)->payload),
            to_bytes(tcp::parse_segment(lost)->payload));
}

TEST_F(HoleTest, AFlowEndsNormallyThoughTheGateHasLostTheBytes) {
  heir.send(Conversation::kGate, Kind::kRecalled, blank);
  heir.wait(20ms);
  const Bytes next = talk.hear(heir).at(0);
  KNOWN_BUG(18, { EXPECT_FALSE(flags_of(next) & tcp::kRst); });
}

TEST_F(HoleTest, ASuccessorDoesNotAbortIntoADeadLink) {
  heir.unplugged = {Conversation::kGate};
  heir.wait(5s);
  EXPECT_TRUE(heir.take(Kind::kEmit).empty());
  heir.unplugged = {};
  heir.wait(20ms);
  heir.send(Conversation::kGate, Kind::kRecalled, blank);
  heir.wait(20ms);
  EXPECT_TRUE(flags_of(talk.hear(heir).at(0)) & tcp::kRst);
}

TEST_F(HoleTest, AnAbortEndsTheFlowThoughItsChallengeIsLost) {
  heir.send(Conversation::kGate, Kind::kRecalled, blank);
  heir.wait(5s);
  const std::vector<Bytes> packets = talk.hear(heir);
  ASSERT_TRUE(flags_of(packets.at(0)) & tcp::kRst);
  KNOWN_BUG(1428, { EXPECT_EQ(tcp::parse_segment(packets.back()).value().seq, last.seq); });
}

TEST_F(HoleTest, ASuccessorResetsTheFlowIfTheGateHasLostTheBytes) {
  heir.send(Conversation::kGate, Kind::kRecalled, blank);
  heir.wait(20ms);
  EXPECT_TRUE(flags_of(talk.hear(heir).at(0)) & tcp::kRst);
  heir.wait(300ms);
  EXPECT_FALSE(heir.take<backplane::Release>().empty());
  EXPECT_TRUE(heir.take(Kind::kEmit).empty()) << "what a tap said before may be behind the client";
}

TEST_F(VoiceTest, ASuccessorResetsAFlowWhoseWillHasJumboSegments) {
  const crypto::Envelope envelope(kWillsKey);
  crypto::Random random(1);
  Will will = Will::open(claim.will, envelope, talk.flow).value();
  will.legacy.terms.client_mss = will.legacy.terms.decoy_mss = 8961;
  claim.will = will.seal(envelope, talk.flow, random);
  Rig heir(small_fleet(), 2);
  die_after(1, heir);
  const auto packets = talk.hear(heir);
  ASSERT_EQ(packets.size(), 1);
  EXPECT_TRUE(flags_of(packets[0]) & tcp::kRst);
}

TEST_F(VoiceTest, ASuccessorWithoutAWillResetsTheFlow) {
  Rig heir(small_fleet(), 2);
  claim.will = {};
  die_after(1, heir);
  const auto packets = talk.hear(heir);
  ASSERT_EQ(packets.size(), 1);
  EXPECT_TRUE(flags_of(packets[0]) & tcp::kRst);
  for (const config::Tap& tap : small_fleet().taps) {
    heir.send(tap.id, backplane::Reply{.flow = talk.flow, .epoch = 2}, Kind::kOwnReply);
  }
  heir.wait(backplane::kWatchLease);
  EXPECT_EQ(heir.take<backplane::Release>().at(0).epoch, 2);
}

TEST_F(VoiceTest, ASuccessorHangsUpAtAnOverlongRecordAsItsDecoyWould) {
  Rig heir(small_fleet(), 2);
  die_after(1, heir);
  talk.hear(heir);
  const Bytes header = cover::example_of(cover::Oddity::kOverlong);
  heir.send(Conversation::kUpTap, Kind::kDiverted, talk.client_packet(tcp::kAck, header));
  heir.wait(100ms);
  const std::vector<Bytes> reaction = talk.hear(heir);
  ASSERT_FALSE(reaction.empty()) << "its TCP has the bytes";
  EXPECT_TRUE(flags_of(reaction.back()) & tcp::kFin);
}

}  // namespace
}  // namespace refract::relay
