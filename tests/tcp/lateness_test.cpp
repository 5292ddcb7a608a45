// What a connection sends when it is woken late.

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "tcp/rig.hpp"

namespace refract::tcp::test {
namespace {

struct Late : Rig {
  explicit Late(uint32_t label = 0) {
    flow_label = label;
    if (label != 0) {
      client = Endpoint::parse("[2001:db8::2]:40000").value();
      decoy = Endpoint::parse("[2001:db8::1]:443").value();
    }
    take_over({.delay = 10ms});
    send(kHello, 0, kAnswer);
    wait(20ms);
  }

  void wake_after(Duration pause) {
    host.now += pause;
    connection->handle_timer(host.now);
  }

  [[nodiscard]] size_t repeats() const {
    std::set<uint32_t> starts;
    return std::ranges::count_if(host.sent, [&](const RecordingHost::Sent& sent) {
      const Segment segment = parse_segment(sent.packet).value();
      return !segment.payload.empty() && !starts.insert(segment.seq.value).second;
    });
  }
};

TEST(Lateness, NoByteIsRepeatedBeforeTheClientCouldHaveAnswered) {
  for (Duration pause = 10ms; pause < 2s; pause += 7ms) {
    for (const Duration second_write : {1ms, 100ms, 235ms, 900ms}) {
      Late late;
      late.connection->write(3000, late.host.now);
      late.connection->write(3000, late.host.now + second_write);
      late.wake_after(pause);
      late.wait(60ms);
      ASSERT_FALSE(late.host.sent.empty());
      ASSERT_EQ(late.repeats(), 0) << pause / 1ms << " ms";
      late.wait(400ms);
      ASSERT_GT(late.repeats(), 0) << "the timer runs again";
    }
  }
}

TEST(Lateness, PacketsThatWaitedThroughAPauseDrawNoTimeout) {
  Late late;
  const Instant paused = late.host.now;
  late.connection->write(3000, paused);
  late.host.now += 1s;
  late.connection->note_time(late.host.now);
  for (int i = 0; i < 9; ++i) {
    const Instant at = paused + 100ms * (i + 1);
    late.connection->handle_segment(late.segment(true, Rig::kHello + i, 1, Rig::kAnswer, at), at);
  }
  late.wake_after(0s);
  EXPECT_EQ(late.connection->timeouts(), 0);
  EXPECT_EQ(late.repeats(), 0);
}

TEST(Lateness, TheLabelThatAClientsRepeatDrawsLeavesAfterTheBurst) {
  Late late(0x12345);
  const Instant paused = late.host.now;
  late.connection->write(3000, paused);
  late.host.now += 1s;
  late.connection->note_time(late.host.now);
  for (const Instant at : {paused + 10ms, paused + 300ms, paused + 900ms}) {
    ++late.flow_label;
    late.connection->handle_segment(late.segment(true, Rig::kHello, 50, Rig::kAnswer, at), at);
  }
  late.wait(30ms);
  std::map<uint32_t, Instant> last_by_label;
  for (const RecordingHost::Sent& sent : late.host.sent) {
    const uint32_t label = parse_segment(sent.packet).value().flow_label;
    for (const auto& [other, at] : last_by_label) {
      EXPECT_TRUE(other == label || sent.at - at >= 4ms);
    }
    last_by_label[label] = sent.at;
  }
  EXPECT_GT(last_by_label.size(), 1);
}

TEST(Lateness, ALossIsRepairedThoughEveryAcknowledgementIsLate) {
  Late late;
  late.connection->write(100, late.host.now);
  late.wait(20ms);
  for (int i = 0; i < 20; ++i) {
    late.send(Rig::kHello + i * 3000, 3000, Rig::kAnswer);
    late.wake_after(30ms);
  }
  EXPECT_GT(late.repeats(), 0);
}

}  // namespace
}  // namespace refract::tcp::test
