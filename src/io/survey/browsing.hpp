#pragma once

#include <map>
#include <set>

#include "io/survey/crawler.hpp"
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
    // "https://HOST/" of a site that has consented to POST, or empty.
    std::string may_post_to;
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

 private:
  struct Folder {
    Folder();
    Folder(const Folder&) = delete;
    ~Folder();

    // To the browser's user. Nothing is written in it afterwards.
    void hand_over() const;

    Path path;
  };

  void browse(const Site& site, const Habits& habits, crypto::Random& random);
  // After `stay`, unless that is zero, the program is asked to end. With `until_quiet`, each packet
  // starts the stay anew.
  void run(std::vector<std::string> command, Duration stay = {}, bool until_quiet = false) const;

  Folder folder_;
  std::map<std::string, Embedded> embedded_;
};

}  // namespace refract::io
