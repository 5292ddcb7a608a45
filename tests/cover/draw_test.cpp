#include "cover/draw.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "cover/pace.hpp"
#include "cover/player.hpp"
#include "cover/samples.hpp"

namespace refract::cover {
namespace {

const Profile& busy_profile() {
  static const Profile profile = sample_profile({.protocol = Protocol::kHttp2,
                                                 .upload = 20'000,
                                                 .calls = 9,
                                                 .pushes = 6,
                                                 .overlapping = true});
  return profile;
}

std::multiset<uint16_t> sizes(const Visit& visit, Side side) {
  std::multiset<uint16_t> all;
  for (const Step& step : visit.steps[side]) {
    all.insert(step.size);
  }
  return all;
}

RC_GTEST_PROP(Draw, CausesComeFirstAndBothSidesClose, (uint64_t bits)) {
  const Visit visit = draw(busy_profile(), {bits});
  for (const Side side : kSides) {
    const std::vector<Step>& steps = visit.steps[side];
    RC_ASSERT(std::ranges::is_sorted(steps, {}, &Step::nominal));
    RC_ASSERT(steps.back().action == Action::kClose);
    for (size_t i = 0; i < steps.size(); ++i) {
      RC_ASSERT(steps[i].after_own <= i);
      if (steps[i].after_peer > 0) {
        RC_ASSERT(visit.steps[other(side)].at(steps[i].after_peer - 1).nominal < steps[i].nominal);
      }
    }
  }
}

RC_GTEST_PROP(Draw, TheRoundTripChangesNoSize, (uint64_t bits, uint8_t milliseconds)) {
  const Visit near = draw(busy_profile(), {bits});
  const Visit far = draw(busy_profile(), Seed{bits}.with_round_trip(milliseconds * 1ms));
  RC_ASSERT(sizes(near, Side::kClient) == sizes(far, Side::kClient));
  RC_ASSERT(sizes(near, Side::kServer) == sizes(far, Side::kServer));
}

RC_GTEST_PROP(Draw, TheServersLoadChangesOnlyItsGaps, (uint64_t bits, uint16_t load)) {
  const Visit plain = draw(busy_profile(), {bits});
  Visit loaded = draw(busy_profile(), {bits}, load);
  RC_ASSERT(loaded.steps.server.size() == plain.steps.server.size());
  for (size_t i = 0; i < plain.steps.server.size(); ++i) {
    loaded.steps.server[i].gap = plain.steps.server[i].gap;
    loaded.steps.server[i].busy_gap = plain.steps.server[i].busy_gap;
  }
  RC_ASSERT(loaded == plain);
}

TEST(Draw, ABusierServerIsSlowerAndAllLoadsTogetherAreAsRecorded) {
  Profile profile = busy_profile();
  std::ranges::fill(profile.gaps, Quantiles{{0, 1000}});
  crypto::Random random(1);
  for (Recording& recording : profile.recordings) {
    for (Scene& scene : recording.scenes.client) {
      for (Beat& beat : scene.beats) {
        beat.band = 1 + random.below(Beat::kBands);
      }
    }
  }
  const auto total = [&](auto load) {
    Duration sum{};
    for (uint64_t bits = 0; bits < 200; ++bits) {
      for (const Step& step : draw(profile, {bits << 9}, load()).steps.server) {
        sum += step.gap;
      }
    }
    return sum / 1.0ms;
  };
  const double recorded = total([] { return std::nullopt; });
  EXPECT_LT(total([] { return 0; }), 0.9 * recorded);
  EXPECT_GT(total([] { return UINT16_MAX; }), 1.1 * recorded);
  EXPECT_NEAR(total([&] { return any_rank(random); }) / recorded, 1, 0.04);
}

// Client, relay and successor may run different builds. If this fails, raise the format's version.
TEST(Draw, IsTheSameEverywhere) {
  const Visit visit = draw(busy_profile(), {0x0123456789abcdef});
  EXPECT_EQ(visit.offset(Side::kClient), 11051);
  EXPECT_EQ(visit.offset(Side::kServer), 69585);
  EXPECT_EQ(visit.duration(), 1736865us);
}

// Half of the visits have a long answer, and only those end with a reset.
TEST(Draw, EndsAsTheVisitOfItsLastCallDid) {
  Profile profile = sample_profile({.download = 100, .calls = 1});
  for (size_t i = 0; i < profile.recordings.size(); i += 2) {
    profile.recordings[i].scenes.client.back().beats.back().size = 9000;
    profile.recordings[i].ending.beats[1].action = Action::kReset;
  }
  profile = Profile::parse(profile.store());
  size_t count = 0;
  for (uint64_t i = 0; i < 200; ++i) {
    const Visit visit = draw(profile, {i << 9});
    const bool resets = visit.steps.client.back().action == Action::kReset;
    count += resets == sizes(visit, Side::kServer).contains(9000) ? 0 : 1;
  }
  EXPECT_EQ(count, 0);
}

// After a call whose answer had 9,000 bytes, the recorded client opened the next with a late frame.
TEST(Draw, KeepsALateFrameWithTheCallThatCausedIt) {
  Profile profile = sample_profile({.protocol = Protocol::kHttp2, .download = 100, .calls = 9});
  for (size_t first = 0; Recording & recording : profile.recordings) {
    std::vector<Scene>& calls = recording.scenes.client;
    for (size_t i = 1 + first++ % 4; i + 1 < calls.size(); i += 4) {
      calls[i].beats.back().size = 9000;
      calls[i + 1].parts.insert(calls[i + 1].parts.begin(), {.kind = Part::Kind::kStreamControl});
    }
  }
  profile = Profile::parse(profile.store());
  size_t late_frames = 0;
  for (uint64_t i = 0; i < 300; ++i) {
    const Visit visit = draw(profile, {i << 9});
    for (const Part& part : visit.parts) {
      if (part.kind == Part::Kind::kStreamControl) {
        ++late_frames;
        ASSERT_EQ(visit.steps.server[visit.steps.client[part.step].after_peer - 1].size, 9000) << i;
      }
    }
  }
  EXPECT_GT(late_frames, 100);
}

// In every recording the second call comes 30 ms before the stream's end.
TEST(Draw, AFreshVisitMakesNoCallAfterItsStreamHasEnded) {
  Profile profile = sample_profile({.protocol = Protocol::kHttp2,
                                    .download = 100,
                                    .calls = 2,
                                    .pushes = 1,
                                    .overlapping = true});
  profile.gaps[2] = {{1'000'000, 7'553'500}};
  for (Recording& recording : profile.recordings) {
    std::ranges::fill(recording.pauses.client, Pause{2, 30'000});
    std::ranges::fill(recording.pauses.server, Pause{2, 30'300});
  }
  profile = Profile::parse(profile.store());
  const auto ends_with_a_call = [&](Seed seed) {
    const Visit visit = draw(profile, seed);
    return visit.steps.server[visit.ending.server - 1].after_peer > 0;
  };
  crypto::Random random(1);
  int blind = 0;
  for (int i = 0; i < 300; ++i) {
    blind += ends_with_a_call(Seed{random.u64()}.with_round_trip(80ms)) ? 1 : 0;
    ASSERT_FALSE(ends_with_a_call(Seed::fresh(profile, true, random)));
  }
  EXPECT_GT(blind, 20);
}

// How many of 1,000 fresh visits end with a call. The answer's head takes 1 to 2 s, and the stream
// ends 5 s after that. Half of the recordings make a second call, so long after the first.
int calls_after_the_stream(uint32_t milliseconds) {
  Profile profile = sample_profile({.protocol = Protocol::kHttp2,
                                    .download = 100,
                                    .calls = 2,
                                    .pushes = 1,
                                    .overlapping = true});
  profile.gaps.insert(profile.gaps.end(),
                      {{{1'000'000, 2'000'000}}, {{5'000'000}}, {{1000 * milliseconds}}});
  for (Recording& recording : profile.recordings) {
    std::vector<Beat>& beats = recording.scenes.client.front().beats;
    std::ranges::find(beats, kRecordFrame + 200, [](const Beat& beat) {
      return beat.side == Side::kServer ? beat.size : size_t{0};
    })->gap = 3;
    std::ranges::fill(recording.pauses.server, Pause{4});
    std::ranges::fill(recording.pauses.client, Pause{5});
  }
  profile = Profile::parse(profile.store());
  crypto::Random random(1);
  int count = 0;
  for (int i = 0; i < 1000; ++i) {
    const Visit visit = draw(profile, Seed::fresh(profile, true, random));
    count += visit.steps.server[visit.ending.server - 1].after_peer > 0 ? 1 : 0;
  }
  return count;
}

TEST(Draw, AStreamsSlowStartExcusesNoCallAfterItsEnd) {
  EXPECT_EQ(calls_after_the_stream(6500), 0);
}

TEST(Draw, ACallThatFollowedItsStreamsEndInTheRecordingStillDoes) {
  EXPECT_NEAR(calls_after_the_stream(9000), 500, 150);
}

TEST(Draw, AClientWakesLateOnlyIfTheRecordedOneDid) {
  Profile profile = sample_profile();
  crypto::Random random(1);
  const auto late_wake_ups = [&](std::vector<uint32_t> hellos) {
    profile.flight_gaps[0] = {std::move(hellos)};
    int late = 0;
    for (int i = 0; i < 12'000; ++i) {
      const Duration wait = Pace(profile, {}).draw_wake_up(random);
      EXPECT_LE(wait, 40ms);
      late += wait > 0ns ? 1 : 0;
    }
    return late;
  };
  EXPECT_EQ(late_wake_ups({2000}), 0);
  EXPECT_NEAR(late_wake_ups({2000, 2000, 2000, 2000, 200'000}), 1000, 120);
}

TEST(Draw, NoFlightOutlastsARelaysWatch) {
  const Profile stalled{.flight_gaps = {{{{9'000'000}}}}};
  crypto::Random random(1);
  EXPECT_EQ(gap_before(stalled, Flight::kHello, any_rank(random)), 250ms);
}

TEST(Draw, RarelyRepeatsThoughItHasFewRecordings) {
  std::set<std::pair<std::multiset<uint16_t>, std::multiset<uint16_t>>> seen;
  for (uint64_t i = 0; i < 1000; ++i) {
    const Visit visit = draw(busy_profile(), {i << 9});
    seen.emplace(sizes(visit, Side::kClient), sizes(visit, Side::kServer));
  }
  EXPECT_GE(seen.size(), 995);
}

TEST(Draw, AResumedVisitHasTheTicketsOfOne) {
  const Profile profile = sample_profile();
  EXPECT_EQ(draw(profile, Seed{6}.with_resumed(false)).preamble, 2);
  EXPECT_EQ(draw(profile, Seed{6}.with_resumed(true)).preamble, 1);
}

TEST(Draw, ResumesAsOftenAsTheRecordingsDoAndOnlyWithATicket) {
  const Profile profile = sample_profile();
  crypto::Random random(1);
  int resumed = 0;
  for (int i = 0; i < 4000; ++i) {
    resumed += Seed::fresh(profile, true, random).resumed() ? 1 : 0;
    ASSERT_FALSE(Seed::fresh(profile, false, random).resumed());
  }
  EXPECT_NEAR(resumed, 1000, 100);
}

TEST(Draw, EveryRequestOfAVisitHasTheSameCookie) {
  const Profile profile = sample_profile({.calls = 6});
  std::set<uint16_t> across_visits;
  for (uint64_t i = 0; i < 100; ++i) {
    std::set<uint16_t> heads;
    for (const Part& part : draw(profile, {i << 9}).parts) {
      heads.insert(part.size);
    }
    ASSERT_EQ(heads.size(), 1);
    across_visits.merge(heads);
  }
  EXPECT_GT(across_visits.size(), 60);
}

RC_GTEST_PROP(Quantiles, RankAndValueAreInverses, (uint16_t rank)) {
  const Quantiles quantiles{{10, 1'000'000, 3'000'000, 4'000'000}};
  RC_ASSERT(std::abs(quantiles.rank_of(quantiles.at(rank)) - rank) <= 1);
}

}  // namespace
}  // namespace refract::cover
