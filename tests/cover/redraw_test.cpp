// What a batch's remix draws anew: a page's objects, and the ends of uploads.

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "cover/draw.hpp"
#include "cover/gallery.hpp"
#include "cover/samples.hpp"
#include "cover/server_writer.hpp"
#include "cover/share.hpp"
#include "wire/error.hpp"

namespace refract::cover {
namespace {

using testing::ElementsAre;

constexpr uint32_t kFrame = 8201;
constexpr Framing kNginx{4 * kFrame, kFrame};
constexpr uint16_t kFull = 16384;

std::vector<uint16_t> contents(const std::vector<Answer>& answers, Congestion congestion) {
  std::vector<Burst::Fetch> fetches(answers.size());
  std::ranges::transform(answers, fetches.begin(),
                         [](const Answer& each) { return Burst::Fetch{0, each}; });
  std::vector<uint16_t> sizes;
  std::ranges::transform(write_answers(fetches, kNginx, congestion), std::back_inserter(sizes),
                         &Written::content);
  return sizes;
}

// The expected records in these three tests are those of nginx 1.22.
TEST(ServerWriter, FlushesEachPortionWhileTheSocketHasRoom) {
  EXPECT_THAT(contents({{119, 4 * kFrame + 1029}, {118, 5215}}, {}),
              ElementsAre(kFull, kFull, 155, 1029, 5333));
}

TEST(ServerWriter, PutsHeadsFirstAndMergesBodiesOnceTheSocketIsFull) {
  EXPECT_THAT(contents({{119, 2 * kFrame + 5171}, {118, 2368}, {118, 5361}}, {.room = 1000}),
              ElementsAre(kFull, 13273));
}

TEST(ServerWriter, FillsTheTlsBufferBehindAShortRecordThatWaits) {
  const auto records = contents({{119, 6 * kFrame + 209}, {118, kFrame + 592}}, {.room = 42'000});
  EXPECT_THAT(std::span(records).first(4), ElementsAre(kFull, kFull, 155, 16229));
}

RC_GTEST_PROP(ServerWriter, WritesEveryByteOnce, (uint16_t room, uint16_t refill, uint8_t wait)) {
  Burst burst{std::vector<Burst::Fetch>(*rc::gen::inRange(1, 25))};
  for (Burst::Fetch& fetch : burst.fetches) {
    fetch.answer = {*rc::gen::inRange<uint16_t>(1, 200), *rc::gen::inRange(0U, 20 * kFrame)};
  }
  uint64_t bytes = 0;
  size_t milestones = 0;
  for (const Written& record :
       write_answers(burst.fetches, kNginx, {room, refill, static_cast<uint8_t>(wait % 4)})) {
    RC_ASSERT(record.content > 0 && record.content <= kFull);
    bytes += record.content;
    milestones += record.milestones;
  }
  RC_ASSERT(bytes == burst.bytes() && milestones == 2 * burst.fetches.size());
}

TEST(Bursts, EachRequestGetsItsOwnAnswerAndNoPageComesTwice) {
  const Profile share = Profile::parse(shares_of_batch(Gallery().learn()).at(0).stored);
  ASSERT_EQ(share.recordings[0].scenes.client[0].burst.fetches.size(), kObjects);
  std::set<std::set<size_t>> pages;
  crypto::Random random(1);
  for (size_t count = 0; count < 300; ++count) {
    const Visit visit = draw(share, Seed::fresh(share, false, random));
    std::set<size_t> bodies;
    for (size_t i = 1; i <= kObjects; ++i) {
      const std::string target = share.texts[visit.parts.at(i).text].substr(4);
      const size_t body = std::stoul(target.substr(1));
      ASSERT_EQ(visit.steps.client[i].size, kRecordFrame + 31 + target.size());
      ASSERT_EQ(visit.steps.server[i].size, kRecordFrame + kHead + body);
      ASSERT_GT(visit.steps.server[i].after_peer, i);
      ASSERT_TRUE(bodies.insert(body).second);
    }
    pages.insert(bodies);
  }
  EXPECT_EQ(pages.size(), 300);
}

TEST(Bursts, OnlyABatchsRemixIsCutAnewAndAlikeEverywhere) {
  Profile batch = Gallery().learn();
  for (Recording& recording : batch.recordings) {
    recording.scenes.client[0].burst.congestion.room = 1000;
  }
  const Profile share = shares_of_batch(batch).at(0).profile;
  crypto::Random random(1);
  EXPECT_EQ(draw(batch, {2}).ending.server, 1 + kObjects);
  EXPECT_EQ(draw(share, Seed::dealing(share, 0, random)).ending.server, 1 + kObjects);
  std::vector<size_t> sizes;
  std::ranges::transform(draw(share, {2}).steps.server, std::back_inserter(sizes), &Step::size);
  EXPECT_THAT(sizes, ElementsAre(12122, 172, 16256, 9942, 0));
}

TEST(Bursts, AreDroppedWhereTheModelDoesNotFit) {
  EXPECT_EQ(Gallery{.has_own_objects = true}.learn().framing, Framing());
  EXPECT_EQ(Gallery{.flushes_heads = true}.learn().framing, Framing());
}

RC_GTEST_PROP(Bursts, AreRefusedOrPlayableHoweverDamaged, (uint64_t bits)) {
  static const Profile sound = shares_of_batch(Gallery().learn()).at(0).profile;
  Profile profile = sound;
  profile.recordings.resize(2);
  crypto::Random random(bits);
  const auto damage = [&](auto& field) {
    field = random.below(8) > 0 ? field : random.u64() >> (random.below(2) == 0 ? 61 : 32);
  };
  Scene& scene = profile.recordings[0].scenes.client[0];
  Burst& burst = scene.burst;
  Burst::Fetch& fetch = burst.fetches[random.below(kObjects)];
  for (uint32_t* field : {&burst.records, &burst.congestion.room, &burst.congestion.refill,
                          &fetch.part, &fetch.answer.body, &profile.framing.frame}) {
    damage(*field);
  }
  damage(fetch.answer.head);
  damage(scene.beats[random.below(scene.beats.size())].after_peer);
  try {
    profile = Profile::parse(profile.store());
  } catch (const Error&) {
    return;
  }
  const Visit visit = draw(profile, Seed::fresh(profile, false, random));
  for (const Side side : kSides) {
    for (const Step& step : visit.steps[side]) {
      RC_ASSERT(step.size <= kMaxRecordSize);
      RC_ASSERT((step.after_peer == 0 ||
                 visit.steps[other(side)].at(step.after_peer - 1).nominal < step.nominal));
    }
  }
}

TEST(Uploads, EndAnywhereInTheirLastRecord) {
  Profile batch = sample_profile({.upload = 10'000'000, .calls = 1, .recordings = 1});
  Scene& scene = batch.recordings[0].scenes.client[0];
  scene.parts.at(1).size = tls::kMaxPlaintext;
  const Profile share = shares_of_batch(batch).at(0).profile;
  crypto::Random random(1);
  std::array<int, 4> quarters{};
  for (int count = 0; count < 1000; ++count) {
    const Visit visit = draw(share, Seed::fresh(share, false, random));
    ++quarters.at((visit.steps.client[visit.parts.back().step].size - kRecordFrame) / 4096);
  }
  EXPECT_THAT(quarters, testing::Each(testing::Gt(200)));
}

TEST(Quantiles, SmoothingEvensLumpsOutButFillsNoHole) {
  Quantiles lumps;
  Quantiles two_kinds;
  for (uint32_t i = 0; i < 120; ++i) {
    lumps.points.push_back(i / 3 * 30);
    two_kinds.points.push_back(i < 50 ? 100 : 900);
  }
  const Quantiles before = two_kinds;
  lumps.smooth();
  two_kinds.smooth();
  EXPECT_THAT(std::span(lumps.points).subspan(60, 4), ElementsAre(590, 600, 610, 620));
  EXPECT_EQ(two_kinds, before);
}

}  // namespace
}  // namespace refract::cover
