#include "io/survey/profile_size.hpp"

#include <gtest/gtest.h>

#include "cover/samples.hpp"

namespace refract::io {
namespace {

TEST(SurveyedProfile, OneThatNoClientCouldBeSentIsHeldAgainstNoSite) {
  cover::Profile profile = cover::Profile::parse(cover::SampleBuilder({}).store());
  EXPECT_EQ(store_surveyed(profile), profile.store());

  // Paths that do not compress.
  crypto::Random random(1);
  Bytes path(10'000);
  for (size_t size = 0; size < kLargestProfile; size += path.size()) {
    random.fill(path);
    profile.texts.emplace_back(as_text(path));
  }
  try {
    store_surveyed(profile);
    ADD_FAILURE() << "it was stored";
  } catch (const Error& error) {
    EXPECT_TRUE(typeid(error) == typeid(Error)) << "Unfit would unlist the site";
  }
}

}  // namespace
}  // namespace refract::io
