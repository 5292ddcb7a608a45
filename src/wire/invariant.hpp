#pragma once

#include <source_location>

namespace refract {

// Tests and the simulator stop at a broken invariant. A daemon calls this first, and then only logs
// the first: to crash would cost every user their streams.
void survive_broken_invariants();

[[gnu::cold]] void report_broken_invariant(const char* what, std::source_location where);

inline void invariant(bool holds, const char* what,
                      std::source_location where = std::source_location::current()) {
  if (!holds) {
    report_broken_invariant(what, where);
  }
}

}  // namespace refract
