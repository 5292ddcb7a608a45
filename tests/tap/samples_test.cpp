// How a tap times decoys on untagged flows.

#include "tap/fleet_fixture.hpp"
#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

class Sampled : public Path {
 protected:
  Sampled() {
    shared().decoys_used.add(flow.id.key.decoy);
    shared().sampling = {.share = Sampling::kAll, .left = 3};
  }
};

INSTANTIATE_TEST_SUITE_P(Both, Sampled, testing::Values("native", "kernel"),
                         [](const auto& info) { return info.param; });

TEST_P(Sampled, APacketPassesAndOnlyItsHeadersAreCopied) {
  const Bytes packet = flow.down(0, 1000);
  const Effects effects = from_decoy(packet);
  EXPECT_THAT(effects.to_client, ElementsAre(flow.frame(Side::kDecoy, packet)));
  EXPECT_THAT(effects.to_backplane, IsEmpty());
  ASSERT_EQ(effects.hellos.size(), 1);
  const HelloCopy& copy = effects.hellos.front();
  EXPECT_EQ(copy.part, HelloCopy::Part::kDecoySample);
  EXPECT_EQ(to_bytes(copy.syn.view()), Bytes(packet.begin(), packet.end() - 1000));
  EXPECT_EQ(copy.payload, 1000);
  EXPECT_THAT(copy.view(), IsEmpty());
}

TEST_P(Sampled, CopiesEndWithoutTheDaemon) {
  size_t copies = 0;
  for (int i = 0; i < 10; ++i) {
    copies += from_client(flow.up(i, {})).hellos.size();
  }
  EXPECT_EQ(copies, 3);
  EXPECT_TRUE(passes(Side::kClient, flow.up(10, {})));
}

TEST_P(Sampled, NoSiteIsThatHasHadNoTaggedFlow) {
  flow = Connection::ipv6();
  EXPECT_THAT(from_decoy(flow.down(0, 1000)).hellos, IsEmpty());
}

TEST(SampleBudget, SettlesOnAShareWhoseCopiesFit) {
  constexpr int64_t kPacketsInAPeriod = 500'000;
  Sampling sampling;
  SampleBudget budget(sampling);
  uint32_t settled_round = 0;
  for (int period = 0; period < 1000; ++period) {
    budget.renew(Instant(period * SampleBudget::kPeriod));
    sampling.left -= static_cast<int32_t>(kPacketsInAPeriod * sampling.share / Sampling::kAll);
    settled_round = period == 20 ? sampling.round : settled_round;
  }
  EXPECT_EQ(sampling.round, settled_round) << "no flow has had a gap since";
  EXPECT_GT(sampling.left, 0);
  EXPECT_LE(sampling.left, SampleBudget::kCopies * 3 / 4);
}

class Timed : public Fleet {
 protected:
  Timed() {
    hand_off();
    run(SampleBudget::kPeriod);
  }

  // The decoy is 10 ms away, and thinks for 3 ms.
  void visit(uint16_t way_back) {
    ++flow.id.key.client.port;
    pass(1, Side::kClient, flow.syn());
    run(10ms);
    pass(way_back, Side::kDecoy, flow.syn_ack());
    pass(way_back, Side::kDecoy, flow.packet(Side::kDecoy, tcp::kAck, 0, 0, Bytes(100)));
    pass(1, Side::kClient, flow.packet(Side::kClient, tcp::kAck, 0, 100, Bytes(600, 'c')));
    run(13ms);
    pass(way_back, Side::kDecoy, flow.down(100, 100));
    run(100ms);
  }
};

TEST_F(Timed, EachRelayGetsTheDelaysAndNothingElse) {
  for (int i = 0; i < 35; ++i) {
    visit(1);
  }
  const Received reports = received(Kind::kReactions);
  ASSERT_THAT(reports, testing::Not(IsEmpty()));
  EXPECT_EQ(reports.size() % relays.size(), 0);
  const auto head = reports.front().as<Reactions>();
  EXPECT_EQ(head.decoy, flow.id.key.decoy);
  const int answers = head.counts.at(static_cast<size_t>(tcp::Reaction::Kind::kAnswer));
  EXPECT_GE(answers, 8);
  Writer expected;
  expected.bytes(bytes_of(head));
  for (int i = 0; i < head.counts.front() + answers; ++i) {
    expected.u32(i < head.counts.front() ? 10'000 : 13'000);
  }
  EXPECT_EQ(reports.front().body, expected.take());
}

TEST_F(Timed, AFlowThatComesBackByAnotherTapIsNot) {
  for (int i = 0; i < 35; ++i) {
    visit(2);
  }
  EXPECT_THAT(received(Kind::kReactions), IsEmpty());
}

// An ordinary download of a segment every 20 ms, from a decoy that is 10 ms away.
class Gauged : public Timed {
 protected:
  // Each segment answers an ACK, which waits `up`, and itself waits `back`.
  void download(uint16_t way_back, int segments, Duration up, Duration back) {
    const auto stamp = [](Instant at) {
      return static_cast<uint32_t>(at.time_since_epoch() / 1ms);
    };
    const auto send = [&](uint16_t tap, Side from, const Bytes& packet, tcp::Timestamps stamps) {
      tcp::Segment segment = tcp::parse_segment(packet).value();
      segment.timestamps = stamps;
      pass(tap, from, tcp::to_packet(segment));
    };
    for (int i = 0; i < segments; ++i, sent += 1000) {
      const Instant asked = now;
      send(1, Side::kClient, sent < 0 ? flow.syn() : flow.packet(Side::kClient, tcp::kAck, 0, sent),
           {stamp(asked), 0});
      run(10ms + up + back);
      send(way_back, Side::kDecoy, sent < 0 ? flow.syn_ack() : flow.down(sent, 1000),
           {stamp(asked + 5ms + up) + 777, stamp(asked)});
      run(10ms);
    }
  }

  Gauged() { ++flow.id.key.client.port; }

  int sent = -1000;
};

TEST_F(Gauged, RelaysHearOfEachDirectionsQueueAndOfNoFlow) {
  download(1, 20, 0ms, 0ms);
  EXPECT_THAT(received(Kind::kQueues), IsEmpty());
  download(1, 20, 3ms, 8ms);
  const Received reports = received(Kind::kQueues);
  ASSERT_THAT(reports, testing::Not(IsEmpty()));
  ASSERT_EQ(reports.back().body.size(), sizeof(QueueReading));
  const auto reading = reports.back().as<QueueReading>();
  EXPECT_EQ(reading.decoy, flow.id.key.decoy.address);
  EXPECT_NEAR(QueueReading::wait(reading.up).value() / 1.0ms, 3, 0.7);
  EXPECT_NEAR(QueueReading::wait(reading.back).value() / 1.0ms, 8, 0.7);
}

TEST_F(Gauged, AGateThatSeesOnlyTheWayBackReadsThat) {
  download(2, 10, 0ms, 0ms);
  download(2, 20, 3ms, 8ms);
  const Received reports = received(Kind::kQueues);
  ASSERT_THAT(reports, testing::Not(IsEmpty()));
  const auto reading = reports.back().as<QueueReading>();
  EXPECT_EQ(reading.up, QueueReading::kUnknown);
  EXPECT_NEAR(QueueReading::wait(reading.back).value() / 1.0ms, 8, 0.7);
}

TEST_F(Gauged, ALongerPathIsNoQueue) {
  for (const Duration longer : {0ms, 9ms, 0ms, 9ms}) {
    ++flow.id.key.client.port;
    sent = -1000;
    download(1, 20, 0ms, longer);
  }
  EXPECT_THAT(received(Kind::kQueues), IsEmpty());
}

}  // namespace
}  // namespace refract::tap::test
