#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace refract {

// A strict expected failure. `checks` assert the right behaviour, and one of them must fail while
// the bug is open. Set-up that must work belongs before them.
template <class Checks>
void expect_known_bug(int number, Checks checks) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    checks();
  }
  for (int index = 0; index < results.size(); ++index) {
    if (const testing::TestPartResult& result = results.GetTestPartResult(index); result.failed()) {
      GTEST_SKIP() << "expected failure, bug " << number << ": " << result.summary();
    }
  }
  ADD_FAILURE() << "bug " << number << " no longer shows: unmark its test, and unlist the issue";
}

}  // namespace refract

// KNOWN_BUG(21, { EXPECT_EQ(skipped, 0); });
#define KNOWN_BUG(number, ...) ::refract::expect_known_bug(number, [&] __VA_ARGS__)
