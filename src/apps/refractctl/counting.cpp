#include "apps/refractctl/counting.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <zlib.h>

#include "census/access_log.hpp"
#include "census/tally.hpp"
#include "cover/learn/redaction.hpp"
#include "cover/learn/tallied.hpp"
#include "io/survey/crawler.hpp"
#include "io/survey/measuring.hpp"
#include "io/system/files.hpp"

namespace refract::ctl {
namespace {

using Counts = std::map<std::string, uint64_t>;

// A crawl reads no more to find the files that a tally may be of.
constexpr size_t kMostPages = 1000;

// Gzipped or not.
void read_log(const std::string& path, census::AccessLog& log) {
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> file(gzopen(path.c_str(), "rb"), gzclose);
  if (!file) {
    throw Error("cannot read {}: {}", path, std::generic_category().message(errno));
  }
  const census::AccessLog::Lines before = log.lines();
  std::string block(1 << 20, '\0');
  for (int size = 0; (size = gzread(file.get(), block.data(), block.size())) > 0;) {
    log.add(std::string_view(block).substr(0, size));
  }
  log.end_file();
  int code = Z_OK;
  if (const char* cause = gzerror(file.get(), &code); code != Z_OK) {
    throw Error("cannot read {}", cause);
  }
  const auto [counted, left_out, unreadable] = log.lines();
  if (unreadable - before.unreadable > counted + left_out - before.counted - before.left_out) {
    throw Error(
        "{} is no access log in the common or combined format, Caddy's JSON or HAProxy's httplog",
        path);
  }
}

Counts read_logs(const std::vector<std::string>& paths, const std::string& host) {
  census::AccessLog log(host);
  for (const std::string& path : paths) {
    read_log(path, log);
  }
  const auto [counted, left_out, unreadable] = log.lines();
  if (!paths.empty()) {
    fmt::print("The logs have {} fetches that count, {} other requests and {} unreadable lines.\n",
               counted, left_out, unreadable);
    if (counted == 0) {
      throw Error("no line of the logs is a visitor's GET from {} with status 200", host);
    }
  }
  return log.counts();
}

std::map<uint16_t, uint64_t> read_tallies(const std::vector<std::string>& paths,
                                          std::span<const IpAddress> addresses) {
  std::map<uint16_t, uint64_t> records;
  for (const std::string& path : paths) {
    for (const auto& [address, server] : io::parse_file(path, census::Tally::parse).servers) {
      for (const auto& [size, count] : server.records) {
        if (std::ranges::count(addresses, address) > 0) {
          records[size] += count;
        }
      }
    }
  }
  if (!paths.empty() && records.empty()) {
    throw Error("the tallies have none of the site's addresses; a tap reports only busy ones");
  }
  return records;
}

cover::Targets named_in(const std::string& path) {
  cover::Targets named;
  const std::string text = path.empty() ? "" : io::read_text(path);
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipWhitespace())) {
    const std::string target(absl::StripAsciiWhitespace(line));
    if (!target.starts_with('/') || !std::ranges::all_of(target, absl::ascii_isgraph)) {
      throw Error("{}: \"{}\" is not a path such as /a/b.png", path, absl::CHexEscape(target));
    }
    named.insert(target);
  }
  return named;
}

std::vector<std::string> most_counted(const Counts& counts) {
  std::vector<std::string> targets;
  std::ranges::transform(counts, std::back_inserter(targets), &Counts::value_type::first);
  std::ranges::stable_sort(targets, std::greater(),
                           [&](const std::string& target) { return counts.at(target); });
  targets.resize(std::min(targets.size(), cover::Stock::kMostObjects));
  return targets;
}

// The profile goes to the censor, and a log is full of secret links. So no target is fetched or
// kept unless it is `known` to be public, or a logged-out visitor finds it.
void keep_public(Counts& counts, const cover::Targets& known, io::Crawler& crawler) {
  const std::string origin = crawler.front_page().substr(0, crawler.front_page().size() - 1);
  std::erase_if(counts, [&](const auto& each) {
    const std::string& target = each.first;
    // A query may be an order to the site.
    return !known.contains(target) &&
           (absl::StrContains(target, '?') || cover::masked(target) != target ||
            !crawler.is_open(origin + target));
  });
  Counts kept;
  cover::Targets unknown;
  for (const std::string& target : most_counted(counts)) {
    kept[target] = counts[target];
    if (!known.contains(target)) {
      unknown.insert(target);
    }
  }
  const size_t most_files = kMostPages + unknown.size();
  unknown = crawler.unnamed(std::move(unknown), most_files);
  std::erase_if(kept, [&](const auto& each) { return unknown.contains(each.first); });
  counts = std::move(kept);
  if (!unknown.empty()) {
    fmt::print("Left out: {} path(s) that a logged-out visitor does not find; see --public.\n",
               unknown.size());
  }
}

void print_shelf(const cover::ShelfReport& shelf) {
  const std::string verdict =
      shelf.turns == 0 ? "as recorded, since no recorded turn could begin with another"
                       : fmt::format("{}; the model writes {} of {} recorded turns exactly",
                                     shelf.is_drawn ? "drawn by their counts" : "as recorded",
                                     shelf.reproduced, shelf.turns);
  fmt::print("{:5} of {}: {}\n", shelf.objects, absl::CHexEscape(shelf.type), verdict);
}

}  // namespace

bool has_counts(std::string_view stored_profile) try {
  return !cover::Profile::parse(as_bytes(stored_profile)).stock.shelves.empty();
} catch (const Error&) {
  return false;
}

void count_site(cover::Profile& profile, const io::Site& site, std::span<const IpAddress> addresses,
                const std::string& roots, const Counting& options) {
  Counts counts = read_logs(options.logs, profile.host);
  const auto records = read_tallies(options.tallies, addresses);
  cover::Targets known = named_in(options.public_paths);
  for (const auto& [target, count] : cover::recorded_targets(profile)) {
    known.insert(target);
    counts[target] += count;
  }
  const auto pause = std::chrono::duration_cast<Duration>(options.pause * 1s);
  io::Crawler crawler(site, roots, pause);
  // A tally names no file.
  if (options.logs.empty()) {
    for (const io::Crawler::Page& page : crawler.find_pages(kMostPages).pages) {
      known.insert(io::target_of(page.url));
      std::ranges::transform(page.objects, std::inserter(known, known.end()), io::target_of);
    }
  }
  for (const std::string& target : known) {
    if (cover::masked(target) == target) {
      counts.try_emplace(target);
    }
  }
  keep_public(counts, known, crawler);

  const std::vector<std::string> targets = most_counted(counts);
  fmt::print("Fetching {} files, once each.\n", targets.size());
  std::fflush(stdout);
  cover::Inventory inventory = io::measure(site, profile, targets, pause);
  for (cover::Item& item : inventory) {
    item.count = std::min<uint64_t>(counts[item.target], UINT32_MAX);
  }
  std::ranges::for_each(cover::stock_up(profile, inventory), print_shelf);
  if (profile.stock.turns.empty()) {
    throw Error("no visit to {} would gain from counts, so nothing was changed", profile.host);
  }
  if (!records.empty()) {
    fmt::print("The tallies show about {} fetches of these files.\n",
               cover::add_tallied(profile, records));
  }
}

}  // namespace refract::ctl
