#include "io/client/state_folder.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "io/client/running_client.hpp"
#include "io/client/spending.hpp"
#include "io/system/clock.hpp"
#include "wire/error.hpp"

namespace refract::io {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr WallTime kToday{1'800'000'000s};

class StateFolderTest : public testing::Test {
 protected:
  ~StateFolderTest() override { std::filesystem::remove_all(path_); }

  static std::string bundle(uint64_t serial, uint8_t publisher = 1, const Bytes& starter = {1}) {
    return config::sign_bundle({.serial = serial,
                                .issued = kToday,
                                .expires = kToday + 24h * (10 + serial),
                                .persona = "libcurl",
                                .decoys = {{"a.example", {IpAddress{}}, 443, starter}}},
                               crypto::Key{publisher});
  }

  auto admitting(const std::string& text, WallTime now = kToday) {
    return [=, this] { return state_.admit(text, now); };
  }

  Path path_ = Path(testing::TempDir()) / fmt::format("refract-state-{}", getpid());
  StateFolder state_{path_};
};

TEST_F(StateFolderTest, PinsTheFirstPublisherAndRefusesOlderBundles) {
  EXPECT_EQ(admitting(bundle(5))().serial, 5);
  EXPECT_THAT(admitting(bundle(6, 2)), ThrowsMessage<Error>(HasSubstr("publisher")));
  EXPECT_THAT(admitting(bundle(4)), ThrowsMessage<Error>(HasSubstr("outdated")));
  EXPECT_EQ(admitting(bundle(6))().serial, 6);
}

TEST_F(StateFolderTest, ForgetsThePublisherOnlyOnceItHasReadADamagedBundle) {
  create_directory(path_ / "given.bundle");
  EXPECT_THAT(admitting(bundle(5)), ThrowsMessage<Error>(testing::StartsWith("cannot read")));
  std::filesystem::remove(path_ / "given.bundle");
  write_file(path_ / "given.bundle", bundle(5).substr(0, 99));
  write_file(path_ / "unasked/given.bundle", bundle(5).substr(0, 99));
  EXPECT_FALSE(state_.has_publisher());
  EXPECT_THROW(RunningClient({.state = path_ / "unasked", .bundle = bundle(5)}),
               RunningClient::Unconfirmed);
  EXPECT_EQ(admitting(bundle(5))().serial, 5);
  EXPECT_THAT(admitting(bundle(6, 2)), ThrowsMessage<Error>(HasSubstr("publisher")));
}

TEST_F(StateFolderTest, ARefreshOutlivesTheUsersOwnCopy) {
  admitting(bundle(5))();
  state_.save_refreshed(bundle(90));
  EXPECT_EQ(admitting(bundle(5), kToday + 24h * 50)().serial, 90);
  EXPECT_THAT(admitting(bundle(5), kToday + 24h * 200), ThrowsMessage<Error>(HasSubstr("expired")));
}

TEST_F(StateFolderTest, ANewerBundleReplacesTheOneInUseOnlyOnce) {
  EXPECT_EQ(state_.replaced_by(bundle(5)), std::nullopt);
  const config::Bundle given = admitting(bundle(5))();
  EXPECT_EQ(state_.replaced_by(bundle(5)), std::nullopt);
  EXPECT_EQ(state_.replaced_by(bundle(6)), given);
  state_.save_refreshed(bundle(7));
  EXPECT_EQ(state_.replaced_by(bundle(7)), std::nullopt);
  EXPECT_EQ(state_.replaced_by(bundle(8)), config::open_bundle(bundle(7)));
  admitting(bundle(8))();
  EXPECT_EQ(state_.replaced_by(bundle(8)), std::nullopt);
}

TEST_F(StateFolderTest, ANoteOutlivesAFileThatCannotBeReplaced) {
  const auto note = StateFolder::Note::kDecoys;
  create_directory(path_ / "decoys");
  EXPECT_THROW(state_.save(note, "newer"), Error);
  remove(path_ / "decoys");
  write_file(path_ / "decoys", "older");
  EXPECT_EQ(state_.read(note), "newer");
  state_.save(note, "newest");
  EXPECT_EQ(state_.read(note), "newest");
}

TEST_F(StateFolderTest, AnotherPublishersSitesGoWithThePin) {
  const auto note = StateFolder::Note::kDecoys;
  admitting(bundle(5))();
  state_.save(note, "\1sites");
  admitting(bundle(6))();
  EXPECT_EQ(state_.read(note), "\1sites");
  remove(path_ / "given.bundle");
  state_.admit(bundle(1, 2), kToday, [&](auto&) { EXPECT_EQ(state_.read(note), ""); });
}

TEST_F(StateFolderTest, SoDoItsVisitsThoughItCopiedAStarter) {
  const config::Bundle former = admitting(bundle(5))();
  state_.save_profile(former.decoys[0], as_bytes("marked visits"));
  remove(path_ / "given.bundle");
  EXPECT_THAT(state_.find_profiles(admitting(bundle(1, 2))().decoys), IsEmpty());
}

std::vector<std::string> files_in(const Path& folder) {
  std::vector<std::string> files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
    if (!entry.is_directory()) {
      files.push_back(entry.path().lexically_relative(folder));
    }
  }
  return files;
}

TEST_F(StateFolderTest, NeitherAStartNorAWipeTakesAFileOfTheUsers) {
  const std::vector<std::string> own{
      "profiles/witness.odt", "profiles/doctor.visits", "profiles/old/a",      "earlier/report.odt",
      "earlier/git.bundle",   "addresses.backup",       "addresses.2024Q1",    "spent.sqlite",
      "given.bundle.backup",  "given.bundle.240131",    "given.bundle.Backup", "decoys.d/a"};
  for (const std::string& name : own) {
    write_file(path_ / name, "the user's");
  }
  const config::Bundle first = admitting(bundle(5))();
  EXPECT_THAT(state_.find_profiles(first.decoys), IsEmpty());
  state_.save_profile(first.decoys[0], as_bytes("visits"));
  state_.save_refreshed(bundle(6));
  state_.wipe();
  EXPECT_THAT(files_in(path_), testing::UnorderedElementsAreArray(own));
}

TEST_F(StateFolderTest, AUsersFileWithANameThatItNeedsIsNeitherOverwrittenNorWiped) {
  for (const char* name : {"addresses", "decoys", "spent"}) {
    write_file(path_ / name, "12 Mill Lane");
    EXPECT_THAT(admitting(bundle(5)), ThrowsMessage<Error>(HasSubstr("is not the client's")));
    state_.wipe();
    EXPECT_EQ(read_file(path_ / name), "12 Mill Lane");
    remove(path_ / name);
  }
}

TEST_F(StateFolderTest, AWipeLeavesNothingOfAClientsNorOfItsPowerCuts) {
  const std::map<std::string, std::string> stored{
      {"given.bundle", "damaged"},     {"refreshed.bundle", bundle(6)},
      {"earlier/5.bundle", bundle(5)}, {"profiles/0123456789abcdef.visits", "visits"},
      {"bundle-part", "part"},         {"bundle-part.spare", "part"},
      {"decoys", "\1 and so on"},      {"decoys.spare", "\1 and so on"},
      {"spent", "2027-01-15 0\n"},     {"spent.spare", "2027-01-15 0\n"},
      {"addresses", "4026532864\n"}};
  for (const auto& [name, content] : stored) {
    write_file(path_ / name, content);
    write_file(path_ / (name + ".draft-backup"), content);
    write_file(path_ / (name + ".k3ZpQa"), content.substr(0, 3));
    write_file(path_ / (name + ".09fe1c"), "");
  }
  state_.wipe();
  EXPECT_TRUE(std::filesystem::is_empty(path_)) << testing::PrintToString(files_in(path_));
}

TEST_F(StateFolderTest, StaysWhereItWasOpenedWhenTheProgramChangesItsFolder) {
  const Path before = std::filesystem::current_path();
  current_path(path_);
  const StateFolder relative("relative");
  current_path(path_ / "relative");
  relative.save(StateFolder::Note::kSpent, "count");
  current_path(before);
  EXPECT_THAT(files_in(path_), testing::ElementsAre("relative/spent"));
}

TEST_F(StateFolderTest, ASpareHidesNoLaterCountWhenNoFileCanBeMade) {
  const auto note = StateFolder::Note::kSpent;
  for (const std::string name : {"spent", "spent.spare"}) {
    // Its draft's name would be too long.
    const Path target = path_ / (name + std::string(253 - name.size(), '-'));
    std::ofstream(target) << "2";
    create_symlink(target, path_ / name);
  }
  EXPECT_THROW(state_.save(note, "3"), Error);
  EXPECT_EQ(state_.read(note).front(), '3');
}

TEST_F(StateFolderTest, ANoteThatCannotBeReadIsDoneWithout) {
  create_directory(path_ / "decoys");
  EXPECT_EQ(state_.read(StateFolder::Note::kDecoys), "");
}

TEST_F(StateFolderTest, KeepsABundleThatMailHasMadeLongerThanTheLimit) {
  const std::string mailed = bundle(5) + std::string(config::kMaxBundleText, '>');
  admitting(mailed)();
  EXPECT_EQ(admitting(mailed)().serial, 5);
}

TEST_F(StateFolderTest, ARefusedBundlePinsNothing) {
  EXPECT_THROW(admitting(bundle(1, 2), kToday + 24h * 200)(), Error);
  EXPECT_EQ(admitting(bundle(5))().serial, 5);
}

TEST_F(StateFolderTest, ABundleThatTheClientCannotUseDoesNotOutdateTheLastGoodOne) {
  const Path own = path_ / "of the client";
  StateFolder(own).admit(bundle(5), kToday);
  const std::string unusable =
      config::sign_bundle({.serial = 6,
                           .issued = wall_now(),
                           .expires = wall_now() + 24h,
                           .persona = "a-later-browser",
                           .decoys = {{"a.example", {IpAddress{}}, 443, {1}}}},
                          crypto::Key{1});
  EXPECT_THAT([&] { RunningClient({.state = own, .bundle = unusable}); },
              ThrowsMessage<Error>(HasSubstr("a-later-browser")));
  EXPECT_EQ(StateFolder(own).admit(bundle(5), kToday).serial, 5);
}

TEST_F(StateFolderTest, ARefreshThatTheClientCannotUseIsLeftOut) {
  admitting(bundle(5))();
  state_.save_refreshed(bundle(6));
  const auto refusing = [](uint64_t from) {
    return [=](const config::Bundle& offered) {
      if (offered.serial >= from) {
        throw Error("no roots for {}", offered.serial);
      }
    };
  };
  EXPECT_EQ(state_.admit(bundle(5), kToday, refusing(6)).serial, 5);
  EXPECT_THAT([&] { state_.admit(bundle(5), kToday, refusing(5)); },
              ThrowsMessage<Error>(HasSubstr("no roots for 5")));
  EXPECT_EQ(admitting(bundle(5))().serial, 6);
}

TEST_F(StateFolderTest, ProfilesLastAsLongAsTheirListing) {
  const config::Bundle first = admitting(bundle(5))();
  state_.save_profile(first.decoys[0], as_bytes("visits"));
  ASSERT_EQ(state_.find_profiles(first.decoys).size(), 1);
  EXPECT_EQ(read_file(state_.find_profiles(first.decoys)[0]), "visits");
  EXPECT_THAT(state_.find_profiles(admitting(bundle(6, 1, {2}))().decoys), IsEmpty());
  EXPECT_THAT(state_.find_profiles(first.decoys), IsEmpty());
}

TEST_F(StateFolderTest, AProfileThatLeadsNowhereStopsNoStart) {
  config::Bundle first = admitting(bundle(5))();
  first.decoys = {first.decoys[0], first.decoys[0]};
  first.decoys[1].profile = {2};
  for (const auto& decoy : first.decoys) {
    state_.save_profile(decoy, as_bytes("visits"));
  }
  const std::vector<Path> profiles = state_.find_profiles(first.decoys);
  ASSERT_EQ(profiles.size(), 2);
  std::filesystem::remove(profiles[0]);
  std::filesystem::create_symlink("nowhere", profiles[0]);
  EXPECT_THAT(state_.find_profiles(first.decoys), testing::Contains(profiles[1]));
}

TEST_F(StateFolderTest, TheDaysBytesCountAcrossRunsAndEndAtMidnight) {
  const auto resumed = [&] { return Spending(state_.read(StateFolder::Note::kSpent), 1000); };
  Spending first = resumed();
  first.update("2027-01-05", 700);
  state_.save(StateFolder::Note::kSpent, first.store());
  Spending second = resumed();
  second.update("2027-01-05", 0);
  EXPECT_EQ(second.allowance(), 300);
  second.update("2027-01-05", 350);
  EXPECT_LE(second.allowance(), 350);
  second.update("2027-01-06", 350);
  EXPECT_EQ(second.allowance(), 1350);
}

TEST_F(StateFolderTest, ARefreshLastsAsLongAsAnyBundleBeforeIt) {
  const auto lasting = [&](uint64_t serial, int days) {
    config::Bundle made = config::open_bundle(bundle(serial));
    made.expires = kToday + 24h * days;
    return sign_bundle(made, crypto::Key{1});
  };
  admitting(lasting(5, 100))();
  state_.save_refreshed(lasting(6, 1));
  EXPECT_EQ(admitting(lasting(5, 100), kToday + 24h * 50)().serial, 6);

  for (const auto& [serial, days] : {std::pair{7, 300}, {8, 200}, {9, 2}}) {
    state_.save_refreshed(lasting(serial, days));
  }
  EXPECT_EQ(admitting(lasting(5, 100), kToday + 24h * 250)().serial, 9);
  EXPECT_THROW(admitting(lasting(5, 100), kToday + 24h * 301)(), Error);
  state_.save_refreshed(lasting(10, 400));
  EXPECT_TRUE(is_empty(path_ / "earlier"));
}

TEST_F(StateFolderTest, ADamagedRefreshIsLeftOut) {
  admitting(bundle(5))();
  write_file(path_ / "refreshed.bundle", bundle(6).substr(0, 100));
  EXPECT_EQ(admitting(bundle(5))().serial, 5);
}

TEST_F(StateFolderTest, ServesOneClientAtATime) {
  const Path other = path_ / "other";
  {
    const StateFolder first(other);
    EXPECT_THAT([&] { StateFolder second(other); }, ThrowsMessage<Error>(HasSubstr("--state")));
  }
  EXPECT_NO_THROW(StateFolder{other});
}

TEST_F(StateFolderTest, WaitsForAClientThatIsStopping) {
  std::optional<StateFolder> first(std::in_place, path_ / "other");
  const std::jthread stopping([&] {
    std::this_thread::sleep_for(100ms);
    first.reset();
  });
  EXPECT_NO_THROW(StateFolder{path_ / "other"});
}

TEST(Spending, TodaysCountOutlastsTwoWrongDates) {
  for (const char* second : {"2027-01-01", "2027-01-20"}) {
    Spending spending("2027-02-10 100\n", 100);
    for (const char* date : {"2027-01-10", second, "2027-02-10"}) {
      spending.update(date, 0);
    }
    EXPECT_EQ(spending.allowance(), 0);
    spending.update("2027-02-11", 0);
    EXPECT_EQ(spending.allowance(), 100);
  }
}

TEST(Spending, TodaysCountOutlastsARestartOnTheSecondWrongDate) {
  Spending spending("2027-02-10 100\n", 100);
  spending.update("2027-01-10", 0);
  spending.update("2027-01-20", 0);
  Spending restarted(spending.store(), 100);
  restarted.update("2027-01-20", 0);
  restarted.update("2027-02-10", 0);
  EXPECT_EQ(restarted.allowance(), 0);
}

TEST(Spending, UnderACapItIsStoredAtEachMegabyteAndAtTheCap) {
  Spending spending("2027-01-31 500000", 2'000'000);
  for (const auto& [spent, next] :
       {std::pair{0, 1'000'000}, {1'000'000, 1'500'000}, {1'500'000, 2'500'000}}) {
    spending.update("2027-01-31", spent);
    EXPECT_EQ(spending.next_to_store(), next);
  }
  spending.set_cap(std::nullopt);
  EXPECT_EQ(spending.next_to_store(), UINT64_MAX);
}

TEST(Spending, StoresNoEarlierDayWithoutACap) {
  Spending spending("2027-02-10 100\n", std::nullopt);
  spending.update("2027-02-11", 5);
  EXPECT_EQ(spending.store(), "2027-02-11 5\n");
}

TEST(Spending, ItsAllowanceStaysWhereTheCapWasReached) {
  Spending spending("2027-01-05 700", 1000);
  spending.update("2027-01-05", 900);
  EXPECT_EQ(spending.allowance(), 300);
}

TEST(Spending, AClockThatIsSetBackAndRightAgainBeginsNoDay) {
  std::string stored = "2027-01-05 700";
  for (const std::string date :
       {"1970-01-01", "2027-01-05", "2027-01-04", "2027-01-05", "2027-01-06"}) {
    Spending spending(stored, 1000);
    spending.update(date, 0);
    EXPECT_EQ(spending.allowance(), date == "2027-01-06" ? 1000 : 300) << date;
    stored = spending.store();
  }
}

TEST(Spending, DaysPassAfterAClockWasFarAhead) {
  Spending spending("2099-01-01 700", 1000);
  spending.update("2027-01-05", 0);
  spending.update("2027-01-06", 0);
  EXPECT_EQ(spending.allowance(), 1000);
}

}  // namespace
}  // namespace refract::io
