#include "tcp/connection.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "tcp/hostile_client.hpp"

namespace refract::tcp::test {
namespace {

using testing::ElementsAre;

class ConnectionTest : public testing::Test, protected Rig {};

TEST_F(ConnectionTest, GoesOnFromTheDecoysHeaders) {
  take_over().write(100, host.now);
  wait(1ms);
  EXPECT_EQ(last_sent().seq, kDecoyBase + kAnswer);
  EXPECT_EQ(last_sent().ack, kClientBase + kHello);
  EXPECT_EQ(last_sent().ip_id, 1001);
  EXPECT_NEAR(last_sent().timestamps->value, stamp(host.now), 1);
}

TEST_F(ConnectionTest, ResendsBytesThatOnlyTheDecoySent) {
  take_over();
  wait(1s);
  ASSERT_FALSE(host.sent.empty());
  EXPECT_EQ(last_sent().seq, kDecoyBase);
  EXPECT_EQ(to_bytes(last_sent().payload), stream_bytes(0, kAnswer));
  EXPECT_GT(connection->timeouts(), 0U);
}

TEST_F(ConnectionTest, DeliversAtOnceButAnswersFromTheDecoysDistance) {
  take_over({.delay = 10ms, .jitter = 300us});
  send(kHello, 100, kAnswer);
  EXPECT_EQ(host.received.size(), kHello + 100);
  connection->write(500, host.now);
  wait(10ms - 1ns);
  EXPECT_TRUE(host.sent.empty());
  EXPECT_EQ(host.filled, kAnswer);
  EXPECT_EQ(connection->unfilled(), 500U);
  wait(601us);
  EXPECT_EQ(last_sent().payload.size(), 500U);
}

const Habits kStock{.packet_buffer = 1536,
                    .kernel = Kernel::kLinux6_1,
                    .card = {.block = 1280, .longest_copy = 128, .fills = true, .merge_time = 50}};

TEST_F(ConnectionTest, AcknowledgesOnceWhatTheCardHasMerged) {
  const auto acks_for_six = [&](Duration apart) {
    habits = kStock;
    host.now = kStart + 41ms;
    take_over();
    host.sent.clear();
    for (size_t sent = 0; sent < 6; ++sent, wait(apart)) {
      send(kHello + sent * 1448, 1448, kAnswer);
      EXPECT_EQ(host.received.size(), kHello + (sent + 1) * 1448) << "no byte waits for the rest";
    }
    wait(10ms);
    EXPECT_EQ(last_sent().ack, kClientBase + kHello + 6 * 1448);
    return host.sent.size();
  };
  EXPECT_EQ(acks_for_six(5us), 1U);
  EXPECT_GE(acks_for_six(100us), 3U);
}

// One ACK lets new data out, and the next shows a hole. The new data left first, so its arrival
// does not mean that the hole's second copy is lost.
TEST_F(ConnectionTest, ResendsAHoleOnceThoughTwoAcksCameAtOneInstant) {
  constexpr int64_t kSegment = 1448;
  constexpr int64_t kHole = kAnswer + 2 * kSegment;
  const auto acknowledge = [&](int64_t sacked_until) {
    Segment made = segment(true, kHello, 0, kHole, host.now);
    if (sacked_until > kHole) {
      made.sack = {{{{kDecoyBase + kHole + kSegment, kDecoyBase + sacked_until}}}, 1};
    }
    connection->handle_packet(to_packet(made), host.now);
  };
  const auto copies = [&] {
    return std::ranges::count(host.sent, kDecoyBase + kHole,
                              [](const auto& sent) { return parse_segment(sent.packet)->seq; });
  };
  take_over();
  wait(40ms);
  send(kHello, 0, kAnswer);
  connection->write(100 * kSegment, host.now);
  wait(40ms);
  const int64_t first_flight = last_sent().seq + last_sent().payload.size() - kDecoyBase;
  acknowledge(0);
  acknowledge(first_flight);
  wait(40ms);
  ASSERT_EQ(copies(), 2);
  acknowledge(first_flight + 2 * kSegment);
  wait(1ms);
  EXPECT_EQ(copies(), 2);
}

// An outage shrinks the segments to 1024 bytes. The trial is halfway from there to the 1448 before.
TEST_F(ConnectionTest, EveryKernelJoinsShortBurstsForAnMtuTrial) {
  for (const Kernel kernel : {Kernel::kLinux6_18, Kernel::kLinux6_12, Kernel::kLinux6_1}) {
    for (size_t first = 1000; first < 70'000; first += 1000) {
      Rig rig;
      rig.habits = {.kernel = kernel, .probes_mtu = true};
      rig.take_over().write(first, rig.host.now);
      rig.connection->write(300'000, rig.host.now);
      size_t acked = 0;
      const auto acknowledge_up_to = [&](size_t end) {
        for (int round = 0; round < 200 && acked < end; ++round) {
          rig.wait(40ms);
          acked = std::clamp<size_t>(rig.last_sent().end() - kDecoyBase, acked, end);
          rig.send(kHello, 0, acked);
        }
      };
      acknowledge_up_to(first);
      rig.wait(5s);
      acknowledge_up_to(SIZE_MAX);
      ASSERT_EQ(acked, kAnswer + first + 300'000);
      ASSERT_TRUE(std::ranges::all_of(rig.host.sent, is_faithful, &RecordingHost::Sent::packet));
      ASSERT_TRUE(std::ranges::any_of(rig.host.sent, [](const auto& sent) {
        return parse_segment(sent.packet)->payload.size() == 1236;
      }));
    }
  }
}

TEST_F(ConnectionTest, StampsALatePacketWhenItLeaves) {
  take_over().write(100, host.now);
  host.now += 7ms;
  connection->handle_timer(host.now);
  EXPECT_NEAR(last_sent().timestamps->value, stamp(host.now), 1);
}

TEST_F(ConnectionTest, CountsItsLatenessOnceInEachSegmentOfABurst) {
  take_over().write(8000, host.now);
  host.now += 70ms;
  connection->handle_timer(host.now);
  ASSERT_GE(host.sent.size(), 5);
  EXPECT_NEAR(last_sent().timestamps->value, stamp(host.now), 1);
}

TEST_F(ConnectionTest, DoesNotReadWhileBusyWithAnEarlierRequest) {
  for (const bool busy : {false, true}) {
    take_over();
    host.sent.clear();
    const Instant first = host.now;
    send(kHello, 80, kAnswer);
    connection->write(300, first + (busy ? 1500us : 30ms), first);
    wait(100us);
    // A second short segment makes Linux acknowledge as soon as the server reads.
    send(kHello + 80, 80, kAnswer);
    wait(31ms);
    ASSERT_FALSE(host.sent.empty());
    EXPECT_EQ(parse_segment(host.sent[0].packet)->payload.empty(), !busy);
  }
}

TEST_F(ConnectionTest, AServerWithoutACoreAcknowledgesOnlyOnceItReads) {
  for (const bool held : {false, true}) {
    take_over();
    host.sent.clear();
    if (held) {
      connection->hold_reads(host.now + 20ms);
    }
    send(kHello, 80, kAnswer);
    send(kHello + 80, 80, kAnswer);
    wait(19ms);
    EXPECT_EQ(host.sent.empty(), held);
    wait(19ms);
    EXPECT_EQ(host.sent.size(), 1);
  }
}

TEST_F(ConnectionTest, SkipsAnUrgentByte) {
  take_over();
  Segment marked = segment(true, kHello, 100, kAnswer, host.now);
  marked.flags |= kUrg;
  marked.urgent = 10;
  connection->handle_packet(to_packet(marked), host.now);
  Bytes expected = stream_bytes(0, kHello + 100);
  expected.erase(expected.begin() + kHello + 9);
  EXPECT_EQ(host.received, expected);
}

TEST_F(ConnectionTest, FillsOnlyWhatTheWindowLetsOut) {
  take_over();
  for (int i = 0; i < 100; ++i) {
    connection->write(1448, host.now);
  }
  wait(1ms);
  EXPECT_EQ(host.filled, kAnswer + 9 * 1448);
  EXPECT_GT(connection->cancel_calls(), 0U);
}

TEST_F(ConnectionTest, GivesUpOnASilentClientAndThenIsGone) {
  take_over().close(host.now);
  wait(10min);
  EXPECT_THAT(host.endings, ElementsAre(Ending::kTimedOut));
  EXPECT_TRUE(connection->is_gone());
  EXPECT_EQ(connection->next_timer(), kNever);
}

TEST_F(ConnectionTest, KeepsTimeWaitForAMinute) {
  take_over().close(host.now);
  wait(40ms);
  send(kHello, 0, kAnswer + 1, kFin | kAck);
  wait(59s);
  EXPECT_THAT(host.endings, ElementsAre(Ending::kClosed));
  EXPECT_EQ(host.ends, 1);
  EXPECT_FALSE(connection->is_gone());
  wait(4s);
  EXPECT_TRUE(connection->is_gone());
}

TEST_F(ConnectionTest, LeavesASynThatAsksForEcnToTheDecoyOnceClosed) {
  take_over().abort(host.now);
  wait(40ms);
  host.sent.clear();
  send(1'000'000, 0, 0, kSyn | kEce);
  wait(40ms);
  EXPECT_TRUE(host.sent.empty());
}

TEST_F(ConnectionTest, BoundsWhatWaitsBeyondAHole) {
  take_over();
  for (int64_t offset = kHello + 1; offset < 60'000; offset += 2) {
    send(offset, 1, kAnswer);
  }
  for (int64_t offset = kHello; offset < 60'000; offset += 2) {
    send(offset, 1, kAnswer);
  }
  EXPECT_GT(host.received.size(), kHello + 200);
  EXPECT_LT(host.received.size(), 20'000U);
}

TEST_F(ConnectionTest, SuccessorGoesOnFromTheLastHeaders) {
  succeed(50'000).write(100, host.now);
  wait(1ms);
  EXPECT_EQ(last_sent().seq, kDecoyBase + 50'000);
  EXPECT_EQ(last_sent().ip_id, 2001);
  EXPECT_EQ(last_sent().window, 501);
  EXPECT_EQ(last_sent().timestamps->echo, stamp(kStart));
}

TEST_F(ConnectionTest, SuccessorsWindowStopsWhereTheDeadRelaysWould) {
  const auto window_after_calls = [](Rig& rig) {
    for (int call = 0; call < 30; ++call) {
      rig.send(kHello + call * 1448, 1448, kAnswer);
      rig.wait(300ms);
    }
    return rig.last_sent().window;
  };
  take_over();
  const uint16_t limit = window_after_calls(*this);
  for (const uint16_t inherited : std::array<uint16_t, 3>{501, 560, limit}) {
    Rig orphan;
    orphan.succeed(kAnswer, false, inherited);
    EXPECT_EQ(window_after_calls(orphan), limit) << inherited;
  }
}

TEST_F(ConnectionTest, SuccessorKeepsToTheWindowOfTheFirstAcknowledgement) {
  for (const Duration write_at : {-10ms, 10ms}) {
    for (const int in_flight : {0, 6400}) {
      for (const int room : {0, 3072}) {
        Rig rig;
        rig.succeed(50'000);
        rig.host.now += 20ms;
        rig.connection->write(20'000, rig.host.now + write_at);
        Segment first = rig.segment(true, kHello, 0, 50'000 - in_flight, rig.host.now);
        first.window = (in_flight + room) >> rig.scale;
        rig.connection->handle_segment(first, rig.host.now);
        rig.wait(20ms);
        EXPECT_EQ(rig.host.sent.size(), room / 1448) << in_flight << " " << write_at.count();
        rig.send(kHello, 0, 50'000);
        rig.wait(1ms);
        EXPECT_GE(rig.host.sent.size(), 8);
      }
    }
  }
}

TEST_F(ConnectionTest, SuccessorOutlivesWhatWasInFlight) {
  succeed(50'000);
  send(kHello, 0, 30'000);
  wait(20ms);
  send(kHello, 0, 50'000);
  connection->close(host.now);
  wait(40ms);
  send(kHello, 0, 50'001, kFin | kAck);
  EXPECT_THAT(host.endings, ElementsAre(Ending::kClosed));
}

TEST_F(ConnectionTest, SuccessorResetsRatherThanInventBytes) {
  succeed(50'000);
  send(kHello, 0, 30'000);
  wait(2s);
  EXPECT_THAT(host.endings, ElementsAre(Ending::kHole));
  ASSERT_EQ(host.sent.size(), 1U);
  EXPECT_EQ(last_sent().flags, kRst | kAck);
}

TEST_F(ConnectionTest, SuccessorsResetFollowsTheLastPacketThatLeft) {
  succeed(50'000);
  connection->write(100, host.now);
  wait(20ms);
  const Header before = last_sent();
  host.recalled = Recalled::kAwaited;
  send(kHello, 0, 30'000);
  wait(2s);
  const Header last = last_sent();
  host.recalled = Recalled::kLost;
  wait(20ms);
  EXPECT_EQ(last_sent().flags, kRst | kAck);
  EXPECT_EQ(last_sent().seq, before.seq + 100);
  EXPECT_EQ(last_sent().ip_id, static_cast<uint16_t>(last.ip_id + 1));
}

TEST_F(ConnectionTest, SuccessorWithAHoleResetsEvenAfterBothFins) {
  succeed(50'000, true);
  send(kHello, 0, 30'000, kFin | kAck);
  wait(2s);
  EXPECT_EQ(last_sent().flags, kRst | kAck);
}

TEST_F(ConnectionTest, SuccessorSendsTheDeadRelaysBytesAgainOnceItHasThem) {
  succeed(50'000);
  host.recalled = Recalled::kAwaited;
  send(kHello, 0, 49'000);
  wait(1s);
  EXPECT_TRUE(host.sent.empty());
  host.recalled = Recalled::kHeld;
  wait(1ms);
  EXPECT_EQ(last_sent().seq, kDecoyBase + 49'000);
  EXPECT_EQ(to_bytes(last_sent().payload), stream_bytes(49'000, 1000));
  EXPECT_TRUE(host.endings.empty());
}

TEST_F(ConnectionTest, SuccessorResendsAFinThatWasLost) {
  succeed(50'000, true);
  send(kHello, 0, 50'000);
  wait(1s);
  EXPECT_EQ(last_sent().flags, kFin | kAck);
  EXPECT_EQ(last_sent().seq, kDecoyBase + 50'000);
}

// A plain client behind a link that loses, delays and copies packets both ways.
class BadLink : public Rig {
 public:
  BadLink(uint64_t seed, size_t upload)
      : Rig(seed), upload_(kHello + upload), loss_(random.unit() * 0.2) {}

  void step() {
    wait(5ms);
    for (; taken_ < host.sent.size(); ++taken_) {
      carry(host.sent[taken_].packet);
    }
    while (!wire_.empty() && wire_.begin()->first <= host.now) {
      const Bytes packet = std::move(wire_.extract(wire_.begin()).mapped());
      if (const Segment arrived = *parse_segment(packet); arrived.source == client) {
        connection->handle_segment(arrived, host.now);
      } else {
        receive(arrived);
      }
    }
    if (const size_t offset = acked_ + random.below(3) * 1000; offset < upload_) {
      transmit(offset, std::min<size_t>(upload_ - offset, 1400), {});
    }
  }

  Bytes downloaded;

 private:
  void carry(const Bytes& packet) {
    for (int copies = random.unit() < loss_ ? 0 : 1 + (random.below(20) == 0); copies > 0;
         --copies) {
      wire_.emplace(
          host.now + 20ms + (random.below(10) == 0 ? Duration(random.below(30'000'000)) : 0ns),
          packet);
    }
  }

  void receive(const Segment& arrived) {
    acked_ = std::max<size_t>(acked_, arrived.ack - kClientBase);
    if (!arrived.payload.empty()) {
      reassembler_.add(arrived.seq - kDecoyBase, arrived.payload,
                       [&](ByteView bytes) { append(downloaded, bytes); });
      transmit(acked_, 0, {{{{arrived.seq, arrived.end()}}}, reassembler_.has_hole()});
    }
  }

  void transmit(size_t offset, size_t length, const SackBlocks& sack) {
    Segment made = segment(true, offset, length, reassembler_.delivered(), host.now);
    made.sack = sack;
    carry(to_packet(made));
  }

  size_t upload_;
  double loss_;
  size_t acked_ = kHello;
  size_t taken_ = 0;
  Reassembler reassembler_;
  std::multimap<Instant, Bytes> wire_;
};

void carry_both_streams(const Habits& habits, uint64_t seed, uint16_t upload,
                        const std::vector<uint8_t>& writes) {
  BadLink link(seed, upload);
  link.habits = habits;
  link.take_over({4ms, 300us});
  size_t total = Rig::kAnswer;
  for (const uint8_t write : writes) {
    link.connection->write(write * 16, link.host.now);
    total += write * 16;
  }
  while (link.host.endings.empty() &&
         (link.downloaded.size() < total || link.host.received.size() < Rig::kHello + upload)) {
    link.step();
    RC_ASSERT(link.host.now < Rig::kStart + 1h);
  }
  RC_ASSERT(link.downloaded == stream_bytes(0, total));
  RC_ASSERT(link.host.received == stream_bytes(0, Rig::kHello + upload));
}

RC_GTEST_PROP(Connection, CarriesBothStreamsOverABadLink,
              (uint64_t seed, uint16_t upload, const std::vector<uint8_t>& writes)) {
  carry_both_streams({}, seed, upload, writes);
  carry_both_streams(kStock, seed, upload, writes);
  carry_both_streams({.control = seed % 2 == 0 ? Control::kBbr : Control::kBbrBehindFq}, seed,
                     upload, writes);
}

RC_GTEST_PROP(Connection, SurvivesAHostileClient, (uint64_t seed)) {
  RC_ASSERT(survives_hostile_client(crypto::Random(seed).bytes<1500>()));
  RC_ASSERT(survives_hostile_client(crypto::Random(seed).bytes<1500>(), kStock));
  for (const Control control : {Control::kBbr, Control::kBbrBehindFq}) {
    RC_ASSERT(survives_hostile_client(crypto::Random(seed).bytes<1500>(), {.control = control}));
  }
}

}  // namespace
}  // namespace refract::tcp::test
