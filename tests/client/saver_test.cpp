#include "io/client/saver.hpp"

#include <gmock/gmock.h>

#include <future>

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

TEST(Saver, OnlyTheNewestOfEachNameWaitsForASlowDisk) {
  std::vector<std::string> written;
  const auto writing = [&](const std::string& text) {
    return [&, text] { written.push_back(text); };
  };
  std::promise<void> disk;
  {
    Saver saver;
    saver.save("slow", [&] { disk.get_future().wait(); });
    saver.save_last("bundle", writing("bundle 1"));
    saver.save("note", writing("note 1"));
    saver.save_last("bundle", writing("bundle 2"));
    saver.save("note", writing("note 2"));
    disk.set_value();
  }
  EXPECT_THAT(written, testing::ElementsAre("note 2", "bundle 2"));
}

}  // namespace
}  // namespace refract::io
