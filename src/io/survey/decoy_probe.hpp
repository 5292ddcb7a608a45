#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tls/client.hpp"
#include "wire/address.hpp"

namespace refract::io {

// What a few untagged connections show of a site.
struct Probe {
  // The least time that a TCP handshake took.
  Duration round_trip = Duration::max();
  // The SYN-ACK offered no window, as a SYN proxy's does.
  bool syn_proxy = false;
  // The most that the server sent before a request.
  size_t handshake_bytes = 0;
  tls::Session session;
  // Why the TLS handshake did not finish, or the server then ended the connection.
  std::optional<std::string> failure;
};

// By the system's resolver. Throws Error if the name has none.
std::vector<IpAddress> addresses_of(const std::string& host);

// Throws Error if the address takes no connection.
Probe probe_decoy(const std::string& host, const Endpoint& address, const tls::Persona& persona,
                  const tls::TrustStore& roots);

}  // namespace refract::io
