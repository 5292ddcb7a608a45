#include "browser.hpp"

namespace refract::model {
namespace {

using nlohmann::json;

constexpr size_t kSocketsPerHost = 6;
// nginx's bytes, with TLS.
constexpr size_t kServerFlight = 1645;
constexpr size_t kTickets = 600;
constexpr size_t kHttp1AnswerHead = 450;
constexpr size_t kHttp2AnswerHead = 300;
// A browser's Finished, and over HTTP/2 also its preface and the fields that later requests share.
constexpr size_t kFinished = 64;
constexpr size_t kPreface = 430;
// nginx closes a connection that has been idle for this long.
constexpr Duration kKeepAlive = 75s;
constexpr Duration kTimeout = 280s;

Duration milliseconds(const json& count) { return 1ms * count.get<int>(); }

}  // namespace

Browser::Browser(client::World& world, Dialer dial, const json& habits)
    : world_(world), dial_(std::move(dial)), habits_(habits) {}

void Browser::read(const json& page) {
  requests_.clear();
  for (const json& row : page["requests"]) {
    const auto [place, bytes, parent, behind, think, delayable] = row.get<std::array<int, 6>>();
    const std::string name = page["site"].get<std::string>() + "-" + std::to_string(place);
    Host& host = hosts_[name];
    host.name = name;
    host.http2 = page["http2"][place] != 0;
    if (parent >= 0) {
      requests_.at(parent).children.push_back(requests_.size());
    }
    if (behind >= 0) {
      requests_.at(behind).followers.push_back(requests_.size());
    }
    requests_.push_back(
        {&host, static_cast<size_t>(bytes), 1ms * think, delayable != 0, behind >= 0 ? 2U : 1U});
  }
  unfinished_ = requests_.size();
}

json Browser::load(const json& page) {
  const Instant began = world_.now();
  const uint64_t wire = world_.up.bytes + world_.down.bytes;
  dialled_ = 0;
  read(page);
  ask(0);
  const bool ok = world_.run(kTimeout, [this] { return unfinished_ == 0; });
  const Duration taken = world_.now() - began + milliseconds(page["tail_ms"]);
  if (!ok) {
    give_up();
  }
  world_.run(milliseconds(page["reading_ms"]));
  size_t bytes = 0;
  for (const Request& request : requests_) {
    bytes += request.bytes;
  }
  return {{"ok", ok},
          {"seconds", std::chrono::duration<double>(taken).count()},
          {"bytes_down", bytes},
          {"bytes_up", 0},
          {"connections", dialled_},
          {"wire", world_.up.bytes + world_.down.bytes - wire}};
}

void Browser::at(Instant when, std::function<void()> action) {
  world_.agenda.at(when, [tab = std::weak_ptr(tab_), action = std::move(action)] {
    if (!tab.expired()) {
      action();
    }
  });
}

void Browser::give_up() {
  tab_ = std::make_shared<std::monostate>();
  hosts_.clear();
  delayed_.clear();
  delayable_under_way_ = 0;
}

void Browser::ask(size_t request) {
  at(world_.now() + requests_[request].think, [this, request] {
    if (requests_[request].bytes == 0) {
      advance(request);
    } else if (requests_[request].delayable) {
      delayed_.push_back(request);
      release_delayed();
    } else {
      queue(request);
    }
  });
}

void Browser::release_delayed() {
  for (; !delayed_.empty() && delayable_under_way_ < habit("delayable"); delayed_.pop_front()) {
    ++delayable_under_way_;
    queue(delayed_.front());
  }
}

void Browser::queue(size_t request) {
  Host& host = *requests_[request].host;
  host.waiting.push_back(request);
  host.resolved = std::min(host.resolved, world_.now() + milliseconds(habits_["lookup_ms"]));
  at(host.resolved, [this, &host] { serve(host); });
}

// Until a handshake has shown that a host speaks HTTP/2, each request dials for itself.
void Browser::serve(Host& host) {
  size_t connecting = 0;
  for (Socket& socket : host.sockets) {
    connecting += socket.secured ? 0 : 1;
    for (; socket.secured && !socket.busy && !socket.spent && !host.waiting.empty();
         host.waiting.pop_front()) {
      send(socket, host.waiting.front());
    }
  }
  for (; connecting < host.waiting.size() && host.sockets.size() < kSocketsPerHost; ++connecting) {
    dial(host);
  }
}

void Browser::dial(Host& host) {
  ++dialled_;
  Socket& socket = host.sockets.emplace_back(dial_(host.name));
  socket.connection->ask(habit("hello"), kServerFlight, [this, &host, &socket] {
    socket.answered = true;
    at(world_.now() + milliseconds(habits_["lag_ms"]),
       [this, &host, &socket] { secured(host, socket); });
  });
}

// One connection carries all of HTTP/2, and the others are left idle or given up.
void Browser::secured(Host& host, Socket& socket) {
  socket.spent = host.http2 && std::ranges::any_of(host.sockets, [](const Socket& each) {
                   return each.secured && !each.spent;
                 });
  socket.secured = true;
  host.sockets.remove_if([&](const Socket& each) { return host.http2 && !each.answered; });
  socket.last_used = world_.now();
  socket.connection->ask(kFinished + (host.http2 && !socket.spent ? kPreface : 0), kTickets, [] {});
  serve(host);
  close_when_idle(host, socket,
                  socket.spent ? milliseconds(habits_["spare_lasts_ms"]) : kKeepAlive);
}

void Browser::close_when_idle(Host& host, Socket& socket, Duration limit) {
  at(std::max(socket.last_used + limit, world_.now() + 100ms), [this, &host, &socket, limit] {
    if (socket.busy || socket.last_used + limit > world_.now()) {
      close_when_idle(host, socket, limit);
      return;
    }
    host.sockets.remove_if([&](const Socket& each) { return &each == &socket; });
    serve(host);
  });
}

void Browser::send(Socket& socket, size_t request) {
  const Request& asked = requests_[request];
  const bool http2 = asked.host->http2;
  socket.busy = !http2;
  socket.last_used = world_.now();
  socket.connection->ask(habit(http2 ? "http2_request" : "http1_request"),
                         (http2 ? kHttp2AnswerHead : kHttp1AnswerHead) + asked.bytes,
                         [this, &socket, &asked, request] {
                           socket.busy = false;
                           socket.last_used = world_.now();
                           at(world_.now() + milliseconds(habits_["lag_ms"]),
                              [this, &asked, request] {
                                delayable_under_way_ -= asked.delayable ? 1 : 0;
                                release_delayed();
                                serve(*asked.host);
                                advance(request);
                              });
                         });
}

void Browser::advance(size_t request) {
  for (std::vector ready{request}; !ready.empty();) {
    Request& next = requests_[ready.back()];
    ready.pop_back();
    if (--next.awaited == 0) {
      --unfinished_;
      std::ranges::for_each(next.children, [this](size_t child) { ask(child); });
      ready.insert(ready.end(), next.followers.begin(), next.followers.end());
    }
  }
}

}  // namespace refract::model
