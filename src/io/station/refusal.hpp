#pragma once

#include <sys/socket.h>

namespace refract::io {

// A firewall's "port unreachable" fails a connect() just as a kernel's reset does. Only the former
// is also left in the socket's queue of errors, if the socket has IP_RECVERR.
inline bool has_icmp_error(int socket) { return recv(socket, nullptr, 0, MSG_ERRQUEUE) >= 0; }

}  // namespace refract::io
