// A site that has opted out is left alone, even by a client that has no other.

#include "client/echo_client.hpp"
#include "cover/sample.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

class OptOutTest : public ClientTest {
 protected:
  OptOutTest() {
    ++last_.serial;
    for (const config::Bundle::Decoy& decoy : std::exchange(last_.decoys, {})) {
      last_.opt_outs.push_back(config::opt_out_of(decoy.profile));
    }
  }

  config::Bundle last_ = world_.bundle;
};

TEST_F(OptOutTest, AClientThatHearsOfTheLastDecoysStopsAndSaysWhy) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, "before"));
  world_.push_bundle(sign_bundle(last_, world_.publisher));
  ASSERT_TRUE(world_.run(30s, [&] { return !world_.refreshed.empty(); }));
  world_.run(1s);

  const size_t visits = flows();
  EXPECT_TRUE(programs_[id].ending);
  EXPECT_TRUE(programs_[open()].ending);
  world_.run(2min);
  EXPECT_EQ(flows(), visits);
  EXPECT_EQ(client_.status(), Status::kNoDecoy);

  world_.bundle = last_;
  world_.restart_client();
  world_.run(2min);
  EXPECT_EQ(flows(), visits);
  EXPECT_EQ(world_.client().status(), Status::kNoDecoy);
}

TEST_F(OptOutTest, SoDoesOneThatHadNoFlowAtTheTime) {
  world_.newest_bundle = sign_bundle(last_, world_.publisher);
  route_all(Route::kUntapped);
  open();
  const size_t visits = flows();
  open();
  KNOWN_BUG(45, { EXPECT_EQ(flows(), visits); });
}

TEST_F(OptOutTest, ASiteThatOnlyAnInvitationNamedGoesWithIt) {
  config::Bundle invitation = world_.bundle;
  invitation.is_invitation = true;
  invitation.decoys.resize(1);
  invitation.decoys[0].profile = cover::without_packing(invitation.decoys[0].profile);
  crypto::Random random(1);
  WorkingSet decoys(random);
  decoys.adopt(invitation);
  decoys.review(world_.now());
  ASSERT_EQ(decoys.decoys().size(), 1);
  decoys.adopt(last_);
  decoys.review(world_.now());
  EXPECT_THAT(decoys.decoys(), testing::IsEmpty());
}

TEST_F(OptOutTest, ASecondBundleRightBehindAnOptOutFindsThatSiteGone) {
  config::Bundle bundle = world_.bundle;
  bundle.opt_outs = {config::opt_out_of(bundle.decoys.back().profile)};
  bundle.decoys.pop_back();
  crypto::Random random(1);
  WorkingSet decoys(random);
  decoys.adopt(world_.bundle);
  decoys.review(world_.now());
  decoys.adopt(bundle);
  EXPECT_EQ(decoys.decoys().size(), bundle.decoys.size());
  EXPECT_NO_THROW(std::ignore = decoys.ways_under(bundle));
}

TEST_F(OptOutTest, ARelayThatMissedTheChangeCannotListTheSiteAgain) {
  config::Bundle bundle = world_.bundle;
  const config::Bundle::Decoy gone = bundle.decoys.back();
  bundle.decoys.pop_back();
  bundle.opt_outs = {config::opt_out_of(gone.profile)};
  crypto::Random random(1);
  WorkingSet decoys(random);
  decoys.adopt(bundle);
  decoys.adopt(std::vector<config::Listing>{{gone.name, gone.port, gone.addresses}});
  decoys.review(world_.now());
  ASSERT_EQ(decoys.poll_wanted_starter(), gone.name);
  decoys.use_profile(gone.profile);
  decoys.review(world_.now());
  EXPECT_EQ(std::ranges::count(decoys.decoys(), gone.name, &Decoy::name), 0);
}

}  // namespace
}  // namespace refract::client
