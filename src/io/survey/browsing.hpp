#pragma once

#include "io/survey/crawler.hpp"
#include "io/survey/tls_link.hpp"
#include "io/system/files.hpp"

namespace refract::io {

// Visits to one site by the real program that the persona resembles, with a capture of them. Its
// files last as long as it does.
class Browsing {
 public:
  struct Habits {
    std::vector<Crawler::Page> pages;
    // For curl. A browser collects its own.
    std::string cookies;
    // The PEM roots to trust, or empty for the system's.
    std::string roots;
    size_t visits = 0;
    Duration pause{};
  };

  // Throws Error if this machine could browse no site at all.
  static void check_host(const tls::Persona& persona);

  // Returns once the visits are over.
  Browsing(const Site& site, const Habits& habits);

  [[nodiscard]] Path capture() const { return folder_.path / "visits.pcap"; }
  [[nodiscard]] Path key_log() const { return folder_.path / "visits.keys"; }

 private:
  struct Folder {
    Folder();
    Folder(const Folder&) = delete;
    ~Folder();

    Path path;
  };

  void run(std::vector<std::string> command) const;

  Folder folder_;
};

}  // namespace refract::io
