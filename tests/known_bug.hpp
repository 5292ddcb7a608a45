#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>
#include <string_view>

namespace refract {

// A strict expected failure. `checks` assert the right behaviour, and `failing` of them must fail
// while the bug is open. Set-up that must work belongs before them.
template <class Checks>
void expect_known_bug(int number, Checks checks, size_t failing = 1) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    checks();
  }
  std::set<int> lines;
  std::string first;
  for (int index = 0; index < results.size(); ++index) {
    if (const testing::TestPartResult& result = results.GetTestPartResult(index); result.failed()) {
      first = lines.empty() ? result.summary() : first;
      lines.insert(result.line_number());
    }
  }
  ASSERT_FALSE(lines.empty()) << "bug " << number
                              << " no longer shows: unmark its test, and unlist the issue";
  ASSERT_GE(lines.size(), failing)
      << "a check of bug " << number << " holds: move it out, or nobody will see it break";
  GTEST_SKIP() << "expected failure, bug " << number << ": " << first;
}

constexpr size_t count_expectations(std::string_view code) {
  const size_t at = code.find("EXPECT_");
  return at == std::string_view::npos ? 0 : 1 + count_expectations(code.substr(at + 1));
}

}  // namespace refract

// KNOWN_BUG(21, { EXPECT_EQ(skipped, 0); });
#define KNOWN_BUG(number, ...) ::refract::expect_known_bug(number, [&] __VA_ARGS__)
// For several expectations, each of which must fail.
#define KNOWN_BUG_IN_EACH(number, ...) \
  ::refract::expect_known_bug(number, [&] __VA_ARGS__, ::refract::count_expectations(#__VA_ARGS__))
