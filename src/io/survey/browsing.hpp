#pragma once

#include <map>
#include <set>

#include "io/survey/child.hpp"
#include "io/survey/crawler.hpp"
#include "io/survey/recorder.hpp"
#include "io/survey/tls_link.hpp"
#include "io/system/files.hpp"

namespace refract::io {

// Visits to one site by the real program that the persona resembles, with a capture of them. Its
// files last as long as it does.
class Browsing {
 public:
  struct Habits {
    // The site's own, or those of another that embed its files.
    std::vector<Crawler::Page> pages;
    // For curl. A browser collects its own.
    std::string cookies;
    // The PEM roots to trust, or empty for the system's.
    std::string roots;
    size_t visits = 0;
    Duration pause{};
    // A page that keeps talking to its site is left open for a tenth of this, up to all of it.
    Duration longest_stay{};
    // "https://HOST/" of a site that has consented to POST, or empty.
    std::string may_post_to;
    // That site has consented to WebSockets too.
    bool may_open_sockets = false;
    // If there are any, half of the visits give one of these files to that page.
    std::vector<Path> samples;
    std::string upload_page;
    // The hosts from which no page may load anything, by now.
    std::function<std::set<std::string>()> opted_out;
  };

  // Another host, from which the pages have made the browser fetch files.
  struct Embedded {
    size_t visits = 0;
    std::set<std::string> pages;
    std::set<std::string> files;
  };

  // Throws Error if this machine could browse no site at all.
  static void check_host(const tls::Persona& persona);

  // Returns once the visits are over.
  Browsing(const Site& site, const Habits& habits);

  [[nodiscard]] Path capture() const { return folder_.path / "visits.pcap"; }
  [[nodiscard]] Path key_log() const { return folder_.path / "visits.keys"; }
  [[nodiscard]] const std::map<std::string, Embedded>& embedded() const { return embedded_; }
  // Whether a page tried to open a WebSocket to the site.
  [[nodiscard]] bool saw_socket() const { return saw_socket_; }

 private:
  struct Folder {
    Folder();
    Folder(const Folder&) = delete;
    ~Folder();

    // To the browser's user. Nothing is written in it afterwards.
    void hand_over() const;

    Path path;
  };

  struct Reading;

  static Reading draw_reading(const Habits& habits, size_t turn, crypto::Random& random);
  static std::vector<std::string> chromium_visit(const Site& site, const Habits& habits,
                                                 const Path& folder, const Path& extension,
                                                 const Reading& reading);

  void browse(const Site& site, const Habits& habits, crypto::Random& random);
  // Returns whether the page lasts: it keeps talking to its site, or has opened a stream.
  bool read(const Site& site, const Habits& habits, const Reading& reading);
  // Those readings take minutes each, so several are made at once.
  void stay_on(const Site& site, const Habits& habits, std::vector<Reading> readings,
               crypto::Random& random);
  [[nodiscard]] std::vector<std::string> unprivileged(std::vector<std::string> command) const;
  // After `stay`, unless that is zero, the program is asked to end, but not before the site has
  // been silent for `quiet`. Returns false if it was still heard `patience` after the stay.
  bool run(std::vector<std::string> command, Duration stay = {}, Duration quiet = {},
           Duration patience = {}) const;

  Folder folder_;
  std::optional<Recorder> recorder_;
  bool saw_socket_ = false;
  std::map<std::string, Embedded> embedded_;
};

}  // namespace refract::io
