#include "io/survey/decoy_probe.hpp"

#include <netdb.h>

#include "io/station/descriptor.hpp"
#include "io/station/socket_address.hpp"
#include "io/survey/tls_link.hpp"
#include "io/system/clock.hpp"
#include "tcp/segment.hpp"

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

// Gets a copy of each TCP packet from an IPv4 address. It is not open without CAP_NET_RAW.
Descriptor overhear(const Endpoint& server) {
  Descriptor copies(socket(AF_INET, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_TCP));
  const SocketAddress address = SocketAddress::of(server);
  return connect(copies.get(), &address.any, address.size()) == 0 ? std::move(copies)
                                                                  : Descriptor();
}

bool heard_data_without_df(const Descriptor& copies, const Endpoint& server) {
  bool heard = false;
  Bytes packet(UINT16_MAX);
  for (ssize_t size = 0;
       (size = recv(copies.get(), packet.data(), packet.size(), MSG_DONTWAIT)) > 0;) {
    const auto segment = tcp::parse_segment(ByteView(packet).first(size), tcp::Checksums::kIgnore);
    heard |= segment && segment->source == server && !segment->payload.empty() &&
             !segment->dont_fragment;
  }
  return heard;
}

// Connecting a UDP socket only looks its route up.
bool has_route(const IpAddress& to) {
  const SocketAddress address = SocketAddress::of({to, 443});
  const Descriptor probe(socket(address.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return connect(probe.get(), &address.any, address.size()) == 0;
}

// Returns getaddrinfo's error.
int look_up(const std::string& host, int family, std::vector<IpAddress>& addresses) {
  const addrinfo hints{.ai_family = family, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    return error;
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, freeaddrinfo);
  for (; found != nullptr; found = found->ai_next) {
    SocketAddress address;
    std::memcpy(&address.v6, found->ai_addr, found->ai_addrlen);
    addresses.push_back(address.endpoint().address);
  }
  return 0;
}

bool is_answer(int lookup_error) {
  return lookup_error == 0 || lookup_error == EAI_NONAME || lookup_error == EAI_NODATA ||
         lookup_error == EAI_ADDRFAMILY;
}

}  // namespace

std::vector<IpAddress> every_address_of(const std::string& host) {
  std::vector<IpAddress> all;
  for (const int family : {AF_INET6, AF_INET}) {
    if (const int error = look_up(host, family, all); !is_answer(error)) {
      throw Error("cannot look up {}: {}", host, gai_strerror(error));
    }
  }
  return all;
}

// Each family by itself, since a lookup of both succeeds if either does.
Addresses addresses_of(const std::string& host, const std::vector<IpAddress>& listed) {
  Addresses all;
  std::string cause;
  for (const int family : {AF_INET6, AF_INET}) {
    std::vector<IpAddress> before;
    std::ranges::copy_if(listed, std::back_inserter(before), [&](const IpAddress& each) {
      return each.is_v4() == (family == AF_INET);
    });
    std::vector<IpAddress> found;
    if (const int error = look_up(host, family, found); error != 0) {
      if (!is_answer(error)) {
        found = before;
      }
      cause = gai_strerror(error);
    }
    if (found.empty() || std::ranges::any_of(found, has_route)) {
      std::ranges::copy(found, std::back_inserter(all.to_check));
    } else {
      std::ranges::copy(before, std::back_inserter(all.out_of_reach));
      cause = "this machine has no route to it";
    }
  }
  if (all.to_check.empty() && !all.out_of_reach.empty()) {
    throw Error("this machine has no route to {}", host);
  }
  if (all.to_check.empty()) {
    throw Error("cannot look up {}: {}", host, cause);
  }
  return all;
}

Probe probe_decoy(const Site& site) {
  const Endpoint& address = site.address;
  Probe probe;
  const Descriptor copies = address.address.is_v4() ? overhear(address) : Descriptor();
  constexpr int kConnections = 5;
  for (int i = 0; i < kConnections && !probe.failure; ++i) {
    TlsLink link(site);
    // The kernel's own sample leaves out how long this process took to wake.
    probe.round_trip = std::min<Duration>(probe.round_trip, link.info().tcpi_rtt * 1us);
    probe.syn_proxy |= link.info().tcpi_snd_wnd == 0;
    probe.failure = link.shake_hands();
    if (!probe.failure && i == 0) {
      probe.failure = early_end(link, probe.round_trip);
    }
    probe.handshake_bytes = std::max(probe.handshake_bytes, link.received());
    probe.may_fragment |= copies.get() >= 0 && heard_data_without_df(copies, address);
    link.tls().close();
    link.flush();
    probe.session = link.tls().session();
  }
  return probe;
}

}  // namespace refract::io
