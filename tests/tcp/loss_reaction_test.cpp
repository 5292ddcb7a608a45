#include "tcp/loss_reaction.hpp"

#include <gmock/gmock.h>

namespace refract::tcp {
namespace {

using testing::HasSubstr;
using testing::Optional;

TEST(LossReaction, OnlyCubicsShareAtOncePasses) {
  EXPECT_EQ((LossReaction{10, 7, 1ms, 60ms}.difference()), std::nullopt);
  EXPECT_EQ((LossReaction{32, 22, 1ms, 60ms}.difference()), std::nullopt);
  EXPECT_THAT((LossReaction{10, 5, 1ms, 60ms}.difference()), Optional(HasSubstr("keeps 5")));
  // BBR, whose segments a stall on the way has bunched.
  EXPECT_THAT((LossReaction{10, 9, 1ms, 60ms}.difference()), Optional(HasSubstr("keeps 9")));
  EXPECT_THAT((LossReaction{10, 7, 15ms, 60ms}.difference()), Optional(HasSubstr("paces")));
}

}  // namespace
}  // namespace refract::tcp
