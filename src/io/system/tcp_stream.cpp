#include "io/system/tcp_stream.hpp"

#include <absl/container/inlined_vector.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cerrno>

namespace refract::io {
namespace {

// A host that answers none of these probes has gone after three minutes.
constexpr std::chrono::seconds kQuietBeforeProbes{60};
constexpr int kSecondsBetweenProbes = 10;
constexpr int kProbes = 12;

template <typename Value>
void set_option(int fd, int level, int name, const Value& value) {
  setsockopt(fd, level, name, &value, sizeof value);
}

}  // namespace

TcpStream::TcpStream(int fd) : fd_(fd) {
  // With a linger time of zero the kernel resets the connection, however this process stops.
  set_option(fd, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
  set_option(fd, SOL_TCP, TCP_NODELAY, 1);
  set_option(fd, SOL_TCP, TCP_KEEPINTVL, kSecondsBetweenProbes);
  set_option(fd, SOL_TCP, TCP_KEEPCNT, kProbes);
  probe_after(kQuietBeforeProbes);
  set_option(fd, SOL_SOCKET, SO_KEEPALIVE, 1);
}

void TcpStream::probe_after(std::chrono::seconds silence) {
  set_option(fd_, SOL_TCP, TCP_KEEPIDLE, static_cast<int>(silence.count()));
}

int TcpStream::note_events(uint32_t events) {
  const int error = (events & POLLERR) != 0 && !broken_ ? take_error() : 0;
  if (error != 0) {
    break_off(error);
  }
  has_finished_ |= (events & POLLRDHUP) != 0 && !broken_;
  reads_to_the_last_ |= (events & (POLLRDHUP | POLLPRI)) != 0;
  readable_ |= (events & (POLLIN | POLLRDHUP)) != 0 && !exhausted_;
  writable_ |= (events & POLLOUT) != 0;
  return error;
}

// The kernel's count outlasts a reset, and has one more for a FIN.
size_t TcpStream::undelivered() const {
  int count = 0;
  ioctl(fd_, SIOCOUTQ, &count);
  return std::max(count - (sent_fin_ ? 1 : 0), 0);
}

size_t TcpStream::backlog() const {
  int count = 0;
  ioctl(fd_, FIONREAD, &count);
  return count;
}

size_t TcpStream::scatter(std::span<const MutableBytes> rooms) {
  absl::InlinedVector<iovec, 8> pieces;
  ssize_t size = 0;
  for (const MutableBytes room : rooms) {
    pieces.push_back({room.data(), room.size()});
    size += std::ssize(room);
  }
  msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  const ssize_t count = recvmsg(fd_, &message, MSG_DONTWAIT);
  if (count > 0) {
    readable_ = reads_to_the_last_ || count == size;
    return count;
  }
  exhausted_ = count == 0 || errno != EAGAIN;
  if (count < 0 && exhausted_) {
    break_off(errno);
  }
  // The kernel reports a reset only once. After that its end looks like a clean one.
  has_finished_ |= exhausted_ && !broken_;
  readable_ = false;
  return 0;
}

size_t TcpStream::write(ByteView data) {
  if (!writable_ || broken_) {
    return 0;
  }
  const ssize_t count = send(fd_, data.data(), data.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  writable_ = count == std::ssize(data);
  if (count < 0 && errno != EAGAIN) {
    break_off(errno);
  }
  return std::max<ssize_t>(count, 0);
}

void TcpStream::finish() {
  if (!broken_ && !sent_fin_) {
    sent_fin_ = shutdown(fd_, SHUT_WR) == 0;
    if (!sent_fin_) {
      break_off(take_error());
    }
  }
}

void TcpStream::close() { set_option(fd_, SOL_SOCKET, SO_LINGER, linger{}); }

// Linux says EPIPE for a reset that came behind a FIN.
void TcpStream::break_off(int error) {
  has_finished_ |= error == EPIPE && !broken_;
  broken_ = reads_to_the_last_ = true;
  readable_ = !exhausted_;
}

int TcpStream::take_error() const {
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(fd_, SOL_SOCKET, SO_ERROR, &error, &size);
  return error;
}

}  // namespace refract::io
