#pragma once

#include <exception>
#include <source_location>
#include <string>

namespace refract {

void print_broken_invariant(const std::string& line);

// Tests and the simulator stop at a broken invariant. A daemon calls this first, and then only logs
// the first: to crash would cost every user their streams.
void survive_broken_invariants(void (*log)(const std::string&) = print_broken_invariant);

[[gnu::cold]] void report_broken_invariant(const char* what, std::source_location where);

inline void invariant(bool holds, const char* what,
                      std::source_location where = std::source_location::current()) {
  if (!holds) {
    report_broken_invariant(what, where);
  }
}

// Runs the work of one flow, tunnel or connection, and returns false if it threw. The caller then
// ends that one, and the others go on. No input should cause this, so it is a broken invariant.
template <typename Work>
[[nodiscard]] bool completes(Work&& work,
                             std::source_location where = std::source_location::current()) {
  try {
    work();
    return true;
  } catch (const std::exception& error) {
    report_broken_invariant(error.what(), where);
    return false;
  }
}

}  // namespace refract
