#include "io/survey/decoy_probe.hpp"

#include <netdb.h>

#include "io/station/socket_address.hpp"
#include "io/survey/tls_link.hpp"

namespace refract::io {
std::vector<IpAddress> addresses_of(const std::string& host) {
  const addrinfo hints{.ai_flags = AI_ADDRCONFIG, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    throw Error("cannot look up {}: {}", host, gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, freeaddrinfo);
  std::vector<IpAddress> addresses;
  for (; found != nullptr; found = found->ai_next) {
    SocketAddress address;
    std::memcpy(&address.v6, found->ai_addr, found->ai_addrlen);
    addresses.push_back(address.endpoint().address);
  }
  return addresses;
}

Probe probe_decoy(const std::string& host, const Endpoint& address, const tls::Persona& persona,
                  const tls::TrustStore& roots) {
  Probe probe;
  constexpr int kConnections = 5;
  for (int i = 0; i < kConnections && !probe.failure; ++i) {
    TlsLink link({host, address, persona, roots});
    // The kernel's own sample leaves out how long this process took to wake.
    probe.round_trip = std::min<Duration>(probe.round_trip, link.info().tcpi_rtt * 1us);
    probe.sack = (link.info().tcpi_options & TCPI_OPT_SACK) != 0;
    probe.failure = link.shake_hands();
    link.tls().close();
    link.flush();
    probe.session = link.tls().session();
  }
  return probe;
}

}  // namespace refract::io
