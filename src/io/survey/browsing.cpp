#include "io/survey/browsing.hpp"

#include <absl/strings/str_cat.h>

#include <set>

#include "io/survey/child.hpp"
#include "io/survey/extension.hpp"
#include "io/survey/net_log.hpp"
#include "io/survey/recorder.hpp"
#include "io/system/clock.hpp"

namespace refract::io {
namespace {

using Command = std::vector<std::string>;

constexpr Duration kLongestVisit = 60s;
constexpr Duration kLastPackets = 100ms;
// A reader who stays gives the browser this long, and then reads for up to so many pauses.
constexpr Duration kLoading = 4s;
constexpr int kLongestStay = 10;
constexpr Duration kUploadIsOver = 1s;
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

struct Reading {
  std::string url;
  // It has the cache of the earlier readers who had one, and so mostly revalidates.
  bool returns = false;
  // For how long the page stays open, and makes its own calls. Zero: only until it has loaded.
  Duration stay{};
  // The file that the page is given to send. The stay then counts from the last packet.
  Path upload;
};

Reading draw_reading(const Browsing::Habits& habits, size_t turn, crypto::Random& random) {
  if (!habits.samples.empty() && turn % 2 == 0) {
    return {habits.upload_page, false, std::max(habits.pause, kUploadIsOver),
            habits.samples[random.below(habits.samples.size())]};
  }
  return {
      draw_page(habits, random).url, turn % 4 == 3,
      random.below(2) == 0 || habits.pause == 0s
          ? 0s
          : kLoading + std::chrono::round<Duration>(habits.pause * kLongestStay * random.unit())};
}

// One profile for all visits keeps the site's cookies.
Command chromium_visit(const Site& site, const Browsing::Habits& habits, const Path& folder,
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

}  // namespace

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
  const Recorder recorder(site.address, capture());
  folder_.hand_over();
  crypto::Random random = system_random();
  if (browser) {
    browse(site, habits, random);
    return;
  }
  for (size_t i = 0; i < habits.visits; ++i) {
    site.before_contact();
    run(curl_visit(site, habits, folder_.path, random));
    std::this_thread::sleep_for(std::max(habits.pause, kLastPackets));
  }
}

void Browsing::browse(const Site& site, const Habits& habits, crypto::Random& random) {
  const auto read = [&](const Reading& reading) {
    site.before_contact();
    const Folder extension;
    Extension{habits.may_post_to, reading.upload}.write_to(extension.path);
    extension.hand_over();
    run(chromium_visit(site, habits, folder_.path, extension.path, reading), reading.stay,
        !reading.upload.empty());
  };
  read({habits.pages.front().url, true});
  // That visit only fetched the cookies, and began the cache.
  remove(key_log());
  // A returning reader may make no connection at all, so those come on top.
  for (size_t i = 0; i < habits.visits * 4 / 3; ++i) {
    const Reading reading = draw_reading(habits, i, random);
    read(reading);
    std::this_thread::sleep_for(std::max(habits.pause, kLastPackets));
    const Path log = folder_.path / "net.json";
    for (auto& [host, files] :
         fetched_by_pages(is_regular_file(symlink_status(log)) ? read_file(log) : "")) {
      Embedded& other = embedded_[host];
      ++other.visits;
      other.pages.insert(reading.url);
      other.files.merge(files);
    }
    remove(log);
  }
  embedded_.erase(site.host);
}

// What a site sends must not run with the rights to read the station's keys.
void Browsing::run(std::vector<std::string> command, Duration stay, bool until_quiet) const {
  command.insert(command.begin(),
                 {"env", "HOME=" + folder_.path.string(), "SSLKEYLOGFILE=" + key_log().string()});
  if (geteuid() == 0) {
    command.insert(command.begin(), {"--clear-groups", absl::StrCat("--reuid=", kNobody),
                                     absl::StrCat("--regid=", kNobody)});
  }
  // A page that outlived a killed survey would go on calling its site.
  command.insert(command.begin(), {"setpriv", "--pdeathsig=KILL"});
  std::error_code missing;
  const auto keys = file_size(key_log(), missing);
  const Child child(std::move(command));
  Instant leaving = kNever;
  uintmax_t captured = 0;
  for (const Instant deadline = now() + stay + kLongestVisit;
       child.running() && now() < deadline;) {
    // From its first handshake on, since a busy machine is slow to start a browser.
    if (stay > 0s && file_size(key_log(), missing) != keys) {
      const auto before = std::exchange(captured, file_size(capture(), missing));
      leaving = until_quiet && captured != before ? now() + stay : std::min(leaving, now() + stay);
    }
    if (now() >= leaving) {
      child.ask_to_end();
      leaving = kNever;
      stay = 0s;
    }
    std::this_thread::sleep_for(20ms);
  }
}

}  // namespace refract::io
