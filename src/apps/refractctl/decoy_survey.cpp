// refractctl decoy survey

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <atomic>
#include <ranges>
#include <set>
#include <thread>

#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/counting.hpp"
#include "apps/refractctl/decoys.hpp"
#include "apps/refractctl/delivery.hpp"
#include "apps/refractctl/in_force.hpp"
#include "apps/refractctl/publish.hpp"
#include "apps/refractctl/site_lists.hpp"
#include "apps/refractctl/site_records.hpp"
#include "config/section.hpp"
#include "config/site_name.hpp"
#include "cover/profile.hpp"
#include "io/survey/browsing.hpp"
#include "io/survey/extension.hpp"
#include "io/survey/verdict.hpp"
#include "io/system/clock.hpp"

namespace refract::ctl {
namespace {

// A site that cannot be judged for so long is gone, or its profile goes stale unseen.
constexpr std::chrono::days kLongestFailure{7};

int64_t today() { return io::wall_now().time_since_epoch() / 1s; }

struct SurveyCommandOptions : SurveyOptions {
  std::vector<std::string> hosts;
  std::string file;
  size_t at_once = 16;
  // The long names of those that the command line has.
  std::set<std::string> given;
};

struct Job {
  std::string host;
  // Its table and its record when the survey began.
  std::optional<config::Decoy> table;
  std::optional<std::string> record;
  // It is listed or once was, so users may have no other way in.
  bool in_use = false;
  // It was listed by hand, and is only checked.
  bool is_by_hand = false;
  // Nothing if it cannot be a decoy.
  std::optional<Surveyed> found;
  // It failed with io::Unfit, or for too long; with io::Unwanted; with Unlearned.
  bool unfit = false;
  bool unwanted = false;
  bool unlearned = false;
  // It is unfit by this machine's measurements alone.
  bool is_measured = false;
  // What the other sites show. Most of them failed too; or enough passed where this one failed.
  bool most_failed = false;
  bool stands_out = false;
  Embedding embedding;

  [[nodiscard]] bool listed() const { return table && !table->opted_out && !table->unlisted; }
  [[nodiscard]] bool moved() const {
    return table && found &&
           (table->addresses != found->addresses || table->port != found->record.port);
  }
  [[nodiscard]] std::vector<std::string> addresses() const { return texts_of(found->addresses); }
  [[nodiscard]] bool passed() const { return found && !found->put_off; }
  [[nodiscard]] bool learned() const { return found && !found->profile.empty(); }
  [[nodiscard]] bool failed() const { return listed() && !passed() && !unwanted; }
  [[nodiscard]] bool to_unlist() const { return listed() && unfit; }
  [[nodiscard]] bool is_spared() const { return to_unlist() && most_failed && !unwanted; }
  [[nodiscard]] bool unjudged() const { return in_use && !passed() && !unfit; }
  [[nodiscard]] bool is_overdue() const {
    const int64_t failing = parse_record(record).value_or(SiteRecord()).failing;
    return failing != 0 && 1s * (today() - failing) > kLongestFailure;
  }
};

Job job_for(const io::FleetFiles& files, const config::Fleet& fleet, const State& state,
            const std::string& host) {
  const config::Decoy* table = fleet.find_decoy(host);
  return {host, table != nullptr ? std::optional(*table) : std::nullopt,
          read_record(files, state, host)};
}

// A survey takes minutes, in which somebody may have given the site other orders.
bool is_overtaken(const Job& job, const Job& now) {
  const auto orders = [](const Job& of) {
    const config::Decoy table = of.table.value_or(config::Decoy());
    return std::tuple(of.record, of.listed(), table.opted_out, table.addresses, table.port,
                      table.profile);
  };
  return orders(job) != orders(now);
}

// People paste addresses from a browser.
std::string host_in(std::string_view word) {
  std::string host = config::tidy(word);
  host.erase(0, host.starts_with("https://") ? 8 : 0);
  host.erase(host.find_last_not_of("./") + 1);
  if (!config::is_site_name(host)) {
    throw Error("\"{}\" is not a site's host name, such as news.example",
                absl::CHexEscape(std::string(word)));
  }
  return host;
}

// Lists of popular sites come with headings and ranks.
void read_names(const io::Path& file, const std::function<void(std::string_view)>& add) {
  std::vector<std::string> others;
  read_lines(file, [&](const std::vector<std::string>& words) {
    for (const std::string& word : words) {
      if (double rank = 0; absl::StrContains(word, '.') && !absl::SimpleAtod(word, &rank)) {
        add(word);
      } else {
        others.push_back(word);
      }
    }
  });
  if (!others.empty()) {
    fmt::print("Left out {} number(s) or word(s) with no dot, such as \"{}\".\n", others.size(),
               absl::CHexEscape(others.front()));
  }
}

// In the order given, since the first that are listed go into the bundle.
std::vector<std::string> hosts_to_survey(const io::FleetFiles& files,
                                         const SurveyCommandOptions& options) {
  std::vector<std::string> hosts;
  std::set<std::string> seen;
  const auto add = [&](std::string_view word) {
    if (const auto [host, is_new] = seen.insert(host_in(word)); is_new) {
      hosts.push_back(*host);
    }
  };
  std::ranges::for_each(options.hosts, add);
  if (!options.file.empty()) {
    read_names(options.file, add);
  } else if (hosts.empty()) {
    hosts = surveyed_hosts(files);
    const config::Fleet fleet = files.fleet();
    for (const config::Decoy& decoy : fleet.decoys) {
      if (!exists(files.resolve(record_name(decoy.name)))) {
        hosts.push_back(decoy.name);
      }
    }
  }
  if (hosts.empty()) {
    throw Error("there is no site to survey; name some, or a --file of names");
  }
  return hosts;
}

void report(const Job& job, std::string_view verdict, const std::string& detail) {
  // A site chose some of these words.
  fmt::print("{:10} {}{}{}\n", verdict, job.host, detail.empty() ? "" : ": ",
             absl::CHexEscape(detail));
  std::fflush(stdout);
}

// A survey of every site looks at each as it was looked at before, unless it is told otherwise.
SurveyOptions options_for(const SiteRecord& record, const SurveyCommandOptions& options) {
  const auto pick = [&](const char* name, auto field) {
    return options.given.contains(name) ? options.*field : record.*field;
  };
  return {record.port,
          pick("relay-ms", &SurveyOptions::relay_ms),
          pick("visits", &SurveyOptions::visits),
          pick("pause", &SurveyOptions::pause),
          record.cookie_bytes,
          pick("seconds", &SurveyOptions::timeout_seconds),
          record.consent,
          pick("stay", &SurveyOptions::stay)};
}

Surveyed examine(const io::FleetFiles& files, Job& job, const Examiner& examiner,
                 const SurveyCommandOptions& given, bool by_name) {
  std::optional<SiteRecord> record;
  if (job.record) {
    record = nlohmann::json::parse(*job.record).get<SiteRecord>();
    job.embedding = embedding_of(*record);
  } else if (!by_name) {
    return check_again(examiner, job.table.value(), SurveyOptions(given));
  }
  const SurveyOptions options = by_name ? SurveyOptions(given) : options_for(record.value(), given);
  // Users repeat what a profile holds. Its consent may have ended, or never been given.
  const bool posts = job.table && !options.consent.posts &&
                     !file_holds_only_get(files.resolve(job.table->profile));
  const std::string stored = job.table ? files.read(job.table->profile).value_or("") : "";
  const std::string listed = io::content_hash(stored);
  const bool may_stand = record && job.table && !posts && record->consent == options.consent &&
                         (record->profile.empty() || record->profile == listed) &&
                         is_up_to_standard(stored, examiner.persona);
  const auto require_consent = [&] {
    if (record && record->consent.posts &&
        !parse_record(read_record(files, read_unchecked_state(files), job.host))
             .value_or(SiteRecord())
             .consent.posts) {
      throw Error("its consent has ended");
    }
  };
  try {
    Surveyed found = survey_site(examiner, job.host, options, may_stand ? record : std::nullopt,
                                 record ? record->doubted : 0, job.table, job.in_use, job.embedding,
                                 require_consent);
    if (posts && found.put_off) {
      throw Error("{}", found.news);
    }
    found.news.insert(0, posts ? "its profile held requests other than GET; " : "");
    if (!found.profile.empty()) {
      found.record.profile = io::content_hash(as_text(found.profile));
      if (has_counts(stored) && !has_counts(as_text(found.profile))) {
        found.news += "; its counts are gone, so run `refractctl decoy count` again";
      }
    }
    return found;
  } catch (const std::exception& error) {
    if (posts) {
      throw io::Unwanted("its profile holds requests other than GET, and {}", error.what());
    }
    throw;
  }
}

void run(const io::FleetFiles& files, Job& job, const Examiner& examiner,
         const SurveyCommandOptions& given, bool by_name) try {
  examiner.require_consent(job.host);
  job.found = examine(files, job, examiner, given, by_name);
  job.unfit = !job.passed() && job.is_overdue();
  const std::string move =
      job.moved() ? fmt::format("it is at {} now{}", absl::StrJoin(job.addresses(), " and "),
                                job.found->news.empty() ? "" : "; ")
                  : "";
  report(job,
         !job.passed()   ? "put off"
         : !job.table    ? "learned"
         : !job.listed() ? "relisted"
         : job.learned() ? "relearned"
         : job.moved()   ? "moved"
                         : "unchanged",
         move + job.found->news);
  for (const std::string& warning : job.found->warnings) {
    report(job, "warning", warning);
  }
} catch (const std::exception& error) {
  job.unfit = dynamic_cast<const io::Unfit*>(&error) != nullptr || job.is_overdue();
  job.is_measured = dynamic_cast<const io::Unfit*>(&error) != nullptr &&
                    dynamic_cast<const io::KeptOut*>(&error) == nullptr;
  job.unwanted = dynamic_cast<const io::Unwanted*>(&error) != nullptr;
  job.unlearned = dynamic_cast<const Unlearned*>(&error) != nullptr;
  report(job, job.listed() ? "failed" : "refused", error.what());
}

void run_all(const io::FleetFiles& files, std::vector<Job>& jobs, const Examiner& examiner,
             const SurveyCommandOptions& options, bool by_name) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> workers(std::min(options.at_once, jobs.size()));
  std::ranges::generate(workers, [&] {
    return std::jthread([&] {
      for (size_t i = next++; i < jobs.size(); i = next++) {
        run(files, jobs[i], examiner, options, by_name);
      }
    });
  });
}

// Surveys the hosts whose files these sites embed, unless the station has ever known them. Nobody
// asked for them, so one that cannot be a decoy is no failure.
void add_embedded(const io::FleetFiles& files, std::vector<Job>& jobs, const Examiner& examiner,
                  SurveyCommandOptions options) {
  const State state = read_unchecked_state(files);
  std::map<std::string, Embedding> found;
  for (const Job& job : jobs) {
    if (job.passed()) {
      found.insert(job.found->embedded.begin(), job.found->embedded.end());
    }
  }
  std::vector<Job> more;
  for (const auto& [host, embedding] : found) {
    if (!config::is_site_name(host) || state.former.contains(host) ||
        std::ranges::count(jobs, host, &Job::host) > 0) {
      continue;
    }
    if (Job job = job_for(files, examiner.fleet, state, host); !job.table && !job.record) {
      job.embedding = embedding;
      report(job, "found", fmt::format("pages of {} embed its files", embedding.site));
      more.push_back(std::move(job));
    }
  }
  options.port = SurveyOptions().port;
  options.consent = {};
  run_all(files, more, examiner, options, true);
  std::ranges::copy_if(more, std::back_inserter(jobs), &Job::passed);
}

// A failure that most sites share says nothing of this one. Only those count that were put to the
// same test: one that was listed by hand is not crawled, and an unchanged one no visits.
void compare(std::vector<Job>& jobs) {
  std::ptrdiff_t lead_of_all = 0;
  std::ptrdiff_t lead_of_surveyed = 0;
  for (const Job& job : jobs) {
    const int vote = static_cast<int>(job.passed()) - static_cast<int>(job.failed());
    lead_of_all += vote;
    lead_of_surveyed += job.is_by_hand ? 0 : vote;
  }
  const bool can_learn = std::ranges::any_of(jobs, &Job::learned);
  for (Job& job : jobs) {
    job.most_failed = (job.is_by_hand ? lead_of_all : lead_of_surveyed) < 0;
    job.stands_out = !job.most_failed && (can_learn || !job.unlearned);
  }
}

// A spell on the way can spoil any measurement, so one unlists no site. The second look is in this
// survey and not in tomorrow's, since users would stand out until then.
void look_again(const io::FleetFiles& files, std::vector<Job>& jobs, const Examiner& examiner,
                const SurveyCommandOptions& options, bool by_name) {
  const auto is_in_doubt = [](const Job& job) {
    return job.to_unlist() && job.is_measured && !job.is_spared();
  };
  std::vector<Job> again;
  unsigned seconds = 0;
  for (const Job& job : jobs | std::views::filter(is_in_doubt)) {
    again.push_back({job.host, job.table, job.record, job.in_use, job.is_by_hand});
    again.back().embedding = job.embedding;
    const std::optional<SiteRecord> record = by_name ? std::nullopt : parse_record(job.record);
    seconds = std::max(
        seconds, record ? options_for(*record, options).timeout_seconds : options.timeout_seconds);
  }
  if (again.empty()) {
    return;
  }
  fmt::print("Looking again in {} s at {} site(s) that would be unlisted.\n", seconds,
             again.size());
  std::fflush(stdout);
  std::this_thread::sleep_for(1s * seconds);
  run_all(files, again, examiner, options, by_name);
  for (const Job& second : again) {
    *std::ranges::find(jobs, second.host, &Job::host) = second;
  }
  compare(jobs);
}

void note_findings(Change& change, const Job& job) {
  const std::optional<SiteRecord> old = parse_record(job.record);
  if (job.is_by_hand || !(job.found || old)) {
    return;
  }
  SiteRecord record = job.found ? job.found->record : old.value();
  if (job.passed()) {
    record.failing = 0;
  } else if (record.failing == 0 && job.stands_out) {
    record.failing = today();
  }
  if (record.consent.posts) {
    change.state.refusals.take_back(No::kConsent, job.host);
  }
  // One that was removed is the surveys' again once it has been named, even if it is put off.
  if (job.found && !job.table) {
    change.state.refusals.take_back(No::kListing, job.host);
  }
  put_record(change.files, job.host, record);
}

// Returns false if the job's findings had to be dropped.
bool save(const io::FleetFiles& files, Change& change, const Job& job) {
  if (is_overtaken(job, job_for(files, change.fleet, change.state, job.host))) {
    report(job, "skipped", "another command changed it meanwhile");
    return false;
  }
  // A site that was listed by hand may be sound though a crawler cannot learn it.
  if (job.to_unlist() && (job.record || job.is_by_hand) && !job.is_spared()) {
    change.intent.unfit.insert(job.host);
    change.text.set(job.host, {"unlisted", "true"});
    report(job, "unlisted", job.is_by_hand ? "`refractctl decoy add` lists it again" : "");
  } else if (job.listed() ? job.moved() || job.learned() : job.passed()) {
    list_decoy(files, change,
               {job.host, job.addresses(), std::string(as_text(job.found->profile)),
                std::to_string(job.found->record.port)});
  }
  note_findings(change, job);
  return true;
}

// Returns how many jobs were dropped.
size_t save(const io::FleetFiles& files, const std::vector<Job>& jobs, io::Descriptor relearning) {
  size_t dropped = 0;
  const bool delivered = try_change(files, [&](Change& change) {
    // Only now can no other change come first.
    relearning = io::Descriptor();
    for (const Job& job : jobs) {
      dropped += save(files, change, job) ? 0 : 1;
    }
  });
  fmt::print("The station lists {} decoy(s).\n", files.fleet().decoys.size());
  std::fflush(stdout);
  require_delivered(delivered);
  return dropped;
}

void check_consent(const io::FleetFiles& files, const Examiner& examiner,
                   SurveyCommandOptions& options) {
  auto& [posts, page, samples, sockets] = options.consent;
  if (posts && (options.hosts.size() != 1 || !options.file.empty())) {
    throw Error("--consent is one owner's, so name one site, and no --file");
  }
  if (posts && examiner.persona.name != "chromium") {
    throw Error(
        "--consent needs the persona chromium, since only a site's own pages may send POST");
  }
  // Users drop the visits that they hold only when a whole consent ends.
  if (posts && !sockets &&
      parse_record(read_record(files, read_unchecked_state(files), host_in(options.hosts.front())))
          .value_or(SiteRecord())
          .consent.sockets) {
    throw Error(
        "the site has consented to WebSockets too; add --sockets, or end its consent first by a "
        "survey without --consent");
  }
  if (!page.empty() || !samples.empty()) {
    if (!page.starts_with('/')) {
      throw Error("--upload-page is a path on the site, such as /upload");
    }
    io::samples_in(samples);
    samples = std::filesystem::canonical(samples);
  }
}

// This is saved at once, since the survey may fail, and another may be posting just now.
// Returns the lock for relearning, if a consent has ended.
io::Descriptor end_consents(const io::FleetFiles& files, const std::vector<std::string>& hosts) {
  const State state = read_unchecked_state(files);
  const config::Fleet fleet = files.fleet();
  std::vector<std::string> consenting;
  std::ranges::copy_if(hosts, std::back_inserter(consenting), [&](const std::string& host) {
    // One that was listed by hand has no record, and has consented if its profile posts.
    const auto record = parse_record(read_record(files, state, host));
    const config::Decoy* table = fleet.find_decoy(host);
    return record ? record->consent.posts
                  : table != nullptr && !table->opted_out &&
                        !state.refusals.stands(No::kConsent, host) &&
                        !file_holds_only_get(files.resolve(table->profile));
  });
  if (consenting.empty()) {
    return io::Descriptor();
  }
  io::Descriptor relearning = lock_for_relearning(files);
  // A node that misses this change is reported with the next.
  std::ignore = try_change(files, [&](Change& change) {
    for (const std::string& host : consenting) {
      change.state.refusals.say(No::kConsent, host, change.intent.mark);
    }
  });
  fmt::print("A consent ends. If this survey is cut short, run it again, or `refractctl apply`.\n");
  return relearning;
}

std::vector<Job> jobs_for(const io::FleetFiles& files, const std::vector<std::string>& hosts,
                          bool by_name) {
  const FolderLock lock(files);
  const config::Fleet fleet = files.fleet();
  const std::vector<Holding> nodes = visit(files, fleet.nodes());
  State state = read_state(files);
  const config::Fleet in_force = fleet_in_force(files, state, nodes);
  state = migrated(files, in_force, state);
  require_informed(files, fleet, state, nodes);
  // The fleet file may have been edited since.
  note_refusals(in_force, fleet, {}, state.refusals);
  std::vector<Job> jobs;
  for (const std::string& host : hosts) {
    Job job = job_for(files, fleet, state, host);
    job.in_use = job.table || job.record || state.former.contains(host);
    job.is_by_hand = !by_name && !job.record;
    if (!by_name && state.refusals.stands(No::kListing, host)) {
      report(job, "skipped", "it was unlisted by hand; a survey by name lists it again");
    } else if (!job.is_by_hand || job.listed()) {
      jobs.push_back(std::move(job));
    }
  }
  return jobs;
}

void survey_sites(const io::FleetFiles& files, SurveyCommandOptions options) {
  const Examiner examiner(files);
  check_consent(files, examiner, options);
  const bool by_name = !options.hosts.empty() || !options.file.empty();
  const std::vector<std::string> hosts = hosts_to_survey(files, options);
  io::Descriptor relearning =
      by_name && !options.consent.posts ? end_consents(files, hosts) : io::Descriptor();
  std::vector<Job> jobs = jobs_for(files, hosts, by_name);
  if (!std::ranges::all_of(jobs, &Job::is_by_hand)) {
    io::Browsing::check_host(examiner.persona);
  }
  fmt::print("Surveying {} site(s). Learning one takes up to {:.0f} min.\n", jobs.size(),
             std::ceil((options.timeout_seconds + (examiner.persona.name == "chromium" ? 4 : 1) *
                                                      (options.pause + 1) *
                                                      static_cast<double>(options.visits + 20)) /
                       60));
  if (examiner.persona.name == "chromium") {
    // Visits stay side by side, and mostly for less than the longest time.
    constexpr double kVisitsInAStay = 15;
    fmt::print("One whose pages keep talking to it takes up to {:.0f} min more.\n",
               std::ceil(options.longest_stay() *
                         (static_cast<double>(options.visits) / kVisitsInAStay + 1) / 60));
  }
  std::fflush(stdout);
  run_all(files, jobs, examiner, options, by_name);
  add_embedded(files, jobs, examiner, options);

  compare(jobs);
  look_again(files, jobs, examiner, options, by_name);
  const size_t working = std::ranges::count_if(jobs, &Job::passed);
  const size_t dropped = save(files, jobs, std::move(relearning));
  if (std::ranges::any_of(jobs, &Job::is_spared)) {
    throw Error(
        "most sites failed, so the fault may be this machine's, and none was unlisted; to unlist "
        "one, run `refractctl decoy remove`");
  }
  if (const size_t count = std::ranges::count_if(jobs, &Job::unjudged); count > 0) {
    throw Error(
        "this machine could not judge {} site(s), so they are left as they were; if one is gone "
        "for good and has not opted out, run `refractctl decoy remove`",
        count);
  }
  if (by_name && working < jobs.size()) {
    throw Error("{} of {} sites could not be listed", jobs.size() - working, jobs.size());
  }
  if (by_name && dropped > 0) {
    throw Error("{} of {} sites were changed meanwhile, and left as they are", dropped,
                jobs.size());
  }
}

}  // namespace

void add_decoy_survey(CLI::App& app) {
  const auto options = std::make_shared<SurveyCommandOptions>();
  CLI::App* command = app.get_subcommand("decoy")->add_subcommand(
      "survey",
      "Check, visit, learn and list sites. With no name, look again at all earlier ones, and "
      "relearn, move or unlist them. Run it beside a tap");
  command->option_defaults()->always_capture_default();
  command->add_option("HOST", options->hosts)->default_str("");
  command->add_option("--file", options->file, "Host names, one or more on a line")
      ->type_name("FILE");
  command->add_option("--port", options->port);
  command->add_option("--relay-ms", options->relay_ms, "The round trip from the taps to the relays")
      ->check(CLI::NonNegativeNumber);
  command->add_option("--visits", options->visits, "To learn a site from")
      ->check(CLI::Range(20, 10'000));
  command->add_option("--pause", options->pause, "Seconds between two visits to a site")
      ->check(CLI::Range(0.0, 600.0));
  // Lists a site that sets too few cookies for an offer; that gain is not measured. 0, since
  // invented ones make our requests longer than visitors'. Give it where the site's scripts set
  // that much. See journal/decisions/catalogue.md.
  command
      ->add_option(
          "--cookie-bytes", options->cookie_bytes,
          "What a visitor's cookies come to, with those that scripts set; for the persona libcurl")
      ->check(CLI::Range(0, 4000));
  command
      ->add_option("--seconds", options->timeout_seconds,
                   "The longest of a server's timeouts to wait for, and the wait for a second look")
      ->check(CLI::Range(1, 3600));
  command
      ->add_option("--stay", options->stay,
                   "The most seconds for which a page that keeps talking to its site is left open")
      ->default_str("150 pauses")
      ->check(CLI::Range(1.0, 1800.0));
  command->add_option("--at-once", options->at_once, "How many sites")->check(CLI::Range(1, 256));
  // Learns POSTs, and with the next two, uploads: sending 1 MB then cost 3.6 MB, against 12 to 414
  // with sites that take none. Off, since the site gets bodies that it never asked for. Give it
  // once its owner has agreed. See journal/decisions/surveyed-bed.md and
  // journal/decisions/prices.md.
  CLI::Option* consent =
      command
          ->add_flag(
              "--consent", options->consent.posts,
              "The site's owner has agreed to POSTs: its pages' own, and users' with random bodies")
          ->disable_flag_override();
  // Learns the site's WebSockets. On a made-up one that pushes every 3 s, idling cost 3 MB an hour.
  // Off, since its pages then send messages to it, and users hold sockets open that no person uses.
  // Give it once its owner has agreed. See journal/decisions/long-connections.md.
  command
      ->add_flag("--sockets", options->consent.sockets,
                 "The owner has also agreed to WebSockets: its pages' own, and users' that send "
                 "only Pongs")
      ->disable_flag_override()
      ->needs(consent);
  CLI::Option* page =
      command
          ->add_option("--upload-page", options->consent.upload_page, "Its page that takes a file")
          ->type_name("PATH");
  CLI::Option* samples = command
                             ->add_option("--samples", options->consent.samples,
                                          "Files such as its visitors send, to be uploaded there")
                             ->type_name("FOLDER");
  page->needs(consent, samples->needs(page));
  command->callback([=] {
    for (const CLI::Option* option : command->parse_order()) {
      options->given.insert(option->get_single_name());
    }
    survey_sites(fleet_files_by_path(*command), *options);
  });
}

}  // namespace refract::ctl
