#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "relay/egress/egress.hpp"
#include "relay/egress/egress_policy.hpp"
#include "tunnel/types.hpp"

namespace refract::relay {

// The way out for one of a user's UDP sockets. It behaves as a well-mannered NAT does: all peers of
// an address family see the same address and port, which ICE relies on, and only those that the
// user has lately sent to can answer. What may not or cannot be sent is dropped without a word.
class Association {
 public:
  static constexpr size_t kMostPeers = 256;
  static constexpr size_t kMostNames = 32;
  static constexpr size_t kMostLookups = 4;
  // A peer can answer for this long after the user's last datagram to it.
  static constexpr Duration kPeerLife = 300s;

  struct Answer {
    // As the user last named it. Null if a stranger sent it.
    const tunnel::Destination* peer = nullptr;
    // It may be more than there was room for.
    size_t size = 0;
  };

  // `listener` hears when receive() may have something.
  Association(Egress& egress, const EgressPolicy& policy, Socket::Listener& listener)
      : egress_(egress), policy_(policy), listener_(listener) {}

  void send(const tunnel::Destination& to, ByteView payload, Instant now);
  // Nothing if no datagram waits. The answer is valid until the next call.
  std::optional<Answer> receive(MutableBytes room, Instant now);

 private:
  struct Peer {
    tunnel::Destination named;
    Instant used;
  };

  // A name keeps its address while it is in use, so that a call stays with one server.
  struct Name final : Lookup::Listener {
    explicit Name(Association& of) : association(of) {}
    void handle_addresses(std::span<const IpAddress> found, Instant now) override;
    void handle_no_answer(Instant now) override { handle_addresses({}, now); }

    Association& association;
    Instant expires;
    std::unique_ptr<Lookup> lookup;
    // The first that is permitted of each family.
    std::vector<IpAddress> addresses;
  };

  // It waits for its name's lookup.
  struct Held {
    tunnel::Destination to;
    Bytes payload;
    Instant since;
  };

  Name* look_up(const std::string& host, Instant now);
  void hold(const tunnel::Destination& to, ByteView payload, Instant now);
  void release_held(const Name& name, Instant now);
  void send_to_any(std::span<const IpAddress> addresses, const tunnel::Destination& to,
                   ByteView payload, Instant now);

  Egress& egress_;
  const EgressPolicy& policy_;
  Socket::Listener& listener_;
  // For IPv4 and IPv6, each from its first use on.
  std::array<std::unique_ptr<DatagramSocket>, 2> sockets_;
  size_t next_to_read_ = 0;
  absl::btree_map<Endpoint, Peer> peers_;
  std::map<std::string, Name> names_;
  std::vector<Held> held_;
};

}  // namespace refract::relay
