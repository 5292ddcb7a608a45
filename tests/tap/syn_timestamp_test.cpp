// A tap that has missed a flow's watch must still know its decoy's old socket, however late.

#include "tap/fleet_fixture.hpp"
#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

constexpr uint32_t kSynTime = 5'000'000;

Bytes from_old_socket(Connection& flow) {
  const Bytes model = flow.packet(Side::kDecoy, tcp::kAck, 1000, 600);
  tcp::Segment segment = tcp::parse_segment(model).value();
  segment.timestamps = {7, kSynTime + 300};
  return to_packet(segment);
}

class SynTimestamp : public Path {
 protected:
  template <typename Body>
  void notify(const Body& body, uint32_t timestamp = kSynTime) {
    tell(Body::kKind == Kind::kRestore ? neighbour() : relay, Body::kKind, timestamp,
         bytes_of(body));
  }

  bool is_heard_late() {
    age(10min);
    return !from_decoy(from_old_socket(flow)).to_client.empty();
  }
};

INSTANTIATE_TEST_SUITE_P(Both, SynTimestamp, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(SynTimestamp, ComesWithAnOwnerNotice) {
  notify(Own{flow.id, 1, 2});
  EXPECT_FALSE(is_heard_late());
}

TEST_P(SynTimestamp, ComesWithARelease) {
  notify(Release{flow.id, 1});
  EXPECT_FALSE(is_heard_late());
}

TEST_P(SynTimestamp, IsKeptFromTheOneNodeThatKnowsIt) {
  notify(Own{flow.id, 1, 2}, 0);
  notify(Restore{.flow = flow.id, .lease = 100s, .owner = {relay.id}, .epoch = 1, .gate = 2});
  notify(Release{flow.id, 1}, 0);
  EXPECT_FALSE(is_heard_late());
}

TEST_P(SynTimestamp, IsGivenToASuccessorAndToATapThatInquires) {
  from_decoy(flow.syn_ack());
  ask<WatchReply>(relay, Watch{.flow = flow.id, .syn_timestamp = kSynTime});
  ASSERT_EQ(claim(relay, 0), Status::kOk);
  ask(relay, Own{flow.id, 1, 1});
  other.inbox.clear();
  offer_flows(path->tables());
  tell(other, Kind::kClaim, 0, bytes_of(Claim{.flow = flow.id, .epoch = 2}));
  EXPECT_EQ(take(other).header.number, kSynTime);
  tell(neighbour(), Kind::kInquiry, 0, bytes_of(Inquiry{flow.id}));
  EXPECT_EQ(take(tap3).header.number, kSynTime);
}

TEST_F(Fleet, AWipedTapHasTheSynsTimestampFromItsPeers) {
  tell(kFirstRelay, {1, 2, 3}, Watch{.flow = flow.id, .syn_timestamp = kSynTime});
  tell(kFirstRelay, {1, 2, 3}, Own{.flow = flow.id, .gate = 9});
  wipe(3);
  run(2 * kRollCall);
  ASSERT_TRUE(taps[3]->ready());
  tell(kFirstRelay, {1, 2, 3}, Release{flow.id, 1});
  now += 10min;
  EXPECT_FALSE(pass(3, Side::kDecoy, from_old_socket(flow)));
}

}  // namespace
}  // namespace refract::tap::test
