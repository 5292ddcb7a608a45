#include <gtest/gtest.h>

#include "known_bug.hpp"
#include "relay/conversation.hpp"
#include "relay/speaking/will.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;

constexpr uint16_t kJumbo = 8961;

struct SegmentSizesTest : testing::Test {
  explicit SegmentSizesTest(const Bytes& profile = Rig::stored_profile())
      : rig(small_fleet(), 1, profile), profile_id(cover::Profile::parse(profile).id) {}

  Conversation& offer(uint16_t mss, uint16_t full_segment) {
    Conversation& talk = talks.emplace_back(rig, talks.size());
    talk.offer.profile = profile_id;
    talk.mss = mss;
    talk.full_segment = full_segment;
    talk.offer_in_time();
    return talk;
  }

  Conversation& offer_through_black_hole(Duration lost_for, size_t shorter) {
    return offer_through_black_hole(talks.emplace_back(rig, talks.size()), lost_for, shorter);
  }

  static Conversation& offer_through_black_hole(Conversation& talk, Duration lost_for,
                                                size_t shorter) {
    talk.hello();
    for (const uint16_t tap : {1, 2, 3}) {
      talk.answer_watch(tap, tap == Conversation::kGate);
    }
    talk.flight_through_black_hole(lost_for, shorter);
    talk.finished();
    talk.from_client(talk.request());
    return talk;
  }

  // Of a flow whose handshake was short, and whose full segments have been lost for seconds.
  size_t size_of_late_repeats() {
    Conversation& talk = offer(1460, 0);
    talk.answer_claim(backplane::Status::kOk);
    talk.acknowledge(Kind::kOwnReply, 1);
    rig.wait(20ms);
    auto emitted = rig.take(Kind::kEmit);
    std::erase_if(emitted, [](const Rig::Sent& sent) { return sent.body.size() > 1400; });
    talk.hear(emitted);
    talk.from_client({}, tcp::kAck, Kind::kDiverted);
    rig.wait(3s);
    rig.take(Kind::kEmit);
    rig.wait(5s);
    return largest_emitted_for(talk);
  }

  size_t largest_sent_to(Conversation& talk) {
    talk.answer_claim(backplane::Status::kOk);
    talk.acknowledge(Kind::kOwnReply, 1);
    rig.wait(20ms);
    return largest_emitted_for(talk);
  }

  size_t largest_emitted_for(const Conversation& talk) {
    size_t largest = 0;
    for (const Rig::Sent& sent : rig.take(Kind::kEmit)) {
      const tcp::Segment segment = tcp::parse_segment(sent.body).value();
      if (segment.destination == talk.flow.key.client) {
        largest = std::max(largest, segment.payload.size());
      }
    }
    return largest;
  }

  Rig rig;
  uint32_t profile_id;
  std::deque<Conversation> talks;
};

TEST_F(SegmentSizesTest, AFlowWhosePacketsMayBeTooLongForTheBackplaneStaysPlain) {
  for (const uint16_t mss : {uint16_t{1461}, kJumbo}) {
    offer(mss, 0);
    EXPECT_TRUE(rig.take<backplane::Claim>().empty());
  }
  EXPECT_EQ(rig.stats()[Outcome::kTcpTerms], 2);
}

TEST_F(SegmentSizesTest, AFlowAndItsWillKeepToTheDecoysOwnSegments) {
  for (const uint16_t mss : {uint16_t{1460}, kJumbo}) {
    Conversation& talk = offer(mss, 700);
    const auto will = Will::open(rig.take<backplane::Claim>().back().will,
                                 crypto::Envelope(kWillsKey), talk.flow);
    EXPECT_EQ(will.value().legacy.terms.mss(), 700);
    EXPECT_EQ(largest_sent_to(talk), 700);
  }
}

TEST_F(SegmentSizesTest, AFlowAndItsWillKeepToTheDecoysFallbackBehindABlackHole) {
  Conversation& talk = offer_through_black_hole(3300ms, 1024);
  const auto will =
      Will::open(rig.take<backplane::Claim>().at(0).will, crypto::Envelope(kWillsKey), talk.flow);
  EXPECT_EQ(will.value().legacy.terms.mss(), 1024);
  EXPECT_TRUE(will.value().legacy.terms.probes_mtu);
}

// An ICMP error that crosses no tap can make a handshake look so.
TEST_F(SegmentSizesTest, NoHandshakeMakesOtherFlowsLostSegmentsShrink) {
  EXPECT_EQ(size_of_late_repeats(), 1460);
  for (const auto& [lost_for, shorter] : {std::pair{30ms, 1024}, {3300ms, 1200}, {3300ms, 1024}}) {
    Conversation& talk = offer_through_black_hole(lost_for, shorter);
    const auto will = Will::open(rig.take<backplane::Claim>().back().will,
                                 crypto::Envelope(kWillsKey), talk.flow);
    EXPECT_EQ(will.value().legacy.terms.probes_mtu, lost_for > 3s && shorter == 1024);
    largest_sent_to(talk);
    EXPECT_EQ(size_of_late_repeats(), 1460);
  }
}

struct ProbingDecoyTest : SegmentSizesTest {
  static Bytes stored_profile() {
    cover::Profile profile = Conversation::profile;
    profile.habits.probes_mtu = true;
    return profile.store();
  }

  ProbingDecoyTest() : SegmentSizesTest(stored_profile()) {}
};

TEST_F(ProbingDecoyTest, LostSegmentsShrinkThoughNoHandshakeHasShownThisShardThat) {
  EXPECT_EQ(size_of_late_repeats(), 1024);
}

TEST_F(SegmentSizesTest, AShortFlightGoesByTheLargestThatTheSameOfferHasShown) {
  largest_sent_to(offer(1460, 700));
  EXPECT_EQ(largest_sent_to(offer(1460, 600)), 600);
  EXPECT_EQ(largest_sent_to(offer(1460, 0)), 700);
  EXPECT_EQ(largest_sent_to(offer(1400, 0)), 1400);
}

TEST_F(SegmentSizesTest, ARunOfFlowsWithSmallSegmentsDoesNotPushThatOut) {
  largest_sent_to(offer(1460, 700));
  for (int flows = 0; flows < 20; ++flows) {
    largest_sent_to(offer(1460, 600));
  }
  EXPECT_EQ(largest_sent_to(offer(1460, 0)), 700);
}

TEST_F(SegmentSizesTest, NorDoesOneUserSetTheSizeWhereNoOtherHasShownIt) {
  largest_sent_to(offer(1460, 600));
  const size_t next = largest_sent_to(offer(1460, 0));
  KNOWN_BUG(1407, { EXPECT_EQ(next, 1460); });
}

struct ClampedDecoyTest : SegmentSizesTest {
  static Bytes stored_profile() {
    cover::Profile profile = Conversation::profile;
    profile.habits.clamps = {.ipv4 = 650, .ipv6 = 630};
    return profile.store();
  }

  ClampedDecoyTest() : SegmentSizesTest(stored_profile()) {}
};

TEST_F(ClampedDecoyTest, AShortFlightGoesByTheProfileUntilTheDecoyHasShownMore) {
  EXPECT_EQ(largest_sent_to(offer(1460, 0)), 650);
  EXPECT_EQ(largest_sent_to(offer(1460, 700)), 700);
  EXPECT_EQ(largest_sent_to(offer(1460, 0)), 700);
}

TEST_F(SegmentSizesTest, ASilencedAnswerShowsTheSizeToo) {
  Conversation& first = offer(1460, 0);
  largest_sent_to(first);
  rig.send(Conversation::kGate, Kind::kSilenced, first.decoy_packet(Bytes(1400)));
  EXPECT_EQ(largest_sent_to(offer(1460, 0)), 1400);
}

TEST_F(SegmentSizesTest, AFlowWithoutAnOfferSetsNoOtherFlowsSize) {
  Conversation& visitor = talks.emplace_back(rig, 0);
  visitor.full_segment = 536;
  visitor.hello();
  for (const uint16_t tap : {1, 2, 3}) {
    visitor.answer_watch(tap, tap == Conversation::kGate);
  }
  visitor.handshake();
  visitor.from_client(Bytes(400));
  rig.send(Conversation::kGate, Kind::kSilenced, visitor.decoy_packet(Bytes(536)));
  EXPECT_EQ(largest_sent_to(offer(1460, 0)), 1460);
}

TEST_F(SegmentSizesTest, AShardsFirstShortFlightKeepsToAClampThatItHasYetToSee) {
  const size_t first = largest_sent_to(offer(1460, 0));
  const size_t clamp = largest_sent_to(offer(1460, 700));
  KNOWN_BUG(83, { EXPECT_LE(first, clamp); });
}

}  // namespace
}  // namespace refract::relay
