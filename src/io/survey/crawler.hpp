#pragma once

#include <curl/curl.h>

#include <memory>
#include <string>
#include <vector>

#include "cover/learn/public_targets.hpp"
#include "io/survey/robots.hpp"
#include "io/survey/tls_link.hpp"
#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::io {

// What a person on Linux sends, where the headless browser would name itself.
inline constexpr std::string_view kUserAgent =
    "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 "
    "Safari/537.36";

// Reads one site at one address, a request at a time. It stays on the site, and obeys robots.txt.
class Crawler {
 public:
  struct Answer {
    long status = 0;
    std::string body;
    std::string type;
    std::string server;
    std::string redirect;
    // That redirect has a query or a fragment.
    bool passes_settings = false;
    // It is a stream that was broken off, and `body` is empty.
    bool is_endless = false;

    [[nodiscard]] bool is_error() const { return status == 429 || status >= 500; }
  };
  struct Page {
    // A browser shows a document, saves a file, and plays a stream for as long as it is left to.
    enum class Kind : uint8_t { kDocument, kFile, kStream };

    std::string url;
    size_t size = 0;
    // Its scripts, styles and images on the same site.
    std::vector<std::string> objects;
    Kind kind = Kind::kDocument;
    // If the front page redirects here with settings for the page's scripts, visitors begin there.
    std::string entrance;
  };

  struct Crawl {
    // The front page comes first.
    std::vector<Page> pages;
    // How many others answered with status 429 or 5xx.
    size_t errors = 0;
    // It has one page, and gave that for robots.txt too.
    bool answers_all_alike = false;
  };

  // `roots` is PEM. Reads robots.txt, and throws Error unless that leaves the front page open.
  Crawler(const Site& site, const std::string& roots, Duration pause);

  // These throw Error, naming the cause.
  Crawl find_pages(size_t most);
  // Those of `wanted` that none of the site's first `most` files names. It asks for nothing that
  // it has not found named, since asking may use a secret link up.
  cover::Targets unnamed(cover::Targets wanted, size_t most);
  Answer get(const std::string& url);
  // Loads the front page once as the visits will, since a site may set no cookies for a robot.
  void get_visitors_cookies();

  // On this site, and not closed to robots.
  [[nodiscard]] bool is_open(const std::string& url) const;
  [[nodiscard]] const std::string& front_page() const { return front_page_; }
  // Those that the site has set, as a Cookie field's value.
  [[nodiscard]] std::string cookies() const;

 private:
  using List = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

  void read_robots();

  std::string front_page_;
  std::string robots_text_;
  Robots robots_;
  Duration pause_;
  std::function<void()> before_contact_;
  List route_;
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl_;
};

// A URL's path and query.
std::string target_of(const std::string& url);
// Throws Error if it is no URL.
uint16_t port_of(const std::string& url);

// curl's words for visiting `host` at `address`, whatever DNS says.
std::string connect_to_option(const std::string& host, const Endpoint& address);

}  // namespace refract::io
