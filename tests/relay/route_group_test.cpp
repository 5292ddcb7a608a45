#include "relay/taps/route_group.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/route_groups.hpp"

namespace refract::relay {
namespace {

using namespace backplane;
using enum GateNews;
using testing::ElementsAre;
using testing::IsEmpty;

config::Tap tap_for(uint16_t id, std::string_view clients) {
  return {{.name = "tap" + std::to_string(id), .id = id}, "", "", "", {*Prefix::parse(clients)}};
}

std::vector<uint16_t> ids(auto&& taps) {
  std::vector<uint16_t> found;
  for (const Tap* tap : taps) {
    found.push_back(tap->id);
  }
  return found;
}

// Taps 1 and 2 carry the clients of the north, and tap 3 those of the south.
class RouteGroups : public testing::Test {
 protected:
  RouteGroups() {
    group.note_start(now);
    reload();
    run(1s);
    for (auto& [id, each] : group.taps()) {
      RouteGroup::take_news(each);
    }
  }

  void reload() { group.set_members(RouteGroup::Member::of(listed)); }
  Tap& tap(uint16_t id) { return *group.find(id); }
  auto news(uint16_t id) { return RouteGroup::take_news(tap(id)); }

  // What the shard and its port do at each tick. The taps in `pongs` answer.
  void run(Duration span) {
    for (const Instant end = now + span; now < end;) {
      now += kPingInterval;
      for (auto& [id, each] : group.taps()) {
        each.pings.note_ping(false, kPingInterval, now);
        each.pings.note_sent(Kind::kPing, now);
        if (const auto pong = pongs.find(id); pong != pongs.end()) {
          group.note_pong(each, pong->second, now);
          each.pings.note_pong(now - delays[id], false, true, now);
          each.pings.note_heard(Kind::kPong, now);
        }
        group.review_absence(each, now);
      }
      group.review(now);
    }
  }

  const IpAddress north = *IpAddress::parse("198.18.1.7");
  const IpAddress south = *IpAddress::parse("198.18.2.7");
  std::vector<config::Tap> listed{tap_for(2, "198.18.1.0/24"), tap_for(1, "198.18.1.0/24"),
                                  tap_for(3, "198.18.2.0/24")};
  std::map<uint16_t, Pong> pongs{{1, {.boot = 100}}, {2, {.boot = 200}}, {3, {.boot = 300}}};
  std::map<uint16_t, Duration> delays;
  Instant now{1h};
  RouteGroup group;
};

TEST_F(RouteGroups, AFlowNeedsItsClientsTapsAndItsGate) {
  EXPECT_THAT(ids(group.needed_for(north, 0)), ElementsAre(2, 1));
  EXPECT_THAT(ids(group.needed_for(south, 0)), ElementsAre(3));
  EXPECT_THAT(ids(group.needed_for(south, 1)), ElementsAre(1, 3)) << "given other clients since";
}

TEST_F(RouteGroups, ASilentTapStopsOnlyItsOwnClientsUntilItIsBack) {
  const Pong pong = pongs.extract(1).mapped();
  run(kSilence - kPingInterval);
  EXPECT_TRUE(group.may_claim(north, now));
  run(kPingInterval);
  EXPECT_FALSE(group.may_claim(north, now));
  EXPECT_TRUE(group.may_claim(south, now));
  EXPECT_TRUE(tap(1).is_refused() && tap(2).is_refused());
  EXPECT_FALSE(tap(3).is_refused());
  run(1h / 10);
  EXPECT_FALSE(group.may_claim(north, now)) << "no silence is long enough to do without it";
  pongs[1] = pong;
  run(kPingInterval);
  EXPECT_TRUE(group.may_claim(north, now));
  EXPECT_FALSE(tap(2).is_refused());
}

TEST_F(RouteGroups, RemovingASilentTapEndsTheWaitAndTheEpoch) {
  pongs.erase(3);
  run(1s);
  const uint32_t epoch = group.epoch();
  const Tap* staying = group.find(1);
  listed.pop_back();
  reload();
  EXPECT_TRUE(group.may_claim(south, now));
  EXPECT_GT(group.epoch(), epoch);
  EXPECT_EQ(group.find(1), staying);
  EXPECT_TRUE(group.is_silent(group.find(3), now));
}

TEST_F(RouteGroups, AnAddedTapCountsFromItsFirstPong) {
  const uint32_t epoch = group.epoch();
  const uint32_t roster = tap(3).roster();
  const uint32_t other_regions = tap(1).roster();
  listed.push_back(tap_for(4, "198.18.2.0/24"));
  reload();
  run(1s);
  EXPECT_TRUE(group.may_claim(south, now));
  EXPECT_FALSE(tap(3).is_refused());
  EXPECT_THAT(ids(group.needed_for(south, 0)), ElementsAre(3));
  EXPECT_THAT(ids(group.carrying(south)), ElementsAre(3, 4));
  EXPECT_EQ(group.epoch(), epoch);
  EXPECT_EQ(tap(3).roster(), roster);

  pongs[4] = {.boot = 400};
  run(kPingInterval);
  EXPECT_THAT(ids(group.needed_for(south, 0)), ElementsAre(3, 4));
  EXPECT_GT(group.epoch(), epoch);
  EXPECT_EQ(tap(3).roster(), roster + config::roster_part(listed.back()));
  EXPECT_EQ(tap(1).roster(), other_regions);
}

// Such a tap may have carried flows for a long time.
TEST_F(RouteGroups, ATapThatWasListedAtTheStartCountsThoughItHasNeverAnswered) {
  group = {};
  reload();
  pongs.erase(1);
  run(kPingInterval);
  EXPECT_FALSE(group.may_claim(north, now));
  EXPECT_TRUE(RouteGroup::stays_late(tap(1), now));
}

TEST_F(RouteGroups, WhatATapWasToldHoldsOnlyForItsMarkAndTheEpoch) {
  RouteGroup::note_caught_up(tap(1));
  const uint32_t epoch = group.epoch();
  listed[0].draining = true;
  reload();
  EXPECT_EQ(group.epoch(), epoch);
  EXPECT_EQ(tap(1).caught_up(), 100);

  pongs[1].generation = 1;
  run(kPingInterval);
  EXPECT_EQ(tap(1).mark(), 101);
  EXPECT_EQ(tap(1).caught_up(), 100);

  listed[0] = tap_for(2, "198.18.0.0/16");
  reload();
  EXPECT_EQ(tap(1).caught_up(), 0);
  listed[0] = tap_for(2, "198.18.1.0/24");
  reload();
  EXPECT_EQ(group.epoch(), epoch + 2) << "no epoch comes back";
}

TEST_F(RouteGroups, ALostLinkIsToldAtOnceAndItsTapIsAwayLater) {
  pongs[1].link_is_down = 1;
  run(kPingInterval);
  const Instant failed = now;
  EXPECT_THAT(news(1), ElementsAre(kLinkDown));
  run(kGateSilence - kPingInterval);
  EXPECT_THAT(news(1), IsEmpty());
  run(2 * kPingInterval);
  EXPECT_THAT(news(1), ElementsAre(kAway));
  EXPECT_TRUE(tap(1).is_away());
  EXPECT_EQ(tap(1).unlinked_from(), failed);
  EXPECT_TRUE(group.may_claim(north, now)) << "it still stores watches";
  run(1s);
  EXPECT_THAT(news(1), IsEmpty());

  pongs[1].link_is_down = 0;
  run(kPingInterval);
  EXPECT_THAT(news(1), ElementsAre(kBack));
  EXPECT_EQ(tap(1).unlinked_until(), now);
  EXPECT_THAT(news(2), IsEmpty());
}

TEST_F(RouteGroups, FlowsLearnThatTheirGateHasRestartedBeforeThatItIsBack) {
  pongs.erase(1);
  run(2 * kGateSilence);
  EXPECT_THAT(news(1), ElementsAre(kAway));
  pongs[1] = {.boot = 500};
  run(kPingInterval);
  EXPECT_THAT(news(1), ElementsAre(kGone, kBack));
}

TEST_F(RouteGroups, TheShardsOwnPauseIsNoPartOfASilence) {
  pongs.erase(1);
  run(kGateSilence / 2);
  now += 1min;
  group.note_pause(1min, now);
  EXPECT_FALSE(group.is_silent(&tap(1), now));
  run(kGateSilence / 4);
  EXPECT_TRUE(group.is_silent(&tap(1), now));
  EXPECT_THAT(news(1), IsEmpty());
  run(kGateSilence / 2);
  EXPECT_THAT(news(1), ElementsAre(kAway));
}

TEST_F(RouteGroups, ASlowTapIsRefusedAtOnceAndReportedAfterASecond) {
  delays[1] = 250ms;
  run(kPingInterval);
  EXPECT_TRUE(tap(2).is_refused());
  run(900ms);
  EXPECT_FALSE(RouteGroup::stays_late(tap(1), now));
  run(200ms);
  EXPECT_TRUE(RouteGroup::stays_late(tap(1), now));
  delays.clear();
  run(kPingInterval);
  EXPECT_FALSE(RouteGroup::stays_late(tap(1), now) || tap(2).is_refused());
}

}  // namespace
}  // namespace refract::relay
