#include "apps/refract-client/page/server.hpp"

#include <asio/write.hpp>

#include "apps/refract-client/page/desktop.hpp"
#include "config/bundle.hpp"
#include "io/client/loop.hpp"
#include "io/system/clock.hpp"
#include "io/system/os.hpp"

namespace refract::page {
namespace {

constexpr size_t kLongestHead = 16 << 10;
// JSON may double a pasted message.
constexpr size_t kLongestBody = 2 * config::kMaxMailedBundle + 1024;
constexpr Duration kPatience = 30s;
constexpr Duration kAcceptRetry = 100ms;

// The page loads nothing from elsewhere, makes no markup of any text, and shows in no other page.
constexpr std::string_view kGuards =
    "Content-Security-Policy: default-src 'none'; script-src 'self'; style-src 'self'; "
    "connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; "
    "frame-ancestors 'none'; require-trusted-types-for 'script'\r\n"
    "Cross-Origin-Opener-Policy: same-origin\r\n"
    "Cross-Origin-Resource-Policy: same-origin\r\n"
    "Referrer-Policy: same-origin\r\n"
    "X-Content-Type-Options: nosniff\r\n"
    "Cache-Control: no-store\r\n"
    "Connection: close\r\n";

// Programs crowd in 127.0.0.0/16, and some systems keep addresses that end in 0 or 255.
IpAddress random_loopback(crypto::Random& random) {
  const auto part = [&] { return static_cast<uint8_t>(1 + random.below(254)); };
  return IpAddress::from_bytes(ByteArray<4>{127, part(), part(), part()});
}

}  // namespace

// One request and its answer. Unless that has been sent, the socket is reset as it is destroyed.
class Server::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(Server& server, asio::ip::tcp::socket socket)
      : server_(server), socket_(std::move(socket)), deadline_(socket_.get_executor()) {
    std::error_code ignored;
    socket_.set_option(asio::socket_base::linger(true, 0), ignored);
  }

  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  // Left to itself, Asio would close it gracefully.
  ~Exchange() {
    std::error_code ignored;
    socket_.close(ignored);
  }

  void start() {
    std::error_code gone;
    const auto peer = socket_.remote_endpoint(gone);
    if (gone || !is_own_account(io::from_asio(peer), io::from_asio(socket_.local_endpoint(gone)))) {
      return;
    }
    deadline_.expires_after(kPatience);
    deadline_.async_wait([weak = weak_from_this()](std::error_code error) {
      if (const auto self = weak.lock(); self && !error) {
        self->socket_.close(error);
      }
    });
    read();
  }

 private:
  void read() {
    socket_.async_read_some(asio::buffer(buffer_),
                            [self = shared_from_this()](std::error_code error, size_t count) {
                              if (!error) {
                                self->take(ByteView(self->buffer_).first(count));
                              }
                            });
  }

  void take(ByteView input) {
    while (!input.empty() && parser_.is_reading()) {
      body_ += as_text(parser_.read(input));
    }
    const bool has_head = parser_.state() != Http1Parser::State::kHead;
    if (parser_.failed() || body_.size() > kLongestBody ||
        (has_head && !server_.admits(parser_.head()))) {
      return;
    }
    if (parser_.is_reading()) {
      read();
    } else {
      answer(parser_.head());
    }
  }

  void answer(const Http1Head& request) {
    auto answer =
        server_.handler_(std::string_view(request.target).substr(server_.root_.size()),
                         request.method == "POST" ? std::optional(std::move(body_)) : std::nullopt);
    if (!answer) {
      return;
    }
    reply_ = fmt::format(
        "HTTP/1.1 200 OK\r\nContent-Type: {}; charset=utf-8\r\nContent-Length: {}\r\n{}\r\n{}",
        answer->type, answer->body.size(), kGuards, answer->body);
    asio::async_write(
        socket_, asio::buffer(reply_),
        [self = shared_from_this(), then = answer->then](std::error_code error, size_t) {
          self->socket_.set_option(asio::socket_base::linger(false, 0), error);
          self->socket_.close(error);
          if (then) {
            then();
          }
        });
  }

  Server& server_;
  asio::ip::tcp::socket socket_;
  asio::steady_timer deadline_;
  ByteArray<16 << 10> buffer_{};
  Http1Parser parser_{Http1Parser::Kind::kRequests, kLongestHead};
  std::string body_;
  std::string reply_;
};

Server::Server(asio::io_context& io, Handler handler)
    : handler_(std::move(handler)), acceptor_(io), retry_(io) {
  crypto::Random random = io::system_random();
  root_ = "/" + to_hex(random.bytes<16>()) + "/";
  try {
    acceptor_.open(asio::ip::tcp::v4());
    io::os::prepare_listener(io::handle_of(acceptor_));
    acceptor_.bind(io::to_asio({random_loopback(random), 0}));
    acceptor_.listen();
  } catch (const std::system_error& error) {
    throw Error("cannot serve the page on loopback: {}", error.code().message());
  }
  host_ = io::from_asio(acceptor_.local_endpoint()).to_string();
  accept();
}

void Server::accept() {
  acceptor_.async_accept([this](std::error_code error, asio::ip::tcp::socket socket) {
    if (error) {
      retry_.expires_after(kAcceptRetry);
      retry_.async_wait([this](std::error_code) { accept(); });
      return;
    }
    std::make_shared<Exchange>(*this, std::move(socket))->start();
    accept();
  });
}

// The secret is enough. The rest holds even if a page has learned it, or a name that leads here.
bool Server::admits(const Http1Head& request) const {
  const std::string_view site = request.find("Sec-Fetch-Site").value_or("none");
  return crypto::same_bytes(as_bytes(request.target.substr(0, root_.size())), as_bytes(root_)) &&
         request.find("Host") == host_ && (site == "none" || site == "same-origin") &&
         (request.method == "GET" ||
          (request.method == "POST" && request.find("Origin") == "http://" + host_));
}

}  // namespace refract::page
