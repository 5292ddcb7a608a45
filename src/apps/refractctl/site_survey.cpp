#include "apps/refractctl/site_survey.hpp"

#include <absl/strings/str_join.h>

#include <ranges>
#include <set>
#include <thread>

#include "apps/refractctl/captures.hpp"
#include "apps/refractctl/long_connections.hpp"
#include "apps/refractctl/profile_version.hpp"
#include "apps/refractctl/publish.hpp"
#include "apps/refractctl/tried_addresses.hpp"
#include "cover/request_writer.hpp"
#include "cover/summary.hpp"
#include "io/survey/browsing.hpp"
#include "io/survey/extension.hpp"
#include "io/survey/limits_probe.hpp"
#include "io/survey/profile_size.hpp"
#include "io/survey/socket_trial.hpp"
#include "io/survey/verdict.hpp"
#include "io/system/clock.hpp"
#include "io/system/yardstick.hpp"

namespace refract::ctl {
namespace {

constexpr size_t kPages = 40;
constexpr size_t kSamples = 9;
// A server's kernel and timers change unseen.
constexpr std::chrono::days kLongestLife{30};
// What looks like a passing state and outlasts a weekend is the site.
constexpr std::chrono::days kLongestDoubt{3};
constexpr std::string_view kByPagesOf = "it can be learned only by pages of ";

// What the site serves just now may not be the site.
struct Passing : Error {
  using Error::Error;
};

// Its pages show that, and only time tells it from a site that is built so.
struct Doubted : Passing {
  using Passing::Passing;
};

Duration pause_of(const SurveyOptions& options) {
  return std::chrono::duration_cast<Duration>(options.pause * 1s);
}

std::optional<std::string> change_in(const Drift& drift, const SiteRecord& was,
                                     const SiteRecord& is) {
  if (was.traits != is.traits) {
    return fmt::format("its server was {}, and is {}", was.traits, is.traits);
  }
  if (1s * (is.learned - was.learned) > kLongestLife) {
    return fmt::format("its profile was over {} days old", kLongestLife.count());
  }
  if (drift.is_notable()) {
    return fmt::format("{} of {} pages had changed", drift.changed + drift.closed,
                       was.sizes.size());
  }
  if (was.profile.empty()) {
    return "its record does not say which profile it describes";
  }
  return std::nullopt;
}

std::string describe(const cover::Profile& profile) {
  const cover::Summary mean = cover::summarise(profile, 200);
  const uint64_t kilobytes = mean.bytes.server / 1000;
  const char* use = mean.bytes.client > std::max<uint64_t>(mean.bytes.server, 10'000) ? "uploads"
                    : kilobytes >= 500   ? "downloads and video"
                    : kilobytes >= 100   ? "pages"
                    : mean.requests >= 5 ? "opening connections and short requests"
                                         : "chat and idle tunnels";
  const std::string shares = shares_of(kinds_of(profile));
  const size_t sockets = std::ranges::count_if(profile.recordings, &cover::Recording::socket);
  return fmt::format(
      "good for {}: {} visits, of {} requests, {} KB up and {} KB down on average, sent by {}{}{}",
      use, profile.recordings.size(), mean.requests, mean.bytes.client / 1000, kilobytes,
      name_of(profile.habits.control), shares.empty() ? "" : "; " + shares,
      sockets == 0 ? "" : fmt::format("; {} WebSocket(s)", sockets));
}

std::string cookies_for(const io::Crawler& crawler, const SurveyOptions& options) {
  std::string cookies = crawler.cookies();
  if (const size_t size = cookies.size(); size < options.cookie_bytes) {
    Bytes noise(options.cookie_bytes);
    io::system_random().fill(noise);
    cookies +=
        ((size > 0 ? "; id=" : "id=") + to_hex(noise)).substr(0, options.cookie_bytes - size);
  }
  return cookies;
}

// Each costs the site another survey's visits.
std::map<std::string, Embedding> most_embedded(const std::string& site,
                                               const io::Browsing& browsing, size_t visits) {
  constexpr size_t kMostHosts = 4;
  std::multimap<size_t, std::string, std::greater<>> by_use;
  for (const auto& [host, use] : browsing.embedded()) {
    if (4 * use.visits >= visits) {
      by_use.emplace(use.visits, host);
    }
  }
  std::map<std::string, Embedding> most;
  for (const auto& [count, host] : by_use | std::views::take(kMostHosts)) {
    const io::Browsing::Embedded& use = browsing.embedded().at(host);
    most[host] = {site, use.pages, use.files};
  }
  return most;
}

std::string left_out(const cover::Learner::Result& learned) {
  std::string text;
  for (const auto& [reason, count] : learned.skipped) {
    text += fmt::format("; {} {}", count, reason);
  }
  return text;
}

// Most of what can fail here is ours: the browser, the capture, or the room for it.
cover::Learner::Result learn_visits(const io::Site& site, const io::Browsing::Habits& habits,
                                    uint8_t version, Surveyed& found) try {
  const io::Browsing browsing(site, habits);
  if (!exists(browsing.key_log())) {
    throw Error("its program made no connection");
  }
  if (found.record.embedder.empty()) {
    found.embedded = most_embedded(site.host, browsing, habits.visits);
  }
  if (browsing.saw_socket() && !habits.may_open_sockets) {
    found.warnings.emplace_back(
        "its pages open a WebSocket, which was blocked; if its owner agrees, survey it with "
        "--consent --sockets");
  }
  cover::Learner::Result learned =
      learn_from(site.host, {browsing.capture()}, {browsing.key_log()}, version,
                 habits.may_open_sockets      ? Methods::kSocketMessages
                 : habits.may_post_to.empty() ? Methods::kGet
                                              : Methods::kPost);
  if (learned.visits < kLeastVisits) {
    throw Error("only {} of them could be used, and a profile needs {}{}", learned.visits,
                kLeastVisits, left_out(learned));
  }
  return learned;
} catch (const std::exception& error) {
  const bool own_roots = site.persona.name == "chromium" && habits.roots.empty();
  throw Error(
      "the visits as {} failed{}: {}", site.persona.name,
      own_roots
          ? ", perhaps since it trusts other roots than this machine (see the setting `roots`)"
          : "",
      error.what());
}

io::Crawler crawler_of(const Examiner& examiner, const io::Site& site,
                       const SurveyOptions& options) {
  return {site, examiner.pem, pause_of(options) / 2};
}

// Its paths are public, since only logged-out visitors have asked for them.
cover::Profile learn(const Examiner& examiner, const io::Site& site, io::Browsing::Habits habits,
                     Surveyed& found) {
  const SiteRecord& options = found.record;
  habits.roots = examiner.fleet.roots.empty() ? "" : examiner.pem;
  habits.visits = options.visits;
  habits.pause = pause_of(options);
  habits.longest_stay = std::chrono::duration_cast<Duration>(options.longest_stay() * 1s);
  habits.opted_out = [&] { return examiner.opted_out(); };
  // Spares the site the visits that would show it.
  if (site.persona.is_curl() && habits.cookies.size() < cover::kOfferRoom) {
    throw io::Unfit(
        "it sets {} bytes of cookies, and in curl's requests an offer needs {}; the persona "
        "chromium needs none, and if scripts set more, say how many with --cookie-bytes",
        habits.cookies.size(), cover::kOfferRoom);
  }
  const cover::Learner::Result learned =
      learn_visits(site, habits, profile_version_of(examiner.files, examiner.fleet), found);
  const Duration yardstick = io::Yardstick(io::Yardstick::kThorough).read();
  if (const auto doubt = doubt_about(learned, habits.pages)) {
    throw Passing("{}", *doubt);
  }
  // An upload page may list the files that the visits have sent.
  Sample unaffected = options.sizes;
  unaffected.erase(habits.upload_page);
  if (io::Crawler again = crawler_of(examiner, site, options);
      Drift(again, unaffected).is_sweeping()) {
    throw Passing("its pages changed during the visits");
  }
  if (learned.may_be_the_path) {
    throw Error("{}; or the cause is on the way from here", learned.warnings.front());
  }
  if (!learned.warnings.empty()) {
    throw io::Unfit("{}", absl::StrJoin(learned.warnings, "; "));
  }
  cover::Profile profile = cover::Profile::parse(learned.profile);
  if (auto objection = io::try_sockets(site, profile)) {
    found.warnings.push_back(std::move(*objection));
  }
  if (const auto flaw = flaw_of(profile, site.persona)) {
    throw Error("{}", *flaw);
  }
  if (!habits.samples.empty() && holds_only_get(profile)) {
    throw Error(
        "no upload to this host was learned from {}, which needs an <input type=file> that works "
        "with no login{}",
        habits.upload_page, left_out(learned));
  }
  profile.yardstick_ns = yardstick / 1ns;
  return profile;
}

void probe_into(cover::Profile& profile, const io::Site& site, const io::Sending& sending,
                const SurveyOptions& options) {
  sending.apply_to(profile.habits);
  // Until it has closed, the crawler's connection counts against a site's limit.
  std::this_thread::sleep_for(std::max<Duration>(pause_of(options), 250ms));
  io::probe_limits(site, profile, 1s * options.timeout_seconds);
  profile.vetting.probed = true;
}

using Passed = std::map<IpAddress, Checked>;

// The way from here is not the users' way. So a site that they have needs one address that
// passes, and any other site needs all.
Passed check_all(const Examiner& examiner, const std::string& host,
                 const std::vector<IpAddress>& addresses, const SurveyOptions& options, bool in_use,
                 std::vector<std::string>& warnings) {
  Passed passed;
  for (const IpAddress& address : addresses) {
    try {
      const Checked probe =
          check_address(examiner, host, {address, options.port}, options.relay_ms);
      if (!passed.empty() && passed.begin()->second.sending.control != probe.sending.control) {
        throw io::Unfit("{}", kMixedControls);
      }
      passed.emplace(address, probe);
      if (probe.may_fragment) {
        warnings.push_back(fmt::format("at {}, {}", address.to_string(), kMayFragment));
      }
    } catch (const io::Unfit&) {
      throw;
    } catch (const Error& error) {
      if (!in_use) {
        throw;
      }
      warnings.emplace_back(error.what());
    }
  }
  if (passed.empty() || (!in_use && std::ranges::all_of(passed, [](const auto& each) {
        return each.second.may_fragment;
      }))) {
    throw Error("{}", absl::StrJoin(warnings, "; "));
  }
  for (const auto& [address, probe] : passed) {
    note_pass(examiner.files, host, {address, options.port}, probe.sending.control);
  }
  return passed;
}

// A listed address goes only if DNS has dropped it, and has no other of its family or one that
// passes. Sorted, since resolvers shuffle their answers.
std::vector<IpAddress> addresses_to_list(const io::Addresses& now, const Passed& passed,
                                         const std::vector<IpAddress>& listed) {
  std::set<IpAddress> all(now.out_of_reach.begin(), now.out_of_reach.end());
  for (const auto& [address, probe] : passed) {
    all.insert(address);
  }
  for (const IpAddress& address : listed) {
    const auto is_alike = [&](const IpAddress& other) { return other.is_v4() == address.is_v4(); };
    if (std::ranges::count(now.to_check, address) > 0 ||
        (std::ranges::any_of(now.to_check, is_alike) &&
         std::ranges::none_of(passed, is_alike, &Passed::value_type::first))) {
      all.insert(address);
    }
  }
  return {all.begin(), all.end()};
}

io::Crawler::Crawl sample(io::Crawler& crawler, const std::set<std::string>& files) {
  // A query may be an order to the site.
  const auto is_plain = [&](const std::string& url) {
    return crawler.is_open(url) && url.find('?') == std::string::npos;
  };
  io::Crawler::Crawl crawl;
  for (const std::string& url : files | std::views::filter(is_plain) | std::views::take(kSamples)) {
    const io::Crawler::Answer answer = crawler.get(url);
    crawl.errors += answer.is_error() ? 1 : 0;
    if (answer.status == 200) {
      crawl.pages.push_back({url, answer.body.size()});
    }
  }
  return crawl;
}

// The first of its addresses that answers.
io::Site reach(const Examiner& examiner, const std::string& host,
               const std::vector<IpAddress>& addresses, uint16_t port) {
  std::string failure;
  for (const IpAddress& address : addresses) {
    try {
      std::ignore = examiner.probe(host, {address, port});
      return examiner.site(host, {address, port});
    } catch (const Error& error) {
      failure = error.what();
    }
  }
  throw Error("{}", failure);
}

// Throws io::KeptOut if the embedder allows no visit, since an outdated profile then stays so.
std::vector<io::Crawler::Page> open_pages(const Examiner& examiner, const Embedding& embedding,
                                          const SurveyOptions& options) try {
  try {
    examiner.require_consent(embedding.site);
  } catch (const Error& error) {
    throw io::Unwanted("{}{}: {}", kByPagesOf, embedding.site, error.what());
  }
  std::vector<io::Crawler::Page> pages;
  std::ranges::transform(embedding.pages, std::back_inserter(pages),
                         [](const std::string& url) { return io::Crawler::Page{url}; });
  const io::Site site = reach(examiner, embedding.site, io::addresses_of(embedding.site).to_check,
                              io::port_of(pages.at(0).url));
  const io::Crawler crawler = crawler_of(examiner, site, options);
  std::erase_if(pages, [&](const io::Crawler::Page& page) { return !crawler.is_open(page.url); });
  if (pages.empty()) {
    throw io::KeptOut("its robots.txt closes those pages");
  }
  return pages;
} catch (const io::Unwanted&) {
  throw;
} catch (const io::KeptOut& error) {
  throw io::KeptOut("{}{}: {}", kByPagesOf, embedding.site, error.what());
} catch (const Error& error) {
  throw Error("{}{}: {}", kByPagesOf, embedding.site, error.what());
}

// Finds the pages to visit, and notes a sample of the site's files in `record`.
io::Browsing::Habits plan_visits(const Examiner& examiner, io::Crawler& crawler,
                                 const Embedding& embedding, const std::optional<Drift>& drift,
                                 bool has_lasted, SiteRecord& record) {
  const bool has_pages = embedding.site.empty();
  io::Crawler::Crawl crawl =
      has_pages ? crawler.find_pages(kPages) : sample(crawler, embedding.files);
  // curl would never leave one.
  if (!examiner.persona.is_browser() &&
      std::erase_if(
          crawl.pages,
          [](const auto& page) { return page.kind == io::Crawler::Page::Kind::kStream; }) > 0 &&
      crawl.pages.empty()) {
    throw Error("it has only streams, which need the persona chromium");
  }
  // A notice takes no upload, and a survey that learns none fails.
  crawl.answers_all_alike &= record.consent.upload_page.empty();
  if (const auto doubt = doubt_about(crawl, drift); doubt && !has_lasted) {
    throw Doubted("{}", *doubt);
  }
  record.sizes.clear();
  for (const io::Crawler::Page& page : crawl.pages | std::views::take(kSamples)) {
    record.sizes[page.url] = page.size;
  }
  if (!examiner.persona.is_browser() && cookies_for(crawler, record).size() < cover::kOfferRoom) {
    crawler.get_visitors_cookies();
  }
  io::Browsing::Habits habits{has_pages ? crawl.pages : open_pages(examiner, embedding, record),
                              cookies_for(crawler, record)};
  if (const Consent& consent = record.consent; consent.posts) {
    habits.may_post_to = crawler.front_page();
    habits.may_open_sockets = consent.sockets;
    if (!consent.upload_page.empty()) {
      habits.upload_page = crawler.front_page() + consent.upload_page.substr(1);
      habits.samples = io::samples_in(consent.samples);
    }
  }
  return habits;
}

// Fills in the record, and the profile unless `listed` still describes the site.
void survey_content(const Examiner& examiner, const io::Site& site, const Checked& checked,
                    const std::optional<SiteRecord>& listed, const Embedding& embedding,
                    Surveyed& found) {
  SiteRecord& record = found.record;
  const tls::Session& session = checked.session;
  std::optional crawler(crawler_of(examiner, site, record));
  record.traits = fmt::format(
      "\"{}\" with {}, suite {:x} and group {:x}", crawler->get(crawler->front_page()).server,
      session.protocol.empty() ? "http/1.1" : session.protocol,
      static_cast<unsigned>(session.suite), static_cast<unsigned>(session.group));
  std::optional<Drift> drift;
  if (listed) {
    const auto change = change_in(drift.emplace(*crawler, listed->sizes), *listed, record);
    if (!change) {
      record = *listed;
      record.doubted = 0;
      return;
    }
    found.news = *change + "; ";
  }

  const bool has_lasted =
      record.doubted != 0 && 1s * (record.learned - record.doubted) > kLongestDoubt;
  const io::Browsing::Habits habits =
      plan_visits(examiner, *crawler, embedding, drift, has_lasted, record);
  // Its idle connection would count against a site's limit.
  crawler.reset();
  io::Site visited = site;
  visited.before_contact = [&] {
    site.before_contact();
    examiner.require_consent(embedding.site);
  };
  try {
    cover::Profile profile = learn(examiner, visited, habits, found);
    probe_into(profile, site, checked.sending, record);
    found.profile = io::store_surveyed(profile);
    found.news += describe(profile);
    record.doubted = 0;
  } catch (const io::Unfit&) {
    throw;
  } catch (const Passing&) {
    throw;
  } catch (const std::exception& error) {
    throw Unlearned("{}", error.what());
  }
}

// The whole probe is the second look. A profile that could not be listed anew stays as it is.
void renew_timers(const Examiner& examiner, const config::Decoy& table, const Passed& passed,
                  const SurveyOptions& options, Surveyed& found) try {
  const std::string stored = io::read_file(examiner.files.resolve(table.profile));
  const cover::Profile was = cover::Profile::parse(as_bytes(stored));
  const auto& [address, checked] = *passed.begin();
  const io::Site site = examiner.site(table.name, {address, table.port});
  if (io::keeps_idle_timeout(site, was, 1s * options.timeout_seconds)) {
    return;
  }
  if (!is_up_to_standard(stored, examiner.persona)) {
    throw Error("its idle timeout is not its profile's; learn and add it again");
  }
  cover::Profile profile = was;
  probe_into(profile, site, checked.sending, options);
  if (io::is_alike(profile.limits.idle.ms * 1ms, was.limits.idle)) {
    return;
  }
  found.profile = io::store_surveyed(profile);
  found.news = fmt::format("its idle timeout is {:.1f} s now, so it was probed again",
                           profile.limits.idle.ms / 1e3);
} catch (const Error& error) {
  found.warnings.emplace_back(error.what());
}

}  // namespace

bool is_up_to_standard(const std::string& stored, const tls::Persona& persona) try {
  const cover::Profile profile = cover::Profile::parse(as_bytes(stored));
  return !profile.lack("") && !flaw_of(profile, persona);
} catch (const Error&) {
  return false;
}

bool holds_only_get(const cover::Profile& profile) {
  const auto is_other = [&](const cover::Part& part) {
    return part.kind == cover::Part::Kind::kMessage ||
           (part.kind == cover::Part::Kind::kHead && !profile.texts[part.text].starts_with("GET "));
  };
  const auto has_other = [&](const cover::Scene& scene) {
    return std::ranges::any_of(scene.parts, is_other);
  };
  return std::ranges::none_of(profile.recordings, [&](const cover::Recording& visit) {
    return std::ranges::any_of(visit.scenes.client, has_other) ||
           std::ranges::any_of(visit.scenes.server, has_other) || has_other(visit.ending);
  });
}

Embedding embedding_of(const SiteRecord& record) {
  Embedding embedding{record.embedder, record.pages};
  for (const auto& [url, size] : record.sizes) {
    embedding.files.insert(url);
  }
  return embedding;
}

Surveyed survey_site(const Examiner& examiner, const std::string& host,
                     const SurveyOptions& options, const std::optional<SiteRecord>& listed,
                     int64_t doubted, const std::optional<config::Decoy>& table, bool in_use,
                     const Embedding& embedding, const std::function<void()>& before_each) {
  examiner.require_consent(host);
  // Nothing tells where a removed site was listed, so its users may need any of its addresses.
  const std::vector<IpAddress> listed_at = table    ? table->addresses
                                           : in_use ? io::every_address_of(host)
                                                    : std::vector<IpAddress>();
  const io::Addresses addresses = io::addresses_of(host, listed_at);
  Surveyed found{.record = {options, io::wall_now().time_since_epoch() / 1s}};
  found.record.doubted = doubted;
  found.record.embedder = embedding.site;
  found.record.pages = embedding.pages;
  const Passed passed =
      check_all(examiner, host, addresses.to_check, options, in_use, found.warnings);
  found.addresses = addresses_to_list(addresses, passed, listed_at);
  const tcp::Control control = passed.begin()->second.sending.control;
  const bool sends_otherwise =
      table && control_of(examiner.files, table->profile).value_or(control) != control;
  if (!table || table->unlisted || table->port != options.port || sends_otherwise) {
    std::erase_if(found.addresses, [&](const IpAddress& address) {
      return !has_passed(examiner.files, host, {address, options.port}, control);
    });
  }
  const auto& [visited, probe] = *std::ranges::max_element(passed, {}, [](const auto& each) {
    return std::pair(!each.second.may_fragment, each.first);
  });

  io::Site site = examiner.site(host, {visited, options.port});
  site.before_contact = [&] {
    examiner.require_consent(host);
    before_each();
  };
  if (sends_otherwise) {
    try {
      survey_content(examiner, site, probe, std::nullopt, embedding, found);
    } catch (const std::exception& error) {
      throw io::Unfit("{}, unlike its profile, and was not learned again: {}", probe.sending.text,
                      error.what());
    }
    found.news.insert(0, probe.sending.text + " now; ");
    return found;
  }
  try {
    survey_content(examiner, site, probe, listed, embedding, found);
  } catch (const Passing& passing) {
    if (!listed && dynamic_cast<const Doubted*>(&passing) == nullptr) {
      throw;
    }
    const int64_t today = found.record.learned;
    found.record = listed.value_or(found.record);
    found.record.doubted = doubted != 0 ? doubted : today;
    found.news = fmt::format("{}, so it was not learned", passing.what());
    found.put_off = true;
  }
  static_cast<SurveyOptions&>(found.record) = options;
  return found;
}

Surveyed check_again(const Examiner& examiner, const config::Decoy& table, SurveyOptions options) {
  options.port = table.port;
  Surveyed found{table.addresses, {options}};
  const Passed passed =
      check_all(examiner, table.name, table.addresses, options, true, found.warnings);
  const io::Sending& sending = passed.begin()->second.sending;
  if (control_of(examiner.files, table.profile).value_or(sending.control) != sending.control) {
    throw io::Unfit("{}, unlike its profile; learn and add it again", sending.text);
  }
  renew_timers(examiner, table, passed, options, found);
  return found;
}

cover::Profile record_batch(const Examiner& examiner, const config::Decoy& table,
                            const SiteRecord& record, const std::function<void()>& before_each) {
  examiner.require_consent(record.embedder);
  io::Site site = reach(examiner, table.name, table.addresses, table.port);
  site.before_contact = before_each;
  Surveyed found{.record = record};
  std::optional crawler(crawler_of(examiner, site, record));
  io::Browsing::Habits habits = plan_visits(examiner, *crawler, embedding_of(record),
                                            Drift(*crawler, record.sizes), false, found.record);
  crawler.reset();
  return learn(examiner, site, habits, found);
}

}  // namespace refract::ctl
