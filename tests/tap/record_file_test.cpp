#include "io/tap/record_file.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include "tap/frames.hpp"

namespace refract::io {
namespace {

class RecordOnDisk : public testing::Test {
 protected:
  RecordOnDisk() {
    create_directories(folder);
    file.record().list(tap::test::small_fleet());
    EXPECT_TRUE(file.save());
  }
  ~RecordOnDisk() override { remove_all(folder); }

  void expect_it_back() {
    EXPECT_TRUE(file.save());
    RecordFile next(path);
    EXPECT_TRUE(next.existed());
    EXPECT_EQ(next.record().to_text(), file.record().to_text());
  }

  Path folder = Path(testing::TempDir()) / fmt::format("refract-record-{}", getpid());
  Path path = folder / "tap.record";
  RecordFile file{path};
};

TEST_F(RecordOnDisk, KnowsItsCardsByTheNamesThatTheFleetFileLastGaveThem) {
  file.record().set_sides({{{"west", "01"}, {"east", "02"}}});
  file.record().rename_sides("east", "west");
  ASSERT_TRUE(file.save());
  EXPECT_THROW(RecordFile(path).record().set_sides({{{"east", "02"}, {"west", "01"}}}), Error);
  EXPECT_NO_THROW(RecordFile(path).record().set_sides({{{"east", "01"}, {"west", "02"}}}));
}

TEST_F(RecordOnDisk, KnowsThatItsSidesWereToChangeCards) {
  file.record().set_sides({{{"west", "01"}, {"east", "02"}}});
  file.record().note_wanted_sides("east", "west");
  expect_it_back();
  EXPECT_THROW(RecordFile(path).record().set_sides({{{"east", "01"}, {"west", "02"}}}), Error);
  EXPECT_NO_THROW(RecordFile(path).record().set_sides({{{"east", "02"}, {"west", "01"}}}));
  EXPECT_NO_THROW(RecordFile(path).record().set_sides({{{"west", "01"}, {"east", "02"}}}));
}

TEST_F(RecordOnDisk, IsPutBackIfDeleted) {
  remove(path);
  expect_it_back();
}

TEST_F(RecordOnDisk, IsPutBackIfDamagedOrReplacedByAnOlderOne) {
  for (const std::string& text : {std::string(), tap::Record().to_text(), read_file(path) + "x"}) {
    write_file(path, text);
    expect_it_back();
  }
}

TEST_F(RecordOnDisk, WaitsForAFolderThatIsBeingReplaced) {
  remove_all(folder);
  EXPECT_FALSE(file.save());
  EXPECT_FALSE(exists(folder));
  create_directory(folder);
  expect_it_back();
}

TEST_F(RecordOnDisk, IsLeftAloneIfNothingHasChanged) {
  create_hard_link(path, folder / "same");
  EXPECT_TRUE(file.save());
  EXPECT_TRUE(equivalent(path, folder / "same"));
}

}  // namespace
}  // namespace refract::io
