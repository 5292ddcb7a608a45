#include "io/client/bundle_finder.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

namespace refract::io {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kBundle = "refract:abcdef\n";

struct BundleFinder : testing::Test {
  BundleFinder() {
    write_file(folder / "notes.txt", "no bundle");
    write_file(folder / "bundle.old", kBundle);
    write_file(folder / "folder.txt" / "bundle.txt", kBundle);
  }
  ~BundleFinder() override { remove_all(folder); }

  void expect_refusal(const char* cause) const {
    EXPECT_THAT([&] { read_bundle_in(folder); }, ThrowsMessage<Error>(HasSubstr(cause)));
  }

  Path folder = Path(testing::TempDir()) / fmt::format("bundle-finder-{}", getpid());
};

TEST_F(BundleFinder, TakesNoOtherFileForOne) {
  write_file(folder / "readme.txt", "A bundle starts with refract: and is long.");
  EXPECT_EQ(read_bundle_in(folder), std::nullopt);
}

TEST_F(BundleFinder, FindsOneBelowAGreeting) {
  const std::string message = "Use this:\nrefract:" + std::string(99, 'a');
  write_file(folder / "message.txt", message);
  EXPECT_EQ(read_bundle_in(folder), message);
}

TEST_F(BundleFinder, FindsOneThatNotepadSavedUnderAnotherName) {
  write_file(folder / "bundle (1).TXT", fmt::format("\xef\xbb\xbf{}", kBundle));
  EXPECT_EQ(read_bundle_in(folder), kBundle);
}

TEST_F(BundleFinder, DoesNotChooseBetweenTwo) {
  write_file(folder / "a.bundle", kBundle);
  write_file(folder / "b.txt", kBundle);
  expect_refusal("a.bundle and b.txt");
}

TEST_F(BundleFinder, NamesUtf16AsTheCause) {
  std::string wide = "\xff\xfe";
  for (const char letter : kBundle) {
    wide += {letter, '\0'};
  }
  write_file(folder / "bundle.txt", wide);
  expect_refusal("UTF-16");
}

}  // namespace
}  // namespace refract::io
