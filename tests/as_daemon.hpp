#pragma once

#include <gtest/gtest.h>

#include "wire/invariant.hpp"

namespace refract {

// Runs `checks` in a child process that survives broken invariants, as the programs do. They must
// break one by an exception that says "planted".
template <class Checks>
void as_daemon(Checks checks) {
  const auto run = [&] {
    survive_broken_invariants();
    checks();
    std::_Exit(testing::Test::HasFailure() ? 1 : 0);
  };
  EXPECT_EXIT(run(), testing::ExitedWithCode(0), "broken invariant: planted");
}

}  // namespace refract
