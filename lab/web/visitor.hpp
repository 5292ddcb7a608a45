#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace refract::web {

struct VisitorOptions {
  std::string ca_file;
  uint64_t seed = 1;
  std::vector<std::string> decoys = {"news", "files", "app", "photos", "feed"};
  bool get_only = false;
  double rate = 1;  // Visits a second, as a Poisson process.
  size_t visits = SIZE_MAX;
  double seconds = 6 * 3600;  // No visit starts later than this.
  // In place of that process: a file or pipe of lines "CALENDAR_NANOSECONDS DECOY", in order.
  std::string starts;
};

// Makes ordinary visits, each on a connection and a thread of its own, and reports each.
void run_visitor(const VisitorOptions& options);

// Prints the same visits as JSON lines, for a real browser to make.
void print_visits(const VisitorOptions& options);

}  // namespace refract::web
