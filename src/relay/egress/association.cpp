#include "relay/egress/association.hpp"

#include "tunnel/datagrams.hpp"

namespace refract::relay {
namespace {

// A name that has brought no address by then is asked for again.
constexpr Duration kAskAgain = 10s;
constexpr size_t kMostHeld = 32;
constexpr size_t kMostHeldBytes = 2 * tunnel::kLongestDatagram;
constexpr Duration kLongestHold = tunnel::DatagramSender::kLongestWait;

}  // namespace

void Association::send(const tunnel::Destination& to, ByteView payload, Instant now) {
  if (!policy_.permits_port(to.port)) {
    return;
  }
  if (const auto literal = IpAddress::parse(to.host)) {
    send_to_any({&*literal, 1}, to, payload, now);
  } else if (Name* name = look_up(to.host, now); name != nullptr && name->lookup) {
    hold(to, payload, now);
  } else if (name != nullptr && !name->addresses.empty()) {
    name->expires = now + kPeerLife;
    send_to_any(name->addresses, to, payload, now);
  }
}

// Null if too many lookups are under way.
Association::Name* Association::look_up(const std::string& host, Instant now) {
  std::erase_if(names_, [&](const auto& entry) { return entry.second.expires <= now; });
  if (const auto found = names_.find(host); found != names_.end()) {
    return &found->second;
  }
  const auto is_asking = [](const auto& entry) { return entry.second.lookup != nullptr; };
  if (std::cmp_greater_equal(std::ranges::count_if(names_, is_asking), kMostLookups)) {
    return nullptr;
  }
  if (names_.size() == kMostNames) {
    names_.erase(std::ranges::min_element(names_, {}, [&](const auto& entry) {
      return std::pair(is_asking(entry), entry.second.expires);
    }));
  }
  Name& name = names_.try_emplace(host, *this).first->second;
  name.expires = now + kAskAgain;
  name.lookup = egress_.resolve(host, name);
  return &name;
}

void Association::hold(const tunnel::Destination& to, ByteView payload, Instant now) {
  std::erase_if(held_, [&](const Held& held) { return held.since <= now - kLongestHold; });
  size_t bytes = payload.size();
  for (const Held& held : held_) {
    bytes += held.payload.size();
  }
  if (held_.size() < kMostHeld && bytes <= kMostHeldBytes) {
    held_.push_back({to, to_bytes(payload), now});
  }
}

// No handshake would show that an address leads nowhere, so IPv4, which does so less often, is
// first.
void Association::Name::handle_addresses(std::span<const IpAddress> found, Instant now) {
  for (const bool is_v4 : {true, false}) {
    const auto first = std::ranges::find_if(found, [&](const IpAddress& address) {
      return address.is_v4() == is_v4 && association.policy_.permits(address, association.egress_);
    });
    if (first != found.end()) {
      addresses.push_back(*first);
      expires = now + kPeerLife;
    }
  }
  lookup.reset();
  association.release_held(*this, now);
}

void Association::release_held(const Name& name, Instant now) {
  for (Held& held : std::exchange(held_, {})) {
    if (const auto its = names_.find(held.to.host); its == names_.end() || &its->second != &name) {
      held_.push_back(std::move(held));
    } else if (held.since > now - kLongestHold) {
      send_to_any(name.addresses, held.to, held.payload, now);
    }
  }
}

// The policy is asked for every datagram, since it and the host's addresses can change.
void Association::send_to_any(std::span<const IpAddress> addresses, const tunnel::Destination& to,
                              ByteView payload, Instant now) {
  for (const IpAddress& address : addresses) {
    if (egress_.is_behind_unnamed_nat() || !policy_.permits(address, egress_)) {
      continue;
    }
    const Endpoint endpoint{address, to.port};
    auto& socket = sockets_[address.is_v4() ? 0 : 1];
    if (!socket) {
      socket = egress_.bind(address, listener_);
    }
    if (socket && socket->send(endpoint, payload)) {
      if (peers_.size() == kMostPeers && !peers_.contains(endpoint)) {
        peers_.erase(std::ranges::min_element(peers_, {},
                                              [](const auto& entry) { return entry.second.used; }));
      }
      peers_[endpoint] = {to, now};
      return;
    }
  }
}

std::optional<Association::Answer> Association::receive(MutableBytes room, Instant now) {
  for (size_t tried = 0; tried < sockets_.size(); ++tried) {
    const auto& socket = sockets_[next_to_read_++ % sockets_.size()];
    if (const auto arrival = socket ? socket->receive(room) : std::nullopt) {
      const auto peer = peers_.find(arrival->from);
      const bool is_welcome = peer != peers_.end() && now < peer->second.used + kPeerLife &&
                              policy_.permits(arrival->from);
      return Answer{is_welcome ? &peer->second.named : nullptr, arrival->size};
    }
  }
  return std::nullopt;
}

}  // namespace refract::relay
