// Notices and copies of one flow reach a tap in any order, and must leave the same entry.

#include "tap/path/gate.hpp"
#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

class NoticeOrder : public Path {
 protected:
  enum Step : uint8_t { kWatch, kOwn, kCopy, kSucceed, kLaterCopy, kClose, kClosedCopy, kOldClose };
  // The phase, epoch and owner, and the numbers at which the decoy and the client ended.
  using Known = std::tuple<Phase, uint16_t, uint16_t, uint32_t, uint32_t>;
  static constexpr uint32_t kNextSeq = 5000;
  static constexpr uint32_t kClientEnd = 7000;

  void copy(const MockRelay& owner, uint16_t epoch, uint8_t closed) {
    ask(neighbour(), Restore{.flow = flow.id,
                             .lease = 20s,
                             .owner = {owner.id},
                             .epoch = epoch,
                             .gate = 2,
                             .closed = closed,
                             .next_seq = kNextSeq});
  }

  void take(Step step) {
    if (step == kWatch) {
      ask<WatchReply>(relay, Watch{flow.id});
    } else if (step == kOwn) {
      ask(relay, Own{.flow = flow.id, .gate = 2, .next_seq = kNextSeq});
    } else if (step == kSucceed) {
      ask(other, Own{.flow = flow.id, .epoch = 2, .gate = 2, .next_seq = kNextSeq});
    } else if (step == kClose) {
      ask(other, Release{.flow = flow.id, .epoch = 2, .client_end = kClientEnd});
    } else if (step == kOldClose) {
      ask(relay, Release{.flow = flow.id, .epoch = 1});
    } else if (step == kCopy) {
      copy(relay, 1, 0);
    } else {
      copy(other, 2, step == kClosedCopy ? 1 : 0);
    }
  }

  std::set<Known> in_every_order(std::vector<Step> steps) {
    std::set<Known> results;
    do {
      ++flow.id.key.client.port;
      for (const Step step : steps) {
        take(step);
      }
      Entry& entry = *std::ranges::find(path->tables().flows, flow.id, &Entry::flow);
      const FlowState state = entry.state();
      EXPECT_TRUE(entry.is_live(path->now() + kLinger / 2) && entry.was_taken());
      results.emplace(state.phase, state.epoch, shared().peer(state.owner).id.node, entry.next_seq,
                      entry.client_end);
      entry = {};
    } while (std::ranges::next_permutation(steps).found);
    return results;
  }
};

INSTANTIATE_TEST_SUITE_P(Both, NoticeOrder, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(NoticeOrder, ASuccessionEndsAlike) {
  EXPECT_THAT(in_every_order({kWatch, kOwn, kCopy, kSucceed, kLaterCopy}),
              ElementsAre(Known{Phase::kOwned, 2, other.id, kNextSeq, 0}));
}

TEST_P(NoticeOrder, AWholeLifeEndsAlike) {
  EXPECT_THAT(in_every_order({kWatch, kOwn, kCopy, kSucceed, kClose, kClosedCopy}),
              ElementsAre(Known{Phase::kClosed, 2, other.id, kNextSeq, kClientEnd}));
}

// The one order that must count. A tap that has closed a flow may have had its client reset, so no
// successor reopens it. But an owner that has been succeeded can close nothing.
TEST_P(NoticeOrder, OnlyACloseRacesASuccession) {
  EXPECT_THAT(in_every_order({kSucceed, kOldClose}),
              ElementsAre(Known{Phase::kOwned, 2, other.id, kNextSeq, 0},
                          Known{Phase::kClosed, 1, relay.id, 0, 0}));
}

}  // namespace
}  // namespace refract::tap::test
