// Watches that last for many seconds, because their handshakes do.

#include "tap/fleet_fixture.hpp"

namespace refract::tap::test {
namespace {

class SlowHandshake : public Fleet {
 protected:
  void watch(Duration syn_age) {
    pass(2, Side::kDecoy, flow.syn_ack());
    run(syn_age);
    tell(kFirstRelay, {1, 2, 3}, Watch{.flow = flow.id, .age = Age::of(now - syn_age, now)});
  }

  Status claim() {
    tell(kFirstRelay, {2}, Claim{flow.id});
    return received(Kind::kClaimReply).at(0).as<ClaimReply>().status;
  }
};

TEST_F(SlowHandshake, ItsClaimWinsAndEveryTapStillHoldsTheDecoyBack) {
  watch(9s);
  run(15s);
  ASSERT_EQ(claim(), Status::kOk);
  for (const uint16_t tap : {1, 2, 3}) {
    EXPECT_FALSE(pass(tap, Side::kDecoy, flow.down(0, 100))) << tap;
  }
}

TEST_F(SlowHandshake, ATapThatHearsNeitherItsGateNorItsRelayKeepsTheWatchWhileAClaimMayWin) {
  std::set<uint16_t> parted = {2};
  arrives = [&](uint16_t from, const Endpoint& to, const Bytes&) {
    const uint16_t receiver = to.address.bytes[15];
    return !(from == 3 && parted.contains(receiver)) && !(receiver == 3 && parted.contains(from));
  };
  run(3s);
  watch(0s);
  parted.insert(kFirstRelay);
  run(kLongestHandshake - 1s);
  ASSERT_EQ(claim(), Status::kOk);
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(SlowHandshake, ItsWatchEndsSoonAfterItsRelayHasDied) {
  watch(0s);
  run(2 * kOfferTimeout);
  silent = {kFirstRelay};
  run(1s);
  EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(SlowHandshake, AReleasedWatchCannotBeginAgainAtItsGate) {
  watch(0s);
  tell(kFirstRelay, {1, 2, 3}, Release{flow.id});
  for (const Instant born = now; now < born + kWatchLease; run(500ms)) {
    tell(kFirstRelay, {2}, Watch{.flow = flow.id, .age = Age::of(born, now)});
    ASSERT_NE(claim(), Status::kOk);
  }
}

}  // namespace
}  // namespace refract::tap::test
