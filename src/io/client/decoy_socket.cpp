#include "io/client/decoy_socket.hpp"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <asio/post.hpp>
#include <cstring>

#include "io/system/clock.hpp"

namespace refract::io {
namespace {

// Older than this, a timestamp more likely shows a step of the calendar clock.
constexpr Duration kOldestArrival = 100ms;

// Also says when the bytes reached the kernel. A visit's gaps count from there, and already hold
// the time that a program takes to wake up and work through earlier records.
std::pair<size_t, Instant> receive(Socket& socket, MutableBytes buffer, std::error_code& error) {
  iovec room{buffer.data(), buffer.size()};
  alignas(cmsghdr) ByteArray<CMSG_SPACE(sizeof(timeval))> control{};
  msghdr message{.msg_iov = &room,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = recvmsg(socket.native_handle(), &message, 0);
  if (size <= 0) {
    error = size == 0 ? asio::error::eof : std::error_code(errno, asio::system_category());
    return {0, now()};
  }
  Duration age{};
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    timeval stamp{};
    std::memcpy(&stamp, CMSG_DATA(header), sizeof stamp);
    age = std::chrono::system_clock::now().time_since_epoch() -
          (stamp.tv_sec * 1s + stamp.tv_usec * 1us);
  }
  return {size, now() - std::clamp<Duration>(age, 0s, kOldestArrival)};
}

// When the SYN-ACK came, by the kernel's measure of the round trip. The gap before the hello counts
// from there, and already holds a program's wake-up.
Instant answered_at(Socket& socket, Instant asked) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  const bool measured = info.tcpi_rtt != 0 && info.tcpi_total_retrans == 0;
  return measured ? std::min(now(), asked + info.tcpi_rtt * 1us) : now();
}

int readiness(Socket& socket) {
  pollfd state{.fd = socket.native_handle(), .events = POLLOUT};
  poll(&state, 1, 0);
  return state.revents;
}

bool has_failed(Socket& socket) { return !socket.is_open() || (readiness(socket) & POLLHUP) != 0; }

// The port is left to connect(), since bind() draws others and a censor could see that.
bool bind_address(Socket& socket, const IpAddress& address) {
  const auto local = to_asio({address, 0});
  const int on = 1;
  std::error_code error;
  socket.open(local.protocol(), error);
  setsockopt(socket.native_handle(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
  socket.bind(local, error);
  return !error;
}

}  // namespace

DecoySocket::DecoySocket(asio::io_context& io, Loop& loop, client::SocketId id,
                         const Endpoint& decoy)
    : loop_(loop), id_(id), socket_(io), pause_(io), decoy_(decoy) {}

void DecoySocket::connect(std::span<const IpAddress> sources,
                          std::function<void(const IpAddress&)> connected) {
  const auto source = std::ranges::find(sources, decoy_.address.is_v4(), &IpAddress::is_v4);
  if (source != sources.end() && !bind_address(socket_, *source)) {
    asio::post(socket_.get_executor(), [this, self = shared_from_this()] {
      loop_.core().handle_closed(id_, now());
      loop_.settle();
    });
    return;
  }
  socket_.async_connect(to_asio(decoy_), [this, self = shared_from_this(),
                                          connected = std::move(connected)](std::error_code error) {
    const Instant at = error ? now() : answered_at(socket_, asked_);
    if (!error) {
      local_ = from_asio(socket_.local_endpoint(error));
    }
    if (error) {
      loop_.core().handle_closed(id_, at);
    } else {
      socket_.set_option(asio::ip::tcp::no_delay(true), error);
      const int on = 1;
      setsockopt(socket_.native_handle(), SOL_SOCKET, SO_TIMESTAMP, &on, sizeof on);
      socket_.non_blocking(true, error);
      connected(local_->address);
      await_data();
      loop_.core().handle_connected(id_, at);
    }
    loop_.settle();
  });
  asked_ = now();
}

void DecoySocket::await_data() {
  socket_.async_wait(Socket::wait_read, [this, self = shared_from_this()](std::error_code) {
    if (closing_) {
      return;
    }
    if (const Duration late = loop_.core().draw_wake_up(id_); late > 0ns) {
      pause_reading(now() + late);
    } else {
      read();
      loop_.settle();
    }
  });
}

void DecoySocket::pause_reading(Instant until) {
  pause_.expires_at(until);
  pause_.async_wait([this, self = shared_from_this()](std::error_code) {
    loop_.core().handle_timer(now());
    read();
    loop_.settle();
  });
}

void DecoySocket::read() {
  // A few records a turn, so that no other flow's timer waits long.
  constexpr int kReadsPerTurn = 8;
  client::Client& core = loop_.core();
  std::error_code error;
  for (int reads = 0; reads < kReadsPerTurn && !error && !closing_; ++reads) {
    if (const auto until = core.busy_until(id_)) {
      pause_reading(*until);
      return;
    }
    const MutableBytes buffer = loop_.scratch().first(core.read_size(id_));
    const auto [size, arrived] = receive(socket_, buffer, error);
    if (size > 0) {
      core.handle_data(id_, buffer.first(size), arrived);
    }
    if (size < buffer.size()) {
      break;
    }
  }
  if (error && error != asio::error::would_block) {
    core.handle_closed(id_, now());
  } else if (!closing_) {
    await_data();
  }
}

// A connection that has failed stays full; the failure reaches the core by way of read().
bool DecoySocket::send(ByteView bytes) {
  if (queued_.empty()) {
    std::error_code error;
    bytes = bytes.subspan(socket_.write_some(asio::buffer(bytes.data(), bytes.size()), error));
    if (bytes.empty()) {
      return true;
    }
    await_room();
  }
  append(queued_, bytes);
  return false;
}

bool DecoySocket::is_writable() {
  if (readiness(socket_) == POLLOUT) {
    return true;
  }
  await_room();
  return false;
}

void DecoySocket::await_room() {
  socket_.async_wait(Socket::wait_write, [this, self = shared_from_this()](std::error_code) {
    const bool is_drained = !has_failed(socket_) && send(std::exchange(queued_, {}));
    if (closing_) {
      close(false);
    } else if (is_drained) {
      loop_.core().handle_drained(id_, now());
      loop_.settle();
    }
  });
}

void DecoySocket::close(bool reset) {
  closing_ = true;
  std::error_code ignored;
  if (reset) {
    socket_.set_option(Socket::linger(true, 0), ignored);
  }
  const bool drops_rest = reset || has_failed(socket_);
  if (drops_rest && local_ && socket_.is_open()) {
    int unsent = 0;
    ioctl(socket_.native_handle(), SIOCOUTQNSD, &unsent);
    loop_.core().handle_unsent(unsent + queued_.size());
  }
  if (drops_rest || queued_.empty()) {
    socket_.close(ignored);
  }
}

}  // namespace refract::io
