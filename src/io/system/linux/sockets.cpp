#include <absl/container/inlined_vector.h>
#include <fcntl.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/time.h>

#include <cstring>

#include "io/system/os.hpp"

namespace refract::io::os {
namespace {

static_assert(kReadable == POLLIN && kUrgent == POLLPRI && kWritable == POLLOUT &&
              kError == POLLERR && kClosed == POLLHUP && kFinArrived == POLLRDHUP);

template <typename Value>
void set_option(int socket, int level, int name, const Value& value) {
  setsockopt(socket, level, name, &value, sizeof value);
}

template <typename Value>
Value get_option(int socket, int level, int name) {
  Value value{};
  socklen_t size = sizeof value;
  getsockopt(socket, level, name, &value, &size);
  return value;
}

size_t count(int socket, int request) {
  int bytes = 0;
  ioctl(socket, request, &bytes);
  return bytes;
}

msghdr message_of(std::span<iovec> pieces) {
  msghdr message{};
  message.msg_iov = pieces.data();
  message.msg_iovlen = pieces.size();
  return message;
}

}  // namespace

const bool kFinHidesCount = false;
const bool kResetDestroysInput = false;
const Duration kTimeToRead = 0s;

uint32_t readiness(int socket) {
  pollfd asked{.fd = socket, .events = POLLIN | POLLPRI | POLLOUT | POLLRDHUP};
  poll(&asked, 1, 0);
  return asked.revents;
}

int take_error(int socket) { return get_option<int>(socket, SOL_SOCKET, SO_ERROR); }

// Lets it start while an earlier run's connections are still in TIME_WAIT.
void prepare_listener(int socket) { set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1); }

void prepare_stream(int socket) {
  set_option(socket, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  probe_for(socket, 2min);
}

void probe_for(int socket, Duration patience) {
  constexpr Duration kBetweenProbes = 10s;
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, static_cast<int>(kBetweenProbes / 1s));
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, static_cast<int>(patience / kBetweenProbes));
}

size_t unanswered_probes(int socket) {
  return get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO).tcpi_probes;
}

void keep_alive(int socket, std::chrono::seconds silence) {
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(silence.count()));
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, silence > 0s ? 1 : 0);
}

// The buffer grows to hold the low-water mark, up to a far higher limit than SO_RCVBUF's, and stays
// so. Only a read announces the room.
Duration time_since_input(int socket) {
  return get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO).tcpi_last_data_recv * 1ms;
}

void widen_window(int socket, int bytes) {
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, bytes);
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
  char byte = 0;
  recv(socket, &byte, 1, MSG_PEEK | MSG_DONTWAIT);
}

ptrdiff_t receive(int socket, std::span<const MutableBytes> rooms) {
  absl::InlinedVector<iovec, 8> pieces;
  for (const MutableBytes room : rooms) {
    pieces.push_back({room.data(), room.size()});
  }
  msghdr message = message_of(pieces);
  return recvmsg(socket, &message, MSG_DONTWAIT);
}

ptrdiff_t send(int socket, ByteView bytes) {
  return ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
}

bool send_fin(int socket) { return shutdown(socket, SHUT_WR) == 0; }

void close_cleanly(int socket) { set_option(socket, SOL_SOCKET, SO_LINGER, linger{}); }

void end_despite_copies(int socket) {
  linger lingers{};
  int listens = 0;
  socklen_t size = sizeof lingers;
  getsockopt(socket, SOL_SOCKET, SO_LINGER, &lingers, &size);
  size = sizeof listens;
  getsockopt(socket, SOL_SOCKET, SO_ACCEPTCONN, &listens, &size);
  if (listens != 0 || (lingers.l_onoff != 0 && lingers.l_linger == 0)) {
    // This runs tcp_disconnect(), as the last close would.
    const sockaddr nowhere{.sa_family = AF_UNSPEC};
    std::ignore = connect(socket, &nowhere, sizeof nowhere);
  }
}

size_t waiting_bytes(int socket) { return count(socket, FIONREAD); }

// The kernel's count outlasts a reset.
size_t unacknowledged(int socket, size_t /*at_most*/) { return count(socket, SIOCOUTQ); }

const cover::System kSystem = cover::System::kLinux;

void prepare_as_browser(int socket) {
  keep_alive(socket, kBrowserKeepAlive);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, static_cast<int>(kBrowserKeepAlive.count()));
}

void leave_port_to_connect(int socket) {
  set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
}

std::optional<Duration> handshake_round_trip(int socket) {
  const auto info = get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
  const bool measured = info.tcpi_rtt != 0 && info.tcpi_total_retrans == 0;
  return measured ? std::optional<Duration>(info.tcpi_rtt * 1us) : std::nullopt;
}

void mute(int socket) { set_option(socket, SOL_SOCKET, SO_BINDTODEVICE, "lo"); }

void stamp_arrivals(int socket) { set_option(socket, SOL_SOCKET, SO_TIMESTAMP, 1); }

ptrdiff_t receive_stamped(int socket, MutableBytes room, Duration& age) {
  iovec piece{room.data(), room.size()};
  alignas(cmsghdr) ByteArray<CMSG_SPACE(sizeof(timeval))> control{};
  msghdr message = message_of({&piece, 1});
  message.msg_control = control.data();
  message.msg_controllen = control.size();
  const ssize_t size = recvmsg(socket, &message, 0);
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message); size > 0 && header != nullptr) {
    timeval stamp{};
    std::memcpy(&stamp, CMSG_DATA(header), sizeof stamp);
    age = std::chrono::system_clock::now().time_since_epoch() -
          (stamp.tv_sec * 1s + stamp.tv_usec * 1us);
  }
  return size;
}

Traffic traffic(int socket) {
  const auto info = get_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
  return {uint64_t{info.tcpi_segs_in} + info.tcpi_segs_out,
          info.tcpi_bytes_sent + info.tcpi_bytes_received};
}

size_t unsent_bytes(int socket) { return count(socket, SIOCOUTQNSD); }

}  // namespace refract::io::os
