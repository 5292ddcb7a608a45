#include "io/relay/tcp_socket.hpp"

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include "io/station/socket_address.hpp"
#include "io/system/tcp_stream.hpp"

namespace refract::io {
namespace {

static_assert(EPOLLIN == POLLIN && EPOLLPRI == POLLPRI && EPOLLOUT == POLLOUT &&
              EPOLLERR == POLLERR && EPOLLRDHUP == POLLRDHUP);

class TcpSocket final : public relay::Socket, public TcpStream, private Poller::Watcher {
 public:
  TcpSocket(Poller& poller, Descriptor socket, Listener& listener)
      : TcpStream(socket.get()), poller_(poller), listener_(listener), socket_(std::move(socket)) {}
  ~TcpSocket() override { poller_.forget(fd()); }

  bool connect(const SocketAddress& to, const std::optional<IpAddress>& source) {
    return (!source || bind(*source)) &&
           (::connect(fd(), &to.any, to.size()) == 0 || errno == EINPROGRESS) &&
           poller_.watch(fd(), EPOLLIN | EPOLLPRI | EPOLLOUT | EPOLLRDHUP | EPOLLET, *this);
  }

  [[nodiscard]] State state() const override { return state_; }

 private:
  bool bind(const IpAddress& source) {
    const auto address = SocketAddress::of({source, 0});
    // Leaves the port to connect(), which can reuse one for different destinations.
    const int on = 1;
    return setsockopt(fd(), SOL_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on) == 0 &&
           ::bind(fd(), &address.any, address.size()) == 0;
  }

  void handle_events(int /*fd*/, uint32_t events, Instant now) override {
    const int error = note_events(events);
    if (state_ == State::kConnecting) {
      const bool connected = error == 0 || error == ECONNRESET || error == EPIPE;
      state_ = connected               ? State::kOpen
               : error == ECONNREFUSED ? State::kRefused
                                       : State::kUnreachable;
    }
    listener_.handle_socket(now);
  }

  Poller& poller_;
  Listener& listener_;
  Descriptor socket_;
  State state_ = State::kConnecting;
};

}  // namespace

std::unique_ptr<relay::Socket> connect_tcp(Poller& poller, const Endpoint& to,
                                           const std::optional<IpAddress>& source,
                                           relay::Socket::Listener& listener) {
  const auto address = SocketAddress::of(to);
  Descriptor fd(::socket(address.any.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  auto socket = std::make_unique<TcpSocket>(poller, std::move(fd), listener);
  return socket->connect(address, source) ? std::move(socket) : nullptr;
}

}  // namespace refract::io
