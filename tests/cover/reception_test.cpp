#include "cover/reception.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "cover/samples.hpp"
#include "cover/visitor.hpp"

namespace refract::cover {
namespace {

using testing::ElementsAre;

const Profile& profile() {
  static const Profile made = sample_profile({.protocol = Protocol::kHttp2,
                                              .upload = 0,
                                              .pushes = 2,
                                              .overlapping = true,
                                              .receptions = true});
  return made;
}

std::vector<size_t> first_contents(Seed seed) {
  std::vector<size_t> contents;
  const Visit visit = draw(profile(), seed);
  for (const Step& step : std::span(visit.steps.server).first(visit.preamble + 1)) {
    contents.push_back(step.size - kRecordFrame);
  }
  return contents;
}

TEST(Reception, IsTheOneThatSawTheLikeFlight) {
  const auto chosen = [](Seed seed, Duration preface) {
    return first_contents(choose_reception(profile(), seed, {preface, 500us}, 0));
  };
  EXPECT_THAT(first_contents({}), ElementsAre(265, 265, 49, 200));
  EXPECT_THAT(chosen({}, 100us), ElementsAre(265, 265, 49, 200));
  EXPECT_THAT(chosen({}, 1s), ElementsAre(265, 265, 40, 9, 200));
  EXPECT_THAT(chosen(Seed{}.with_resumed(true), 1s), ElementsAre(265, 40, 9, 200));
}

TEST(Reception, SpillsOnlyIntoAnAnswerThatWasRecordedSo) {
  Profile spilling = profile();
  spilling.receptions[1].spills = true;
  EXPECT_EQ(choose_reception(spilling, {}, {1s, 1s}, 0).reception(), 1);
  for (Recording& recording : spilling.recordings) {
    --recording.preamble;
  }
  EXPECT_EQ(choose_reception(spilling, {}, {}, 0).reception(), 2);

  Visit visit = draw(profile(), {});
  recut(visit, spilling.receptions[1]);
  EXPECT_EQ(visit.steps.server[visit.preamble].size, kRecordFrame + 9 + 200);
}

TEST(Reception, IsNoneOnceTheDecoyHasBegunWhateverTheClientAsks) {
  EXPECT_EQ(choose_reception(profile(), Seed{}.with_reception(2), {}, 1).reception(), 0);
}

TEST(Reception, ThatDoesNotFitChangesNothing) {
  const Visit drawn = draw(profile(), {});
  for (const Reception& odd :
       {Reception{.cuts = {{.content = 260}}}, Reception{.cuts = {{.content = 9000}}},
        Reception{.kept = 200, .cuts = {{.content = 9}}}}) {
    Visit visit = drawn;
    recut(visit, odd);
    EXPECT_EQ(visit, drawn);
  }
}

RC_GTEST_PROP(Reception, AClientFollowsAnyWithoutKnowingWhich, (uint64_t bits, uint8_t number)) {
  const Seed seed = Seed{bits}.with_reception(0);
  crypto::Random random(1);
  Visitor client(profile(), draw(profile(), seed), random, {});
  Player server(draw(profile(), seed.with_reception(number % 5)), Side::kServer, {});
  RC_ASSERT(server.visit().offset(Side::kClient) == client.player().visit().offset(Side::kClient));
  for (bool moved = true; std::exchange(moved, false);) {
    for (; const auto write = client.poll(kNever); moved = true) {
      for (const Step& step : write->steps) {
        step.action == Action::kRecord ? server.handle_record({}) : server.handle_close({});
      }
      // It closes only when it has all of the server's records.
      RC_ASSERT(write->action() == Action::kRecord ||
                server.position(Side::kServer) >= server.visit().ending.server);
    }
    if (const auto write = server.poll(kNever); write && write->action() == Action::kRecord) {
      client.handle_relay_record(write->size(), {});
      moved = true;
    }
  }
  RC_ASSERT(client.player().done() && server.done());
}

}  // namespace
}  // namespace refract::cover
