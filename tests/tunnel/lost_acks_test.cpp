// An acknowledgement is owed until a record that carried it is known to have arrived.

#include <gtest/gtest.h>

#include "tunnel/pair.hpp"

namespace refract::tunnel {
namespace {

// The client has read all that the relay has sent, and has told it so only on a dead flow.
class LostAcks : public testing::Test {
 protected:
  LostAcks() {
    const auto read = pair_.flow();
    read->up.carry(100, now_);
    pair_.relay->write(id_, Bytes(kSize));
    for (int record = 0; record < 4; ++record) {
      read->down.carry(16'000, now_);
    }
    read->relay.delivered(read->down.sealed(), now_);
    read->client.detach();
    for (int record = 0; record < 10; ++record) {
      dead_->up.seal(100, now_);
    }
  }

  void wait(Duration span) { pair_.client->expire(now_ += span); }
  size_t held_after_a_new_flows_record() {
    const auto fresh = pair_.flow();
    pair_.relay->expire(now_);
    fresh->up.carry(100, now_);
    return pair_.relay->unacknowledged(id_);
  }

  static constexpr size_t kSize = 50'000;
  Instant now_{1h};
  Pair pair_;
  StreamId id_ = pair_.client->open(kSomewhere).value();
  std::unique_ptr<TestFlow> dead_ = pair_.flow();
};

TEST_F(LostAcks, AreOwedAgainOnceTheirFlowHasEnded) {
  ASSERT_EQ(held_after_a_new_flows_record(), kSize);
  dead_->client.detach();
  wait(200ms);
  EXPECT_TRUE(pair_.client->owes_answer());
  EXPECT_EQ(held_after_a_new_flows_record(), 0);
}

TEST_F(LostAcks, OrHasLongBeenSilent) {
  wait(Ledger::kPatience + 1s);
  EXPECT_EQ(held_after_a_new_flows_record(), 0);
}

TEST_F(LostAcks, StillCountAfterALongOutage) {
  wait(10min);
  EXPECT_EQ(held_after_a_new_flows_record(), 0);
}

TEST_F(LostAcks, AreNotOwedAgainOnceTheirRecordHasArrived) {
  dead_->client.delivered(dead_->up.sealed(), now_);
  dead_->client.detach();
  wait(1min);
  EXPECT_FALSE(pair_.client->owes_answer());
  EXPECT_EQ(held_after_a_new_flows_record(), kSize) << "nothing was said again";
}

}  // namespace
}  // namespace refract::tunnel
