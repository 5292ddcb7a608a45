#pragma once

#include <optional>
#include <string>
#include <vector>

#include "io/survey/tls_link.hpp"
#include "tls/client.hpp"
#include "wire/address.hpp"
#include "wire/error.hpp"

namespace refract::io {

// What a few untagged connections show of a site.
struct Probe {
  // The least time that a TCP handshake took.
  Duration round_trip = Duration::max();
  // The SYN-ACK offered no window, as a SYN proxy's does.
  bool syn_proxy = false;
  // Its IPv4 data lacked the DF bit. Seen only with CAP_NET_RAW.
  bool may_fragment = false;
  // The most that the server sent before a request.
  size_t handshake_bytes = 0;
  tls::Session session;
  // Why the TLS handshake did not finish, or the server then ended the connection.
  std::optional<std::string> failure;
};

struct Addresses {
  std::vector<IpAddress> to_check;
  // The listed ones of a family that this machine has no route to.
  std::vector<IpAddress> out_of_reach;
};

// By the system's resolver. Where it fails to answer for a family, the `listed` ones stand. Throws
// Error if that leaves none to check.
Addresses addresses_of(const std::string& host, const std::vector<IpAddress>& listed = {});
// With a route or without. Throws Error unless DNS answers for both families.
std::vector<IpAddress> every_address_of(const std::string& host);

// Throws as TlsLink does if the address takes no connection.
Probe probe_decoy(const Site& site);

}  // namespace refract::io
