#include "io/survey/browsing.hpp"

#include <absl/strings/str_cat.h>

#include <list>
#include <set>

#include "io/survey/extension.hpp"
#include "io/survey/net_log.hpp"
#include "io/system/clock.hpp"

namespace refract::io {
namespace {

using Command = std::vector<std::string>;

constexpr Duration kLongestVisit = 60s;
constexpr Duration kLastPackets = 100ms;
// A reader who stays gives the browser this long, and then reads for up to so many pauses.
constexpr Duration kLoading = 4s;
constexpr int kLongestStay = 10;
constexpr Duration kTransferIsOver = 1s;
// A page lasts if it is never silent for longer than that, for this long after its reader would
// have left.
constexpr Duration kLongestPoll = 3s;
constexpr Duration kTrialStay = 15s;
constexpr size_t kMostReaders = 8;
constexpr Duration kTick = 200ms;
constexpr uid_t kNobody = 65534;

std::string program_of(const tls::Persona& persona) {
  if (persona.name != "chromium" && !persona.is_curl()) {
    throw Error(
        "only the personas chromium and libcurl can visit sites by themselves, and this station's "
        "is {}; capture its visits and use `profile learn`",
        persona.name);
  }
  return persona.is_curl() ? "curl" : "chromium";
}

// Pages that the crawler found early lie near the front page, and are the popular ones.
const Crawler::Page& draw_page(const Browsing::Habits& habits, crypto::Random& random) {
  const double rank = std::pow(static_cast<double>(habits.pages.size() + 1), random.unit());
  return habits.pages[std::min(static_cast<size_t>(rank), habits.pages.size()) - 1];
}

const std::string& address_of(const Crawler::Page& page) {
  return page.entrance.empty() ? page.url : page.entrance;
}

Command curl_visit(const Site& site, const Browsing::Habits& habits, const Path& folder,
                   crypto::Random& random) {
  Command command{"curl",         "--disable",
                  "--globoff",    "--compressed",
                  "--noproxy",    "*",
                  "--connect-to", connect_to_option(site.host, site.address),
                  "--user-agent", std::string(kUserAgent),
                  "--header",     "Cookie: " + habits.cookies};
  if (!habits.roots.empty()) {
    command.insert(command.end(), {"--cacert", folder / "roots.pem"});
  }
  std::set<std::string> cached;
  for (uint64_t left = 1 + random.below(3); left > 0; --left) {
    const Crawler::Page& page = draw_page(habits, random);
    command.push_back(page.url);
    std::ranges::copy_if(page.objects, std::back_inserter(command),
                         [&](const std::string& object) { return cached.insert(object).second; });
  }
  return command;
}

}  // namespace

struct Browsing::Reading {
  std::string url;
  Crawler::Page::Kind kind = Crawler::Page::Kind::kDocument;
  // It has the cache of the earlier readers who had one, and so mostly revalidates.
  bool returns = false;
  // For how long the page stays open, and makes its own calls. Zero: only until it has loaded.
  Duration stay{};
  // The file that the page is given to send.
  Path upload;

  [[nodiscard]] bool is_transfer() const {
    return !upload.empty() || kind == Crawler::Page::Kind::kFile;
  }
};

Browsing::Reading Browsing::draw_reading(const Habits& habits, size_t turn,
                                         crypto::Random& random) {
  const Duration after_transfer = std::max(habits.pause, kTransferIsOver);
  if (!habits.samples.empty() && turn % 2 == 0) {
    return {.url = habits.upload_page,
            .stay = after_transfer,
            .upload = habits.samples[random.below(habits.samples.size())]};
  }
  const Crawler::Page& page = draw_page(habits, random);
  Reading reading{address_of(page), page.kind, turn % 4 == 3};
  if (reading.is_transfer()) {
    reading.stay = after_transfer;
  } else if (random.below(2) != 0 && habits.pause > 0s) {
    reading.stay =
        kLoading + std::chrono::round<Duration>(habits.pause * kLongestStay * random.unit());
  }
  return reading;
}

// One profile for all visits keeps the site's cookies.
Command Browsing::chromium_visit(const Site& site, const Habits& habits, const Path& folder,
                                 const Path& extension, const Reading& reading) {
  std::string rules =
      fmt::format("MAP {} {}, MAP {} ~NOTFOUND", site.host, site.address.to_string(), kEntrance);
  for (const std::string& host : habits.opted_out()) {
    rules += fmt::format(", MAP {} ~NOTFOUND", host);
  }
  Command command{"chromium",
                  "--headless",
                  "--disable-gpu",
                  "--disable-quic",
                  "--no-first-run",
                  "--no-proxy-server",
                  "--disable-background-networking",
                  "--disable-component-update",
                  "--disable-sync",
                  "--password-store=basic",
                  "--disk-cache-dir=" + (reading.returns ? folder / "cache" : "/dev/null").string(),
                  "--log-net-log=" + (folder / "net.json").string(),
                  "--enable-logging",
                  "--log-file=" + (folder / "console.log").string(),
                  "--autoplay-policy=no-user-gesture-required",
                  "--user-data-dir=" + (folder / "browser").string(),
                  "--load-extension=" + extension.string(),
                  fmt::format("--user-agent={}", kUserAgent),
                  "--host-resolver-rules=" + rules};
  if (!habits.roots.empty()) {
    // It takes roots only from a database. The site was checked against them at this address.
    command.emplace_back("--ignore-certificate-errors");
  }
  if (reading.stay == 0s) {
    command.emplace_back("--dump-dom");
  }
  command.push_back(fmt::format("https://{}/{}", kEntrance, reading.url));
  return command;
}

Browsing::Folder::Folder() {
  std::string name = std::filesystem::temp_directory_path() / "refract-survey-XXXXXX";
  checked(mkdtemp(name.data()) == nullptr ? -1 : 0, "make a temporary folder");
  path = name;
}

Browsing::Folder::~Folder() {
  std::error_code ignored;
  remove_all(path, ignored);
}

void Browsing::Folder::hand_over() const {
  if (geteuid() == 0) {
    checked(chown(path.c_str(), kNobody, kNobody), "hand over a temporary folder");
  }
}

void Browsing::check_host(const tls::Persona& persona) {
  const Child program({program_of(persona), "--version"});
  const Recorder recorder(*Endpoint::parse("127.0.0.1:1"), "/dev/null");
}

Browsing::Browsing(const Site& site, const Habits& habits) {
  const bool browser = program_of(site.persona) == "chromium";
  write_file(folder_.path / "roots.pem", habits.roots);
  recorder_.emplace(site.address, capture());
  folder_.hand_over();
  crypto::Random random = system_random();
  if (browser) {
    browse(site, habits, random);
  }
  for (size_t i = 0; i < habits.visits && !browser; ++i) {
    site.before_contact();
    run(curl_visit(site, habits, folder_.path, random));
    std::this_thread::sleep_for(std::max(habits.pause, kLastPackets));
  }
  recorder_.reset();
}

void Browsing::browse(const Site& site, const Habits& habits, crypto::Random& random) {
  std::set<std::string> lasting;
  const Crawler::Page& front = habits.pages.front();
  const Duration stay = front.kind == Crawler::Page::Kind::kDocument ? 0s : kTransferIsOver;
  read(site, habits, {.url = address_of(front), .returns = true, .stay = stay});
  // That visit only fetched the cookies, and began the cache.
  remove(key_log());
  embedded_.clear();
  std::vector<Reading> stays;
  // A returning reader may make no connection at all, so those come on top.
  for (size_t i = 0; i < habits.visits * 4 / 3; ++i) {
    const Reading reading = draw_reading(habits, i, random);
    if (reading.kind == Crawler::Page::Kind::kStream ||
        (lasting.contains(reading.url) && !reading.is_transfer())) {
      stays.push_back(reading);
      continue;
    }
    if (read(site, habits, reading) && habits.longest_stay > 0s) {
      lasting.insert(reading.url);
    }
    std::this_thread::sleep_for(std::max(habits.pause, kLastPackets));
  }
  stay_on(site, habits, std::move(stays), random);
  embedded_.erase(site.host);
}

bool Browsing::read(const Site& site, const Habits& habits, const Reading& reading) {
  site.before_contact();
  const Folder extension;
  Extension{habits.may_post_to, reading.upload, habits.may_open_sockets}.write_to(extension.path);
  extension.hand_over();
  Command visit = chromium_visit(site, habits, folder_.path, extension.path, reading);
  const bool fell_silent = reading.is_transfer()
                               ? run(std::move(visit), reading.stay, reading.stay, kLongestVisit)
                               : run(std::move(visit), reading.stay, kLongestPoll,
                                     std::min(habits.longest_stay, kTrialStay));
  const auto take = [&](const char* name) {
    const Path file = folder_.path / name;
    std::string text = is_regular_file(symlink_status(file)) ? read_file(file) : "";
    remove(file);
    return text;
  };
  const std::string log = take("net.json");
  for (auto& [host, files] : fetched_by_pages(log)) {
    Embedded& other = embedded_[host];
    ++other.visits;
    other.pages.insert(reading.url);
    other.files.merge(files);
  }
  // A socket that the extension has blocked shows only on the console.
  const bool tried_socket =
      names_socket(log, site.host) || names_socket(take("console.log"), site.host);
  saw_socket_ |= tried_socket;
  return !fell_silent || has_event_stream(log) || (tried_socket && habits.may_open_sockets);
}

void Browsing::stay_on(const Site& site, const Habits& habits, std::vector<Reading> readings,
                       crypto::Random& random) {
  struct Stayer {
    Folder folder;
    std::optional<Child> browser;
    Instant leaving;
    bool was_asked = false;
  };
  const Folder extension;
  Extension{habits.may_post_to, {}, habits.may_open_sockets}.write_to(extension.path);
  extension.hand_over();
  std::list<Stayer> readers;
  for (Instant next; !readings.empty() || !readers.empty(); std::this_thread::sleep_for(kTick)) {
    site.before_contact();
    if (!readings.empty() && readers.size() < kMostReaders && now() >= next) {
      Reading& reading = readings.back();
      reading.stay = kLoading + std::chrono::round<Duration>(habits.longest_stay *
                                                             std::pow(10, -random.unit()));
      Stayer& reader = readers.emplace_back();
      reader.folder.hand_over();
      // Two browsers cannot share their cookies and cache. The copy is not root's to make, since
      // the browser's user could have laid links there.
      run({"cp", "-a", folder_.path / "browser", folder_.path / "cache", reader.folder.path});
      reader.browser.emplace(
          unprivileged(chromium_visit(site, habits, reader.folder.path, extension.path, reading)));
      reader.leaving = now() + reading.stay;
      // One page loads at a time.
      next = now() + std::min(kLoading, habits.longest_stay) + habits.pause;
      readings.pop_back();
    }
    for (Stayer& reader : readers) {
      if (now() >= reader.leaving && !std::exchange(reader.was_asked, true)) {
        reader.browser->ask_to_end();
      }
    }
    readers.remove_if([](const Stayer& reader) {
      return !reader.browser->running() || now() > reader.leaving + kLongestVisit;
    });
  }
  std::this_thread::sleep_for(kLastPackets);
}

// What a site sends must not run with the rights to read the station's keys.
Command Browsing::unprivileged(Command command) const {
  command.insert(command.begin(),
                 {"env", "HOME=" + folder_.path.string(), "TMPDIR=" + folder_.path.string(),
                  "SSLKEYLOGFILE=" + key_log().string()});
  if (geteuid() == 0) {
    command.insert(command.begin(), {"--clear-groups", absl::StrCat("--reuid=", kNobody),
                                     absl::StrCat("--regid=", kNobody)});
  }
  // A page that outlived a killed survey would go on calling its site.
  command.insert(command.begin(), {"setpriv", "--pdeathsig=KILL"});
  return command;
}

bool Browsing::run(Command command, Duration stay, Duration quiet, Duration patience) const {
  std::error_code missing;
  const auto keys = file_size(key_log(), missing);
  const Child child(unprivileged(std::move(command)));
  Instant leaving = kNever;
  bool fell_silent = true;
  for (const Instant deadline = now() + stay + patience + kLongestVisit;
       child.running() && now() < deadline;) {
    // From its first handshake on, since a busy machine is slow to start a browser.
    if (stay > 0s && file_size(key_log(), missing) != keys) {
      leaving = std::min(leaving, now() + stay);
    }
    if (now() >= leaving) {
      fell_silent = now() >= recorder_->last_packet() + quiet;
      if (fell_silent || now() >= leaving + patience) {
        child.ask_to_end();
        leaving = kNever;
        stay = 0s;
      }
    }
    std::this_thread::sleep_for(20ms);
  }
  return fell_silent;
}

}  // namespace refract::io
