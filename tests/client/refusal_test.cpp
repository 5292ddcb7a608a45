// A relay that lacks a port, or a place in the tunnel.

#include "client/echo_client.hpp"
#include "tunnel/loopback.hpp"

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
      asked_.size() <= portless_ ? tunnel->close(event.stream, lack_)
                                 : tunnel->confirm(event.stream);
    };
  }

  const StreamId chat_ = open();
  size_t portless_ = 1;
  Ending lack_ = Ending::kNoPort;
  std::set<std::shared_ptr<tunnel::Tunnel>> asked_;
};

TEST_F(Portless, AStreamGoesToAnotherRelayAndOldOnesStay) {
  ASSERT_TRUE(programs_[open()].ready);
  EXPECT_TRUE(echoes(chat_, "after"));
}

TEST_F(Portless, SoDoesOneThatItsRelayHasNoDescriptorFor) {
  lack_ = Ending::kOverLimit;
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

TEST(Streams, AskOnceForEachPlaceAndSayWhenFewerWait) {
  Instant now{1s};
  const auto ends = std::make_shared<tunnel::Loopback>();
  const auto session = std::make_shared<Session>(tunnel::Greeting{}, tunnel::Secret{}, now);
  session->tunnel = {ends, &ends->near_end()};
  session->tunnel->set_stream_limit(1);
  session->demand = DemandModel(std::make_shared<History>());
  Streams streams;
  const auto request_after_opening = [&](int count) {
    for (; count > 0; --count) {
      streams.open({"blocked.example", 443}, now);
    }
    now += 1s;
    streams.place_waiting(session, now);
    streams.ask_for_places(*session, true, now);
    ends->exchange(now);
    Bytes bodies;
    while (const auto message = ends->far_end().poll_message()) {
      append(bodies, message->body);
    }
    return bodies;
  };
  EXPECT_EQ(request_after_opening(1), Bytes());
  EXPECT_EQ(request_after_opening(2), Writer().u32(2).u32(2).take());
  EXPECT_EQ(request_after_opening(0), Bytes());
  EXPECT_EQ(request_after_opening(1), Writer().u32(1).u32(3).take());
  streams.fail_waiting(session.get(), now += kLongestStall);
  EXPECT_EQ(request_after_opening(0), Writer().u32(0).u32(0).take());
  EXPECT_EQ(request_after_opening(0), Bytes());
}

TEST_F(ClientTest, ARelayThatHasYetToNameItsLimitGetsNoMoreThan512) {
  world_.relays_places.reset();
  for (int count = 0; count < 600; ++count) {
    client_.open({"blocked.example", 443}, world_.now());
  }
  world_.run(30s);
  EXPECT_EQ(programs_.size(), 512);
}

}  // namespace
}  // namespace refract::client
