#include "relay/taps/collector.hpp"

#include <gtest/gtest.h>

#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

using backplane::Collect;
using backplane::Kind;

void send_acks(Rig& rig, size_t each_millisecond, Duration lasting) {
  for (const Instant end = rig.now + lasting; rig.now < end; rig.wait(1ms)) {
    for (size_t i = 0; i < each_millisecond; ++i) {
      rig.send(1, Kind::kDiverted, Bytes(52));
    }
  }
}

TEST(Collector, AsksOnlyABusyTapAndTellsItWhenToStop) {
  Rig rig;
  send_acks(rig, 1, 100ms);
  EXPECT_TRUE(rig.take(Kind::kCollect).empty());

  send_acks(rig, 40, 50ms);
  rig.take(Kind::kCollect);
  send_acks(rig, 40, 10ms);
  const auto rounds = rig.take(Kind::kCollect);
  EXPECT_EQ(rounds.size(), 10 * 3) << "2,400 bytes a round, and a margin";
  EXPECT_TRUE(std::ranges::all_of(rounds, [](const Rig::Sent& sent) {
    return sent.header.to.node == 1 && sent.body.size() == backplane::kMaxBody;
  }));

  rig.wait(100ms);
  EXPECT_EQ(rig.take<Collect>().back().goes_on, 0);
  rig.wait(1s);
  EXPECT_TRUE(rig.take(Kind::kCollect).empty());
}

TEST(Collector, FetchesPagesThatWereLeftAtOnce) {
  Rig rig;
  rig.send(1, Kind::kCollected, Bytes(8), 2);
  EXPECT_EQ(rig.take(Kind::kCollect).size(), 2);
}

// What a flow sends in the 100 ms after the client's FIN, and when that was due.
std::vector<std::pair<Instant, Bytes>> answers_to_a_fin(bool is_held) {
  Rig rig;
  Conversation talk(rig);
  talk.offer_in_time();
  talk.answer_claim(backplane::Status::kOk);
  talk.acknowledge(Kind::kOwnReply, 1);
  rig.wait(40ms);
  talk.hear(rig);
  const Bytes fin = talk.client_packet(tcp::kAck | tcp::kFin);
  const backplane::PageEntry entry{static_cast<uint32_t>(rig.now.time_since_epoch().count()),
                                   static_cast<uint16_t>(fin.size())};
  if (!is_held) {
    rig.send(Conversation::kUpTap, Kind::kDiverted, fin);
  }
  rig.wait(2ms);
  if (is_held) {
    rig.send(Conversation::kUpTap, Kind::kCollected,
             Writer().bytes(backplane::bytes_of(entry)).bytes(fin).view());
  }
  std::vector<std::pair<Instant, Bytes>> answers;
  for (const Instant end = rig.now + 100ms; rig.now < end; rig.wait(10us)) {
    for (const Bytes& packet : talk.hear(rig)) {
      answers.emplace_back(rig.now, packet);
    }
  }
  return answers;
}

TEST(Collector, APacketThatWasHeldDrawsTheSameAnswerAtTheSameTime) {
  const auto direct = answers_to_a_fin(false);
  ASSERT_FALSE(direct.empty());
  EXPECT_EQ(answers_to_a_fin(true), direct);
}

TEST(Port, JoinsEmitsOnlyUpToWhatHasLatelyReachedTheGate) {
  Rig rig;
  Conversation talk(rig);
  talk.offer_in_time();
  talk.answer_claim(backplane::Status::kOk);
  talk.acknowledge(Kind::kOwnReply, 1);
  rig.wait(20ms);
  EXPECT_EQ(rig.room[Conversation::kGate], 0);
  for (const Rig::Sent& sent : rig.take(Kind::kMeasure)) {
    if (const size_t size = backplane::kHeaderSize + sent.body.size(); size + 28 <= 2000) {
      rig.send(Conversation::kGate, Kind::kMeasured, ByteView(sent.body).first(8), size);
    }
  }
  rig.wait(100ms);
  EXPECT_EQ(rig.room[Conversation::kGate], 1972);
  rig.wait(5s);
  EXPECT_EQ(rig.room[Conversation::kGate], 0);
}

}  // namespace
}  // namespace refract::relay
