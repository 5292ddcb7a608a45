#include "tcp/reaction_timer.hpp"

#include <gtest/gtest.h>

namespace refract::tcp {
namespace {

using enum Reaction::Kind;

class ReactionTimerTest : public testing::Test {
 protected:
  // Up to the end of the server's handshake flight.
  ReactionTimerTest() {
    client(0, kSyn);
    EXPECT_EQ(server(10ms, 0, kSyn | kAck), (Reaction{kHandshake, 10ms}));
    client(500);
    EXPECT_FALSE(server(11ms, 1000));
  }

  void client(uint32_t length, uint8_t flags = kAck) {
    const Sighting seen{{client_, server_ - unseen, flags, 0, 0, {{++stamp_, 0}}}, length, now_};
    client_ = seen.end();
    timer_.handle_client(seen);
  }

  std::optional<Reaction> server(Duration after, uint32_t length, uint8_t flags = kAck) {
    const Sighting seen{{server_, client_, flags, 0, 0, {{0, stamp_}}}, length, now_ += after};
    server_ = seen.end();
    return timer_.handle_server(seen);
  }

  // The server's bytes that the client has yet to get.
  int64_t unseen = 0;

 private:
  ReactionTimer timer_;
  Instant now_;
  Seq client_{UINT32_MAX - 600};
  Seq server_{UINT32_MAX - 1100};
  uint32_t stamp_ = UINT32_MAX - 2;
};

TEST_F(ReactionTimerTest, TimesTheAckAndTheAnswerFromTheRequest) {
  client(300);
  EXPECT_EQ(server(10ms, 0), (Reaction{kBareAck, 10ms}));
  EXPECT_EQ(server(5ms, 1000), (Reaction{kAnswer, 15ms}));
  EXPECT_FALSE(server(1ms, 1000));
  client(0);
  EXPECT_EQ(server(10ms, 400), (Reaction{kRelease, 10ms}));
  EXPECT_EQ(server(1ms, 1000), (Reaction{kSequel, 1ms}));
}

TEST_F(ReactionTimerTest, WhatFollowsAShortFrameIsNoAnswer) {
  client(300);
  server(10ms, 1000);
  client(35);
  EXPECT_FALSE(server(30ms, 1000));
}

TEST_F(ReactionTimerTest, NorIsWhatMayHaveWaitedForTheWindow) {
  unseen = 500;
  client(300);
  EXPECT_FALSE(server(30ms, 1000));
}

TEST_F(ReactionTimerTest, ALongUploadCountsLittleMoreThanAShortOne) {
  int counted = 0;
  for (int i = 0; i < 10'000; ++i) {
    client(1000);
    counted += server(10ms, 0) ? 1 : 0;
  }
  EXPECT_GT(counted, 100);
  EXPECT_LT(counted, 300);
}

}  // namespace
}  // namespace refract::tcp
