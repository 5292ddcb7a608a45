#include "cover/model/site_model.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <numeric>
#include <set>

#include "cover/model/model_learner.hpp"
#include "wire/error.hpp"

namespace refract::cover {
namespace {

using testing::ElementsAre;

constexpr uint32_t kFrame = 8201;
constexpr uint32_t kBuffer = 4 * kFrame;
constexpr uint16_t kFull = 16384;

// The expected records in these three tests are those of nginx 1.22.
TEST(ServerWriter, FlushesEachPortionWhileTheSocketHasRoom) {
  const std::vector<Answer> answers{{119, {kBuffer, 1029}}, {118, {5215}}};
  EXPECT_THAT(write_answers(answers, kFrame, {}), ElementsAre(kFull, kFull, 155, 1029, 5333));
}

TEST(ServerWriter, PutsHeadsFirstAndMergesBodiesOnceTheSocketIsFull) {
  const std::vector<Answer> answers{{119, {2 * kFrame + 5171}}, {118, {2368}}, {118, {5361}}};
  EXPECT_THAT(write_answers(answers, kFrame, {.room = 1000}), ElementsAre(kFull, 13273));
}

TEST(ServerWriter, FillsTheTlsBufferBehindAShortRecordThatWaits) {
  const std::vector<Answer> answers{{119, {kBuffer, 2 * kFrame + 209}}, {118, {kFrame + 592}}};
  const auto records = write_answers(answers, kFrame, {.room = 42'000});
  EXPECT_THAT(std::span(records).first(4), ElementsAre(kFull, kFull, 155, 16229));
}

RC_GTEST_PROP(ServerWriter, WritesEveryByteOnce, (uint16_t room, uint16_t refill, uint8_t wait)) {
  std::vector<Answer> answers(*rc::gen::inRange(1, 25));
  uint64_t total = 0;
  for (Answer& answer : answers) {
    answer = {*rc::gen::inRange(1U, 200U),
              *rc::gen::resize(5, rc::gen::container<std::vector<uint32_t>>(
                                      rc::gen::resize(100, rc::gen::inRange(1U, kBuffer))))};
    total += answer.size();
  }
  const auto records = write_answers(answers, kFrame, {room, refill, wait % 4U});
  RC_ASSERT(std::accumulate(records.begin(), records.end(), uint64_t{0}) == total);
  RC_ASSERT(std::ranges::all_of(records, [](uint16_t size) { return size > 0 && size <= kFull; }));
}

constexpr size_t kHead = 100;

// Each is fetched alone. A path's number is its body's size, and so shows in the drawn records.
Transcript fetches(const std::vector<std::string>& paths) {
  Transcript made{.protocol = Protocol::kHttp2};
  for (uint32_t stream = 1; const std::string& path : paths) {
    const size_t body = std::stoul(path.substr(1));
    const size_t cookie = stream == 1 ? 300 : 1;
    const Head request{.method = "GET", .target = path, .cookie_size = cookie};
    made.events.client.push_back(
        {.size = static_cast<uint16_t>(kRecordFrame + 30 + cookie),
         .pieces = {{Piece::Kind::kHead, stream, 30 + cookie, 0, true, request}}});
    made.events.server.push_back({.size = static_cast<uint16_t>(kRecordFrame + kHead + body),
                                  .pieces = {{Piece::Kind::kHead, stream, kHead},
                                             {Piece::Kind::kBody, stream, body, body, true}}});
    stream += 2;
  }
  return made;
}

std::vector<size_t> bodies_in(const RecordSizes& visit) {
  std::vector<size_t> bodies;
  bodies.reserve(visit.server.size());
  for (const uint16_t size : visit.server) {
    bodies.push_back(size - kRecordFrame - kHead);
  }
  return bodies;
}

TEST(SiteModel, GivesAPageItsOwnObjectsUnlessTheyAreCached) {
  const Transcript both = fetches({"/1000.html", "/10.css", "/11.png", "/2000.html", "/22.png"});
  const Transcript second = fetches({"/2000.html", "/10.css", "/22.png"});
  const LearnedModel learned = learn_model({.recordings = {both, both, second}});
  EXPECT_EQ(learned.reproduced, learned.turns);
  std::set<std::vector<size_t>> visits;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    visits.insert(bodies_in(draw(learned.model, seed)));
  }
  EXPECT_EQ(visits, (std::set<std::vector<size_t>>{{1000, 10, 11},
                                                   {2000, 10, 22},
                                                   {1000, 10, 11, 1000},
                                                   {2000, 10, 22, 2000},
                                                   {1000, 10, 11, 2000, 22},
                                                   {2000, 10, 22, 1000, 11}}));
}

// Nine pages in ten have the object of 10 bytes, and each has three of twenty others.
SiteModel counted_model() {
  ModelSources sources{.recordings = {fetches({"/1000.html", "/10.png"})}};
  std::vector<std::string> others;
  for (size_t size = 20; size < 40; ++size) {
    others.push_back(fmt::format("/{}.png", size));
    sources.census.push_back(fetches({"/1000.html", others.back()}));
  }
  for (size_t i = 0; i < 2000; ++i) {
    auto& requests = sources.counted.emplace_back(1, "GET /1000.html");
    for (const size_t other : {i, i + 1, i + 2}) {
      requests.push_back("GET " + others[other % others.size()]);
    }
    requests.resize(i % 10 == 0 ? 4 : 5, "GET /10.png");
  }
  return learn_model(sources).model;
}

TEST(SiteModel, TakesSharedObjectsAsOftenAsTheCountedVisitsDid) {
  const SiteModel model = counted_model();
  std::map<size_t, int> counts;
  for (uint64_t seed = 0; seed < 4000; ++seed) {
    const std::vector<size_t> bodies = bodies_in(draw(model, seed));
    ASSERT_EQ(std::set(bodies.begin(), bodies.end()).size(), bodies.size());
    std::ranges::for_each(bodies, [&](size_t size) { ++counts[size]; });
  }
  // With its bare count for a weight it would be in 2,700.
  EXPECT_NEAR(counts[10], 3600, 200);
  for (size_t size = 20; size < 40; ++size) {
    EXPECT_NEAR(counts[size], 600, 120) << size;
  }
}

TEST(SiteModel, DrawsTheSameEverywhere) {
  EXPECT_THAT(bodies_in(draw(counted_model(), 0x0123456789abcdef)), ElementsAre(1000, 10, 29, 20));
}

TEST(SiteModel, IsRefusedForASiteThatTakesUploads) {
  Transcript upload = fetches({"/1000.html"});
  upload.events.client.front().pieces.front().last = false;
  EXPECT_THROW(learn_model({.recordings = {upload}}), Error);
  EXPECT_THROW(learn_model({}), Error);
}

}  // namespace
}  // namespace refract::cover
