// A gate's link that fails where the gate cannot see it, and what a censor can make look like that.

#include <gtest/gtest.h>

#include "known_bug.hpp"
#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;

// Two flows of one client, and a third of another. Nothing that their gate passes arrives.
struct UnheardGate : testing::Test {
  UnheardGate() {
    for (uint32_t number = 0; number < 3; ++number) {
      Conversation& talk = talks.emplace_back(rig, number);
      talk.offer_in_time();
      talk.answer_claim(backplane::Status::kOk);
      talk.acknowledge(Kind::kOwnReply, 1);
      rig.wait(20ms);
      first_packets = rig.take(Kind::kEmit);
    }
  }

  void leave_link_idle() {
    rig.wait(backplane::kIdleLink);
    rig.idle = {Conversation::kGate};
    rig.wait(100ms);
  }

  // The first client opens a connection, which is answered through this tap.
  void connect_by(uint16_t gate) {
    Conversation talk(rig);
    talk.flow.key.client.port = 50'000;
    talk.hello();
    talk.answer_watch(gate, true);
  }

  void let_third_hear() {
    talks.back().hear(first_packets);
    talks.back().from_client({}, tcp::kAck, Kind::kDiverted);
  }

  // The clients of the first few flows repeat a segment for 11 s. Returns how many are released.
  size_t ended_of(size_t flows) {
    std::vector<Bytes> tries;
    tries.reserve(flows);
    for (size_t i = 0; i < flows; ++i) {
      tries.push_back(talks[i].client_packet(tcp::kAck, Bytes{23}));
    }
    for (const Duration backoff : {350ms, 700ms, 1400ms, 2800ms, 5600ms, 100ms}) {
      for (const Bytes& packet : tries) {
        rig.send(Conversation::kUpTap, Kind::kDiverted, packet, backplane::kInDoubt);
      }
      rig.wait(backoff);
    }
    std::set<FlowKey> ended;
    for (const backplane::Release& release : rig.take<backplane::Release>()) {
      if (release.epoch != 0) {
        ended.insert(release.flow.key);
      }
    }
    return ended.size();
  }

  Rig rig;
  std::deque<Conversation> talks;
  // Of the third flow.
  std::vector<Rig::Sent> first_packets;
};

TEST_F(UnheardGate, ItsFlowsEndOnceAllTrafficHasLeftItsLinkForAnother) {
  let_third_hear();
  leave_link_idle();
  connect_by(3);
  EXPECT_EQ(ended_of(2), 2);
}

TEST_F(UnheardGate, NotWhileOtherTrafficCrossesIt) {
  connect_by(3);
  EXPECT_EQ(ended_of(3), 0);
}

TEST_F(UnheardGate, NotOnAQuietLinkThatNoRouteHasLeft) {
  leave_link_idle();
  connect_by(Conversation::kGate);
  EXPECT_EQ(ended_of(3), 0);
}

TEST_F(UnheardGate, NotIfAnyFlowHasBeenHeardSinceTheRoutesLeft) {
  leave_link_idle();
  let_third_hear();
  connect_by(3);
  EXPECT_EQ(ended_of(2), 0);
}

TEST_F(UnheardGate, NotForOneFlowThatIsHeldBack) {
  leave_link_idle();
  connect_by(3);
  EXPECT_EQ(ended_of(1), 0);
}

TEST_F(UnheardGate, AFlowThatOnlyWaitedGoesOnWhenTheLinkIsUsedAgain) {
  leave_link_idle();
  connect_by(3);
  ASSERT_EQ(ended_of(2), 2);
  rig.idle = {};
  rig.wait(100ms);
  talks.back().from_client(Bytes{23}, tcp::kAck, Kind::kDiverted, backplane::kInDoubt);
  rig.wait(100ms);
  EXPECT_TRUE(rig.take(Kind::kReset).empty());
}

TEST_F(UnheardGate, ALinkThatFailsLongAfterItsRoutesHaveLeftIsSeenToo) {
  leave_link_idle();
  let_third_hear();
  rig.wait(5s);
  connect_by(3);
  const size_t ended = ended_of(2);
  KNOWN_BUG(191, { EXPECT_EQ(ended, 2); });
}

}  // namespace
}  // namespace refract::relay
