#include <winsock2.h>
// After winsock2.h.
#include <mstcpip.h>
#include <ws2tcpip.h>

#include <cerrno>

#include "io/system/os.hpp"

// GetVersionEx() says what the manifest allows, and this what is true.
extern "C" LONG NTAPI RtlGetVersion(OSVERSIONINFOW* version);

namespace refract::io::os {
namespace {

// Windows' default. What is in it must be read within a stream's patience.
constexpr int kSendBuffer = 64 << 10;
constexpr std::chrono::seconds kBetweenProbes{12};

template <typename Value>
void set_option(int socket, int level, int name, const Value& value) {
  setsockopt(socket, level, name, reinterpret_cast<const char*>(&value), sizeof value);
}

void set_keep_alive(int socket, std::chrono::seconds silence, std::chrono::seconds interval) {
  tcp_keepalive times{.onoff = silence > 0s ? 1U : 0U,
                      .keepalivetime = static_cast<u_long>(silence / 1ms),
                      .keepaliveinterval = static_cast<u_long>(interval / 1ms)};
  DWORD returned = 0;
  WSAIoctl(socket, SIO_KEEPALIVE_VALS, &times, sizeof times, nullptr, 0, &returned, nullptr,
           nullptr);
}

ptrdiff_t with_errno(int result) {
  if (result < 0) {
    errno = WSAGetLastError() == WSAEWOULDBLOCK ? EAGAIN : ECONNRESET;
  }
  return result;
}

// Not WSAPoll(), which says nothing of room once the peer's FIN has come.
bool is_writable(int socket) {
  fd_set sockets{.fd_count = 1, .fd_array = {static_cast<SOCKET>(socket)}};
  timeval no_wait{};
  return select(0, nullptr, &sockets, nullptr, &no_wait) == 1;
}

}  // namespace

const bool kFinHidesCount = true;
const bool kResetDestroysInput = true;
// It must also outlast a slow reader's closed window, behind which unacknowledged() can miss 2 KB.
const Duration kTimeToRead = 3s;

// POLLHUP is a FIN, or a reset if POLLERR comes with it.
uint32_t readiness(int socket) {
  WSAPOLLFD asked{.fd = static_cast<SOCKET>(socket), .events = POLLIN | POLLOUT};
  WSAPoll(&asked, 1, 0);
  const auto has = [&](int events) { return (asked.revents & events) != 0; };
  if (has(POLLERR | POLLNVAL)) {
    return kReadable | kWritable | kError | kClosed;
  }
  if (has(POLLHUP)) {
    return kReadable | kFinArrived | (is_writable(socket) ? kWritable : 0);
  }
  return (has(POLLIN) ? kReadable : 0) | (has(POLLOUT) ? kWritable : 0);
}

// Whoever has heard of an error has taken its cause too, and the causes come to the same.
int take_error(int /*socket*/) { return ECONNRESET; }

// Here SO_REUSEADDR would let a second program take the port over.
void prepare_listener(int socket) { set_option(socket, SOL_SOCKET, SO_EXCLUSIVEADDRUSE, 1); }

void prepare_stream(int socket) {
  u_long on = 1;
  ioctlsocket(socket, FIONBIO, &on);
  set_option(socket, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_SNDBUF, kSendBuffer);
}

// Windows sends ten probes.
void keep_alive(int socket, std::chrono::seconds silence) {
  set_keep_alive(socket, silence, kBetweenProbes);
}

size_t unanswered_probes(int /*socket*/) { return 0; }

// From Windows 10, version 1703.
void probe_for(int socket, Duration patience) {
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, static_cast<DWORD>(patience / kBetweenProbes));
}

// Without insight() nobody knows when to.
Duration time_since_input(int /*socket*/) { return {}; }

void widen_window(int /*socket*/, int /*bytes*/) {}

ptrdiff_t receive(int socket, std::span<const MutableBytes> rooms) {
  std::vector<WSABUF> pieces;
  for (const MutableBytes room : rooms) {
    pieces.push_back({static_cast<ULONG>(room.size()), reinterpret_cast<char*>(room.data())});
  }
  DWORD size = 0, flags = 0;
  const int result = WSARecv(socket, pieces.data(), pieces.size(), &size, &flags, nullptr, nullptr);
  return with_errno(result == 0 ? static_cast<int>(size) : result);
}

ptrdiff_t send(int socket, ByteView bytes) {
  return with_errno(::send(socket, reinterpret_cast<const char*>(bytes.data()), bytes.size(), 0));
}

bool send_fin(int socket) { return with_errno(shutdown(socket, SD_SEND)) == 0; }

void close_cleanly(int socket) { set_option(socket, SOL_SOCKET, SO_LINGER, linger{}); }

// Windows has no fork.
void end_despite_copies(int /*socket*/) {}

size_t waiting_bytes(int socket) {
  u_long bytes = 0;
  ioctlsocket(socket, FIONREAD, &bytes);
  return bytes;
}

// Bytes count against the send buffer until they are acknowledged. So with a buffer of one byte, a
// socket is writable only if all have been. See journal/decisions/portable-client.md.
size_t unacknowledged(int socket, size_t at_most) {
  set_option(socket, SOL_SOCKET, SO_SNDBUF, 1);
  const bool is_empty = (readiness(socket) & (kWritable | kError)) == kWritable;
  set_option(socket, SOL_SOCKET, SO_SNDBUF, kSendBuffer);
  return is_empty ? 0 : at_most;
}

tunnel::Connection::Insight insight(int /*socket*/) { return {}; }
tunnel::Connection::Insight insight(const Endpoint&, const Endpoint&) { return {}; }
void prepare_insight() {}
std::optional<uint32_t> account_of(Transport, const Endpoint&, const Endpoint&) { return {}; }

const cover::System kSystem = cover::System::kWindows;

// Windows gives out ports in a row. From Windows 11 22H2 on, Chromium asks for random ones.
void prepare_as_browser(int socket) {
  constexpr DWORD kFirstRandomBuild = 22621;
  constexpr int kRandomizePort = 0x3005;
  OSVERSIONINFOW version{.dwOSVersionInfoSize = sizeof version};
  RtlGetVersion(&version);
  if (version.dwBuildNumber >= kFirstRandomBuild) {
    set_option(socket, SOL_SOCKET, kRandomizePort, TRUE);
  }
  set_keep_alive(socket, kBrowserKeepAlive, kBrowserKeepAlive);
}

void leave_port_to_connect(int /*socket*/) {}

std::optional<Duration> handshake_round_trip(int /*socket*/) { return std::nullopt; }

void mute(int /*socket*/) {}

void stamp_arrivals(int /*socket*/) {}

ptrdiff_t receive_stamped(int socket, MutableBytes room, Duration& /*age*/) {
  return receive(socket, {&room, 1});
}

Traffic traffic(int /*socket*/) { return {}; }

size_t unsent_bytes(int /*socket*/) { return 0; }

}  // namespace refract::io::os
