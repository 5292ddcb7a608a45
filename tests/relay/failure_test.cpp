// An exception in one flow's work ends that flow alone.

#include "as_daemon.hpp"
#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;

void win(Conversation& talk) {
  talk.offer_in_time();
  talk.answer_claim(backplane::Status::kOk);
  talk.acknowledge(Kind::kOwnReply, 1);
}

TEST(Failure, AnOwnedFlowIsReleasedAndTheNextIsServed) {
  as_daemon([] {
    Rig rig;
    Conversation failing(rig, 0);
    win(failing);
    rig.throws_beyond = backplane::kMaxPacket;
    rig.wait(20ms);
    EXPECT_EQ(rig.take<backplane::Release>().at(0).epoch, 1);
    rig.take(Kind::kEmit);
    rig.wait(5s);
    EXPECT_TRUE(rig.take(Kind::kEmit).empty());
    EXPECT_EQ(rig.stats().flows, 0);

    Conversation next(rig, 1);
    win(next);
    rig.wait(20ms);
    EXPECT_FALSE(next.hear(rig).empty());
  });
}

TEST(Failure, AFlowWhoseClaimMayHaveLeftIsNeverReleasedAsPlain) {
  as_daemon([] {
    Rig rig;
    Conversation talk(rig);
    rig.throws_beyond = backplane::kHeaderSize + sizeof(backplane::Claim) - 1;
    talk.offer_in_time();
    rig.wait(20ms);
    EXPECT_TRUE(rig.take<backplane::Release>().empty());
    EXPECT_FALSE(rig.take<backplane::Disowned>().empty());
    EXPECT_EQ(rig.stats().entries, 0);
  });
}

}  // namespace
}  // namespace refract::relay
