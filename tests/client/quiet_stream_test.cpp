// Streams on which the user says nothing, while one long visit with no room upward listens.

#include "client/echo_client.hpp"

namespace refract::client {
namespace {

class LongListener : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    world_.destination = [this](const auto& tunnel, const tunnel::Event& event) {
      relay_ = tunnel;
      far_id_ = event.stream;
      was_told_ |= tunnel->failing(event.stream);
    };
    id_ = client_.open({"blocked.example", 443}, world_.now());
    world_.run(30s);
    ASSERT_TRUE(relay_);
  }

  // Returns how long the bytes take.
  Duration push(size_t size) {
    const Instant began = world_.now();
    relay_->write(far_id_, Bytes(size));
    EXPECT_TRUE(world_.run(5min, [&] {
      while (const size_t part = client_.peek(id_).size()) {
        client_.consume(id_, part);
        size -= part;
      }
      return size == 0;
    }));
    return world_.now() - began;
  }

  // Returns when the program was reset, ten minutes later.
  Instant reach_the_cap() {
    const uint64_t cap = client_.spent();
    client_.set_allowance(cap, world_.now());
    world_.run(1s);
    EXPECT_EQ(client_.ending(id_), Ending::kOverLimit);
    client_.close(id_, Ending::kReset, world_.now());
    const Instant reset = world_.now();
    world_.run(10min);
    EXPECT_LT(client_.spent(), cap + 300'000);
    return reset;
  }

  void freeze_flows_after(uint64_t bytes) {
    for (Site& each : world_.sites) {
      each.freeze_after = bytes;
    }
  }

  World world_{{sites()[kFiles], sites()[kCalls],
                site({.host = "feed.example", .download = 100, .calls = 1, .pushes = 300})},
               GetParam()};
  Client& client_ = world_.client();
  StreamId id_ = 0;
  std::shared_ptr<tunnel::Tunnel> relay_;
  tunnel::StreamId far_id_ = 0;
  bool was_told_ = false;
};

TEST_P(LongListener, PushesGoOnOnceTheCensorHasStoppedBreakingFlows) {
  freeze_flows_after(8000);
  world_.reset_flows();
  push(60'000);
  world_.reset_flows();
  freeze_flows_after(UINT64_MAX);
  for (int count = 0; count < 20; ++count) {
    world_.run(5s);
    ASSERT_LT(push(8), 8s) << count;
  }
}

TEST_P(LongListener, AtTheDailyCapADestinationWaitsNoLongerThanForAClientThatHasGone) {
  const Instant reset = reach_the_cap();
  EXPECT_TRUE(was_told_ || relay_->last_contact() < reset + 2s);
}

TEST_P(LongListener, AFarewellThatArrivesCutsNoVisitShort) {
  const Instant reset = reach_the_cap();
  EXPECT_GT(relay_->last_contact(), reset + 10s);
}

TEST_P(LongListener, NorIfTheDecoysWithRoomForTheFarewellAreBlocked) {
  world_.sites[0].route = world_.sites[1].route = Route::kSilent;
  const Instant reset = reach_the_cap();
  EXPECT_TRUE(was_told_ || relay_->peer_has_left() || relay_->last_contact() < reset + 2s);
}

TEST_P(LongListener, AtTheDailyCapTheRelayIsToldThoughBytesWaitAheadOfTheEnd) {
  client_.write(id_, Bytes(1'000'000), world_.now());
  client_.set_allowance(client_.spent(), world_.now());
  EXPECT_TRUE(world_.run(10s, [&] { return relay_->peer_has_left(); }));
}

// For how long a relay hears from a capped client, whose decoy with room upward has been blocked
// for `blocked`. Unless a farewell has ended it, destinations wait kLongestDesertion more.
Duration contact_past_the_cap(uint32_t pause_in_seconds, Duration blocked, bool has_cookie) {
  const uint32_t pause = pause_in_seconds * 1'000'000;
  World world({sites()[kCalls], site({.host = "feed.example",
                                      .download = 100,
                                      .calls = 1,
                                      .pushes = 200,
                                      .pause = {pause, pause + 1'000'000},
                                      .has_cookie = has_cookie})});
  std::shared_ptr<tunnel::Tunnel> relay;
  world.destination = [&](const auto& tunnel, const tunnel::Event& /*event*/) { relay = tunnel; };
  const StreamId id = world.client().open({"blocked.example", 443}, world.now());
  world.run(10s);
  world.sites[0].route = Route::kBlocked;
  world.run(blocked);
  world.sites[0].route = Route::kSilent;
  world.client().set_allowance(world.client().spent(), world.now());
  EXPECT_TRUE(world.run(5s, [&] { return world.client().ending(id) == Ending::kOverLimit; }));
  world.client().close(id, Ending::kReset, world.now());
  const Instant reset = world.now();
  world.run(10min, [&] { return relay->peer_has_left(); });
  return relay->last_contact() - reset;
}

TEST(SlowListener, AtTheDailyCapNoFlowProlongsADestinationsWait) {
  for (const uint32_t pause : {2, 25}) {
    for (Duration blocked = 30s; blocked < 90s; blocked += 7s) {
      for (const bool has_cookie : {false, true}) {
        EXPECT_LT(contact_past_the_cap(pause, blocked, has_cookie) / 1s, 2)
            << pause << ' ' << blocked / 1s << ' ' << has_cookie;
      }
    }
  }
}

// From the relay's first contact after a cut. The flow is silent for so long anyway that it
// outlives that.
Duration wait_for_a_farewell(uint64_t seed) {
  World world({sites()[kCalls], site({.host = "feed.example",
                                      .download = 100,
                                      .calls = 1,
                                      .pushes = 20,
                                      .pause = {40'000'000, 41'000'000}})},
              seed);
  std::shared_ptr<tunnel::Tunnel> relay;
  world.destination = [&](const auto& tunnel, const tunnel::Event& /*event*/) { relay = tunnel; };
  const StreamId id = world.client().open({"blocked.example", 443}, world.now());
  world.run(10s);
  world.sites[0].route = Route::kBlocked;
  world.run(30s);
  EXPECT_GT(world.sites[1].flows, 0);
  const Instant mended = world.up.free_at = world.down.free_at = world.now() + 57s;
  // Nothing that was dialled meanwhile arrives late, with room for the news.
  world.sites[0].route = world.sites[1].route = Route::kSilent;
  world.agenda.at(mended, [&] { world.sites[0].route = world.sites[1].route = Route::kTapped; });
  world.run(kLongestStall);
  world.client().set_allowance(world.client().spent(), world.now());
  EXPECT_TRUE(world.run(1s, [&] { return world.client().ending(id).has_value(); }));
  world.client().set_allowance(UINT64_MAX, world.now());
  world.client().close(id, Ending::kReset, world.now());
  const Instant closed = world.now();
  EXPECT_TRUE(world.run(20s, [&] { return relay->last_contact() > mended; }));
  const Instant heard = world.now();
  EXPECT_TRUE(world.run(4s, [&] { return relay->peer_has_left(); }));
  EXPECT_LE(world.now() - closed, 20s);
  return world.now() - heard;
}

TEST(SlowListener, TellsItsRelayThatItHasGivenTheTunnelUp) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    EXPECT_LE(wait_for_a_farewell(seed) / 1ms, 3000) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LongListener, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace refract::client
