#include "io/survey/crawler.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <libxml/HTMLparser.h>
#include <libxml/xpath.h>

#include <deque>
#include <set>
#include <thread>

#include "cover/learn/redaction.hpp"
#include "io/survey/verdict.hpp"

namespace refract::io {
namespace {

constexpr std::string_view kProduct = "libcurl";
constexpr size_t kMaxBody = 20 << 20;
constexpr size_t kMaxObjects = 60;

template <typename T, typename Free>
auto owned(T* object, Free free) {
  return std::unique_ptr<T, Free>(object, free);
}

// Empty if the link is malformed.
std::string resolve(const std::string& base, const char* link) {
  const auto url = owned(curl_url(), curl_url_cleanup);
  char* text = nullptr;
  const bool sound =
      curl_url_set(url.get(), CURLUPART_URL, base.c_str(), 0) == CURLUE_OK &&
      curl_url_set(url.get(), CURLUPART_URL, link, 0) == CURLUE_OK &&
      curl_url_set(url.get(), CURLUPART_FRAGMENT, nullptr, 0) == CURLUE_OK &&
      curl_url_get(url.get(), CURLUPART_URL, &text, CURLU_NO_DEFAULT_PORT) == CURLUE_OK;
  return sound ? owned(text, curl_free).get() : "";
}

// The URLs in the attributes that an XPath selects.
std::vector<std::string> links_in(const std::string& url, const std::string& html,
                                  const char* path) {
  const auto page =
      owned(htmlReadMemory(html.data(), static_cast<int>(html.size()), nullptr, nullptr,
                           HTML_PARSE_NOERROR | HTML_PARSE_NOWARNING | HTML_PARSE_NONET),
            xmlFreeDoc);
  if (!page) {
    return {};
  }
  const auto context = owned(xmlXPathNewContext(page.get()), xmlXPathFreeContext);
  const auto found = owned(xmlXPathEval(reinterpret_cast<const xmlChar*>(path), context.get()),
                           xmlXPathFreeObject);
  std::vector<std::string> links;
  for (int i = 0; found && i < xmlXPathNodeSetGetLength(found->nodesetval); ++i) {
    const auto link = owned(xmlNodeGetContent(found->nodesetval->nodeTab[i]), xmlFree);
    if (link && *link != '#' && *link != '\0') {
      links.push_back(resolve(url, reinterpret_cast<const char*>(link.get())));
    }
  }
  return links;
}

bool is_text(const std::string& type) {
  return std::ranges::any_of(std::array{"text/", "javascript", "json", "xml"},
                             [&](const char* kind) { return absl::StrContains(type, kind); });
}

// A browser shows XHTML that comes as plain XML too.
bool is_html(const Crawler::Answer& answer) {
  return absl::StrContains(answer.type, "html") ||
         (absl::StrContains(answer.type, "/xml") && absl::StrContains(answer.body, "<html xmlns"));
}

bool is_media(const std::string& type) {
  return std::ranges::any_of(
      std::array{"audio/", "video/", "application/ogg", "text/event-stream", "multipart/x-mixed"},
      [&](const char* kind) { return type.starts_with(kind); });
}

// Breaks off media of no stated length that are still coming after a few seconds.
int watch(CURL* curl, curl_off_t length, curl_off_t /*received*/, curl_off_t /*to_send*/,
          curl_off_t /*sent*/) {
  constexpr double kSeconds = 3;
  double began = 0;
  double passed = 0;
  const char* type = nullptr;
  curl_easy_getinfo(curl, CURLINFO_STARTTRANSFER_TIME, &began);
  curl_easy_getinfo(curl, CURLINFO_TOTAL_TIME, &passed);
  curl_easy_getinfo(curl, CURLINFO_CONTENT_TYPE, &type);
  return length == 0 && type != nullptr && is_media(type) && passed > began + kSeconds ? 1 : 0;
}

Crawler::Page::Kind kind_of(const Crawler::Answer& answer) {
  using enum Crawler::Page::Kind;
  const bool is_shown = is_text(answer.type) || answer.type.starts_with("image/");
  return answer.is_endless ? kStream : is_shown ? kDocument : kFile;
}

size_t keep(char* data, size_t /*one*/, size_t size, std::string* body) {
  body->append(data, size);
  return body->size() > kMaxBody ? 0 : size;
}

}  // namespace

std::string target_of(const std::string& url) {
  return url.substr(url.find('/', std::string_view("https://").size()));
}

uint16_t port_of(const std::string& url) {
  const auto parsed = owned(curl_url(), curl_url_cleanup);
  char* port = nullptr;
  if (curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0) != CURLUE_OK ||
      curl_url_get(parsed.get(), CURLUPART_PORT, &port, CURLU_DEFAULT_PORT) != CURLUE_OK) {
    throw Error("\"{}\" is not a URL", url);
  }
  return static_cast<uint16_t>(std::stoi(owned(port, curl_free).get()));
}

std::string connect_to_option(const std::string& host, const Endpoint& address) {
  return fmt::format("{}::{}", host, address.to_string());
}

Crawler::Crawler(const Site& site, const std::string& roots, Duration pause)
    : front_page_(resolve(fmt::format("https://{}:{}/", site.host, site.address.port), "/")),
      pause_(pause),
      before_contact_(site.before_contact),
      route_(curl_slist_append(nullptr, connect_to_option(site.host, site.address).c_str()),
             curl_slist_free_all),
      curl_(curl_easy_init(), curl_easy_cleanup) {
  const auto set = [&](CURLoption option, auto value) {
    curl_easy_setopt(curl_.get(), option, value);
  };
  std::string pem = roots;
  curl_blob blob{pem.data(), pem.size(), CURL_BLOB_COPY};
  set(CURLOPT_CAINFO_BLOB, &blob);
  set(CURLOPT_CONNECT_TO, route_.get());
  // libcurl 7.88 can wait for ever on an HTTP/2 answer that it has received whole.
  set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  set(CURLOPT_PROXY, "");
  set(CURLOPT_COOKIEFILE, "");
  set(CURLOPT_ACCEPT_ENCODING, "");
  set(CURLOPT_USERAGENT, fmt::format("{}/{}", kProduct, LIBCURL_VERSION).c_str());
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_TIMEOUT, 30L);
  set(CURLOPT_WRITEFUNCTION, keep);
  set(CURLOPT_XFERINFOFUNCTION, watch);
  set(CURLOPT_XFERINFODATA, curl_.get());
  set(CURLOPT_NOPROGRESS, 0L);
  read_robots();
}

// RFC 9309, 2.3.1: redirects count, a missing file closes nothing, and a server's error closes all.
// So does a rate limit, which says nothing of the file.
void Crawler::read_robots() {
  constexpr int kRedirects = 5;
  Answer robots = get(front_page_ + "robots.txt");
  for (int i = 0; i < kRedirects && !robots.redirect.empty(); ++i) {
    if (!robots.redirect.starts_with(front_page_)) {
      throw Error("its robots.txt redirects to {}", robots.redirect);
    }
    robots = get(robots.redirect);
  }
  if (robots.is_error()) {
    throw Error("its robots.txt answers with status {}", robots.status);
  }
  robots_text_ = robots.status / 100 == 2 ? robots.body : "";
  robots_ = Robots(robots_text_, kProduct);
  if (!is_open(front_page_)) {
    throw KeptOut("its robots.txt asks robots to stay away");
  }
}

bool Crawler::is_open(const std::string& url) const {
  return url.starts_with(front_page_) && robots_.allows(target_of(url));
}

Crawler::Answer Crawler::get(const std::string& url) {
  std::this_thread::sleep_for(pause_);
  before_contact_();
  Answer answer;
  curl_easy_setopt(curl_.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(curl_.get(), CURLOPT_WRITEDATA, &answer.body);
  const CURLcode code = curl_easy_perform(curl_.get());
  answer.is_endless = code == CURLE_ABORTED_BY_CALLBACK;
  if (answer.is_endless) {
    answer.body.clear();
  } else if (code != CURLE_OK && code != CURLE_WRITE_ERROR) {
    // A write error is our own limit on the size.
    throw Error("cannot fetch {}: {}", url, curl_easy_strerror(code));
  }
  const auto field = [&](const char* name) -> std::string {
    curl_header* found = nullptr;
    return curl_easy_header(curl_.get(), name, 0, CURLH_HEADER, -1, &found) == CURLHE_OK
               ? found->value
               : "";
  };
  curl_easy_getinfo(curl_.get(), CURLINFO_RESPONSE_CODE, &answer.status);
  answer.type = field("content-type");
  answer.server = field("server");
  answer.redirect = answer.status / 100 == 3 ? resolve(url, field("location").c_str()) : "";
  answer.passes_settings = field("location").find_first_of("?#") != std::string::npos;
  return answer;
}

Crawler::Crawl Crawler::find_pages(size_t most) {
  std::deque<std::string> queue{front_page_};
  std::set<std::string> seen{front_page_};
  const auto enqueue = [&](const std::string& url) {
    // A query may be an order to the site, and is no page that many would visit.
    if (is_open(url) && !absl::StrContains(url, '?') && seen.insert(url).second) {
      queue.push_back(url);
    }
  };
  Crawl crawl;
  std::vector<Page>& pages = crawl.pages;
  Answer answer;
  std::string with_settings;
  for (size_t next = 0; next < std::min(queue.size(), 2 * most) && pages.size() < most; ++next) {
    const std::string& url = queue[next];
    answer = get(url);
    // Every visitor follows the front page's redirect, so its query is no order.
    if (next == 0 && answer.passes_settings && is_open(answer.redirect)) {
      with_settings = queue.emplace_back(*seen.insert(answer.redirect).first);
    }
    enqueue(answer.redirect);
    crawl.errors += answer.is_error() ? 1 : 0;
    if (answer.status != 200) {
      continue;
    }
    crawl.answers_all_alike = pages.empty() && answer.body == robots_text_;
    Page& page = pages.emplace_back(Page{.url = url,
                                         .size = answer.body.size(),
                                         .kind = kind_of(answer),
                                         .entrance = url == with_settings ? front_page_ : ""});
    if (is_html(answer)) {
      // A player that waits to be started would never ask for its media.
      constexpr const char* kLinks =
          "//a/@href | (//audio | //video)[not(@autoplay)]/descendant-or-self::*"
          "[not(self::track or self::img or self::embed)]/@src";
      std::ranges::for_each(links_in(url, answer.body, kLinks), enqueue);
      for (const std::string& object : links_in(
               url, answer.body, "//img/@src | //script/@src | //link[@rel='stylesheet']/@href")) {
        if (is_open(object) && page.objects.size() < kMaxObjects) {
          page.objects.push_back(object);
        }
      }
    }
  }
  if (pages.empty()) {
    throw answer.redirect.empty() ? Error("its front page answers with status {}", answer.status)
                                  : Error("its front page redirects to {}", answer.redirect);
  }
  return crawl;
}

cover::Targets Crawler::unnamed(cover::Targets wanted, size_t most) {
  // In a script, much that looks like a file's name is none.
  enum class Word : uint8_t { kLink, kOfMarkup, kOfScript };
  // Styles, scripts and what visitors asked for are read first: they followed links too.
  std::deque<std::string> likely{front_page_};
  std::deque<std::string> others;
  std::set<std::string> seen{front_page_};
  const auto note = [&](const std::string& url, Word word) {
    const std::string path = url.substr(0, url.find('?'));
    const bool is_likely =
        (url.starts_with(front_page_) && wanted.erase(cover::masked(target_of(url))) > 0) ||
        (word == Word::kOfMarkup && (path.ends_with(".css") || path.ends_with(".js")));
    // A query may be an order to the site.
    if ((is_likely || (word == Word::kLink && path == url)) && is_open(url) &&
        seen.insert(url).second) {
      (is_likely ? likely : others).push_back(url);
    }
  };
  // Browsers ask for these by themselves.
  std::erase_if(wanted,
                [](const std::string& each) { return each == "/" || each == "/favicon.ico"; });
  for (; most > 0 && !wanted.empty() && !(likely.empty() && others.empty()); --most) {
    std::deque<std::string>& queue = likely.empty() ? others : likely;
    const std::string url = std::move(queue.front());
    queue.pop_front();
    const Answer answer = get(url);
    note(answer.redirect, Word::kLink);
    if (answer.status != 200 || !is_text(answer.type)) {
      continue;
    }
    for (const std::string& word : cover::paths_in(answer.body)) {
      note(resolve(url, word.c_str()),
           absl::StrContains(answer.type, "javascript") ? Word::kOfScript : Word::kOfMarkup);
    }
    if (is_html(answer)) {
      for (const std::string& link : links_in(url, answer.body, "//a/@href")) {
        note(link, Word::kLink);
      }
      for (const std::string& link : links_in(url, answer.body, "//@href | //@src")) {
        note(link, Word::kOfMarkup);
      }
    }
  }
  return wanted;
}

void Crawler::get_visitors_cookies() {
  const List fields(curl_slist_append(nullptr, fmt::format("User-Agent: {}", kUserAgent).c_str()),
                    curl_slist_free_all);
  curl_easy_setopt(curl_.get(), CURLOPT_HTTPHEADER, fields.get());
  const absl::Cleanup as_before = [&] {
    curl_easy_setopt(curl_.get(), CURLOPT_HTTPHEADER, nullptr);
  };
  get(front_page_);
}

std::string Crawler::cookies() const {
  curl_slist* lines = nullptr;
  curl_easy_getinfo(curl_.get(), CURLINFO_COOKIELIST, &lines);
  const List all(lines, curl_slist_free_all);
  std::vector<std::string> pairs;
  for (; lines != nullptr; lines = lines->next) {
    // Netscape's format, whose last two of seven fields are the name and the value.
    const std::vector<std::string> fields = absl::StrSplit(lines->data, '\t');
    pairs.push_back(fields.at(5) + "=" + fields.at(6));
  }
  return absl::StrJoin(pairs, "; ");
}

}  // namespace refract::io
