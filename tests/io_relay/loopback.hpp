#pragma once

#include <sys/socket.h>

#include "io/relay/poller.hpp"
#include "io/station/boot_clock.hpp"
#include "io/station/socket_address.hpp"

namespace refract::io {

inline const Endpoint kAnyLoopbackPort = Endpoint{IpAddress::parse("127.0.0.1").value(), 0};

inline Endpoint local_endpoint(int fd) {
  SocketAddress address;
  socklen_t size = sizeof address;
  checked(getsockname(fd, &address.any, &size), "name a socket");
  return address.endpoint();
}

inline Descriptor bound_socket(int type, uint16_t port = 0) {
  Descriptor fd(checked(socket(AF_INET, type, 0), "open a socket"));
  const auto address = SocketAddress::of({kAnyLoopbackPort.address, port});
  checked(bind(fd.get(), &address.any, address.size()), "bind");
  return fd;
}

// False if `done` is still false after far longer than loopback can take.
template <typename Done>
bool poll_until(Poller& poller, Done&& done) {
  for (const Instant deadline = boot_now() + 20s; boot_now() < deadline;
       poller.wait(boot_now() + 1ms)) {
    if (done()) {
      return true;
    }
  }
  return false;
}

}  // namespace refract::io
