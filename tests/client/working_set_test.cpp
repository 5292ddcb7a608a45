#include <fmt/format.h>
#include <gmock/gmock.h>

#include <ranges>

#include "cover/samples.hpp"
#include "known_bug.hpp"
#include "rehearsal/world.hpp"

namespace refract::client {
namespace {

using Route = Site::Route;

constexpr size_t kSites = 150;
constexpr size_t kPage = 300'000;

// Downloads, calls and pushes in turn.
std::vector<Site> catalogue() {
  static const std::vector<Site> kAll = [] {
    std::vector<Site> sites;
    for (size_t index = 0; index < kSites; ++index) {
      cover::SampleOptions options = std::array<cover::SampleOptions, 3>{
          {{.download = 400'000},
           {.upload = 8000, .download = 3000, .calls = 20},
           {.download = 100, .calls = 1, .pushes = 60}}}[index % 3];
      options.host = fmt::format("site{}.example", index);
      sites.push_back({cover::SampleBuilder(std::move(options)).store()});
    }
    return sites;
  }();
  return kAll;
}

bool loads_page(World& world, Duration within, Duration then = 10s) {
  world.destination = [](const auto& tunnel, const tunnel::Event& event) {
    if (event.kind == tunnel::Event::Kind::kOpened) {
      tunnel->write(event.stream, Bytes(kPage));
    }
  };
  Client& client = world.client();
  const StreamId id = client.open({"blocked.example", 443}, world.now());
  size_t received = 0;
  const bool loaded = world.run(within, [&] {
    while (const size_t size = client.peek(id).size()) {
      client.consume(id, size);
      received += size;
    }
    return received == kPage;
  });
  client.close(id, tunnel::Ending::kReset, world.now());
  world.run(then);
  return loaded;
}

size_t sites_visited(const World& world) {
  return std::ranges::count_if(world.sites, [](const Site& site) { return site.flows > 0; });
}

TEST(WorkingSet, NewClientsFindTheTenthOfDecoysThatWork) {
  size_t served = 0;
  for (uint64_t user = 0; user < 20; ++user) {
    World world(catalogue(), user);
    crypto::Random random(user);
    for (Site& site : world.sites) {
      site.route = random.below(10) == 0 ? Route::kTapped : Route::kUntapped;
    }
    served += loads_page(world, 15s) ? 1 : 0;
    EXPECT_LE(world.profiles_received, 4) << "only of decoys that work";
  }
  EXPECT_GE(served, 19);
}

TEST(WorkingSet, AUserWhoseOnlyDecoyGoesHasASpareFromBeyondTheBundle) {
  std::vector<Site> sites = catalogue();
  sites.resize(52);
  for (size_t index = 1; index < 48; ++index) {
    sites[index].route = index < 3 ? Route::kTapped : Route::kBlocked;
  }
  World world(sites);
  ASSERT_TRUE(loads_page(world, 1min, 1min));
  for (size_t index = 0; index < 51; ++index) {
    world.sites[index].route = Route::kBlocked;
  }
  world.reset_flows();
  const bool loaded = loads_page(world, 45s) || loads_page(world, 45s);
  EXPECT_TRUE(loaded);
}

TEST(WorkingSet, SparesOutlastAnOutageAndARestart) {
  for (uint64_t user = 0; user < 4; ++user) {
    World world(catalogue(), user);
    ASSERT_TRUE(loads_page(world, 1min, 1min));
    if (user % 2 == 1) {
      world.lose_network(1min, true);
      ASSERT_FALSE(loads_page(world, 45s, 20s));
    }
    for (size_t index = 0; index < kSites; ++index) {
      Site& site = world.sites[index];
      site.route = index < config::kMaxStarters || site.flows > 0 ? Route::kBlocked : site.route;
    }
    world.restart_client();
    EXPECT_TRUE(loads_page(world, 15s, 0s) || loads_page(world, 15s, 0s)) << user;
  }
}

TEST(WorkingSet, HostsWhoseVisitsAreSoonOverAreNotOustedByNearerOnesThatLast) {
  const auto kind = [](uint32_t up, uint32_t down, uint32_t milliseconds, uint32_t turns) {
    return kind_of({.up = up, .down = down, .milliseconds = milliseconds, .turns = turns});
  };
  EXPECT_EQ(kind(2000, 350'000, 20, 10), Kind::kBursts);
  EXPECT_EQ(kind(2000, 650'000, 1500, 27), Kind::kPages);
}

TEST(WorkingSet, LightSitesThatDoDifferentJobsDoNotOustEachOther) {
  std::set<Kind> kinds;
  for (const auto& [up, down] :
       {std::pair(1000U, 1500U), {3000, 6000}, {1000, 30'000}, {1000, 150'000}, {1000, 400'000}}) {
    EXPECT_TRUE(
        kinds.insert(kind_of({.up = up, .down = down, .milliseconds = 3000, .turns = 3})).second)
        << down;
  }
}

TEST(WorkingSet, TheSearchQuickensAsDecoysFail) {
  World world(catalogue());
  for (Site& site : world.sites) {
    site.route = Route::kUntapped;
  }
  world.run(300ms);
  EXPECT_EQ(sites_visited(world), 1) << "as a rule the first works";
  world.run(1700ms);
  EXPECT_GE(sites_visited(world), 20);
}

TEST(WorkingSet, NewClientsGetPastDecoysThatAreDroppedWithoutAWord) {
  for (uint64_t user = 0; user < 10; ++user) {
    World world(catalogue(), user);
    crypto::Random random(user);
    for (Site& site : world.sites) {
      site.route = random.below(2) == 0 ? Route::kTapped : Route::kSilent;
    }
    EXPECT_TRUE(loads_page(world, 15s)) << user;
  }
}

TEST(WorkingSet, SaysThatThereIsNoNetworkThoughMostDecoysAreUntried) {
  World world(catalogue());
  for (Site& site : world.sites) {
    site.route = Route::kSilent;
  }
  EXPECT_TRUE(world.run(9s, [&] { return world.client().status() == Status::kNoNetwork; }));
}

TEST(WorkingSet, TakesFromTheCatalogueWhatTheBundleLacks) {
  World world(catalogue());
  for (size_t index = 0; index < config::kMaxStarters; index += 3) {
    world.sites[index].route = Route::kBlocked;
  }
  for (int page = 0; page < 5; ++page) {
    loads_page(world, 20s);
  }
  EXPECT_TRUE(loads_page(world, 2s));
}

TEST(WorkingSet, SettlesOnNearDecoysAndRemembersThem) {
  World world(catalogue());
  for (size_t index = 0; index < kSites; ++index) {
    world.sites[index].round_trip = index < config::kMaxStarters ? 150ms : 60ms;
  }
  for (int page = 0; page < 30; ++page) {
    ASSERT_TRUE(loads_page(world, 10s));
  }
  EXPECT_LE(sites_visited(world), 12);
  EXPECT_LE(world.profiles_received, 6);
  world.run(60s);

  const size_t visited = sites_visited(world);
  const size_t profiles = world.profiles_received;
  std::ranges::for_each(world.sites, [](Site& site) { site.played.clear(); });
  world.restart_client();
  for (int page = 0; page < 3; ++page) {
    ASSERT_TRUE(loads_page(world, 10s));
  }
  EXPECT_EQ(sites_visited(world), visited);
  EXPECT_EQ(world.profiles_received, profiles);
  for (size_t index = 0; index < config::kMaxStarters; ++index) {
    EXPECT_TRUE(index % 3 == 2 || world.sites[index].played.empty()) << index;
  }
}

TEST(WorkingSet, EveryUserSoonReplacesMembersThatAllStopAtOnce) {
  int late = 0;
  for (uint64_t user = 1; user <= 40 && late == 0; ++user) {
    World world(catalogue(), user);
    ASSERT_TRUE(loads_page(world, 10s));
    for (Site& site : world.sites) {
      site.route = site.flows > 0 ? Route::kUntapped : Route::kTapped;
    }
    late += loads_page(world, 10s, 0s) ? 0 : 1;
  }
  EXPECT_EQ(late, 0);
}

TEST(WorkingSet, ReplacesMembersThatStopWorking) {
  World world(catalogue());
  ASSERT_TRUE(loads_page(world, 10s));
  for (Site& site : world.sites) {
    site.route = site.flows > 0 ? Route::kUntapped : Route::kTapped;
  }
  EXPECT_TRUE(loads_page(world, 10s));
}

TEST(WorkingSet, ANearerDecoyWithNoRoomUpwardDoesNotOustOneThatHasSome) {
  for (const size_t count : {2, 20}) {
    std::vector<Site> sites;
    for (size_t index = 0; index < count; ++index) {
      const size_t upload = index == 0 ? 6000 : 0;
      sites.push_back({cover::SampleBuilder({.host = fmt::format("site{}.example", index),
                                             .upload = upload,
                                             .download = 20'000,
                                             .calls = 1})
                           .store(),
                       index == 0 ? 150ms : 60ms});
    }
    World world(sites);
    for (int page = 0; page < 5; ++page) {
      EXPECT_TRUE(loads_page(world, 20s)) << count;
    }
  }
}

TEST(WorkingSet, TheSearchSlowsDownWhereNothingWorks) {
  World world(catalogue());
  std::ranges::for_each(world.sites, [](Site& site) { site.route = Route::kUntapped; });
  loads_page(world, 20s);
  loads_page(world, 20s);
  EXPECT_EQ(world.client().status(), Status::kNoStation);
  const size_t before = world.dialled;
  loads_page(world, 10s);
  EXPECT_LE(world.dialled - before, 10);
}

TEST(WorkingSet, LeavesAHopelessPartOfTheCatalogueWhileOneOfItIsOnTrial) {
  const World world(catalogue());
  crypto::Random random(1);
  Candidates failed(random);
  std::vector<config::Listing> part;
  for (size_t index = config::kMaxStarters; index < kSites; ++index) {
    part.push_back({fmt::format("site{}.example", index), 443, {IpAddress{}}});
  }
  failed.set_listed(part);
  for (auto& [name, candidate] : failed.by_name()) {
    candidate.failures = 1;
  }
  WorkingSet decoys(random);
  decoys.adopt(world.bundle);
  decoys.restore(failed.store());
  decoys.use_profile(starter_profile(cover::Profile::parse(world.sites.back().profile)));
  decoys.review(world.now());
  ASSERT_EQ(std::ranges::count(decoys.decoys(), part.back().name, &Decoy::name), 1);

  const uint64_t place = decoys.place();
  EXPECT_NE(place, Reader(ByteView(failed.store()).subspan(1)).u64());
  EXPECT_NO_THROW(std::ignore = decoys.settled());
  EXPECT_NO_THROW(decoys.review(world.now()));
  EXPECT_EQ(decoys.place(), place);
}

TEST(Candidates, DamagedMemoryIsNoObstacle) {
  World world(catalogue());
  for (int page = 0; page < 5; ++page) {
    loads_page(world, 10s);
  }
  const Bytes stored = world.client().poll_learned().value();
  crypto::Random random(1);
  for (int round = 0; round < 20; ++round) {
    Bytes damaged = stored;
    damaged[random.below(damaged.size())] ^= 1 << random.below(8);
    damaged.resize(round % 2 == 0 ? damaged.size() : random.below(damaged.size()));
    WorkingSet decoys(random);
    decoys.adopt(world.bundle);
    decoys.restore(damaged);
    decoys.review(world.now());
    decoys.review(world.now());
    EXPECT_GE(decoys.decoys().size(), 3);
  }
}

// As a bundle has them, and every tenth works.
std::vector<Site> sparse_bundle(uint64_t user) {
  std::vector<Site> sites = catalogue();
  sites.resize(config::kMaxStarters);
  for (size_t index = 0; index < sites.size(); ++index) {
    sites[index].route = (index + user) % 10 == 0 ? Route::kTapped : Route::kUntapped;
  }
  return sites;
}

// A program sends 2 KB twice a second. Returns the longest wait for an echo after a fault that
// lasts for `span`; an hour if the stream fails.
Duration longest_stall_after(
    World& world, Duration span, const std::function<void()>& begin,
    const std::function<void()>& end = [] {}) {
  world.destination = [](const auto& tunnel, const tunnel::Event& event) {
    while (const size_t size = tunnel->peek(event.stream).size()) {
      tunnel->write(event.stream, tunnel->peek(event.stream));
      tunnel->consume(event.stream, size);
    }
  };
  Client& client = world.client();
  const StreamId id = client.open({"blocked.example", 443}, world.now());
  Instant heard = world.now();
  Duration longest{};
  const auto talk = [&](Duration time) {
    for (const Instant until = world.now() + time; world.now() < until && !client.ending(id);) {
      client.write(id, Bytes(std::min<size_t>(2000, client.writable(id))), world.now());
      world.run(500ms);
      for (; !client.peek(id).empty(); heard = world.now()) {
        client.consume(id, client.peek(id).size());
      }
      longest = std::max(longest, world.now() - heard);
    }
  };
  world.run(5s);
  talk(15s);
  begin();
  talk(span);
  end();
  heard = world.now();
  longest = {};
  talk(60s);
  return client.ending(id) ? 1h : longest;
}

TEST(WorkingSet, AStreamOutlivesAnOutageOfTheUsersNetwork) {
  for (uint64_t user = 0; user < 8; ++user) {
    World world(sparse_bundle(user), user);
    ASSERT_TRUE(loads_page(world, 15s));
    const Duration span = 8s + 9s * (user % 4);
    EXPECT_LE(longest_stall_after(world, span, [&] { world.lose_network(span, user < 4); }), 8s)
        << user;
  }
}

TEST(WorkingSet, ASignInPageCostsANewUserNoDecoyInThisRunOrTheNext) {
  for (uint64_t user = 0; user < 2; ++user) {
    World world(sparse_bundle(user), user);
    const std::vector<Site> beyond = world.sites;
    std::ranges::for_each(world.sites, [](Site& site) { site.route = Route::kClosing; });
    ASSERT_FALSE(loads_page(world, 10s) || loads_page(world, 10s) || loads_page(world, 10s));
    std::ranges::copy(beyond, world.sites.begin());
    if (user % 2 == 1) {
      world.restart_client();
    }
    EXPECT_TRUE(loads_page(world, 10s)) << user;
  }
}

std::vector<Site> five_of_thirty_work(Route others) {
  std::vector<Site> sites = catalogue();
  sites.resize(30);
  for (size_t index = 0; index < sites.size(); ++index) {
    sites[index].route = index % 6 == 0 ? Route::kTapped : others;
  }
  return sites;
}

TEST(WorkingSet, AnIdleClientThatIsServedDoesNotSayThatHandshakesFail) {
  for (uint64_t user = 0; user < 5; ++user) {
    World world(five_of_thirty_work(user < 3    ? Route::kClosing
                                    : user == 3 ? Route::kBlocked
                                                : Route::kUntapped),
                user);
    ASSERT_TRUE(loads_page(world, 45s));
    world.statuses.clear();
    world.client().open({"blocked.example", 443}, world.now());
    const size_t before = world.dialled;
    world.run(1min);
    EXPECT_THAT(world.statuses, testing::IsEmpty()) << user;
    EXPECT_LT(world.dialled - before, 60) << user;
  }
}

TEST(WorkingSet, ButSaysSoSoonOnceTheLastDecoysAreCutToo) {
  World world(five_of_thirty_work(Route::kClosing));
  ASSERT_TRUE(loads_page(world, 45s));
  world.client().open({"blocked.example", 443}, world.now());
  world.run(20s);
  std::ranges::for_each(world.sites, [](Site& site) { site.route = Route::kClosing; });
  EXPECT_TRUE(world.run(15s, [&] { return world.client().status() == Status::kHandshakesFail; }));
}

// A program tries every 5 s.
void keep_trying(World& world, Duration span) {
  for (const Instant until = world.now() + span; world.now() < until;) {
    const StreamId id = world.client().open({"blocked.example", 443}, world.now());
    world.run(std::min<Duration>(5s, until - world.now()));
    world.client().close(id, tunnel::Ending::kReset, world.now());
  }
}

TEST(WorkingSet, AProgramThatConnectsAfterAnOutageIsServedAtOnce) {
  for (uint64_t user = 0; user < 2; ++user) {
    World world(sparse_bundle(user), user);
    const Instant began = world.now();
    ASSERT_TRUE(loads_page(world, 15s));
    const Duration as_new = world.now() - began;
    const Instant back = world.now() + 3min + 700ms * user;
    world.lose_network(back - world.now(), true);
    keep_trying(world, back - world.now());
    const Instant asked = world.now();
    EXPECT_TRUE(loads_page(world, 20s)) << user;
    EXPECT_LE((world.now() - asked) / 1ms, (as_new + 500ms) / 1ms) << user;
  }
}

void refuse(World& world, double share) {
  std::ranges::for_each(world.sites, [&](Site& site) { site.refused = share; });
}

std::vector<Site> bundle_where_only(std::initializer_list<size_t> work) {
  std::vector<Site> sites = sparse_bundle(0);
  for (size_t index = 0; index < sites.size(); ++index) {
    sites[index].route = std::ranges::count(work, index) > 0 ? Route::kTapped : Route::kUntapped;
  }
  return sites;
}

TEST(WorkingSet, AfterAnOutageTheDecoyThatServedIsTriedThoughOthersAreBetterOpeners) {
  for (uint64_t user = 0; user < 4; ++user) {
    World world(bundle_where_only({3 * user}), user);
    ASSERT_TRUE(loads_page(world, 45s));
    const Duration span = 70s + 2300ms * user;
    const bool cuts_hellos = user % 2 == 0;
    const std::vector<Site> beyond = world.sites;
    world.lose_network(cuts_hellos ? 0s : span, true);
    for (Site& site : world.sites) {
      site.route = cuts_hellos ? Route::kClosing : site.route;
    }
    keep_trying(world, span);
    std::ranges::copy(beyond, world.sites.begin());
    EXPECT_TRUE(loads_page(world, 3s)) << user;
  }
}

TEST(WorkingSet, WithNoStationTheStateStaysSoThoughMostDecoysAreBlocked) {
  std::vector<Site> sites = sparse_bundle(0);
  for (size_t index = 0; index < sites.size(); ++index) {
    sites[index].route = index % 6 == 0 ? Route::kUntapped : Route::kBlocked;
  }
  World world(sites);
  Client& client = world.client();
  const auto since_no_station = [&] {
    return world.statuses.end() - std::ranges::find(world.statuses, Status::kNoStation);
  };
  for (const Instant end = world.now() + 2min; world.now() < end && since_no_station() < 2;) {
    const StreamId id = client.open({"blocked.example", 443}, world.now());
    world.run(333ms);
    client.close(id, tunnel::Ending::kReset, world.now());
  }
  ASSERT_GT(since_no_station(), 0);
  EXPECT_EQ(since_no_station(), 1);
}

TEST(WorkingSet, RefusalsAtANewUsersStartCostItNoDecoy) {
  for (uint64_t user = 0; user < 4; ++user) {
    World world(sparse_bundle(user), user);
    refuse(world, 1);
    keep_trying(world, user % 2 == 0 ? 5s : 10s);
    refuse(world, 0);
    EXPECT_TRUE(loads_page(world, 10s)) << user;
  }
}

TEST(WorkingSet, TheFirstDecoyThatWorksExcusesThoseThatWereRefusedBeforeIt) {
  for (uint64_t user = 0; user < 2; ++user) {
    World world(bundle_where_only({1, 2, 5, 8, 11, 14, 17, 20, 23}), user);
    refuse(world, 1);
    ASSERT_TRUE(world.run(5s, [&] { return !world.sites[1].heard.empty(); }));
    world.run(300ms);
    refuse(world, 0);
    EXPECT_TRUE(loads_page(world, 10s)) << user;
  }
}

TEST(WorkingSet, ANewUserIsServedSoonAfterAMinuteOfRefusals) {
  World world(bundle_where_only({1}));
  refuse(world, 1);
  keep_trying(world, 1min);
  refuse(world, 0);
  KNOWN_BUG(308, { EXPECT_TRUE(loads_page(world, 10s)); });
}

// A new user can wait for as long after the station has room again.
Duration longest_pause_at_a_full_station(const Scheduler& scheduler) {
  constexpr size_t kVisit = 2'500'000;
  World world({{cover::SampleBuilder({.download = kVisit, .calls = 1}).store()}}, 1, scheduler);
  world.sites[0].answer_size = kVisit;
  world.fleet_is_full = true;
  keep_trying(world, 3min);
  Duration longest{};
  Instant next = world.now();
  for (const Instant dialled : world.dial_times | std::views::reverse) {
    longest = std::max(longest, std::exchange(next, dialled) - dialled);
  }
  return longest;
}

TEST(WorkingSet, ANewUserWithOneHeavyDecoyKeepsTryingAFullStation) {
  ASSERT_LT(longest_pause_at_a_full_station({.idle_budget = 1e9}) / 1s, 10);
  const Duration pause = longest_pause_at_a_full_station({});
  KNOWN_BUG(4000, { EXPECT_LT(pause / 1s, 10); });
}

// Twelve sites of one kind, of which the user reaches only the first. One bundle lacks that. The
// next, given by hand, adds it and withdraws ten, and the station refuses that run's first 15 s.
Duration wait_for_a_page_among_withdrawn_sites(uint64_t user) {
  std::vector<Site> sites;
  for (size_t index = 0; index < 12; ++index) {
    sites.push_back(catalogue()[3 * index]);
    sites.back().route = index == 0 ? Route::kTapped : Route::kBlocked;
  }
  World world(sites, user);
  const auto all = world.bundle.decoys;
  world.bundle.decoys.assign(all.begin() + 1, all.end());
  world.restart_client();
  keep_trying(world, 5s);
  const config::Bundle former = world.bundle;
  world.bundle.decoys.assign(all.begin(), all.begin() + 2);
  world.restart_client(former);
  refuse(world, 1);
  keep_trying(world, 15s);
  refuse(world, 0);
  const Instant back = world.now();
  for (bool loaded = false; !loaded && world.now() < back + 90s;) {
    loaded = loads_page(world, 5s, 0s);
  }
  return world.now() - back;
}

// A site that has never worked may have to wait 30 s for its next try in any case.
TEST(WorkingSet, DeadWithdrawnSitesDoNotDelayTheFirstPage) {
  Duration longest{};
  for (uint64_t user = 0; user < 4; ++user) {
    longest = std::max(longest, wait_for_a_page_among_withdrawn_sites(user));
  }
  EXPECT_LT(longest / 1s, 30);
}

TEST(WorkingSet, BlockedDecoysDoNotKeepOneThatAnswersFromItsTurn) {
  for (uint64_t user = 0; user < 2; ++user) {
    std::vector<Site> sites = catalogue();
    sites.resize(12);
    std::ranges::for_each(sites, [](Site& site) { site.route = Route::kBlocked; });
    sites[user].route = Route::kTapped;
    World world(sites, user);
    world.destination = [](const auto&, const tunnel::Event&) {};
    refuse(world, 1);
    keep_trying(world, 400s);
    refuse(world, 0);
    keep_trying(world, 20s);
    EXPECT_EQ(world.client().status(), Status::kConnected) << user;
  }
}

TEST(WorkingSet, ButABlockedDecoyIsFoundOnceItIsFree) {
  std::vector<Site> sites = sparse_bundle(0);
  for (size_t index = 0; index < sites.size(); ++index) {
    sites[index].route = index % 6 == 0 ? Route::kUntapped : Route::kBlocked;
  }
  World world(sites);
  world.destination = [](const auto&, const tunnel::Event&) {};
  keep_trying(world, 1min);
  world.sites[3].route = Route::kTapped;
  keep_trying(world, 5min);
  EXPECT_THAT(world.statuses, testing::Contains(Status::kConnected));
}

TEST(WorkingSet, WithNoStationTheRoundsOfTheSearchGrowSlow) {
  World world(bundle_where_only({}));
  keep_trying(world, 1min);
  const size_t first_minute = world.dialled;
  EXPECT_LE(first_minute, 120);
  keep_trying(world, 1min);
  EXPECT_LE(world.dialled - first_minute, 26);
}

TEST(WorkingSet, AStreamOutlivesAStationThatTakesNoFlowForAWhile) {
  for (uint64_t user = 0; user < 4; ++user) {
    World world(sparse_bundle(user), user);
    ASSERT_TRUE(loads_page(world, 15s));
    const auto refusing = [&](double share) {
      return [&, share] {
        world.lose_network(0s, false);
        refuse(world, share);
      };
    };
    EXPECT_LE(longest_stall_after(world, 10s + 10s * user, refusing(1), refusing(0)), 4s) << user;
  }
}

TEST(WorkingSet, AnOutageCostsNoWorkingDecoyInThisRunOrTheNext) {
  for (uint64_t user = 0; user < 12; ++user) {
    World world(sparse_bundle(user), user);
    ASSERT_TRUE(loads_page(world, 15s));
    const Duration span = user % 4 < 2 ? 45s : 10min;
    const Instant back = world.now() + span;
    world.lose_network(span, user % 2 == 0);
    keep_trying(world, back - world.now());
    if (user % 3 == 1) {
      world.client().handle_network_change(world.now());
    } else if (user % 3 == 2) {
      world.restart_client();
    }
    EXPECT_TRUE(loads_page(world, 8s)) << user;
  }
}

TEST(WorkingSet, AnotherNetworkIsSearchedAnew) {
  World world(sparse_bundle(0));
  std::ranges::for_each(world.sites, [](Site& site) { site.route = Route::kUntapped; });
  loads_page(world, 10s);
  loads_page(world, 10s);
  ASSERT_EQ(world.client().status(), Status::kNoStation);
  world.sites[40].route = Route::kTapped;
  world.client().handle_network_change(world.now());
  EXPECT_TRUE(loads_page(world, 10s));
}

TEST(WorkingSet, ReplacesMembersThatTheCensorBlocks) {
  for (const Route blocked : {Route::kBlocked, Route::kSilent}) {
    World world(catalogue());
    ASSERT_TRUE(loads_page(world, 10s));
    for (Site& site : world.sites) {
      site.route = site.flows > 0 ? blocked : Route::kTapped;
    }
    world.lose_network(0s, false);
    EXPECT_TRUE(loads_page(world, 20s));
    EXPECT_TRUE(loads_page(world, 5s));
  }
}

}  // namespace
}  // namespace refract::client
