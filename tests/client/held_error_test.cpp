// A client that gives its tunnel up by itself holds each error back until no byte can follow it.

#include "client/echo_client.hpp"

namespace refract::client {
namespace {

// The relay holds each request, since its destination reads nothing until read_on().
class HeldError : public ClientTest {
 protected:
  void SetUp() override {
    world_.destination = [this](const auto& tunnel, const tunnel::Event& event) {
      relay_ = tunnel;
      far_id_ = event.stream;
      if (reads_) {
        read_on();
      }
    };
    id_ = open();
    client_.write(id_, as_bytes("order"), world_.now());
    ASSERT_TRUE(world_.run(10s, [&] { return !relay_->peek(far_id_).empty(); }));
    world_.run(10s);
  }

  void read_on() {
    EXPECT_FALSE(has_error()) << "a byte follows the error";
    delivered_ += as_text(drain(*relay_, far_id_));
    if (relay_->peer_has_left()) {
      relay_->close(far_id_, Ending::kReset);
    }
  }

  void reach_the_cap() { client_.set_allowance(client_.spent(), world_.now()); }
  bool has_error() { return programs_[id_].ending.has_value(); }
  bool gets_error_within(Duration span) {
    return world_.run(span, [&] { return has_error(); });
  }

  bool reads_ = false;
  std::shared_ptr<tunnel::Tunnel> relay_;
  tunnel::StreamId far_id_ = 0;
  StreamId id_ = 0;
};

TEST_F(HeldError, AtTheCapItWaitsForAStalledDestinationWithinTheOverdraft) {
  const uint64_t cap = client_.spent();
  reach_the_cap();
  world_.run(10min);
  EXPECT_TRUE(relay_->peer_has_left());
  read_on();
  EXPECT_EQ(delivered_, "order");
  EXPECT_TRUE(gets_error_within(5min + 5s));
  EXPECT_EQ(programs_[id_].ending, Ending::kOverLimit);
  EXPECT_LT(client_.spent(), cap + 2'000'000);
  const size_t visits = flows();
  world_.run(1h);
  EXPECT_EQ(flows(), visits);
}

TEST_F(HeldError, ItStillWaitsOnceTheCapIsLifted) {
  reach_the_cap();
  world_.run(5s);
  client_.set_allowance(UINT64_MAX, world_.now());
  world_.run(1min);
  read_on();
  EXPECT_TRUE(gets_error_within(40s));
}

TEST_F(HeldError, AStopGetsItsAnswerInTimeIfTheDestinationReads) {
  reads_ = true;
  client_.leave(world_.now());
  EXPECT_EQ(client_.held_errors(), 1);
  EXPECT_TRUE(gets_error_within(3s));
  EXPECT_EQ(delivered_, "order");
  EXPECT_EQ(client_.held_errors(), 0);
}

// A relay that is not told drops the bytes before then.
TEST_F(HeldError, InAnOutageItComesAtTheHorizon) {
  world_.lose_network(1h, false);
  reach_the_cap();
  EXPECT_FALSE(gets_error_within(kLongestDesertion));
  EXPECT_TRUE(gets_error_within(kHorizon - kLongestDesertion + kLongestDeafness + 1s));
}

TEST_F(HeldError, ARelaysDeathEndsTheWait) {
  reach_the_cap();
  world_.run(5s);
  world_.kill_relay();
  EXPECT_TRUE(gets_error_within(30s));
}

TEST_F(HeldError, AStreamThatHasSentNothingGetsItAtOnce) {
  const StreamId silent = open();
  reach_the_cap();
  EXPECT_TRUE(world_.run(10ms, [&] { return programs_[silent].ending.has_value(); }));
}

TEST_F(HeldError, ACapThatIsSetFarBelowTheDaysBytesStillHasTheRelayTold) {
  relay_->write(far_id_, Bytes(3'000'000));
  ASSERT_TRUE(world_.run(5min, [&] { return programs_[id_].heard.size() == 3'000'000; }));
  client_.set_allowance(0, world_.now());
  EXPECT_TRUE(world_.run(10s, [&] { return relay_->peer_has_left(); }));
}

TEST_F(ClientTest, AStopIsNotBlamedOnTheCap) {
  const StreamId before = client_.open({"blocked.example", 443}, world_.now());
  client_.leave(world_.now());
  const StreamId after = client_.open({"blocked.example", 443}, world_.now());
  world_.run(3s);
  for (const StreamId id : {before, after}) {
    EXPECT_FALSE(programs_[id].ready || client_.ending(id));
  }
}

}  // namespace
}  // namespace refract::client
