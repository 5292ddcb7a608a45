#include "io/station/backplane_port.hpp"

#include <sys/socket.h>

#include "io/station/socket_address.hpp"
#include "wire/backplane/priority.hpp"

namespace refract::io {

Descriptor bind_backplane(const Endpoint& local) {
  Descriptor bound(checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                           "open the backplane socket"));
  const SocketAddress address = SocketAddress::of(local);
  checked(bind(bound.get(), &address.any, address.size()), "listen on " + local.to_string());
  const auto set = [&](int level, int name, int value) {
    checked(setsockopt(bound.get(), level, name, &value, sizeof value),
            "set up the backplane socket");
  };
  set(SOL_IP, IP_TOS, backplane::kUrgentService);
  set(SOL_SOCKET, SO_NO_CHECK, 1);
  return bound;
}

}  // namespace refract::io
