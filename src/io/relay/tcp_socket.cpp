#include "io/relay/tcp_socket.hpp"

#include <absl/container/inlined_vector.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "io/station/socket_address.hpp"

namespace refract::io {
namespace {

template <typename Value>
bool set_option(int fd, int level, int name, const Value& value) {
  return setsockopt(fd, level, name, &value, sizeof value) == 0;
}

// It remembers what the kernel last said, so that it never makes a call that is sure to fail.
class TcpSocket final : public relay::Socket, private Poller::Watcher {
 public:
  TcpSocket(Poller& poller, int family, Listener& listener)
      : poller_(poller),
        listener_(listener),
        socket_(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {}
  ~TcpSocket() override { poller_.forget(fd()); }

  bool connect(const SocketAddress& to, const std::optional<IpAddress>& source) {
    // With a linger time of zero the kernel resets the connection if this process dies.
    return set_option(fd(), SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0}) &&
           set_option(fd(), SOL_TCP, TCP_NODELAY, 1) && (!source || bind(*source)) &&
           (::connect(fd(), &to.any, to.size()) == 0 || errno == EINPROGRESS) &&
           poller_.watch(fd(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, *this);
  }

  [[nodiscard]] State state() const override { return state_; }
  [[nodiscard]] bool readable() const override { return readable_ && state_ == State::kOpen; }
  [[nodiscard]] bool ended() const override { return ended_; }

  size_t read(MutableBytes room) override { return scatter({&room, 1}); }

  size_t scatter(std::span<const MutableBytes> rooms) override {
    absl::InlinedVector<iovec, 8> pieces;
    ssize_t size = 0;
    for (const MutableBytes room : rooms) {
      pieces.push_back({room.data(), room.size()});
      size += std::ssize(room);
    }
    msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
    const ssize_t count = recvmsg(fd(), &message, 0);
    if (count > 0) {
      readable_ = hung_up_ || count == size;
      return count;
    }
    readable_ = false;
    if (count == 0 && !broken_) {
      ended_ = true;
    } else if (count == 0 || errno != EAGAIN) {
      state_ = State::kReset;
    }
    return 0;
  }

  size_t write(ByteView data) override {
    if (!writable_ || broken_) {
      return 0;
    }
    const ssize_t count = send(fd(), data.data(), data.size(), MSG_NOSIGNAL);
    writable_ = count == std::ssize(data);
    if (count < 0 && errno != EAGAIN) {
      break_off();
    }
    return std::max<ssize_t>(count, 0);
  }

  void finish() override {
    if (shutdown(fd(), SHUT_WR) < 0) {
      break_off();
    }
  }

  void close() override { set_option(fd(), SOL_SOCKET, SO_LINGER, linger{}); }

 private:
  [[nodiscard]] int fd() const { return socket_.get(); }

  bool bind(const IpAddress& source) {
    const auto address = SocketAddress::of({source, 0});
    // Leaves the port to connect(), which can reuse one for different destinations.
    return set_option(fd(), SOL_IP, IP_BIND_ADDRESS_NO_PORT, 1) &&
           ::bind(fd(), &address.any, address.size()) == 0;
  }

  // What arrived before the failure is read first. The kernel reports a reset only once, so the end
  // of that data must not pass for a clean one.
  void break_off() {
    broken_ = readable_ = hung_up_ = true;
    state_ = ended_ ? State::kReset : state_;
  }

  void handle_events(int /*fd*/, uint32_t events, Instant now) override {
    hung_up_ |= (events & EPOLLRDHUP) != 0;
    readable_ |= (events & (EPOLLIN | EPOLLRDHUP)) != 0 && !ended_;
    writable_ |= (events & EPOLLOUT) != 0;
    if (state_ == State::kConnecting) {
      state_ = (events & EPOLLERR) != 0 ? failure() : State::kOpen;
    }
    if ((events & EPOLLERR) != 0) {
      break_off();
    }
    listener_.handle_socket(now);
  }

  [[nodiscard]] State failure() const {
    int error = 0;
    socklen_t size = sizeof error;
    getsockopt(fd(), SOL_SOCKET, SO_ERROR, &error, &size);
    if (error == ECONNRESET || error == EPIPE) {
      return State::kOpen;  // and reset since
    }
    return error == ECONNREFUSED ? State::kRefused : State::kUnreachable;
  }

  Poller& poller_;
  Listener& listener_;
  Descriptor socket_;
  State state_ = State::kConnecting;
  bool readable_ = false;
  bool writable_ = false;
  bool hung_up_ = false;
  bool ended_ = false;
  bool broken_ = false;
};

}  // namespace

std::unique_ptr<relay::Socket> connect_tcp(Poller& poller, const Endpoint& to,
                                           const std::optional<IpAddress>& source,
                                           relay::Socket::Listener& listener) {
  const auto address = SocketAddress::of(to);
  auto socket = std::make_unique<TcpSocket>(poller, address.any.sa_family, listener);
  return socket->connect(address, source) ? std::move(socket) : nullptr;
}

}  // namespace refract::io
