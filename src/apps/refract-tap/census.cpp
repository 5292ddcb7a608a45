// refract-tap --census

#include "apps/refract-tap/census.hpp"

#include <linux/capability.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "config/section.hpp"
#include "io/station/privileges.hpp"
#include "io/system/clock.hpp"
#include "io/tap/census_feed.hpp"

namespace refract {
namespace {

std::vector<Prefix> prefixes_of(const std::vector<std::string>& words) {
  std::vector<Prefix> prefixes;
  for (const std::string& word : words) {
    const std::optional<Prefix> prefix = Prefix::parse(config::tidy(word));
    if (!prefix) {
      throw Error("\"{}\" is not a prefix such as 192.0.2.0/24", word);
    }
    prefixes.push_back(*prefix);
  }
  return prefixes;
}

// Or until SIGINT or SIGTERM.
void count_for(std::chrono::seconds length, io::CensusFeed& feed) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  spdlog::info("counting for {} s, or until Ctrl-C", length.count());
  const Instant end = io::now() + length;
  const timespec nap{.tv_nsec = Duration(20ms).count()};
  bool kept_up = true;
  for (bool goes_on = true; goes_on;) {
    goes_on = sigtimedwait(&signals, nullptr, &nap) < 0 && io::now() < end;
    kept_up &= feed.read();
    if (feed.is_cut_off()) {
      spdlog::warn("the tap was detached, or another census has begun, so this one ends here");
      break;
    }
  }
  if (!kept_up) {
    spdlog::warn(
        "frames came too fast to count them all, so some connections are missing or "
        "will seem one-way");
  }
}

void print_tally(const CensusOptions& options, const io::Path& pin_folder) {
  census::Tallier tallier;
  {
    io::CensusFeed feed(tallier, pin_folder);
    io::drop_privileges({CAP_BPF});
    count_for(std::chrono::seconds(options.seconds), feed);
  }
  const census::Tally tally = tallier.tally();
  fmt::print("{}\n", tally.to_text());
  spdlog::info("{} address(es) of decoys had the {} connections that a report needs",
               tally.servers.size(), census::Tallier::kLeastReported);
}

}  // namespace

CLI::Option* add_census_options(CLI::App& app, CensusOptions& options) {
  CLI::Option* census =
      app.add_option("--census", options.seconds,
                     "Count the servers beyond the running tap for so long, and print that for "
                     "`refractctl decoy candidates`")
          ->type_name("SECONDS")
          ->check(CLI::Range(1, 7 * 86'400));
  CLI::Option* clients =
      app.add_option("--clients", options.clients, "Count only connections from these prefixes")
          ->type_name("PREFIX")
          ->delimiter(',')
          ->needs(census);
  app.add_option("--mirror", options.mirrors, "Count on these mirror ports, with no tap in line")
      ->type_name("INTERFACE")
      ->delimiter(',')
      ->needs(census, clients);
  app.add_flag("--records", options.records,
               "Count the sizes of the listed decoys' TLS records instead, for `refractctl decoy "
               "count`")
      ->needs(census)
      ->excludes(clients);
  return census;
}

void print_census(const CensusOptions& options, const io::Path& pin_folder) {
  if (options.records) {
    print_tally(options, pin_folder);
    return;
  }
  census::Counter counter(prefixes_of(options.clients), std::chrono::system_clock::now());
  {
    io::CensusFeed feed = options.mirrors.empty() ? io::CensusFeed(counter, pin_folder)
                                                  : io::CensusFeed(counter, options.mirrors);
    io::drop_privileges({CAP_BPF});
    count_for(std::chrono::seconds(options.seconds), feed);
  }
  const census::Census census = counter.census(std::chrono::system_clock::now());
  fmt::print("{}\n", census.to_text());
  spdlog::info("saw {} server(s), of which {} were busy enough to report", counter.size(),
               census.servers.size());
}

}  // namespace refract
