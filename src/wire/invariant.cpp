#include "wire/invariant.hpp"

#include <fmt/format.h>

#include <atomic>
#include <cstdlib>

namespace refract {
namespace {

std::atomic<bool> survives = false;
std::atomic_flag has_reported;

}  // namespace

void survive_broken_invariants() { survives = true; }

void report_broken_invariant(const char* what, std::source_location where) {
  if (!has_reported.test_and_set()) {
    fmt::print(stderr, "{}:{}: broken invariant: {}\n", where.file_name(), where.line(), what);
  }
  if (!survives) {
    std::abort();
  }
}

}  // namespace refract
