// The functions of refract.h that open a stream. A stream is a TCP connection on loopback, whose
// other end the client serves as any connection to its proxy, so its ends are the proxy's. These
// functions speak SOCKS5 on it for the program. See journal/decisions/embedded-client.md.

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "client/proxy/socks_datagram.hpp"
#include "io/library/boundary.hpp"

namespace refract::io {
namespace {

// The choice of a method, and the reply to the request. The socket is readable when it has both.
constexpr int kAnswerSize = 2 + 10;

int checked(int result) {
  if (result < 0) {
    throw Error("cannot connect a stream over loopback: {}",
                std::generic_category().message(errno));
  }
  return result;
}

class Descriptor {
 public:
  explicit Descriptor(int opened) : value_(checked(opened)) {}
  Descriptor(Descriptor&& other) noexcept : value_(other.release()) {}
  ~Descriptor() {
    if (value_ >= 0) {
      close(value_);
    }
  }

  [[nodiscard]] int get() const { return value_; }
  int release() { return std::exchange(value_, -1); }

 private:
  int value_;
};

Descriptor tcp_socket() { return Descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)); }

void set_option(int socket, int level, int name, int value) {
  checked(setsockopt(socket, level, name, &value, sizeof value));
}

sockaddr_in address_of(int socket, decltype(getsockname) ask) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  ask(socket, reinterpret_cast<sockaddr*>(&address), &size);
  return address;
}

// A signal for the program may interrupt a call on its thread.
int uninterrupted(const auto& call) {
  int result = 0;
  while ((result = call()) < 0 && errno == EINTR) {
  }
  return result;
}

bool await_input(int socket, int milliseconds) {
  pollfd asked{.fd = socket, .events = POLLIN};
  return checked(uninterrupted([&] { return poll(&asked, 1, milliseconds); })) > 0;
}

// The program's end, and the client's. The listener lasts for this call, and serves nobody else.
std::pair<Descriptor, Descriptor> connected_pair() {
  const Descriptor listener = tcp_socket();
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const auto* generic = reinterpret_cast<const sockaddr*>(&address);
  checked(bind(listener.get(), generic, sizeof address));
  checked(listen(listener.get(), SOMAXCONN));
  address = address_of(listener.get(), getsockname);
  Descriptor programs = tcp_socket();
  checked(uninterrupted([&] { return connect(programs.get(), generic, sizeof address); }));
  const sockaddr_in own = address_of(programs.get(), getsockname);
  while (true) {
    Descriptor clients(
        uninterrupted([&] { return accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC); }));
    const sockaddr_in peer = address_of(clients.get(), getpeername);
    if (peer.sin_port == own.sin_port && peer.sin_addr.s_addr == own.sin_addr.s_addr) {
      return {std::move(programs), std::move(clients)};
    }
  }
}

[[noreturn]] void refuse_unserved() {
  throw CodedError(REFRACT_ERROR_NOT_SERVED,
                   "the client has stopped, or has no descriptors left for another stream");
}

Descriptor begin_dial(refract_client& client, const char* host, uint16_t port) {
  const tunnel::Destination destination{host == nullptr ? "" : host, port};
  if (!destination.valid() || port == 0) {
    throw CodedError(REFRACT_ERROR_ARGUMENT,
                     "a destination is a host of 1 to 255 printable ASCII characters, and a port "
                     "other than 0");
  }
  auto [programs, clients] = connected_pair();
  set_option(programs.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(programs.get(), SOL_SOCKET, SO_RCVLOWAT, kAnswerSize);
  constexpr ByteArray<6> kNoPasswordAndConnect{5, 1, 0, 5, 1, 0};
  const Bytes request =
      Writer().bytes(kNoPasswordAndConnect).bytes(client::socks_address(destination)).take();
  checked(os::send(programs.get(), request));
  if (!client.running.serve(clients.get())) {
    refuse_unserved();
  }
  clients.release();
  return std::move(programs);
}

void end_dial(int socket) {
  if (!await_input(socket, 0)) {
    throw CodedError(REFRACT_ERROR_NOT_YET, "the relay has yet to connect");
  }
  ByteArray<kAnswerSize> answer{};
  if (recv(socket, answer.data(), answer.size(), MSG_DONTWAIT) != kAnswerSize) {
    refuse_unserved();
  }
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
  // RFC 1928, 6
  switch (answer[3]) {
    case 0:
      return;
    case 2:
      throw CodedError(REFRACT_ERROR_FORBIDDEN, "connections to that destination are forbidden");
    case 3:
      throw CodedError(REFRACT_ERROR_NO_RELAY, "no relay is in reach");
    case 4:
      throw CodedError(REFRACT_ERROR_UNREACHABLE,
                       "the destination has no address, or does not answer");
    case 5:
      throw CodedError(REFRACT_ERROR_REFUSED, "the destination refused the connection");
    default:
      throw CodedError(
          REFRACT_ERROR_OVER_LIMIT,
          "the daily cap is spent, or the client or its relay lacks what another stream needs");
  }
}

}  // namespace
}  // namespace refract::io

namespace io = refract::io;

int refract_begin_dial(refract_client* client, const char* host, uint16_t port,
                       refract_error* error) {
  int socket = -1;
  io::succeeds(error, [&] { socket = io::begin_dial(*client, host, port).release(); });
  return socket;
}

bool refract_end_dial(int socket, refract_error* error) {
  return io::succeeds(error, [&] { io::end_dial(socket); });
}

int refract_dial(refract_client* client, const char* host, uint16_t port, refract_error* error) {
  int socket = -1;
  io::succeeds(error, [&] {
    io::Descriptor begun = io::begin_dial(*client, host, port);
    io::await_input(begun.get(), -1);
    io::end_dial(begun.get());
    socket = begun.release();
  });
  return socket;
}
