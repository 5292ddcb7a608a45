// No confirmed stream may stand still for a minute while its relay can be reached.

#include "client/busy_user.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

Site feed() { return site({.host = "feed.example", .download = 3000, .calls = 1, .pushes = 30}); }
Site photos() { return site({.host = "photos.example", .upload = 150'000, .download = 300}); }

// Only the first leads to a station. The others promise more room.
std::vector<Site> only_a_feed() {
  std::vector all{feed(), photos(), sites()[kCalls],
                  site({.host = "a.example", .upload = 8000, .download = 3000}),
                  site({.host = "b.example", .upload = 8000, .download = 3000})};
  for (Site& other : std::span(all).subspan(1)) {
    other.route = Route::kUntapped;
  }
  return all;
}

void put_in_line(World& world) {
  world.tell_client(tunnel::MessageType::kSeat,
                    tunnel::Seat{tunnel::Seat::Size::kInLine, 5min}.store());
  ASSERT_TRUE(world.run(1min, [&] { return world.client().has_small_seat(); }));
}

class OneDecoy : public ClientTest, public testing::WithParamInterface<uint64_t> {
 protected:
  OneDecoy() : ClientTest({}, only_a_feed(), GetParam()) {
    EXPECT_TRUE(world_.run(40s, [&] { return programs_[chat_].ready; }));
    world_.run(10s);
  }

  StreamId chat_ = client_.open({"chat.example", 443}, world_.now());
};

TEST_P(OneDecoy, ATunnelInDoubtIsProbedByItThoughAnotherKeepsItBusy) {
  world_.pause_relay(kLongestAbsence);
  world_.run(1s);
  client_.write(open(), Bytes(30'000), world_.now());
  ASSERT_EQ(world_.tunnels(), 2);
  client_.write(open(), Bytes(1'000'000), world_.now());
  EXPECT_TRUE(echoes(chat_, "hello", 25s));
}

INSTANTIATE_TEST_SUITE_P(Standstill, OneDecoy, testing::Range<uint64_t>(1, 4));

class CrowdedUser : public testing::TestWithParam<uint64_t> {
 protected:
  void play(size_t lanes) {
    world_.run(5s);
    user_.emplace(world_, lanes, GetParam());
    world_.run(5s);
    world_.has_spare_flows = world_.fleet_is_full = true;
    world_.sites[0].refused = 0.65;
    put_in_line(world_);
    world_.run(150s);
  }

  World world_{only_a_feed(), GetParam()};
  std::optional<BusyUser> user_;
};

TEST_P(CrowdedUser, IsRefusedWhatItsOneDecoyCannotCarry) {
  play(0);
  EXPECT_EQ(user_->stood_for(1min), 0);
  EXPECT_EQ(user_->cut, 0);
  EXPECT_GT(user_->whole, 40);
  EXPECT_GT(user_->refused, 0) << "or it had room";
}

TEST_P(CrowdedUser, ItsUploadsOfSomeKilobytesArriveWithinAMinute) {
  play(4);
  EXPECT_EQ(user_->cut, 0);
  KNOWN_BUG(1545, { EXPECT_EQ(user_->uploads_over(1min), 0); });
}

INSTANTIATE_TEST_SUITE_P(Standstill, CrowdedUser, testing::Range<uint64_t>(1, 4));

TEST(IdleConnections, LeaveABusyUserRoomAtTheOnlyDecoy) {
  World world({site({.upload = 1000, .download = 80'000, .keep_alive = 100s})});
  world.run(5s);
  BusyUser user(world, 4, 1);
  world.run(90s);
  EXPECT_GT(user.whole, 10);
  EXPECT_EQ(user.cut, 0);
  EXPECT_EQ(user.stood_for(1min), 0);
}

class UploadInLine : public ClientTest {
 protected:
  UploadInLine() : ClientTest({}, {feed(), photos()}) {
    world_.destination = [this](const auto& tunnel, const tunnel::Event& event) {
      delivered_ += as_text(drain(*tunnel, event.stream));
    };
  }

  void begin() {
    const StreamId upload = open();
    world_.run(10s);
    put_in_line(world_);
    client_.write(upload, Bytes(kSize), world_.now());
  }
  bool ends_within(Duration span) {
    return world_.run(span, [&] { return delivered_.size() == kSize; });
  }

  static constexpr size_t kSize = 367'000;
};

TEST_F(UploadInLine, ArrivesWithinAMinuteAtASmallSeatsPace) {
  begin();
  EXPECT_FALSE(ends_within(25s));
  EXPECT_TRUE(ends_within(30s));
}

TEST_F(UploadInLine, GoesOnThoughRefusalsHavePutItsDecoyToRest) {
  world_.sites[1].refused = 1;
  begin();
  world_.run(2min);
  world_.sites[1].refused = 0;
  world_.run(25s);
  const size_t early = delivered_.size();
  ASSERT_TRUE(ends_within(10min));
  KNOWN_BUG(1523, { EXPECT_GT(early, 30'000); });
}

// Datagrams are chosen for first, and by the best opener.
TEST(Standstill, DatagramsDoNotSpendASmallSeatOnDecoysThatOnlyFail) {
  World world(only_a_feed());
  world.destination = [](const auto&, const tunnel::Event&) {};
  Client& client = world.client();
  const StreamId call = client.open(tunnel::Destination::association(), world.now());
  world.run(5s);
  put_in_line(world);
  size_t longest = 0;
  size_t others = world.dialled;
  size_t feeds = world.sites[0].flows;
  for (int tick = 0; tick < 300; ++tick) {
    client.send_datagram(call, {"peer.example", 53}, Bytes(300), world.now());
    world.run(100ms);
    others = feeds == world.sites[0].flows ? others : world.dialled;
    feeds = world.sites[0].flows;
    longest = std::max(longest, world.dialled - others);
  }
  EXPECT_EQ(longest, 1);
}

}  // namespace
}  // namespace refract::client
