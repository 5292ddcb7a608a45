// Each script is played to a real Linux socket, and what that socket was given is then given to our
// stack. Every header field of every answer must agree, and so must its time.

#include <gtest/gtest.h>

#include <filesystem>

#include "tcp/scripts.hpp"

namespace refract::tcp::test {
namespace {

std::vector<std::string> script_names() {
  std::vector<std::string> names;
  for (const auto& [name, scenario] : scripts()) {
    names.push_back(name);
  }
  return names;
}

class Linux : public testing::TestWithParam<std::string> {
 protected:
  // Returns whether the window was that of Linux 6.18.
  [[nodiscard]] bool expect_same_answers(const Transcript& transcript) const {
    EXPECT_GT(transcript.events.size(), 10U);
    const Comparison result = compare(transcript, oracle_habits(scenario), 2000);
    EXPECT_GT(result.expected, 0U);
    EXPECT_TRUE(result.difference.empty()) << result.difference;
    EXPECT_LT(result.worst_lag / 1.0ms, 2) << result.most_lagged;
    EXPECT_LT(result.worst_stamp / 1.0ms, 2);
    return result.rescales_window;
  }

  Scenario scenario = scripts().at(GetParam());
  std::string path = REFRACT_SOURCE_DIR "/tests/tcp/transcripts/" + GetParam() + ".gz";
  // For a script that Linux 7.3 answers otherwise than 6.18.
  std::string newer_path = REFRACT_SOURCE_DIR "/tests/tcp/transcripts/7.3/" + GetParam() + ".gz";
};

// A recording makes the result the same on every kernel and under any load.
TEST_P(Linux, Recorded) {
  const bool has_newer = std::filesystem::exists(newer_path);
  if (has_newer) {
    EXPECT_FALSE(expect_same_answers(Transcript::load(newer_path)));
  }
  if (!has_newer || std::filesystem::exists(path)) {
    EXPECT_TRUE(expect_same_answers(Transcript::load(path)));
  }
}

// Needs root and a quiet machine. Even then a few runs differ, because an event fell within
// microseconds of a threshold. With TCP_RECORD set, a run that agrees replaces the recording.
// TCP_SAVE names a folder for it, and compares nothing.
TEST_P(Linux, DISABLED_Live) {
  const Transcript transcript = record(scenario);
  if (const char* folder = std::getenv("TCP_SAVE")) {
    transcript.save(folder + ("/" + GetParam()) + ".gz");
    return;
  }
  const bool older = expect_same_answers(transcript);
  if (std::getenv("TCP_RECORD") != nullptr && !HasFailure()) {
    transcript.save(older ? path : newer_path);
  }
}

// From record_on_kernel.sh, on Debian's kernels. A few scripts are kept.
TEST(OlderLinux, Recorded) {
  for (const auto& [series, kernel] :
       {std::pair{"6.1", Kernel::kLinux6_1}, {"6.12", Kernel::kLinux6_12}}) {
    const std::filesystem::path all = REFRACT_SOURCE_DIR "/tests/tcp/transcripts";
    for (const std::filesystem::path& path : std::filesystem::directory_iterator(all / series)) {
      Habits habits = oracle_habits(scripts().at(path.stem()));
      habits.kernel = kernel;
      habits.header_room = 320;
      const Comparison result = compare(Transcript::load(path), habits, 200);
      EXPECT_GT(result.expected, 0U) << path;
      EXPECT_EQ(result.difference, "") << path;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, Linux, testing::ValuesIn(script_names()),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace refract::tcp::test
