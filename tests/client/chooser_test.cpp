#include "client/planning/chooser.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "cover/samples.hpp"

namespace refract::client {
namespace {

std::shared_ptr<Decoy> decoy(const cover::SampleOptions& options) {
  auto made = std::make_shared<Decoy>(
      1,
      config::Bundle::Decoy{
          options.host, {IpAddress{}}, 443, cover::SampleBuilder(options).store()},
      crypto::Random(1));
  made->set_standing({.last_takeover = {}});
  return made;
}

class SchedulerTest : public testing::Test {
 protected:
  std::string choice(Demand demand, const Forecast& supply = {}) {
    demand.link_up = demand.link_down = 6e6;
    const auto pick = choose(goal::Carry{demand, supply}, decoys_);
    return pick ? pick->decoy->name() : "";
  }

  Decoys decoys_{decoy({.host = "down.example", .download = 400'000}),
                 decoy({.host = "up.example", .upload = 400'000, .download = 100, .calls = 6})};
};

TEST_F(SchedulerTest, MatchesTheDecoyToTheDirection) {
  EXPECT_EQ(choice({.down = 2e6}), "down.example");
  EXPECT_EQ(choice({.up = 2e6}), "up.example");
}

TEST_F(SchedulerTest, StartsNothingThatIsNotNeeded) {
  EXPECT_EQ(choice({}), "");
  Forecast supply;
  supply.down.fill(200e3);
  EXPECT_EQ(choice({.down = 300e3}, supply), "");
}

TEST(Prices, DearerFlowsFavourLongerVisits) {
  const auto light = decoy({.host = "light.example", .download = 10'000});
  const auto heavy = decoy({.host = "heavy.example", .download = 400'000});
  const goal::Room room{.down = 100e3, .within = 5s};
  EXPECT_EQ(choose(room, {light, heavy}, {.flow_bytes = 0})->decoy, light);
  EXPECT_EQ(choose(room, {light, heavy}, {.flow_bytes = 5e6})->decoy, heavy);
}

TEST(Opener, AfterACrashItHasRoomToAskOnceItIsGreeted) {
  const auto quick = decoy({.host = "calls.example", .upload = 1000, .download = 400'000});
  const auto slow = decoy({.host = "up.example", .upload = 20'000, .download = 2000, .calls = 1});
  EXPECT_EQ(choose(goal::Open{}, {slow, quick})->decoy, slow);
  EXPECT_EQ(choose(goal::Reopen{}, {slow, quick})->decoy, quick);
  quick->set_standing({.plain_flows = 1});
  EXPECT_EQ(choose(goal::Reopen{}, {slow, quick})->decoy, slow);
}

// The two-sample Kolmogorov-Smirnov distance.
double distance(std::vector<float> one, std::vector<float> other) {
  std::ranges::sort(one);
  std::ranges::sort(other);
  double most = 0;
  for (const float value : one) {
    const auto share = [&](const std::vector<float>& all) {
      return static_cast<double>(std::ranges::upper_bound(all, value) - all.begin()) / all.size();
    };
    most = std::max(most, std::abs(share(one) - share(other)));
  }
  return most;
}

TEST(Deck, EvenTheGreediestChoiceHardlyShiftsWhatIsPlayed) {
  const auto profile = std::make_shared<const cover::Profile>(cover::sample_profile());
  const auto played = [&](float preference) {
    std::vector<float> sizes;
    for (uint64_t user = 0; user < 200; ++user) {
      Deck deck(cover::Hand(profile), {80ms}, crypto::Random(user));
      for (int visit = 0; visit < 60; ++visit) {
        const auto best =
            std::ranges::max_element(deck.strata(), {}, [&](const Deck::Stratum& each) {
              return deck.may_play(each) ? preference * each.card.timeline.wire_bytes() : -INFINITY;
            });
        const size_t stratum = preference == 0 ? deck.most_owed() : best - deck.strata().begin();
        sizes.push_back(deck.play(stratum).timeline.wire_bytes());
      }
    }
    return sizes;
  };
  for (const float preference : {-1.0F, 1.0F}) {
    EXPECT_GT(distance(played(preference), played(0)), 0) << "there is a choice";
    EXPECT_LT(distance(played(preference), played(0)), 0.07);
  }
}

TEST(Timeline, AllowsForSlowStart) {
  cover::Visit visit;
  visit.steps.client = {{.size = 500}};
  visit.steps.server.assign(20, {.size = 14'000, .after_peer = 1});
  const Timeline timeline(visit, 100ms);
  EXPECT_EQ(timeline.time_of(cover::Side::kServer, 0) / 100ms, 3);
  EXPECT_EQ(timeline.time_of(cover::Side::kServer, 19) / 100ms, 7);
  Forecast forecast;
  timeline.project({}, 0ms, forecast);
  EXPECT_EQ(std::reduce(forecast.up.begin(), forecast.up.end()), 0) << "the offer has no room";
  EXPECT_NEAR(std::reduce(forecast.down.begin(), forecast.down.end()), 280e3, 1e3);
}

TEST(Timeline, HasNoRoomBehindARequestThatWaitsForARecordPastTheHorizon) {
  cover::Visit visit;
  visit.steps.client = {{.size = 500}, {.size = 500, .after_peer = 3}, {.size = 500}};
  visit.steps.client[1].nominal = visit.steps.client[2].nominal = 1s;
  visit.steps.server.assign(3, {.size = 14'000, .after_peer = 1});
  EXPECT_GT(Timeline(visit, 100ms).room(cover::Side::kClient), 900);
  EXPECT_EQ(Timeline(visit, 100ms, 20'000).room(cover::Side::kClient), 0);
}

}  // namespace
}  // namespace refract::client
