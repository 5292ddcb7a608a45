#include <gtest/gtest.h>

#include "crowd/browser.hpp"

namespace refract::crowd {
namespace {

// Loads a page from an origin, with the byte at one offset of its answers changed.
struct Bed {
  explicit Bed(size_t altered) {
    const auto dial = [this](const std::string&, std::shared_ptr<Talk> talk) {
      connections.emplace_back(std::move(talk), Talk(Talk::Role::kOrigin));
    };
    load.emplace(plan, dial, Load::Names::kLookedUpHere,
                 [this](std::string_view said) { error = said; });
    for (size_t turn = 0; !error; ++turn) {
      auto& [browser, origin] = connections[turn % connections.size()];
      EXPECT_TRUE(origin.take(take_some(*browser)));
      Bytes answer = take_some(origin);
      if (altered >= answered && altered - answered < answer.size()) {
        answer[altered - answered] ^= 1;
      }
      answered += answer.size();
      if (!browser->take(answer)) {
        browser->fail("wrong");
      }
    }
  }

  // So few that heads are cut in two.
  static Bytes take_some(Talk& talk) {
    const ByteView output = talk.output();
    const size_t size = std::min<size_t>(output.size(), output.size() < 600 ? 7 : 5000);
    talk.sent(size);
    return to_bytes(output.first(size));
  }

  web::Plan plan = numbered_page(1, 1);
  std::deque<std::pair<std::shared_ptr<Talk>, Talk>> connections;
  std::optional<Load> load;
  std::optional<std::string> error;
  size_t answered = 0;
};

TEST(Load, EndsOnceEveryObjectOfThePageHasCome) {
  const Bed bed(SIZE_MAX);
  size_t planned = 0;
  for (const web::Stage& stage : bed.plan) {
    for (const web::Request& request : stage.requests) {
      planned += request.answer_size.value();
    }
  }
  EXPECT_EQ(bed.error, "");
  EXPECT_EQ(bed.load->bytes(), planned);
  EXPECT_GT(bed.answered, planned);
}

TEST(Load, FailsOnAnyWrongByte) {
  const size_t all = Bed(SIZE_MAX).answered;
  for (const size_t offset : {size_t{0}, all / 2, all - 1}) {
    EXPECT_EQ(Bed(offset).error, "wrong") << offset;
  }
}

}  // namespace
}  // namespace refract::crowd
