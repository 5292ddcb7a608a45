// A relay that lacks a port, or a place in the tunnel.

#include "client/echo_client.hpp"

namespace refract::client {
namespace {

class Portless : public ClientTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(echoes(chat_, "before"));
    world_.connects_at_once = false;
    world_.destination = [this, echo = world_.destination](const auto& tunnel, const auto& event) {
      if (event.kind != tunnel::Event::Kind::kOpened) {
        return echo(tunnel, event);
      }
      asked_.insert(tunnel);
      asked_.size() <= portless_ ? tunnel->close(event.stream, Ending::kNoPort)
                                 : tunnel->confirm(event.stream);
    };
  }

  const StreamId chat_ = open();
  size_t portless_ = 1;
  std::set<std::shared_ptr<tunnel::Tunnel>> asked_;
};

TEST_F(Portless, AStreamGoesToAnotherRelayAndOldOnesStay) {
  ASSERT_TRUE(programs_[open()].ready);
  EXPECT_TRUE(echoes(chat_, "after"));
}

TEST_F(Portless, IfAllAreAlikeTheProgramIsToldAndTunnelsAreFew) {
  portless_ = SIZE_MAX;
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(programs_[open()].ending, Ending::kNoPort);
  }
  EXPECT_EQ(asked_.size(), 2);
}

TEST_F(Portless, InAFullFleetTheUserKeepsItsTunnel) {
  world_.fleet_is_full = true;
  EXPECT_EQ(programs_[open()].ending, Ending::kNoPort);
  portless_ = 0;
  EXPECT_TRUE(programs_[open()].ready);
}

TEST_F(ClientTest, AStreamBeyondItsRelaysLimitWaitsForAPlace) {
  world_.relays_places = 2;
  const StreamId first = open();
  world_.run(10s);
  open();
  const StreamId third = client_.open({"blocked.example", 443}, world_.now());
  const auto is_answered = [&] { return programs_[third].ready || programs_[third].ending; };
  EXPECT_FALSE(world_.run(kLongestStall - 10s, is_answered));
  client_.close(first, Ending::kReset, world_.now());
  world_.run(15s, is_answered);
  EXPECT_TRUE(programs_[third].ready);
}

TEST_F(ClientTest, ARelayThatNamesNoLimitGetsNoMoreThan512) {
  world_.relays_places.reset();
  for (int count = 0; count < 600; ++count) {
    client_.open({"blocked.example", 443}, world_.now());
  }
  world_.run(30s);
  EXPECT_EQ(programs_.size(), 512);
}

}  // namespace
}  // namespace refract::client
