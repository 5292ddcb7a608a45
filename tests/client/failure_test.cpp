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

}  // namespace
}  // namespace refract::client
