#include "browser.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "content.hpp"

namespace refract::web {
namespace {

constexpr const char* kHeaders[] = {
    ("User-Agent: Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) "
     "Chrome/140.0.0.0 Safari/537.36"),
    "Accept: text/html,application/xhtml+xml,application/xml;q=0.9,image/avif,image/webp,*/*;q=0.8",
    "Accept-Language: en-US,en;q=0.9",
    "Accept-Encoding: gzip, deflate, br",
    "Sec-Fetch-Site: same-origin",
    "Expect:",  // Browsers do not wait for 100 Continue.
};

using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

HeaderList make_headers(const Request& request) {
  curl_slist* list = nullptr;
  for (const char* header : kHeaders) {
    list = curl_slist_append(list, header);
  }
  if (request.upload_size > 0) {
    list = curl_slist_append(list, "Content-Type: application/octet-stream");
  }
  return {list, curl_slist_free_all};
}

// Room for the whole answer. When one HTTP/2 stream's buffer fills, libcurl 7.88 can overlook what
// it has already read for another, until the server next sends something.
long buffer_size(const Request& request) {
  constexpr size_t kIfUnknown = 1 << 20;
  return static_cast<long>(std::min<size_t>(
      request.answer_size.value_or(kIfUnknown) + CURL_MAX_WRITE_SIZE, CURL_MAX_READ_SIZE));
}

int whole_milliseconds(Duration duration) {
  return static_cast<int>(std::chrono::floor<std::chrono::milliseconds>(duration).count());
}

}  // namespace

SessionCache new_session_cache() {
  SessionCache cache(curl_share_init(), curl_share_cleanup);
  curl_share_setopt(cache.get(), CURLSHOPT_SHARE, CURL_LOCK_DATA_SSL_SESSION);
  return cache;
}

struct Browser::Transfer {
  Transfer(Browser& owner, const Request& planned)
      : browser(owner), request(planned), answer(planned.path), upload(planned.path) {}
  ~Transfer() {
    curl_multi_remove_handle(browser.multi_.get(), easy);
    curl_easy_cleanup(easy);
  }

  static size_t receive(char* data, size_t /*one*/, size_t size, Transfer* self) {
    if (self->request.generated && !self->answer.expect({data, size})) {
      return 0;
    }
    self->received += size;
    Instant& first_byte = self->browser.outcome_.first_byte;
    first_byte = std::min(first_byte, now());
    return size;
  }

  static size_t send(char* data, size_t /*one*/, size_t room, Transfer* self) {
    const size_t size = std::min(room, self->request.upload_size - self->sent);
    self->upload.write(size,
                       [&](std::string_view part) { data = std::ranges::copy(part, data).out; });
    self->sent += size;
    return size;
  }

  static int connected(Transfer* self, char* server_ip, char* client_ip, int server_port,
                       int client_port) {
    std::vector<Connection>& known = self->browser.connections_;
    const Endpoint client{client_ip, client_port};
    if (std::ranges::count(known, client, &Connection::client) == 0) {
      known.push_back({client, {server_ip, server_port}});
    }
    return CURL_PREREQFUNC_OK;
  }

  [[nodiscard]] std::string fault(CURLcode code) const {
    if (code == CURLE_WRITE_ERROR) {
      return fmt::format("wrong bytes after byte {}", received);
    }
    if (code != CURLE_OK) {
      return error[0] != '\0' ? error : curl_easy_strerror(code);
    }
    if (received != request.answer_size.value_or(received)) {
      return fmt::format("{} bytes, not {}", received, *request.answer_size);
    }
    return {};
  }

  Browser& browser;
  const Request& request;
  Content answer;
  Content upload;
  size_t received = 0;
  size_t sent = 0;
  HeaderList headers = make_headers(request);
  CURL* easy = curl_easy_init();
  char error[CURL_ERROR_SIZE] = {};
};

Browser::Browser(BrowserOptions options)
    : options_(std::move(options)), multi_(curl_multi_init(), curl_multi_cleanup) {
  curl_multi_setopt(multi_.get(), CURLMOPT_MAX_HOST_CONNECTIONS, 1L);
  curl_multi_setopt(multi_.get(), CURLMOPT_MAXCONNECTS, 64L);
}

Browser::~Browser() = default;

Outcome Browser::play(const Plan& plan) {
  outcome_ = {};
  for (auto stage = plan.begin(); stage != plan.end() && outcome_.error.empty(); ++stage) {
    std::this_thread::sleep_for(stage->pause);
    play(*stage);
  }
  transfers_.clear();
  return outcome_;
}

void Browser::play(const Stage& stage) {
  const Instant began = now();
  auto next = stage.requests.begin();
  for (;;) {
    for (; next != stage.requests.end() && began + next->offset <= now(); ++next) {
      start(*next);
    }
    int running = 0;
    curl_multi_perform(multi_.get(), &running);
    collect_finished();
    const bool all_started = next == stage.requests.end();
    if (!outcome_.error.empty() || (all_started && transfers_.empty())) {
      return;
    }
    // libcurl waits in whole milliseconds, so the last fraction of one is slept.
    const Duration wait = all_started ? 1s : began + next->offset - now();
    if (wait < 1ms) {
      std::this_thread::sleep_for(wait);
    } else {
      curl_multi_poll(multi_.get(), nullptr, 0, whole_milliseconds(wait), nullptr);
    }
  }
}

void Browser::start(const Request& request) {
  Transfer& transfer = transfers_.emplace_back(*this, request);
  const auto set = [&](CURLoption option, auto value) {
    curl_easy_setopt(transfer.easy, option, value);
  };
  set(CURLOPT_URL, fmt::format("https://{}{}", request.host, request.path).c_str());
  set(CURLOPT_PROXY, options_.proxy.c_str());
  set(CURLOPT_CAINFO, options_.ca_file.c_str());
  set(CURLOPT_CAPATH, nullptr);
  set(CURLOPT_SHARE, options_.sessions.get());
  set(CURLOPT_HTTPHEADER, transfer.headers.get());
  if (!options_.cookie.empty()) {
    set(CURLOPT_COOKIE, options_.cookie.c_str());
  }
  set(CURLOPT_PIPEWAIT, 1L);
  set(CURLOPT_BUFFERSIZE, buffer_size(request));
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_FAILONERROR, 1L);
  set(CURLOPT_TIMEOUT_MS, long{whole_milliseconds(options_.timeout)});
  set(CURLOPT_ERRORBUFFER, transfer.error);
  set(CURLOPT_WRITEFUNCTION, &Transfer::receive);
  set(CURLOPT_WRITEDATA, &transfer);
  set(CURLOPT_PREREQFUNCTION, &Transfer::connected);
  set(CURLOPT_PREREQDATA, &transfer);
  if (request.upload_size > 0) {
    set(CURLOPT_POST, 1L);
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.upload_size));
    set(CURLOPT_READFUNCTION, &Transfer::send);
    set(CURLOPT_READDATA, &transfer);
  }
  curl_multi_add_handle(multi_.get(), transfer.easy);
}

void Browser::collect_finished() {
  int left = 0;
  while (const CURLMsg* message = curl_multi_info_read(multi_.get(), &left)) {
    const auto transfer = std::ranges::find(transfers_, message->easy_handle, &Transfer::easy);
    finish(*transfer, message->data.result);
    transfers_.erase(transfer);
  }
}

void Browser::finish(const Transfer& transfer, CURLcode code) {
  ++outcome_.requests;
  outcome_.bytes_down += transfer.received;
  outcome_.bytes_up += transfer.sent;
  if (const std::string fault = transfer.fault(code); !fault.empty() && outcome_.error.empty()) {
    outcome_.error = fmt::format("{}{}: {}", transfer.request.host, transfer.request.path, fault);
  }
}

}  // namespace refract::web
