#include "checker/headers.hpp"

#include <gmock/gmock.h>

namespace checker {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StrEq;

class HeadersTest : public testing::Test {
 protected:
  HeadersTest() {
    headers_.follow(packet_);
    packet_.flags = kAck;
    packet_.window = 64;
    EXPECT_THAT(breaks(), IsEmpty());
  }

  std::vector<const char*> breaks() { return headers_.follow(packet_).breaks; }

  ServerHeaders headers_;
  Packet packet_{.ttl = 64,
                 .flow_label = 1,
                 .flags = kSyn | kAck,
                 .window = 65160,
                 .window_scale = 10,
                 .timestamp = 0xffffff00};
};

TEST_F(HeadersTest, AFlowLabelMayChangeButNeverComesBack) {
  packet_.time += kSecond / 100;
  for (const uint32_t label : {2, 1, 2}) {  // a packet was overtaken
    packet_.flow_label = label;
    EXPECT_THAT(breaks(), IsEmpty());
  }
  packet_.time += kSecond / 100;
  packet_.flow_label = 1;
  EXPECT_THAT(breaks(), ElementsAre(StrEq("break_in_flow_label")));
}

TEST_F(HeadersTest, TheWindowClosesOnlyByWhatIsAcknowledged) {
  packet_.ack += 2048;
  packet_.window -= 2;
  EXPECT_THAT(breaks(), IsEmpty());
  packet_.window -= 1;
  EXPECT_THAT(breaks(), ElementsAre(StrEq("break_in_window")));
}

TEST_F(HeadersTest, TimestampsNeitherJumpNorStandStill) {
  packet_.time += 5 * kSecond;
  packet_.timestamp = 5000 - 0x100;
  EXPECT_THAT(breaks(), IsEmpty());
  packet_.timestamp = 6000;
  EXPECT_THAT(breaks(), ElementsAre(StrEq("break_in_timestamp")));
  packet_.time += 5 * kSecond;
  EXPECT_THAT(breaks(), ElementsAre(StrEq("break_in_timestamp")));
}

TEST_F(HeadersTest, TheDecoyMayMakeUpForALateSynAckAndARelayMayNot) {
  packet_.marked = true;
  *packet_.timestamp += 400;
  EXPECT_THAT(breaks(), IsEmpty());
  packet_.marked = false;
  EXPECT_THAT(breaks(), IsEmpty());
  *packet_.timestamp += 400;
  EXPECT_THAT(breaks(), ElementsAre(StrEq("break_in_timestamp")));
}

TEST_F(HeadersTest, TimestampsDoNotStop) {
  packet_.timestamp.reset();
  EXPECT_THAT(breaks(), ElementsAre(StrEq("break_in_timestamp")));
}

TEST_F(HeadersTest, TheTtlStaysAndTheAcknowledgementRises) {
  packet_.ttl = 63;
  packet_.ack -= 1;
  EXPECT_THAT(breaks(), ElementsAre(StrEq("break_in_ttl"), StrEq("break_in_ack")));
}

// Two bare acknowledgements of an upload over IPv6, of which the older comes second.
class SwappedTest : public HeadersTest {
 protected:
  std::vector<const char*> swap(bool newer_is_marked, bool older_is_marked, int ticks = 0) {
    Packet older = packet_;
    packet_.ack += 2856;
    packet_.marked = newer_is_marked;
    EXPECT_THAT(breaks(), IsEmpty());
    older.marked = older_is_marked;
    older.time += stall_;
    older.timestamp = *older.timestamp + ticks;
    return headers_.follow(older).breaks;
  }

  Time stall_ = 0;
};

TEST_F(SwappedTest, ARealServersProcessorsDoThat) { EXPECT_THAT(swap(true, true, -1), IsEmpty()); }

TEST_F(SwappedTest, AlsoWhileItsMachineStalls) {
  stall_ = kSecond / 4;
  EXPECT_THAT(swap(true, true, -250), IsEmpty());
}

TEST_F(SwappedTest, ButNotIfItsClockSaysThatTheOlderIsNewer) {
  EXPECT_THAT(swap(true, true, 1), Contains(StrEq("break_in_ack")));
}

TEST_F(SwappedTest, ARelayMayNot) {
  EXPECT_THAT(swap(false, false), Contains(StrEq("break_in_ack")));
}

TEST_F(SwappedTest, ARelayMayNotFallBehindTheDecoy) {
  EXPECT_THAT(swap(true, false), Contains(StrEq("break_in_ack")));
}

TEST_F(SwappedTest, NorTheDecoyBehindARelay) {
  EXPECT_THAT(swap(false, true), Contains(StrEq("break_in_ack")));
}

}  // namespace
}  // namespace checker
