// A client takes back what its relay has yet to get.

#include <gtest/gtest.h>

#include "tunnel/pair.hpp"

namespace refract::tunnel {
namespace {

struct Withdrawal : testing::Test, Pair {
  Withdrawal() {
    exchange();
    client->write(id, Bytes(5000));
    client->finish(id);
  }

  void exchange() {
    for (int round = 0; round < 5; ++round) {
      steady->up.carry(16'000);
      steady->down.carry(16'000);
    }
    ASSERT_FALSE(client->broken() || relay->broken());
  }

  StreamId id = client->open(kSomewhere).value();
  std::unique_ptr<TestFlow> steady = flow();
};

TEST_F(Withdrawal, NoByteOvertakesIt) {
  client->withdraw(id);
  const auto slow = flow();
  slow->up.seal(100);
  EXPECT_EQ(client->unsent(), 5000);
  exchange();
  EXPECT_EQ(read_all(*relay, id).size(), 0);
  EXPECT_EQ(relay->ending(id), Ending::kTunnelLost);
  relay->close(id, Ending::kReset);
  client->close(id, Ending::kReset);
  exchange();
  EXPECT_TRUE(client->settled() && relay->settled());
}

TEST_F(Withdrawal, ARecordThatWasHeldUpBringsNothing) {
  const auto slow = flow();
  slow->up.seal(16'000);
  client->withdraw(id);
  steady->up.carry(100);
  slow->up.deliver();
  EXPECT_EQ(read_all(*relay, id).size(), 0);
  EXPECT_EQ(relay->ending(id), Ending::kTunnelLost);
  EXPECT_FALSE(relay->broken());
}

TEST_F(Withdrawal, BytesThatWereAcknowledgedBeyondAGapStillArrive) {
  auto lost = flow();
  lost->up.seal(1000);
  steady->up.carry(1000);
  lost.reset();
  client->withdraw(id);
  exchange();
  EXPECT_EQ(read_all(*relay, id).size(), 5000);
  EXPECT_EQ(relay->ending(id), Ending::kFinished);
}

}  // namespace
}  // namespace refract::tunnel
