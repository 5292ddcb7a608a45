// What a download takes of the user's own line: its NAT's ports, and a throttled uplink.

#include "client/transfers.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

// An endless one.
class Download {
 public:
  explicit Download(std::vector<Site> sites, const Scheduler& scheduler = {})
      : world(std::move(sites), 1, scheduler) {
    world.down.bits_per_second = 20e6;
    world.destination = [](const auto& tunnel, const tunnel::Event& event) {
      while (const size_t room = tunnel->writable(event.stream)) {
        tunnel->write(event.stream, Bytes(room));
      }
    };
    world.application = [this](const Event& event) {
      if (event.kind == Event::Kind::kReady) {
        world.client().write(event.stream, Bytes(100), world.now());
      }
      while (const size_t part = world.client().peek(event.stream).size()) {
        world.client().consume(event.stream, part);
        received += part;
        silence = std::max(silence, world.now() - std::exchange(last_, world.now()));
      }
    };
    world.run(30s);
  }

  void run(Duration span) {
    last_ = world.now();
    world.client().open({"blocked.example", 443}, world.now());
    world.dial_times.clear();
    world.run(span);
    silence = std::max(silence, world.now() - last_);
  }

  [[nodiscard]] ptrdiff_t most_ports() const {
    const std::vector<Instant>& times = world.dial_times;
    ptrdiff_t most = 0;
    for (auto first = times.begin(); first != times.end(); ++first) {
      most = std::max(most, std::ranges::lower_bound(times, *first + 120s) - first);
    }
    return most;
  }

  World world;
  size_t received = 0;
  Duration silence{};

 private:
  Instant last_{};
};

Site light() { return site({.host = "light.example", .download = 30'000, .pause = {1000, 9000}}); }

TEST(OwnLine, ADownloadLeavesPortsForOtherProgramsAndNeverFallsSilent) {
  Download download({light()});
  download.run(150s);
  EXPECT_LT(download.most_ports(), 512);
  EXPECT_GT(download.most_ports(), 300);
  EXPECT_LT(download.silence, 3s);
  EXPECT_THAT(download.world.statuses, testing::ElementsAre(Status::kConnected));
}

TEST(OwnLine, ADownloadHasAllTheLinkUntilPortsRunOut) {
  Download download({site({.host = "files.example", .download = 400'000})});
  download.run(50s);
  EXPECT_GT(download.received, 0.75 * 50 * 20e6 / 8);
}

TEST(OwnLine, ADownloadCountsThePortsThatPagesHaveTaken) {
  Download download({light()});
  World& world = download.world;
  world.dial_times.clear();
  while (world.dial_times.size() < 200) {
    const size_t whole = download.received + 1'500'000;
    const StreamId id = world.client().open({"blocked.example", 443}, world.now());
    ASSERT_TRUE(world.run(1min, [&] { return download.received >= whole; }));
    world.client().close(id, Ending::kReset, world.now());
    world.run(2s);
  }
  world.client().open({"blocked.example", 443}, world.now());
  world.run(150s);
  EXPECT_LT(download.most_ports(), 512);
}

TEST(OwnLine, QuickBrowsingLeavesPortsToo) {
  Download pages({light()});
  pages.world.dial_times.clear();
  for (const Instant end = pages.world.now() + 2min; pages.world.now() < end; pages.world.run(2s)) {
    const size_t whole = pages.received + 1'500'000;
    const StreamId id = pages.world.client().open({"blocked.example", 443}, pages.world.now());
    ASSERT_TRUE(pages.world.run(1min, [&] { return pages.received >= whole; }));
    pages.world.client().close(id, Ending::kReset, pages.world.now());
  }
  KNOWN_BUG(3640, { EXPECT_LT(pages.most_ports(), 512); });
}

TEST(OwnLine, WithMorePortsItTakesMore) {
  Download download({light()}, {.ports = 65535});
  download.run(30s);
  EXPECT_GT(download.most_ports(), 512);
}

TEST(OwnLine, AsPortsRunLowItTurnsToLargerVisits) {
  const Site slow =
      site({.host = "large.example", .download = 300'000, .pause = {300'000, 600'000}});
  Download download({light(), slow});
  download.run(20s);
  const size_t before = download.world.sites[0].flows;
  download.world.run(10s);
  EXPECT_LT(download.world.sites[0].flows - before, 12) << "of about 25";
}

// Where no site takes bodies, an upload needs many flows.
class Uploads : public testing::Test {
 protected:
  Uploads() { world_.run(30s); }

  Duration upload() { return user_.finish(user_.start({.up = 1'000'000}, "other.example")); }

  World world_{{light(), site({.host = "calls.example", .upload = 4000, .download = 3000})}};
  Transfers user_{world_};
};

TEST_F(Uploads, OneThatFollowsADownloadWaitsForNoPort) {
  const Duration alone = upload();
  world_.run(2min);
  // This keeps the download's burst alive.
  user_.start({.rounds = 2, .pause = 1h});
  world_.run(12s);
  ASSERT_LT(user_.finish(user_.start({.down = 5'000'000})), 9s);
  EXPECT_LT(upload() / 1ms, 2 * alone / 1ms);
}

TEST_F(Uploads, OneBesideADownloadWaitsForNoPort) {
  const Duration alone = upload();
  user_.start({.down = 1'000'000'000});
  world_.run(60s);
  EXPECT_LT(upload() / 1ms, 2 * alone / 1ms);
}

TEST_F(Uploads, ADownloadBesideOneKeepsToItsPorts) {
  const auto flows_of_upload = [&] {
    const size_t before = world_.dialled;
    upload();
    return world_.dialled - before;
  };
  const size_t alone = flows_of_upload();
  user_.start({.down = 1'000'000'000});
  world_.run(60s);
  EXPECT_LT(flows_of_upload(), alone * 3 / 2);
}

TEST(OwnLine, ADownloadInPiecesLeavesPortsToo) {
  for (const size_t piece : {200'000, 4'000'000}) {
    Download download({light()});
    download.world.dial_times.clear();
    Transfers user(download.world);
    user.start({.down = piece, .rounds = 1'000'000, .pause = 2ms});
    download.world.run(150s);
    EXPECT_LT(download.most_ports(), 512) << piece;
    EXPECT_GT(download.most_ports(), 300) << piece;
  }
}

TEST(OwnLine, CoverLeavesAThrottledUplinkToTheDownloadsAcknowledgements) {
  Download download(
      {site({.host = "files.example", .download = 300'000}), site({.host = "calls.example",
                                                                   .upload = 8000,
                                                                   .download = 9000,
                                                                   .calls = 20,
                                                                   .pause = {1000, 20'000}})},
      {.ports = 65535});
  download.world.up = {.bits_per_second = 300e3, .queue = 300ms, .queues_all = true};
  download.run(30s);
  EXPECT_LT(download.world.sites[1].flows, 45) << "it was over 100";
  EXPECT_GT(download.received, 15e6);
}

TEST(UplinkWatch, MeasuresOnlyAStandingQueueAndThenForgetsIt) {
  UplinkWatch watch;
  Instant now{1h};
  const auto connect = [&](Duration late) {
    for (int step = 0; step < 50; ++step) {
      watch.sent(4000, now += 100ms);
    }
    watch.connected(1, 80ms + late, now);
  };
  // One burst, and then SYNs that were lost.
  for (const Duration late : {0ms, 300ms, 300ms, 20ms, 1000ms, 1000ms, 1000ms}) {
    connect(late);
    EXPECT_EQ(watch.seconds_per_byte(now), 0);
  }
  for (int flow = 0; flow < 3; ++flow) {
    connect(300ms);
  }
  EXPECT_NEAR(1 / watch.seconds_per_byte(now), 40e3, 2e3);
  EXPECT_GT(1 / watch.seconds_per_byte(now + 10min), 2e6);
}

}  // namespace
}  // namespace refract::client
