#include "apps/refractctl/site_content.hpp"

#include <fmt/format.h>

#include <set>

namespace refract::ctl {

Drift::Drift(io::Crawler& crawler, const Sample& sample) {
  for (const auto& [url, size] : sample) {
    if (!crawler.is_open(url)) {
      ++closed;
      continue;
    }
    ++open;
    const io::Crawler::Answer answer = crawler.get(url);
    // Pages that are made on demand are never quite the same.
    const auto [least, most] = std::minmax({answer.body.size(), size});
    changed += answer.status != 200 || most - least > most / 5 ? 1 : 0;
  }
}

std::optional<std::string> doubt_about(const io::Crawler::Crawl& crawl,
                                       const std::optional<Drift>& drift) {
  // A notice may link to an imprint, and is often the answer to every path.
  constexpr size_t kMostOfANotice = 3;
  if (2 * crawl.errors > crawl.pages.size()) {
    return fmt::format("{} of {} pages answered with an error", crawl.errors,
                       crawl.errors + crawl.pages.size());
  }
  std::set<size_t> sizes;
  for (const io::Crawler::Page& page : crawl.pages) {
    sizes.insert(page.size);
  }
  if (drift && drift->is_sweeping() && sizes.size() <= kMostOfANotice) {
    return fmt::format("its pages have given way to {}, as to a maintenance notice", sizes.size());
  }
  if (!drift && crawl.answers_all_alike && crawl.pages.front().objects.empty()) {
    return "it gives one bare page for every path, as a maintenance notice does";
  }
  return std::nullopt;
}

std::optional<std::string> doubt_about(const cover::Learner::Result& visits,
                                       std::span<const io::Crawler::Page> pages) {
  size_t errors = 0;
  for (const auto& [target, answers] : visits.answers) {
    const auto is_it = [&, &path = target](const io::Crawler::Page& page) {
      return io::target_of(page.url) == path;
    };
    // A link that is always broken is so for every visitor.
    const bool works = answers.others > 0 || std::ranges::any_of(pages, is_it);
    errors += answers.rate_limits + (works ? answers.server_errors : 0);
  }
  if (100 * errors > cover::kNegligiblePercent * visits.visits) {
    return fmt::format("{} answers in {} visits were rate limits or passing errors", errors,
                       visits.visits);
  }
  return std::nullopt;
}

}  // namespace refract::ctl
