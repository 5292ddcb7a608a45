// What the client and the operator are told of prices.

#include "client/echo_client.hpp"
#include "known_bug.hpp"
#include "rehearsal/connection.hpp"
#include "rehearsal/costs.hpp"

namespace refract::client {
namespace {

Site without_uploads() { return site({.upload = 1500, .download = 40'000, .calls = 8}); }

// Returns the megabytes on the wire.
double exchange(World& world, size_t up, size_t down, size_t times = 1) {
  const auto connection = model::proxied(world)("blocked.example");
  for (size_t i = 0; i < times; ++i) {
    connection->ask(up, down, [&] { --times; });
  }
  double when_told = 0;
  const auto megabytes = [&] {
    return static_cast<double>(world.up.bytes + world.down.bytes) / 1e6;
  };
  EXPECT_TRUE(world.run(10min, [&] {
    when_told = world.upload_prices.empty() ? megabytes() : when_told;
    return times == 0;
  }));
  EXPECT_TRUE(world.upload_prices.empty() || when_told < 7) << when_told;
  return megabytes();
}

TEST(Price, OfACostlyUploadIsToldOnceAndEarly) {
  World world({without_uploads()});
  const double megabytes = exchange(world, 1'000'000, 100);
  EXPECT_GT(megabytes, 15);
  EXPECT_THAT(world.upload_prices,
              testing::ElementsAre(testing::DoubleNear(megabytes, megabytes / 4)));
}

TEST(Price, IsNotToldOfACheapUploadNorOfManyRequests) {
  World cheap(sites());
  EXPECT_GT(exchange(cheap, 8'000'000, 100), 10);
  EXPECT_THAT(cheap.upload_prices, testing::IsEmpty());
  World browsing({without_uploads()});
  EXPECT_GT(exchange(browsing, 500, 10'000, 1000), 10);
  EXPECT_THAT(browsing.upload_prices, testing::IsEmpty());
}

TEST(Price, IsNotToldOfACheapUploadBesideAnEarlierVisitThatStillPlays) {
  World world({site({.host = "files.example", .download = 40'000'000, .calls = 1, .recordings = 4}),
               site({.host = "photos.example", .upload = 400'000, .download = 300})});
  world.up.bits_per_second = 2e6;
  const auto connection = model::proxied(world)("blocked.example");
  for (const auto& [up, down] : {std::pair(100, 1'000'000), {3'000'000, 100}}) {
    bool is_done = false;
    connection->ask(up, down, [&] { is_done = true; });
    ASSERT_TRUE(world.run(10min, [&] { return is_done; }));
  }
  EXPECT_THAT(world.upload_prices, testing::IsEmpty());
}

TEST(Price, LeavesOutWhatWasSpentWhileTheRelayWasSilent) {
  World calm({without_uploads()});
  const double price = exchange(calm, 1'000'000, 100);
  World world({without_uploads()});
  world.sites[0].answer_size = 400'000;
  const auto connection = model::proxied(world)("blocked.example");
  bool is_done = false;
  connection->ask(1'000'000, 100, [&] { is_done = true; });
  ASSERT_TRUE(world.run(1min, [&] { return world.down.bytes > 1'000'000; }));
  world.sites[0].route = Site::Route::kUntapped;
  world.reset_flows();
  world.run(20s);
  world.sites[0].route = Site::Route::kTapped;
  ASSERT_TRUE(world.run(10min, [&] { return is_done; }));
  EXPECT_THAT(world.upload_prices, testing::ElementsAre(testing::DoubleNear(price, price / 4)));
}

TEST(Price, OfAnUploadIsLowThoughNoDecoyTakesOne) {
  World world({without_uploads()});
  const double megabytes = exchange(world, 1'000'000, 100);
  KNOWN_BUG(1525, { EXPECT_LT(megabytes, 3); });
}

TEST(Price, OfAChatIsLowThoughEveryVisitIsASmallPage) {
  World world({site({.download = 10'000, .calls = 2})});
  const auto connection = model::proxied(world)("blocked.example");
  int answers = 0;
  for (int line = 0; line < 40; ++line, world.run(15s)) {
    connection->ask(80, 80, [&] { ++answers; });
  }
  ASSERT_EQ(answers, 40);
  KNOWN_BUG(1526, { EXPECT_LT(6 * world.client().spent(), 30'000'000); });
}

}  // namespace
}  // namespace refract::client
