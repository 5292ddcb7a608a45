#include "wire/invariant.hpp"

#include <fmt/format.h>

#include <atomic>
#include <cstdlib>

namespace refract {
namespace {

std::atomic<bool> survives = false;
std::atomic<void (*)(const std::string&)> logs = print_broken_invariant;
std::atomic_flag has_reported;

}  // namespace

void print_broken_invariant(const std::string& line) { fmt::print(stderr, "{}\n", line); }

void survive_broken_invariants(void (*log)(const std::string&)) {
  logs = log;
  survives = true;
}

void report_broken_invariant(const char* what, std::source_location where) {
  if (!has_reported.test_and_set()) {
    logs.load()(fmt::format("{}:{}: broken invariant: {}", where.file_name(), where.line(), what));
  }
  if (!survives) {
    std::abort();
  }
}

}  // namespace refract
