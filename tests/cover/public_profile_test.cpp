// What a censor, who holds every profile, can learn from one.

#include <gmock/gmock.h>

#include <set>

#include "cover/draw.hpp"
#include "cover/learn/public_targets.hpp"
#include "cover/learn/stocking.hpp"
#include "cover/staged_capture.hpp"
#include "known_bug.hpp"
#include "wire/error.hpp"

namespace refract::cover {
namespace {

constexpr size_t kVisits = 100;

std::string answer(size_t size) {
  return fmt::format("HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: {}\r\n\r\n{}", size,
                     std::string(size, 'b'));
}

void visit(StagedCapture& capture, std::string_view target, const std::string& response) {
  capture.connect();
  capture.send(Side::kClient,
               fmt::format("GET {} HTTP/1.1\r\nHost: decoy.example\r\nCookie: id={}\r\n\r\n",
                           target, std::string(300, 'c')));
  capture.wait(StagedCapture::kOneWay).send(Side::kServer, response);
  capture.wait(StagedCapture::kOneWay).close();
}

// A site of articles, each of its own length. A visitor reads any one of them.
class ArticlesTest : public testing::Test {
 protected:
  ArticlesTest() {
    StagedCapture capture;
    for (size_t count = 0; count < 3 * kVisits; ++count) {
      const size_t article = random_.below(kArticles);
      visit(capture, fmt::format("/{:04}.html", article), answer(kShortest + article));
    }
    profile_ = Profile::parse(capture.learn().profile);
  }

  // The length of the answer's record in each of kVisits visits.
  std::vector<size_t> real_visits() {
    std::vector<size_t> lengths(kVisits);
    std::ranges::generate(lengths, [&] {
      return kRecordFrame + answer(kShortest + random_.below(kArticles)).size();
    });
    return lengths;
  }

  std::vector<size_t> drawn_visits(const Profile& from) {
    std::vector<size_t> lengths(kVisits);
    std::ranges::generate(lengths, [&] {
      return draw(from, Seed::fresh(from, false, random_)).steps.server.front().size;
    });
    return lengths;
  }

  // As by a log in which all are equally popular.
  void count() {
    Inventory inventory;
    for (uint32_t size = kShortest; size < kShortest + kArticles; ++size) {
      const auto head = static_cast<uint16_t>(answer(size).size() - size);
      inventory.push_back(
          {fmt::format("/{:04}.html", size - kShortest), "text/html", {head, size}});
    }
    stock_up(profile_, inventory);
  }

  Profile profile_;

 private:
  static constexpr size_t kArticles = 5000;
  static constexpr size_t kShortest = 2000;

  crypto::Random random_{1};
};

TEST_F(ArticlesTest, VisitsFromAStarterRepeatEachOtherHardlyMoreThanRealOnes) {
  const auto distinct = [](const std::vector<size_t>& lengths) {
    return std::set(lengths.begin(), lengths.end()).size();
  };
  const size_t enough = distinct(real_visits()) * 2 / 3;
  ASSERT_GE(distinct(drawn_visits(profile_)), enough);
  const Profile starter = Profile::parse(starter_profile(profile_));
  KNOWN_BUG(8, { EXPECT_GE(distinct(drawn_visits(starter)), enough); });
}

TEST_F(ArticlesTest, ADrawnVisitIsFoundInTheProfileHardlyMoreOftenThanARealOne) {
  std::set<size_t> recorded;
  for (const Recording& recording : profile_.recordings) {
    recorded.insert(recording.scenes.client.front().beats.back().size);
  }
  const auto found = [&](const std::vector<size_t>& lengths) {
    return std::ranges::count_if(lengths, [&](size_t length) { return recorded.contains(length); });
  };
  const auto by_chance = found(real_visits());
  ASSERT_LT(by_chance, kVisits / 5);
  KNOWN_BUG(9, { EXPECT_LE(found(drawn_visits(profile_)), by_chance + kVisits / 5); });
}

TEST_F(ArticlesTest, WithCountsAStartersVisitsAreAsVariedAsRealOnesAndNotItsRecordings) {
  count();
  const Profile starter = Profile::parse(starter_profile(profile_));
  const std::vector<size_t> drawn = drawn_visits(starter);
  std::set lengths(drawn.begin(), drawn.end());
  for (const Recording& recording : profile_.recordings) {
    lengths.erase(recording.scenes.client.front().beats.back().size);
  }
  EXPECT_GE(lengths.size(), kVisits * 4 / 5);
}

constexpr std::string_view kSecret = "9f86d081884c7d659a2feaa0c55ad015";

// Of twenty ordinary visits and one more.
Profile profile_after(const std::function<std::string(size_t)>& ordinary,
                      const std::string& other) {
  StagedCapture capture;
  for (size_t count = 0; count < 20; ++count) {
    visit(capture, ordinary(count), answer(900));
  }
  visit(capture, other, answer(900));
  return Profile::parse(capture.learn().profile);
}

std::vector<std::string> texts_after(const std::function<std::string(size_t)>& ordinary,
                                     const std::string& other) {
  return profile_after(ordinary, other).texts;
}

std::string front_page(size_t /*visit*/) { return "/index.html"; }
std::string article(size_t visit) { return fmt::format("/a/5d41402abc4b2a76b9719d91{:02}", visit); }

TEST(PublicProfile, KeepsNoSecretThatOneVisitorHadInAPath) {
  const auto texts = texts_after(front_page, fmt::format("/reset-password/{}", kSecret));
  ASSERT_THAT(texts, testing::Contains("GET /index.html"));
  EXPECT_THAT(texts, Each(Not(testing::HasSubstr(kSecret))));
}

TEST(PublicProfile, KeepsNoSecretThatEndsInPaddingAsANameDoes) {
  const auto texts =
      texts_after(front_page, fmt::format("/index.html?utm_campaign=1&{}=", kSecret));
  EXPECT_THAT(texts, testing::Contains("GET /index.html?utm_campaign=1&" +
                                       std::string(kSecret.size() + 1, '0')));
}

TEST(PublicProfile, KeepsNoPaddedSecretThatLooksLikeAWord) {
  for (const std::string token : {"MFRGGZDFMZTWQZLKNNWGCYTPOA======", "qhzkwpXBTRA="}) {
    const std::string zeros(token.size(), '0');
    EXPECT_THAT(texts_after(front_page, fmt::format("/index.html?{0}&page=&{0}", token)),
                testing::Contains(fmt::format("GET /index.html?{0}&page=&{0}", zeros)));
  }
}

TEST(PublicProfile, KeepsTheRandomNamesThatASiteGivesItsPages) {
  const auto texts = texts_after(article, fmt::format("/reset-password/{}", kSecret));
  for (size_t visit = 0; visit < 20; ++visit) {
    EXPECT_THAT(texts, testing::Contains("GET " + article(visit)));
  }
  EXPECT_THAT(texts, Each(Not(testing::HasSubstr(kSecret))));
}

TEST(PublicProfile, KeepsARarePathOfWords) {
  const std::string path = "/2026/Top-10-Ways-To-Cook-Rice.html";
  EXPECT_THAT(texts_after(front_page, path), testing::Contains("GET " + path));
}

TEST(PublicProfile, KeepsNoSecretThatLooksLikeThePathsOfOtherPages) {
  const std::string secret = fmt::format("/a/{}", kSecret);
  Profile profile = profile_after(article, secret);
  ASSERT_THAT(targets_of(profile), testing::AllOf(testing::SizeIs(21), testing::Contains(secret)));
  EXPECT_EQ(withhold(profile, {secret}), 1U);
  EXPECT_THAT(profile.texts, Each(Not(testing::HasSubstr(kSecret))));
  EXPECT_EQ(profile.recordings.size(), 20U);
}

TEST(PublicProfile, TakesNoPlainWordForAPath) {
  EXPECT_THAT(
      paths_in(R"(<p class="admin">Our drafts, or payroll? See notes#1.2 <a href="/a?b&amp;c">)"
               R"(<img srcset="p.png 1x, img/q 2x"> url(r.woff)</form> "<\/table>" "\/api\/s")"),
      testing::UnorderedElementsAre("/a?b&c", "p.png", "img/q", "r.woff", "/api/s"));
}

TEST(PublicProfile, IsRefusedIfTooManyVisitsWouldBeLeftOut) {
  Profile profile = profile_after(article, "/private");
  const Profile before = profile;
  EXPECT_THROW(withhold(profile, {"/private", article(3)}), Error);
  EXPECT_EQ(profile, before);
}

}  // namespace
}  // namespace refract::cover
