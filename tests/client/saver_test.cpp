#include "io/client/saver.hpp"

#include <gmock/gmock.h>

#include "wire/error.hpp"

namespace refract::io {
namespace {

TEST(Saver, WritesTheNewestOfEachNameOnceTheDiskHasRoom) {
  std::vector<std::string> written;
  bool full = true;
  const auto writing = [&](const char* text) {
    return [&, text] {
      if (full) {
        throw Error("No space left on device");
      }
      written.emplace_back(text);
    };
  };
  {
    Saver saver;
    saver.save("bundle", writing("old bundle"));
    saver.save("bundle", writing("new bundle"));
    saver.retry();
    saver.save("room", [&] { full = false; });
    saver.retry();
    saver.save("note", writing("note"));
  }
  EXPECT_THAT(written, testing::ElementsAre("new bundle", "note"));
}

}  // namespace
}  // namespace refract::io
