#include "io/station/http_server.hpp"

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <asio/write.hpp>
#include <deque>
#include <thread>

#include "wire/backplane/priority.hpp"
#include "wire/error.hpp"
#include "wire/time.hpp"

namespace refract::io {
namespace {

using Socket = asio::ip::tcp::socket;
using State = Http1Parser::State;

constexpr size_t kLongestHead = 8 << 10;
constexpr size_t kMostConnections = 128;
// Of all requests' bodies together.
constexpr size_t kMostHeld = 160 << 20;
// For a request to arrive, and for a response to be taken. Long ones get a second more a megabyte.
constexpr Duration kPatience = 2s;
constexpr Duration kPatiencePerByte = 1us;
// After the response this much is still read, since a reset could overtake it.
constexpr size_t kMostIgnored = 256 << 10;
constexpr Duration kAcceptRetry = 100ms;

// What the connections share. Only the network's thread changes it.
struct Shared {
  HttpServer::Routes routes;
  size_t held = 0;
  asio::io_context io{1};
  asio::thread_pool workers{2};
};

}  // namespace

class HttpServer::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Shared& shared, Socket socket)
      : shared_(shared), socket_(std::move(socket)), deadline_(shared.io) {}
  ~Connection() { shared_.held -= held_; }

  void start() {
    allow(0);
    read();
  }

  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  // Its request is whole, or its route has let it send a long one.
  [[nodiscard]] bool is_favoured() const { return answering_ || held_ > kMostIgnored; }

  void close() {
    std::error_code ignored;
    socket_.close(ignored);
    deadline_.cancel();
  }

 private:
  void allow(size_t bytes) {
    deadline_.expires_after(kPatience + static_cast<int64_t>(bytes) * kPatiencePerByte);
    deadline_.async_wait([self = shared_from_this()](std::error_code cancelled) {
      if (!cancelled) {
        self->close();
      }
    });
  }

  void read() {
    socket_.async_read_some(asio::buffer(buffer_),
                            [self = shared_from_this()](std::error_code error, size_t size) {
                              if (error || self->ignored_ > kMostIgnored) {
                                self->close();
                              } else if (self->answered_) {
                                self->ignored_ += size;
                                self->read();
                              } else {
                                self->handle_input(ByteView(self->buffer_).first(size));
                              }
                            });
  }

  void handle_input(ByteView bytes) {
    while (!bytes.empty() && parser_.is_reading()) {
      const bool in_head = parser_.state() == State::kHead;
      body_ += as_text(parser_.read(bytes));
      if (const unsigned status = in_head && parser_.state() != State::kHead ? judge_head() : 0) {
        respond({.status = status, .body = http_status(status) + "\n"});
        return;
      }
    }
    if (parser_.is_reading()) {
      read();
    } else {
      answer();
    }
  }

  // The status with which to refuse the request, or zero.
  unsigned judge_head() {
    if (parser_.failed()) {
      return parser_.state() == State::kTooLong ? 431 : 400;
    }
    const Http1Head& head = parser_.head();
    const auto found = shared_.routes.find(head.target.substr(0, head.target.find('?')));
    if (found == shared_.routes.end()) {
      return 404;
    }
    route_ = &found->second;
    const bool posts = route_->longest_body != nullptr;
    if (posts ? head.method != "POST" : head.method != "GET" && head.method != "HEAD") {
      return 405;
    }
    if (head.find("transfer-encoding")) {
      return 411;
    }
    if (head.find("content-encoding")) {
      return 415;
    }
    const uint64_t length = head.content_length.value_or(0);
    if (length > (posts ? route_->longest_body(head) : 0)) {
      return 413;
    }
    if (shared_.held + length > kMostHeld) {
      return 503;
    }
    shared_.held += held_ = length;
    allow(length);
    return 0;
  }

  void answer() {
    answering_ = true;
    deadline_.cancel();
    asio::post(shared_.workers, [self = shared_from_this()]() mutable {
      Response response;
      try {
        response = self->route_->answer(self->body_);
      } catch (const std::exception& error) {
        response = {.status = 500, .body = error.what()};
      }
      asio::io_context& io = self->shared_.io;
      asio::post(io, [self = std::move(self), response = std::move(response)] {
        self->respond(response);
      });
    });
  }

  void respond(const Response& response) {
    body_ = fmt::format(
        "HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{}",
        http_status(response.status), response.type, response.body.size(),
        parser_.head().method == "HEAD" ? "" : response.body);
    allow(body_.size());
    asio::async_write(socket_, asio::buffer(body_),
                      [self = shared_from_this()](std::error_code error, size_t /*size*/) {
                        self->answering_ = false;
                        self->answered_ = true;
                        self->socket_.shutdown(Socket::shutdown_send, error);
                        self->read();
                      });
  }

  Shared& shared_;
  Socket socket_;
  asio::steady_timer deadline_;
  Http1Parser parser_{Http1Parser::Kind::kRequests, kLongestHead};
  const Route* route_ = nullptr;
  ByteArray<16 << 10> buffer_{};
  // The request's, and then all of the response.
  std::string body_;
  size_t held_ = 0;
  size_t ignored_ = 0;
  bool answering_ = false;
  bool answered_ = false;
};

class HttpServer::Listener {
 public:
  Listener(const Endpoint& listen, Routes routes)
      : shared_{std::move(routes)},
        acceptor_(shared_.io, {asio::ip::make_address(listen.address.to_string()), listen.port}),
        port_(acceptor_.local_endpoint().port()) {
    // Taps probe this port to learn whether a relay lives.
    constexpr int kService = backplane::kUrgentService;
    setsockopt(acceptor_.native_handle(), SOL_IP, IP_TOS, &kService, sizeof kService);
    accept();
    thread_ = std::jthread([this] { shared_.io.run(); });
  }
  ~Listener() { shared_.io.stop(); }

  [[nodiscard]] uint16_t port() const { return port_; }

 private:
  void accept() {
    acceptor_.async_accept([this](std::error_code error, Socket socket) {
      if (error) {
        retry_.expires_after(kAcceptRetry);
        retry_.async_wait([this](std::error_code) { accept(); });
        return;
      }
      if (make_room()) {
        const auto connection = std::make_shared<Connection>(shared_, std::move(socket));
        connections_.push_back(connection);
        connection->start();
      }
      accept();
    });
  }

  // An honest request comes whole within a moment, so the oldest that has not gives way.
  bool make_room() {
    std::erase_if(connections_, [](const auto& weak) {
      const auto connection = weak.lock();
      return !connection || !connection->is_open();
    });
    if (connections_.size() < kMostConnections) {
      return true;
    }
    const auto oldest = std::ranges::find_if(
        connections_, [](const auto& weak) { return !weak.lock()->is_favoured(); });
    if (oldest != connections_.end()) {
      oldest->lock()->close();
    }
    return oldest != connections_.end();
  }

  Shared shared_;
  asio::ip::tcp::acceptor acceptor_;
  uint16_t port_;
  asio::steady_timer retry_{shared_.io};
  std::deque<std::weak_ptr<Connection>> connections_;
  std::jthread thread_;
};

HttpServer::HttpServer(const Endpoint& listen, Routes routes) : endpoint_(listen) {
  try {
    listener_ = std::make_unique<Listener>(listen, std::move(routes));
  } catch (const std::system_error& error) {
    throw Error("cannot listen on {}: {}", listen.to_string(), error.code().message());
  }
  endpoint_.port = listener_->port();
}

HttpServer::~HttpServer() = default;

}  // namespace refract::io
