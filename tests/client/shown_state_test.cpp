// The state that the user is shown must follow the facts.

#include "client/echo_client.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

TEST_F(ClientTest, OneThatStartsInAnOutageConnectsByItselfAfterIt) {
  world_.lose_network(45s, false);
  world_.run(45s);
  ASSERT_EQ(client_.status(), Status::kNoNetwork);
  world_.run(2min);
  KNOWN_BUG(5202, { EXPECT_EQ(client_.status(), Status::kConnected); });
}

// As when the uplinks of all relays are dead.
TEST_F(ClientTest, ItIsNotConnectedWhileRelaysSendEveryStreamAway) {
  world_.connects_at_once = false;
  world_.destination = [](const auto& tunnel, const tunnel::Event& event) {
    tunnel->close(event.stream, Ending::kTunnelLost);
  };
  const StreamId id = client_.open({"blocked.example", 443}, world_.now());
  ASSERT_TRUE(world_.run(1min, [&] { return programs_[id].ending.has_value(); }));
  KNOWN_BUG(5900, { EXPECT_NE(client_.status(), Status::kConnected); });
}

TEST_F(ClientTest, AnIdleOneIsNotConnectedLongAfterItsNetworkHasGone) {
  ASSERT_TRUE(world_.run(10s, [&] { return client_.status() == Status::kConnected; }));
  world_.run(1min);
  world_.lose_network(1h, true);
  client_.handle_network_change(world_.now());
  world_.run(10min);
  KNOWN_BUG(5903, { EXPECT_NE(client_.status(), Status::kConnected); });
}

}  // namespace
}  // namespace refract::client
