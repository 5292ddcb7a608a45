// A successor goes on as the dead relay would have, by what the gate has noted.

#include "tap/path/history.hpp"

#include "known_bug.hpp"
#include "relay/speaking/filler_records.hpp"
#include "relay/voice_fixture.hpp"
#include "tcp/too_big.hpp"
#include "tunnel/filler.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;

// The client has more to say after the first answer.
Bytes longer_profile() {
  return cover::SampleBuilder(
             {.download = 5000, .calls = 4, .limits = Conversation::profile.limits})
      .store();
}

struct Succession : VoiceTest {
  explicit Succession(const Bytes& profile = longer_profile(), const Bytes& heirs = {})
      : VoiceTest(profile), heir(small_fleet(), 2, heirs.empty() ? profile : heirs) {}

  struct Passed {
    Instant at;
    Bytes packet;

    [[nodiscard]] tcp::Segment segment() const { return tcp::parse_segment(packet).value(); }
  };

  void note(const Passed& passed) {
    Layout layout;
    ASSERT_TRUE(locate_packet(Head::of(passed.packet), 0, Side::kDecoy, layout));
    gate.next_seq = archive.empty() ? layout.seq : gate.next_seq;
    tap::note_segment(gate, layout, backplane::Stamp::of(passed.at));
    gate.next_seq = std::max(tcp::Seq{gate.next_seq}, passed.segment().end()).value;
    gate.acknowledged = layout.ack;
    gate.fin_sent |= layout.has(Layout::kFin);
    gate.last = talk.passed(passed.packet);
    gate.last.time = passed.at;
    last = passed.segment();
    archive.push_back(passed);
  }

  // Plays the gate, and returns what it has passed.
  std::vector<Passed> pass(Rig& relay, Duration span) {
    const size_t before = archive.size();
    for (const Instant end = relay.now + span; relay.now < end;) {
      relay.wait(2ms);
      for (const Rig::Sent& sent : relay.take(Kind::kEmit)) {
        note({relay.now, sent.body});
      }
      for (const Rig::Sent& sent : relay.take(Kind::kRecall)) {
        const tcp::Seq wanted = tcp::parse_segment(sent.body).value().seq;
        const auto found = std::find_if(archive.rbegin(), archive.rend(), [&](const Passed& each) {
          return each.segment().seq <= wanted && wanted < each.segment().end();
        });
        relay.send(Conversation::kGate, Kind::kRecalled,
                   found == archive.rend() ? sent.body : found->packet);
      }
    }
    return {archive.begin() + static_cast<ptrdiff_t>(before), archive.end()};
  }

  // The client has acknowledged what it has heard, and sent its last packet at `heard_at`.
  void report(uint8_t fin = 0) {
    const tcp::Header client = tcp::parse_segment(talk.client_packet(tcp::kAck)).value();
    heir.send(Conversation::kUpTap, backplane::OwnReply{{.flow = talk.flow, .epoch = 2},
                                                        {.advanced = heard_at,
                                                         .seq_end = client.seq.value,
                                                         .ack = client.ack.value,
                                                         .known = 1,
                                                         .fin = fin,
                                                         .window = window},
                                                        backplane::Stamp::of(heard_at)});
  }

  void die(uint8_t fin = 0) {
    heir.wait(rig.now - heir.now);
    claim.will.history = gate.will.history;
    heir.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
    heir.send(Conversation::kGate, backplane::ClaimReply{.flow = talk.flow,
                                                         .fin_sent = gate.fin_sent,
                                                         .epoch = 2,
                                                         .next_seq = gate.next_seq,
                                                         .last = gate.last,
                                                         .will = claim.will});
    report(fin);
    talk.acknowledge(heir, Kind::kOwnReply, 2);
  }

  // The first relay lives on here, to show what the successor should send.
  void expect_no_difference(Duration span) {
    const Instant died_at = rig.now;
    die();
    const std::vector<Passed> ours = pass(heir, span);
    const std::vector<Passed> right = pass(rig, span);
    ASSERT_FALSE(right.empty());
    ASSERT_EQ(ours.size(), right.size());
    for (size_t i = 0; i < ours.size(); ++i) {
      EXPECT_EQ(ours[i].packet, right[i].packet) << i;
      // Linux rounds a long timer up by as much as an eighth.
      EXPECT_LT(abs(ours[i].at - right[i].at), (right[i].at - std::min(heard_at, died_at)) / 16)
          << i;
    }
  }

  void acknowledge(const std::vector<Passed>& packets) {
    for (const Passed& each : packets) {
      talk.hear({{.body = each.packet}});
    }
    talk.from_client({});
    heard_at = rig.now;
  }

  bool hangs_up_at(ByteView bytes) {
    heir.send(Conversation::kUpTap, Kind::kDiverted, talk.client_packet(tcp::kAck, bytes));
    pass(heir, 100ms);
    return gate.fin_sent;
  }

  tap::Entry gate;
  Rig heir;
  std::vector<Passed> archive;
  Instant heard_at = rig.now;
  uint16_t window = 60'000;
};

struct BackOff : Succession, testing::WithParamInterface<int> {};

TEST_P(BackOff, GoesOn) {
  pass(rig, GetParam() * 1ms);
  expect_no_difference(30s - GetParam() * 1ms);
}

TEST_P(BackOff, OfAFinEndsWhenAClosedSocketsDoes) {
  acknowledge(pass(rig, 20ms));
  talk.from_client(Conversation::seal(talk.client_cipher, tls::ContentType::kAlert, Bytes{2, 40}));
  pass(rig, GetParam() * 1ms);
  ASSERT_TRUE(gate.fin_sent);
  expect_no_difference(300s);
}

INSTANTIATE_TEST_SUITE_P(AfterMilliseconds, BackOff, testing::Values(700, 1500, 6000, 12'000));

TEST_F(Succession, ABackOffEndsWithTheClientsAnswer) {
  const std::vector<Passed> flight = pass(rig, 20ms);
  pass(rig, 6s);
  die();
  talk.hear({{.body = flight.at(0).packet}, {.body = archive.back().packet}});
  heir.send(Conversation::kUpTap, Kind::kDiverted, talk.client_packet(tcp::kAck));
  EXPECT_FALSE(pass(heir, 50ms).empty());
}

// As by a successor that no tap had told of the client.
TEST_F(Succession, ABackOffForTheWrongBytesGivesWayToThoseThatTheClientLacks) {
  const std::vector<Passed> flight = pass(rig, 20ms);
  for (const Duration pause : {2s, 4s}) {
    rig.wait(pause);
    note({rig.now, flight.back().packet});
  }
  heard_at = rig.now;
  die();
  EXPECT_EQ(pass(heir, 3s).at(0).segment().seq, flight.front().segment().seq);
}

TEST_F(Succession, BytesThatWereSackedBeforeTheLastHeaderAreKept) {
  acknowledge(pass(rig, 20ms));
  std::vector<Bytes> lost;
  for (backplane::History::Block& block : gate.will.history.sacked) {
    lost.push_back(talk.client_packet(tcp::kAck, Bytes(10)));
    const Bytes next = talk.client_packet(tcp::kAck, Bytes(10));
    block = {tcp::parse_segment(next)->seq.value, tcp::parse_segment(next)->end().value};
  }
  die();
  EXPECT_TRUE(pass(heir, 100ms).empty());
  for (const Bytes& packet : lost) {
    heir.send(Conversation::kUpTap, Kind::kDiverted, packet);
    EXPECT_EQ(pass(heir, 60ms).at(0).segment().ack, tcp::parse_segment(packet)->end() + 10);
  }
}

TEST_F(Succession, AFinThatWasSackedIsNoByte) {
  acknowledge(pass(rig, 20ms));
  const Bytes lost = talk.client_packet(tcp::kAck, Bytes(10));
  talk.from_client(Bytes(10), tcp::kAck | tcp::kFin);
  ASSERT_EQ(pass(rig, 60ms).back().segment().sack.count, 1);
  die(1);
  EXPECT_TRUE(pass(heir, 100ms).empty());
  heir.send(Conversation::kUpTap, Kind::kDiverted, lost);
  pass(heir, 100ms);
  EXPECT_EQ(last.ack, tcp::parse_segment(lost)->end() + 11);
  EXPECT_TRUE(gate.fin_sent);
}

TEST_F(Succession, SegmentsStayAsSmallAsAnIcmpErrorMadeThem) {
  const std::vector<Passed> flight = pass(rig, 20ms);
  heard_at = rig.now;
  rig.send(Conversation::kUpTap, Kind::kDiverted,
           tcp::test::packet_too_big(flight.back().packet, 1200));
  ASSERT_FALSE(pass(rig, 20ms).empty());
  die();
  size_t longest = 0;
  for (const Passed& each : pass(heir, 2s)) {
    longest = std::max(longest, each.packet.size());
  }
  EXPECT_EQ(longest, 1200);
}

TEST_P(BackOff, OfWindowProbesGoesOn) {
  acknowledge(pass(rig, 20ms));
  window = 0;
  const Bytes packet = talk.client_packet(
      tcp::kAck,
      Conversation::seal(
          talk.client_cipher, tls::ContentType::kApplicationData,
          Bytes(cover::draw(cover::Profile::parse(longer_profile()), {}).steps.client.at(1).size -
                cover::kRecordFrame)));
  tcp::Segment request = tcp::parse_segment(packet).value();
  request.window = 0;
  rig.send(Conversation::kUpTap, Kind::kDiverted, tcp::to_packet(request));
  pass(rig, GetParam() * 1ms);
  ASSERT_EQ((last.seq + 1).value, gate.next_seq);
  expect_no_difference(40s - GetParam() * 1ms);
}

struct PacedSuccession : Succession {
  static Bytes stored_profile() {
    auto profile = cover::Profile::parse(cover::SampleBuilder({.download = 2'000'000}).store());
    profile.habits.control = tcp::Control::kBbr;
    return profile.store();
  }

  PacedSuccession() : Succession(stored_profile()) {
    acknowledge(pass(rig, 40ms));
    acknowledge(pass(rig, 40ms));
  }
};

TEST_F(PacedSuccession, GoesOnWithABackOffThoughMuchIsUnsent) {
  pass(rig, 3s);
  expect_no_difference(20s);
}

TEST_F(PacedSuccession, SendsAsMuchInItsFirstRoundTripAsTheDeadRelayWould) {
  acknowledge(pass(rig, 40ms));
  die();
  const double ours = static_cast<double>(pass(heir, 40ms).size());
  const double right = static_cast<double>(pass(rig, 40ms).size());
  ASSERT_GT(right, 10);
  KNOWN_BUG(1405, { EXPECT_NEAR(ours, right, right / 10); });
}

// The dead relay had dealt a batch that the others have dropped.
struct UnknownVisit : Succession {
  UnknownVisit() : Succession(longer_profile(), Rig::stored_profile()) {}
};

TEST_F(UnknownVisit, EndsWithoutAReset) {
  acknowledge(pass(rig, 20ms));
  die();
  pass(heir, 100ms);
  KNOWN_BUG(1409, { EXPECT_FALSE(last.has(tcp::kRst)); });
}

// The client has sent a request, and has seen the successor's answer.
struct SuccessorsRecords : Succession {
  SuccessorsRecords() {
    acknowledge(pass(rig, 20ms));
    die();
    Bytes filler(100);
    tunnel::write_filler(tunnel::filler_key(talk.tag.secret), 0, filler);
    EXPECT_EQ(lane.open(0, filler, heir.now).value().kind, Opened::Kind::kFiller);
  }

  Bytes next_record(tunnel::Lane& from) {
    Bytes record(30);
    const tcp::Seq next = tcp::parse_segment(talk.client_packet(tcp::kAck))->seq;
    from.seal(next - tcp::Seq{talk.flow.client_isn} - 1 - inserted, record, heir.now);
    return record;
  }

  tunnel::Lane lane{tunnel::Role::kClient, talk.tag.secret};
  // Of a client that has yet to see filler.
  tunnel::Lane unaware{tunnel::Role::kClient, talk.tag.secret};
  int64_t inserted = 0;
};

TEST_F(SuccessorsRecords, AFlippedBitEndsTheFlow) {
  EXPECT_FALSE(hangs_up_at(next_record(unaware)));
  EXPECT_FALSE(hangs_up_at(next_record(lane)));
  Bytes record = next_record(lane);
  record[10] ^= 1;
  EXPECT_TRUE(hangs_up_at(record));
}

TEST_F(SuccessorsRecords, AFlippedBitEndsTheFlowThoughTheClientHasSeenNoFiller) {
  Bytes record = next_record(unaware);
  record[10] ^= 1;
  const bool hangs_up = hangs_up_at(record);
  KNOWN_BUG(36, { EXPECT_TRUE(hangs_up); });
}

TEST_F(SuccessorsRecords, AsManyAreIgnoredAsByTheDecoy) {
  const Bytes odd = cover::example_of(cover::Oddity::kChangeCipherSpec);
  EXPECT_FALSE(hangs_up_at(next_record(lane)));
  EXPECT_FALSE(hangs_up_at(odd));
  inserted += std::ssize(odd);
  EXPECT_FALSE(hangs_up_at(next_record(lane)));
  EXPECT_FALSE(hangs_up_at(odd));
  EXPECT_FALSE(hangs_up_at(odd));
  EXPECT_TRUE(hangs_up_at(odd));
}

TEST_F(SuccessorsRecords, ZerosForBytesThatOnlyATapHasSeenAreNotOdd) {
  EXPECT_FALSE(hangs_up_at(next_record(lane)));
  talk.client_packet(tcp::kAck, next_record(lane));
  heard_at = heir.now;
  report();
  EXPECT_FALSE(hangs_up_at(next_record(lane)));
  EXPECT_TRUE(hangs_up_at(cover::example_of(cover::Oddity::kForged)));
}

TEST(FillerRecords, TheEndOfTheHandshakeIsNotOdd) {
  FillerRecords records(std::make_shared<cover::Profile>(), {}, 500, 564);
  cover::Player player(Conversation::visit, cover::Side::kServer, {});
  EXPECT_EQ(records.read(cover::example_of(cover::Oddity::kChangeCipherSpec), player, {}).kind,
            Records::Heard::Kind::kNothing);
}

TEST_F(SuccessorsRecords, TheRestOfOneThatTheDeadRelayBeganIsNotOdd) {
  EXPECT_FALSE(hangs_up_at(Bytes(20, 0xff)));
  EXPECT_FALSE(hangs_up_at(next_record(lane)));
  EXPECT_TRUE(hangs_up_at(cover::example_of(cover::Oddity::kForged)));
}

}  // namespace
}  // namespace refract::relay
