#pragma once

// Whether what a site serves today is the site. An overloaded server and a maintenance notice
// would make a profile that no ordinary visitor has once they are over.

#include <map>
#include <optional>

#include "cover/learn/learner.hpp"
#include "io/survey/crawler.hpp"

namespace refract::ctl {

// The sizes of a few pages, by URL.
using Sample = std::map<std::string, size_t>;

// What has become of a sample's pages.
struct Drift {
  // Fetches those that robots.txt leaves open.
  Drift(io::Crawler& crawler, const Sample& sample);

  // Enough to make a profile outdated.
  [[nodiscard]] bool is_notable() const { return 3 * (changed + closed) >= open + closed; }
  // So much that the site shows something else altogether.
  [[nodiscard]] bool is_sweeping() const { return changed > 0 && 3 * changed >= 2 * open; }

  size_t open = 0;
  size_t closed = 0;
  // Of the open ones.
  size_t changed = 0;
};

// Why a crawl looks like a passing state. Only time tells that from a site that was rebuilt so.
std::optional<std::string> doubt_about(const io::Crawler::Crawl& crawl,
                                       const std::optional<Drift>& drift);

// Why visits met a passing state: errors for what the site serves at other times.
std::optional<std::string> doubt_about(const cover::Learner::Result& visits,
                                       std::span<const io::Crawler::Page> pages);

}  // namespace refract::ctl
