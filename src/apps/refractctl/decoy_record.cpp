// refractctl decoy record, and decoy add-batch

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/file.h>

#include <atomic>
#include <thread>

#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/pools.hpp"
#include "apps/refractctl/site_records.hpp"
#include "config/section.hpp"
#include "io/survey/browsing.hpp"

namespace refract::ctl {
namespace {

// Faster, a pool would run out of slots.
constexpr Duration kShortestRound = 10min;

struct RecordOptions {
  std::vector<std::string> hosts;
  size_t visits = 128;
  double pause = 5;
  size_t at_once = 4;
  unsigned rounds = 0;
};

struct Recorded {
  cover::Profile visits;
  // As it was when they began.
  SiteRecord record;
};

void report(std::string_view verdict, const std::string& host, const std::string& detail) {
  // A site chose some of these words.
  fmt::print("{:10} {}: {}\n", verdict, host, absl::CHexEscape(detail));
  std::fflush(stdout);
}

SiteRecord record_of(const io::FleetFiles& files, const std::string& host) {
  const auto text = read_record(files, read_unchecked_state(files), host);
  if (!text) {
    throw Error(
        "{} was not listed by a survey, so a crawler's visits may not be like its profile's; "
        "use `refractctl decoy add-batch`",
        host);
  }
  return nlohmann::json::parse(*text).get<SiteRecord>();
}

void require_same_record(const io::FleetFiles& files, const std::string& host,
                         const SiteRecord& before) {
  const SiteRecord record = record_of(files, host);
  if (record.consent != before.consent) {
    throw Error("its consent has changed");
  }
  if (record.learned != before.learned) {
    throw Error("a survey has learned it again");
  }
}

std::optional<Recorded> visit_site(const Examiner& examiner, const std::string& host,
                                   const RecordOptions& options) try {
  const config::Decoy& table = listed_decoy(examiner.fleet, host);
  SiteRecord record = record_of(examiner.files, host);
  record.visits = options.visits;
  record.pause = std::max(record.pause, options.pause);
  cover::Profile visits = record_batch(examiner, table, record, [&] {
    // An opt-out ends the visits at once.
    const Examiner latest(examiner.files);
    latest.require_consent(host);
    latest.require_consent(record.embedder);
    listed_decoy(latest.fleet, host);
    require_same_record(latest.files, host, record);
  });
  return Recorded{std::move(visits), std::move(record)};
} catch (const std::exception& error) {
  report("failed", host, error.what());
  return std::nullopt;
}

std::vector<std::optional<Recorded>> visit_sites(const Examiner& examiner,
                                                 const RecordOptions& options) {
  std::vector<std::optional<Recorded>> batches(options.hosts.size());
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> workers(std::min(options.at_once, batches.size()));
  std::ranges::generate(workers, [&] {
    return std::jthread([&] {
      for (size_t i = next++; i < batches.size(); i = next++) {
        batches[i] = visit_site(examiner, options.hosts[i], options);
      }
    });
  });
  workers.clear();
  return batches;
}

void record_round(const io::FleetFiles& files, const RecordOptions& options) {
  // No site is visited for a batch that could only wait.
  std::ignore = roll_pools(files, [](Change&) {});
  const auto batches = visit_sites(Examiner(files), options);
  size_t added = 0;
  const bool delivered = roll_pools(files, [&](Change& change) {
    for (const std::optional<Recorded>& batch : batches) {
      if (!batch) {
        continue;
      }
      try {
        Examiner(files).require_consent(batch->record.embedder);
        require_same_record(files, batch->visits.host, batch->record);
        add_batch(files, change, batch->visits);
        report("recorded", batch->visits.host,
               fmt::format("{} visits", batch->visits.recordings.size()));
        ++added;
      } catch (const Error& error) {
        report("failed", batch->visits.host, error.what());
      }
    }
  });
  if (added < batches.size()) {
    throw Error("{} of {} sites got no new batch", batches.size() - added, batches.size());
  }
  require_delivered(delivered);
}

// A second recorder would double the load on the sites.
io::Descriptor lock_recorder(const io::FleetFiles& files) {
  const io::Path path = files.resolve(".recorder");
  io::Descriptor lock(io::checked(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0644),
                                  "open " + path.string()));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw Error("another `refractctl decoy record` is running in this folder");
  }
  return lock;
}

void record(const io::FleetFiles& files, RecordOptions options) {
  const std::set<std::string> hosts(options.hosts.begin(), options.hosts.end());
  options.hosts.assign(hosts.begin(), hosts.end());
  const Examiner examiner(files);
  for (const std::string& host : hosts) {
    record_of(files, listed_decoy(examiner.fleet, host).name);
  }
  io::Browsing::check_host(examiner.persona);
  const io::Descriptor lock = lock_recorder(files);
  for (unsigned round = 1; round != options.rounds; ++round) {
    const auto next = std::chrono::steady_clock::now() + kShortestRound;
    try {
      record_round(files, options);
    } catch (const std::exception& error) {
      fmt::print(stderr, "warning: {}\n", error.what());
    }
    std::this_thread::sleep_until(next);
  }
  record_round(files, options);
}

cover::Profile read_batch(const io::Path& path) {
  cover::Profile batch = io::parse_file(
      path, [](const std::string& stored) { return cover::Profile::parse(as_bytes(stored)); });
  if (const auto lack = batch.lack(path.string())) {
    throw Error("nothing was changed: {}", *lack);
  }
  return batch;
}

void add_by_hand(const io::FleetFiles& files, const std::vector<std::string>& paths) {
  require_delivered(roll_pools(files, [&](Change& change) {
    for (const std::string& path : paths) {
      add_batch(files, change, read_batch(path));
    }
  }));
}

}  // namespace

void add_decoy_record(CLI::App& app) {
  CLI::App* decoy = app.get_subcommand("decoy");
  const auto options = std::make_shared<RecordOptions>();
  CLI::App* command = decoy->add_subcommand(
      "record", "Keep visiting surveyed sites, so that users have fresh visits to play");
  command->option_defaults()->always_capture_default();
  command->add_option("HOST", options->hosts)
      ->default_str("")
      ->required()
      ->transform(config::host_name);
  command->add_option("--visits", options->visits, "To each site in a round of 10 minutes or more")
      ->check(CLI::Range(20, 1000));
  command->add_option("--pause", options->pause, "Seconds between two visits to a site")
      ->check(CLI::Range(0.5, 600.0));
  command->add_option("--at-once", options->at_once, "How many sites")->check(CLI::Range(1, 256));
  command->add_option("--rounds", options->rounds, "Stop after so many; 0 for never");
  command->callback([=] { record(fleet_files_by_path(*command), *options); });

  CLI::App* add = decoy->add_subcommand(
      "add-batch", "Add newer profiles of listed sites to their pools, with no new bundle");
  const auto paths = std::make_shared<std::vector<std::string>>();
  add->add_option("PROFILE", *paths, "From `refractctl profile learn` and `probe`")->required();
  add->callback([=] { add_by_hand(fleet_files(*add), *paths); });
}

}  // namespace refract::ctl
