// Whatever faults and traffic a client has met, two minutes later it serves its user about as well
// as a new client does. So nothing that it holds against a decoy, a link or a relay may last.

#include <fmt/format.h>

#include "client/transfers.hpp"

namespace refract::client {
namespace {

// Each is the only one that is good for its job.
const std::vector<Site>& listed() {
  static const std::vector kSites{
      site({.host = "files.example", .download = 400'000}),
      site({.host = "photos.example", .upload = 400'000, .download = 300}),
      site({.host = "calls.example", .upload = 800, .download = 3000, .calls = 10}),
      site({.host = "feed.example", .download = 100, .calls = 1, .pushes = 200})};
  return kSites;
}

struct Fault {
  const char* name;
  // `site` is any one, and the fault lasts for `span`.
  void (*begin)(World& world, Site& site, Duration span);
};

void each_site(World& world, auto change) { std::ranges::for_each(world.sites, change); }

const auto kFaults = std::to_array<Fault>({
    {"no network", [](World& world, Site&, Duration span) { world.lose_network(span, false); }},
    {"no route", [](World& world, Site&, Duration span) { world.lose_network(span, true); }},
    {"a NAT forgets", [](World& world, Site&, Duration) { world.lose_network(0s, false); }},
    {"the uplink fades", [](World& world, Site&, Duration span) { world.fade_uplink(span); }},
    {"resets", [](World& world, Site&, Duration) { world.reset_flows(); }},
    {"the relay pauses", [](World& world, Site&, Duration span) { world.pause_relay(span); }},
    {"the relay dies", [](World& world, Site&, Duration span) { world.kill_relay(span); }},
    {"no tap", [](World&, Site& site, Duration) { site.route = Route::kUntapped; }},
    {"a block", [](World&, Site& site, Duration) { site.route = Route::kBlocked; }},
    {"a silent block", [](World&, Site& site, Duration) { site.route = Route::kSilent; }},
    {"a stalled server", [](World&, Site& site, Duration) { site.route = Route::kStalled; }},
    {"lost races", [](World&, Site& site, Duration) { site.refused = 0.8; }},
    {"an early freeze", [](World&, Site& site, Duration) { site.freeze_after = 2500; }},
    {"a throttled decoy", [](World&, Site& site, Duration) { site.policed_rate = 20e3; }},
    {"a long way round", [](World&, Site& site, Duration) { site.round_trip = 1500ms; }},
    {"overload",
     [](World& world, Site&, Duration) { each_site(world, [](Site& at) { at.refused = 0.8; }); }},
    {"a freeze", [](World& world, Site&,
                    Duration) { each_site(world, [](Site& at) { at.freeze_after = 15'000; }); }},
    {"a slow downlink", [](World& world, Site&, Duration) { world.down.bits_per_second = 400e3; }},
    {"a slow uplink",
     [](World& world, Site&, Duration) {
       world.up.bits_per_second = 200e3;
       world.up.queue = 400ms;
       world.up.queues_all = true;
     }},
    {"loss", [](World& world, Site&, Duration) { world.up.loss = world.down.loss = 0.1; }},
});

constexpr auto kTraffic = std::to_array<Transfers::Order>({
    {.down = 30'000'000},
    {.up = 5'000'000},
    {.up = 500'000, .down = 500'000, .rounds = 10},
    {.down = 3'000'000, .rounds = 10},
    {.down = 400'000, .rounds = 30, .pause = 2s},
    {.rounds = 100, .pause = 5s},
});

class Life {
 public:
  explicit Life(uint64_t seed) : world_(listed(), seed), random_(seed) {
    user_.finish(user_.start({}));
    world_.run(30s);
  }

  void meet_trouble() {
    const size_t traffic = random_.below(kTraffic.size());
    user_.start(kTraffic.at(traffic));
    world_.run(1ms * random_.below(3000));
    const Fault& fault = kFaults.at(random_.below(kFaults.size()));
    const size_t site = random_.below(world_.sites.size());
    const Duration span = 1s * (1 << 2 * random_.below(5));
    story += fmt::format("traffic {}, ", traffic);
    meet(fault, site, span);
    world_.run(1ms * random_.below(3000));
  }

  void meet(const Fault& fault, size_t site, Duration span) {
    story += fmt::format("{} (site {}) for {} s; ", fault.name, site, span / 1s);
    fault.begin(world_, world_.sites[site], span);
    world_.run(span);
    mend();
  }
  // A program that wants room all the time.
  void download() { user_.start({.down = 1'000'000'000}); }

  // Half of the users keep a connection open meanwhile.
  void rest() {
    user_.cancel_all();
    if (random_.below(2) == 0) {
      user_.start({.rounds = 2, .pause = 1h}, "shell.example");
    }
    world_.run(2min);
  }

  // A download, and then an upload.
  std::array<Duration, 2> transfer() {
    return {user_.finish(user_.start({.down = 10'000'000}), 1min),
            user_.finish(user_.start({.up = 6'000'000}, "other.example"), 1min)};
  }

  std::string story;

 private:
  void mend() {
    const Site sound;
    each_site(world_, [&](Site& each) {
      each.route = sound.route;
      each.refused = sound.refused;
      each.freeze_after = sound.freeze_after;
      each.policed_rate = sound.policed_rate;
      each.round_trip = sound.round_trip;
    });
    world_.up = up_;
    world_.down = down_;
  }

  World world_;
  Transfers user_{world_};
  const Link up_ = world_.up;
  const Link down_ = world_.down;
  crypto::Random random_;
};

// The mean of a few, since the visits that each draws differ.
std::array<Duration, 2> new_clients_times() {
  constexpr int kClients = 4;
  std::array<Duration, 2> mean{};
  for (int seed = 0; seed < kClients; ++seed) {
    const auto times = Life(seed).transfer();
    mean = {mean[0] + times[0] / kClients, mean[1] + times[1] / kClients};
  }
  return mean;
}

class Recovery : public testing::TestWithParam<uint64_t> {};

TEST_P(Recovery, TwoMinutesLaterATransferTakesAtMostTwiceANewClientsTime) {
  static const auto kUsual = new_clients_times();
  Life life(GetParam());
  for (uint64_t trouble = 0; trouble <= GetParam() % 3; ++trouble) {
    life.meet_trouble();
  }
  life.rest();
  const auto [download, upload] = life.transfer();
  EXPECT_LE(download / 1ms, 2 * kUsual[0] / 1ms) << life.story;
  EXPECT_LE(upload / 1ms, 2 * kUsual[1] / 1ms) << life.story;
}

class RecoveryFrom : public testing::Test {
 protected:
  // Of the site for downloads.
  void meet(std::string_view name, Duration span) {
    life_.download();
    life_.meet(*std::ranges::find(kFaults, name, &Fault::name), 0, span);
    life_.rest();
  }
  int64_t download_ms() { return life_.transfer()[0] / 1ms; }

  Life life_{1};
  const int64_t limit_ms_ = 2 * Life(1).transfer()[0] / 1ms;
};

TEST_F(RecoveryFrom, ALongWayRound) {
  meet("a long way round", 1min);
  EXPECT_LE(download_ms(), limit_ms_);
}

TEST_F(RecoveryFrom, ALongBlock) {
  meet("a block", 330s);
  EXPECT_LE(download_ms(), limit_ms_);
}

TEST_F(RecoveryFrom, ALongOutage) {
  meet("no network", 256s);
  EXPECT_LE(download_ms(), limit_ms_);
}

TEST_F(RecoveryFrom, ARouteWithoutATap) {
  meet("no tap", 400s);
  EXPECT_LE(download_ms(), limit_ms_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Recovery, testing::Range<uint64_t>(0, 40));

}  // namespace
}  // namespace refract::client
