#include "io/survey/decoy_probe.hpp"

#include <netdb.h>

#include "io/station/socket_address.hpp"
#include "io/survey/tls_link.hpp"
#include "io/system/clock.hpp"

namespace refract::io {
namespace {

// A server that wants a client's certificate refuses only once the handshake is over.
std::optional<std::string> early_end(TlsLink& link, Duration round_trip) {
  const Instant deadline = now() + 2 * round_trip + 50ms;
  while (const auto record = link.next_record(deadline)) {
    link.tls().handle_record(*record, now());
  }
  if (link.end() == TlsLink::End::kNone && link.tls().state() == tls::Client::State::kEstablished) {
    return std::nullopt;
  }
  return "it ends the connection before any request. Does it want a client's certificate?";
}

}  // namespace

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
    probe.syn_proxy |= link.info().tcpi_snd_wnd == 0;
    probe.failure = link.shake_hands();
    if (!probe.failure && i == 0) {
      probe.failure = early_end(link, probe.round_trip);
    }
    probe.handshake_bytes = std::max(probe.handshake_bytes, link.received());
    link.tls().close();
    link.flush();
    probe.session = link.tls().session();
  }
  return probe;
}

}  // namespace refract::io
