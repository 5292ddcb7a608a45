#include "client/echo_client.hpp"

namespace refract::client {
namespace {

class ThrottledDecoy : public testing::Test {
 protected:
  ThrottledDecoy() {
    world_.destination = [](const auto& tunnel, const tunnel::Event& event) {
      if (event.kind == tunnel::Event::Kind::kOpened) {
        tunnel->write(event.stream, Bytes(kSize));
      }
    };
    world_.run(20s);
    download();
  }

  Duration download() {
    Client& client = world_.client();
    const Instant began = world_.now();
    const StreamId id = client.open({"blocked.example", 443}, began);
    size_t received = 0;
    world_.application = [&](const Event&) {
      while (const size_t part = client.peek(id).size()) {
        client.consume(id, part);
        received += part;
      }
    };
    EXPECT_TRUE(world_.run(5min, [&] { return received == kSize; }));
    const Duration taken = world_.now() - began;
    client.close(id, Ending::kReset, world_.now());
    world_.run(5s);
    return taken;
  }

  Site& favourite() { return *std::ranges::max_element(world_.sites, {}, &Site::flows); }
  size_t throttled() {
    return std::ranges::count_if(world_.client().decoys(),
                                 [](const auto& decoy) { return decoy->rate() < INFINITY; });
  }

  static constexpr size_t kSize = 3'000'000;

  World world_{{site({.host = "news.example", .download = 600'000, .pause = {1000, 20'000}}),
                site({.host = "files.example", .download = 600'000, .pause = {500'000, 900'000}})}};
};

TEST_F(ThrottledDecoy, SlowsADownloadLittleMoreThanABlockedOneAndIsUsedAgainLater) {
  Site& site = favourite();
  site.policed_rate = 16e3;
  const Duration first = download();
  EXPECT_EQ(throttled(), 1);
  const Duration later = download();

  site.route = Route::kBlocked;
  const Duration blocked = download();
  EXPECT_LT(first / 1ms, 3 * blocked / 1ms);
  EXPECT_LT(later / 1ms, 3 * blocked / 2ms);

  site.policed_rate = 0;
  world_.run(3min);
  EXPECT_EQ(throttled(), 0);
}

TEST_F(ThrottledDecoy, ASlowLinkIsNoDecoysFault) {
  world_.down = {.bits_per_second = 1e6, .queue = 300ms};
  download();
  EXPECT_EQ(throttled(), 0);
}

TEST(SlowLink, ALongBacklogDoesNotFillItWithFlows) {
  std::vector<Site> light;
  for (const char* host : {"a.example", "b.example", "c.example", "d.example", "e.example"}) {
    light.push_back(site({.host = host, .download = 60'000, .pause = {1000, 20'000}}));
  }
  World world(light);
  world.destination = [](const auto& tunnel, const tunnel::Event& event) {
    if (event.kind == tunnel::Event::Kind::kOpened) {
      tunnel->write(event.stream, Bytes(16'000'000));
    }
  };
  world.run(60s);
  world.down = {.bits_per_second = 500e3, .repeats_take_time = true};
  const StreamId id = world.client().open({"blocked.example", 443}, world.now());
  size_t received = 0;
  world.application = [&](const Event&) {
    while (const size_t part = world.client().peek(id).size()) {
      world.client().consume(id, part);
      received += part;
    }
  };
  world.run(20s);
  size_t open = 0;
  for (int second = 0; second < 30; ++second) {
    world.run(1s);
    open += world.client().flow_count();
  }
  EXPECT_LT(open / 30, 33);
  EXPECT_GT(received, 1'500'000) << "of the 3.1 MB that the link carries";
}

}  // namespace
}  // namespace refract::client
