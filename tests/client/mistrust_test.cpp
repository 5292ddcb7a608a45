// What the client meets is not always what it takes it for.

#include "as_daemon.hpp"
#include "client/echo_client.hpp"

namespace refract::client {
namespace {

TEST_F(ClientTest, AStreamOutlivesAnExceptionInOneOfItsFlows) {
  as_daemon([&] {
    const StreamId id = open();
    EXPECT_TRUE(echoes(id, std::string(30'000, 'x'), 60s));
    world_.next_send_throws = true;
    EXPECT_TRUE(echoes(id, std::string(300'000, 'y'), 60s));
  });
}

TEST_F(ClientTest, AStreamOutlivesAGreetingThatNoRelayMade) {
  const StreamId id = open();
  ASSERT_TRUE(echoes(id, "before"));
  world_.greetings_to_forge = 1;
  world_.run(40s);
  EXPECT_TRUE(echoes(id, "after", 30s));
  EXPECT_EQ(world_.greetings_to_forge, 0) << "the tap has tried";
  EXPECT_FALSE(programs_[id].ending);
}

TEST_F(ClientTest, SendsNoRequestToADecoyThatHasChangedItsProtocol) {
  for (Site& site : world_.sites) {
    site.route = Site::Route::kUntapped;
    site.has_changed_protocol = true;
  }
  open();
  EXPECT_EQ(client_.status(), Status::kHandshakesFail);
  for (const Site& site : world_.sites) {
    EXPECT_GT(site.flows, 0);
    EXPECT_EQ(site.heard.find("HTTP/"), std::string::npos);
  }
}

}  // namespace
}  // namespace refract::client
