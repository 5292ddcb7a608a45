// Each case ends an otherwise exact connection with one packet, and expects that flaw or none.

#include "sim/world/server_view.hpp"

#include <gmock/gmock.h>

#include "lab/linksim/stalls.hpp"

namespace refract::sim {
namespace {

using tcp::kAck;
using tcp::kRst;
using testing::HasSubstr;

constexpr Duration kRoundTrip = 10ms;

class ServerViewTest : public testing::Test {
 protected:
  ServerViewTest() {
    view_.client_sent({{.seq = {100}, .flags = tcp::kSyn}}, now_);
    EXPECT_EQ(send(from_socket(tcp::kSyn | kAck, 101)), "");
    ask();
  }

  void ask() {
    view_.client_sent({{.seq = {101}, .ack = {501}, .flags = kAck}, {}, {}, as_bytes("GET")}, now_);
  }

  tcp::Segment from_socket(uint8_t flags, uint32_t ack) {
    return {{.seq = {501},
             .ack = {ack},
             .flags = flags,
             .timestamps = tcp::Timestamps{1000, 0},
             .ip_id = ++ip_id_},
            {IpAddress::parse("198.19.0.1").value(), 443}};
  }

  std::string_view send(const tcp::Segment& segment, Duration after = 2 * kRoundTrip) {
    return view_.server_sent(segment, now_ += after, kRoundTrip);
  }

  tcp::Segment reset_{{.seq = {501}, .flags = kRst}};
  ServerView view_;
  Instant now_ = Instant() + 1h;
  uint16_t ip_id_ = 7;
};

TEST_F(ServerViewTest, AnAbortAndThenOneResetForEachSegment) {
  EXPECT_EQ(send(from_socket(kRst | kAck, 104)), "");
  EXPECT_EQ(send(reset_), "");
  EXPECT_THAT(send(reset_), HasSubstr("answers no segment"));
  ask();
  EXPECT_EQ(send(reset_), "");
  EXPECT_THAT(send(from_socket(kAck, 104)), HasSubstr("after a reset"));
}

TEST_F(ServerViewTest, OnlyATapsStallHoldsAnOvertakenPacketForLong) {
  const linksim::Stalls stalls{.length = 40ms, .share = 0.3, .from = now_ + 1s};
  const linksim::Stalls::Span stall = stalls.next(now_);
  const auto overtaken_by = [&](Duration lead, Instant until) {
    ServerView view = view_;
    const tcp::Segment first = from_socket(kAck, 104);
    EXPECT_EQ(view.server_sent(from_socket(kAck, 104), stall.start - lead, kRoundTrip), "");
    return view.server_sent(first, until, kRoundTrip,
                            stalls.stood_within(ServerView::kReordering, until));
  };
  EXPECT_EQ(overtaken_by(9ms, stall.end), "");
  EXPECT_THAT(overtaken_by(11ms, stall.end), HasSubstr("IP ID"));
  EXPECT_THAT(overtaken_by(9ms, stall.end + 2ms), HasSubstr("IP ID"));
  EXPECT_THAT(overtaken_by(41ms, stall.start - 1ms), HasSubstr("IP ID"));
}

TEST_F(ServerViewTest, NoAnswerComesSoonerThanTheDecoyCouldSendIt) {
  EXPECT_THAT(send(from_socket(kAck, 104), 1ms), HasSubstr("sooner"));
  EXPECT_THAT(send(reset_, 1ms), HasSubstr("sooner"));
}

TEST_F(ServerViewTest, AResetHasTheDecoysTtlAndNoIpId) {
  reset_.ip_id = 9;
  EXPECT_THAT(send(reset_), HasSubstr("headers"));
  ask();
  reset_ = {{.seq = {501}, .flags = kRst, .ttl = 60}};
  EXPECT_THAT(send(reset_), HasSubstr("TTL"));
}

TEST_F(ServerViewTest, AnIpIdMayBeSkippedButNotUsedAgain) {
  ++ip_id_;
  EXPECT_EQ(send(from_socket(kAck, 104)), "");
  EXPECT_TRUE(view_.skipped_ip_ids());
  --ip_id_;
  EXPECT_THAT(send(from_socket(kAck, 104)), HasSubstr("IP ID"));
}

TEST_F(ServerViewTest, AnIpIdThatWrapsSkipsNone) {
  while (ip_id_ != 2) {
    ASSERT_EQ(send(from_socket(kAck, 104)), "");
  }
  EXPECT_FALSE(view_.skipped_ip_ids());
}

TEST_F(ServerViewTest, NoFlowLabelComesBack) {
  tcp::Segment relabelled = from_socket(kAck, 104);
  relabelled.flow_label = 5;
  EXPECT_EQ(send(relabelled), "");
  EXPECT_TRUE(view_.changed_flow_label());
  EXPECT_THAT(send(from_socket(kAck, 104)), HasSubstr("flow label"));
}

TEST_F(ServerViewTest, NoByteIsAcknowledgedBeforeItWasSent) {
  EXPECT_THAT(send(from_socket(kAck, 105)), HasSubstr("never sent"));
}

}  // namespace
}  // namespace refract::sim
