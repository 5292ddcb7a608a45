#include <gtest/gtest.h>

#include "cover/samples.hpp"
#include "known_bug.hpp"
#include "rehearsal/world.hpp"

namespace refract::client {
namespace {

// A user who downloads a megabyte on each stream.
class BackOffTest : public testing::Test {
 protected:
  static constexpr size_t kPage = 1'000'000;
  static constexpr Duration kPatience = 20s;

  BackOffTest() {
    world_.destination = [this](const auto& tunnel, const tunnel::Event& event) {
      size_t& left = left_.try_emplace({tunnel.get(), event.stream}, kPage).first->second;
      const size_t size = std::min(left, tunnel->writable(event.stream));
      tunnel->write(event.stream, Bytes(size));
      left -= size;
    };
    world_.application = [this](const Event& event) {
      for (size_t size = 0; (size = client_.peek(event.stream).size()) > 0;) {
        arrived_[event.stream] += size;
        client_.consume(event.stream, size);
      }
    };
  }

  Duration load(Duration patience = 60s) {
    const Instant start = world_.now();
    const StreamId id = client_.open({"blocked.example", 443}, start);
    world_.run(patience, [&] { return arrived_[id] == kPage; });
    client_.close(id, tunnel::Ending::kReset, world_.now());
    return world_.now() - start;
  }

  void refuse(double share) {
    for (Site& site : world_.sites) {
      site.refused = share;
    }
  }

  size_t flows_while_loading(Duration span) {
    const size_t before = world_.dialled;
    for (const Instant end = world_.now() + span; world_.now() < end;) {
      load(end - world_.now());
    }
    return world_.dialled - before;
  }

  int timeouts_of_ten() {
    int timed_out = 0;
    for (int page = 0; page < 10; ++page) {
      timed_out += load(kPatience) == kPatience ? 1 : 0;
    }
    return timed_out;
  }

  void seat(tunnel::Seat::Size size) {
    world_.tell_client(tunnel::MessageType::kSeat, tunnel::Seat{size}.store());
  }

  Duration usual_load() {
    Duration longest{};
    load();
    for (int page = 0; page < 5; ++page) {
      world_.run(10s);
      longest = std::max(longest, load());
    }
    return longest;
  }

  World world_{
      {{cover::SampleBuilder({.host = "files.example"}).store()},
       {cover::SampleBuilder({.host = "pushes.example", .download = 100, .calls = 1, .pushes = 60})
            .store()}}};
  Client& client_ = world_.client();
  std::map<std::pair<const void*, tunnel::StreamId>, size_t> left_;
  std::map<StreamId, size_t> arrived_;
};

TEST_F(BackOffTest, APageIsAsFastAsEverSoonAfterASurge) {
  const Duration usual = usual_load();
  for (const double refused : {0.5, 0.7, 0.9, 1.0}) {
    refuse(refused);
    flows_while_loading(20s);
    refuse(0);
    world_.run(8s);
    EXPECT_LE(load() / 1ms, usual * 3 / 2 / 1ms) << refused;
    world_.run(100s);
  }
}

TEST_F(BackOffTest, AUserWhoIsRefusedStartsFewerFlowsThanOneWhoIsServed) {
  usual_load();
  const size_t served = flows_while_loading(20s);
  for (const double refused : {0.7, 0.9, 1.0}) {
    refuse(refused);
    EXPECT_LE(flows_while_loading(20s), served / 2) << refused;
    refuse(0);
    flows_while_loading(10s);
    EXPECT_GE(flows_while_loading(20s), served / 2) << "and it recovers from " << refused;
  }
}

TEST_F(BackOffTest, SoDoesOneWhoseCrowdedRelayRefusesOnlyHalf) {
  usual_load();
  const size_t served = flows_while_loading(20s);
  seat(tunnel::Seat::Size::kTurn);
  const size_t served_in_a_turn = flows_while_loading(20s);
  refuse(0.5);
  EXPECT_LE(flows_while_loading(20s), std::min(served, served_in_a_turn) / 2);
  refuse(0);
  seat(tunnel::Seat::Size::kLarge);
  flows_while_loading(10s);
  EXPECT_GE(flows_while_loading(20s), served / 2) << "and it recovers";
}

// As when one link of a bundle of four has no tap.
TEST_F(BackOffTest, ASteadyShareOfPlainFlowsCostsLittleMoreThanThatShare) {
  const auto browse = [&] {
    Duration all{};
    for (int page = 0; page < 20; ++page, world_.run(5s)) {
      all += load();
    }
    return all / 1ms;
  };
  usual_load();
  const auto usual = browse();
  refuse(7.0 / 16);
  EXPECT_LT(browse(), usual * 16 / 9);
}

TEST_F(BackOffTest, PagesLoadWhileHalfOfTheFlowsStayPlain) {
  ASSERT_LT(usual_load(), kPatience / 10);
  refuse(0.5);
  EXPECT_EQ(timeouts_of_ten(), 0);
}

TEST_F(BackOffTest, AnAdmittedUsersPagesLoadWhileACrowdedRelayRefusesHalfOfItsFlows) {
  ASSERT_LT(usual_load(), kPatience / 10);
  seat(tunnel::Seat::Size::kTurn);
  refuse(0.5);
  const int timed_out = timeouts_of_ten();
  for (const int number : {16, 1527}) {
    KNOWN_BUG(number, { EXPECT_EQ(timed_out, 0); });
  }
}

TEST_F(BackOffTest, SynsThatWereLostAtTheStartMakeNoDecoySeemFar) {
  for (Site& site : world_.sites) {
    site.loses_syns_until = world_.now() + 3s;
  }
  world_.run(30s);
  EXPECT_LT(load(), 3s);
}

class Bursts : public BackOffTest {
 protected:
  void browse(Duration span) {
    for (const Instant end = world_.now() + span; world_.now() < end; world_.run(5s)) {
      load(2min);
    }
  }

  [[nodiscard]] size_t bans() const {
    size_t count = 0;
    for (const Site& each : world_.sites) {
      count += each.bans.size();
    }
    return count;
  }

  // Returns as four flows have started within half a second.
  bool opens_with_a_burst() {
    const std::vector<Instant>& dials = world_.dial_times;
    const size_t before = dials.size();
    for (int count = 0; count < 3; ++count) {
      client_.open({"blocked.example", 443}, world_.now());
    }
    return world_.run(
        5s, [&] { return dials.size() >= before + 8 && dials.back() - dials.end()[-4] < 500ms; });
  }
};

TEST_F(Bursts, AClientThatWasBannedForThemMakesNoMore) {
  for (Site& each : world_.sites) {
    each.bans_bursts = true;
  }
  browse(3min);
  const size_t while_learning = bans();
  for (int page = 0; page < 20; ++page, world_.run(5s)) {
    EXPECT_LT(load(), 10s);
  }
  EXPECT_EQ(bans(), while_learning);
}

TEST_F(Bursts, TheFirstPageDrawsNoBan) {
  world_.sites[0].bans_bursts = true;
  load(10s);
  KNOWN_BUG(929, { EXPECT_EQ(bans(), 0); });
}

TEST_F(Bursts, ADecoysRebootIsNoBan) {
  browse(20s);
  ASSERT_TRUE(opens_with_a_burst());
  world_.sites[0].route = Site::Route::kSilent;
  browse(25s);
  world_.sites[0].route = Site::Route::kTapped;
  browse(2min);
  EXPECT_TRUE(opens_with_a_burst());
}

TEST_F(Bursts, AnOutageOrABlockThatBeginsAtOneIsNoBan) {
  browse(20s);
  ASSERT_TRUE(opens_with_a_burst());
  world_.lose_network(1min, false);
  world_.run(2min);
  ASSERT_TRUE(opens_with_a_burst());
  world_.sites[0].route = Site::Route::kSilent;
  browse(2min);
  EXPECT_TRUE(opens_with_a_burst());
}

}  // namespace
}  // namespace refract::client
