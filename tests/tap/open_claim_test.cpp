// A gate that is cut off or wiped around its grant leaves the others to guess. These flows had no
// relay speak on them, and should go on as plain ones (P4).

#include "known_bug.hpp"
#include "tap/fleet_fixture.hpp"

namespace refract::tap::test {
namespace {

class OpenClaim : public Fleet {
 protected:
  OpenClaim() {
    pass(2, Side::kDecoy, flow.syn_ack());
    tell(kFirstRelay, {1, 2, 3}, Watch{flow.id});
    run(20ms);
    tell(kFirstRelay, {2}, Claim{flow.id});
    EXPECT_EQ(received(Kind::kClaimReply).at(0).as<ClaimReply>().status, Status::kOk);
  }
};

TEST_F(OpenClaim, TheDecoyIsHeardAgainIfTheGateIsCutOffBehindItsGrant) {
  silent = {2};
  mute = 2;
  run(30s);
  KNOWN_BUG(14, { EXPECT_TRUE(pass(2, Side::kDecoy, flow.down(0, 100))); });
}

TEST_F(OpenClaim, ALateOwnerNoticeLeavesAFlowPlainThatItsWipedGateLetGoOn) {
  wipe(2);
  run(2 * kRollCall);
  tell(kFirstRelay, {1, 2, 3}, Own{.flow = flow.id, .gate = 2, .age = {500}});
  KNOWN_BUG(13, { EXPECT_TRUE(pass(2, Side::kDecoy, flow.down(0, 100))); });
}

TEST_F(OpenClaim, AWatchEndsThoughItsGateAndItsRelayAreBothLost) {
  silent = {kFirstRelay};
  wipe(2);
  run(30s);
  KNOWN_BUG(13, { EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100))); });
}

}  // namespace
}  // namespace refract::tap::test
