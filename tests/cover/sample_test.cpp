#include "cover/sample.hpp"

#include <gtest/gtest.h>

#include <set>

#include "cover/draw.hpp"
#include "io/system/files.hpp"
#include "known_bug.hpp"

namespace refract::cover {
namespace {

Profile stored_profile() {
  return Profile::parse(
      as_bytes(io::read_file(REFRACT_SOURCE_DIR "/tests/cover/version4.profile")));
}

// Relays find a link's visits by these ids, so they must not change while links are about.
TEST(Samples, OfAStoredProfileKeepTheirIdsInEitherForm) {
  uint32_t digest = 0;
  std::set<uint32_t> ids;
  for (const Bytes& stored : samples_of(stored_profile())) {
    const Profile sample = Profile::parse(stored);
    EXPECT_EQ(Profile::parse(without_packing(stored)), sample);
    crypto::Random random(1);
    EXPECT_FALSE(Seed::fresh(sample, true, random).resumed());
    ids.insert(sample.id);
    digest ^= sample.id;
  }
  EXPECT_EQ(ids.size(), 64);
  EXPECT_EQ(digest, 642216239);
}

TEST(Samples, OneLinksVisitsDifferAsMuchAsAStartersDo) {
  const auto lengths_in = [](const Bytes& stored) {
    const Profile profile = Profile::parse(stored);
    crypto::Random random(1);
    std::set<uint64_t> kilobytes;
    for (int count = 0; count < 100; ++count) {
      kilobytes.insert(draw(profile, Seed::fresh(profile, false, random)).offset(Side::kServer) >>
                       10);
    }
    return kilobytes.size();
  };
  const Profile whole = stored_profile();
  KNOWN_BUG(3660, {
    EXPECT_GE(lengths_in(samples_of(whole).at(0)), lengths_in(starter_profile(whole)));
  });
}

TEST(Samples, KeepATimersTimes) {
  Profile profile = stored_profile();
  std::ranges::fill(profile.gaps, Quantiles{{1'000'050, 1'000'120, 1'000'300}});
  for (const Quantiles& gaps : Profile::parse(samples_of(profile).at(0)).gaps) {
    EXPECT_NEAR(gaps.points.front(), 1'000'050, 20);
    EXPECT_NEAR(gaps.points.back(), 1'000'300, 50);
  }
}

}  // namespace
}  // namespace refract::cover
