#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>

namespace refract::census {

// Counts how often people fetched each of a site's files, from its server's access log. It reads
// the common and combined formats of nginx and Apache, Caddy's JSON, and HAProxy's `httplog`. It
// keeps nothing of a line but its target.
class AccessLog {
 public:
  // Beyond these, the rarest are forgotten.
  static constexpr size_t kMostTargets = 1'000'000;
  static constexpr size_t kLongestLine = 64 << 10;
  static constexpr size_t kLongestTarget = 1024;

  struct Lines {
    uint64_t counted = 0;
    // Other sites, methods and statuses, robots, and targets that are not plain text.
    uint64_t left_out = 0;
    uint64_t unreadable = 0;
  };

  // `host` is in lower case. A line that names no site is taken to be of this one.
  explicit AccessLog(std::string host) : host_(std::move(host)) {}

  // The next bytes of a file, cut anywhere.
  void add(std::string_view bytes);
  void end_file();

  [[nodiscard]] std::map<std::string, uint64_t> counts() const {
    return {counts_.begin(), counts_.end()};
  }
  [[nodiscard]] const Lines& lines() const { return lines_; }

 private:
  void end_line();

  std::string host_;
  std::string line_;
  absl::flat_hash_map<std::string, uint64_t> counts_;
  Lines lines_;
};

}  // namespace refract::census
