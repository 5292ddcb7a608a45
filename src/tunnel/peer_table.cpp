#include "tunnel/peer_table.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <bitset>

#include "tunnel/datagrams.hpp"

namespace refract::tunnel {
namespace {

// A name that has been sent to in vain for this long is looked up again.
constexpr Duration kAskAgain = 10s;
// Many datagrams ask for no answer, so no more of the pause after each counts toward that.
constexpr Duration kLongestAwaited = 3s;
// A query is repeated after this long, so a slower lookup has probably lost a try.
constexpr Duration kSlowLookup = 1s;
// The datagram that began a lookup may be the first to get through, and its answer be on its way.
constexpr Duration kLastWord = 1s;
constexpr size_t kMostHeld = 2 * PeerTable::kMostNames;
constexpr size_t kMostHeldBytes = 6 * kLongestDatagram;
constexpr Duration kLongestHold = DatagramSender::kLongestWait;
// IPv4 has the even sockets, and IPv6 the odd ones.
constexpr size_t kFamilies = 2;
constexpr size_t kTraces = 1021;

auto least_used(auto& table) {
  return std::ranges::min_element(table, {}, [](const auto& entry) { return entry.second.used; });
}

size_t trace_of(const Endpoint& endpoint, size_t socket) {
  const size_t hash = std::hash<std::string_view>()(as_text(endpoint.address.bytes));
  return (hash + endpoint.port * PeerTable::kMostSockets + socket) % kTraces;
}

// An address as text names no other than itself, so all of those count as one name.
size_t hash_of(const Destination& named) {
  return IpAddress::parse(named.host) ? 0
                                      : std::hash<std::string>()(absl::AsciiStrToLower(named.host));
}

}  // namespace

void PeerTable::send(const Destination& to, ByteView payload, Instant now) {
  if (const auto literal = IpAddress::parse(to.host)) {
    send_to_any({&*literal, 1}, to, payload, now);
    return;
  }
  std::erase_if(names_, [&](const auto& entry) { return entry.second.used + kPeerLife <= now; });
  const std::string key = absl::AsciiStrToLower(to.host);
  const auto found = names_.find(key);
  if (found != names_.end()) {
    Name& name = found->second;
    name.move_if_due(now);
    name.is_stale |= !name.spelling.empty() && name.spelling != to.host;
    name.spelling = to.host;
    if (name.is_stale && look_up(key)) {
      hold(to, payload, name.used = now);
      return;
    }
  }
  const bool has_address = found != names_.end() && !found->second.addresses.empty();
  if (has_address) {
    Name& name = found->second;
    const Duration unawaited = std::max(now - std::exchange(name.used, now) - kLongestAwaited, 0ns);
    name.in_vain_since = std::min(name.in_vain_since, now - unawaited) + unawaited;
  }
  const bool is_due = found == names_.end() || found->second.in_vain_since <= now - kAskAgain;
  const bool is_asking = is_due && look_up(key);
  if (has_address) {
    found->second.asked_at = std::min(found->second.asked_at, is_asking ? now : kNever);
    send_to_any(found->second.addresses, to, payload, now);
  } else if (is_asking) {
    hold(to, payload, now);
  }
}

// False if too many lookups are under way.
bool PeerTable::look_up(const std::string& name) {
  if (std::ranges::count(lookups_, name) > 0) {
    return true;
  }
  if (lookups_.size() == kMostNames || !network_.may_look_up()) {
    return false;
  }
  network_.look_up(lookups_.emplace_back(name));
  return true;
}

void PeerTable::hold(const Destination& to, ByteView payload, Instant now) {
  std::erase_if(held_, [&](const Held& held) { return held.since <= now - kLongestHold; });
  size_t bytes = payload.size();
  for (const Held& held : held_) {
    bytes += held.payload.size();
  }
  if (held_.size() < kMostHeld && bytes <= kMostHeldBytes) {
    held_.push_back({to, to_bytes(payload), now});
  }
}

std::vector<IpAddress> PeerTable::Name::choose(std::span<const IpAddress> found) const {
  std::vector<IpAddress> chosen;
  // No handshake would show that an address leads nowhere, so IPv4, which does so less often, is
  // first.
  for (const bool is_v4 : {true, false}) {
    const auto best = std::ranges::max_element(found, {}, [&](const IpAddress& address) {
      return std::pair(address.is_v4() == is_v4, std::ranges::count(addresses, address));
    });
    if (best != found.end() && best->is_v4() == is_v4) {
      chosen.push_back(*best);
    }
  }
  return chosen;
}

void PeerTable::Name::follow(std::span<const IpAddress> found, Instant now) {
  std::vector<IpAddress> chosen = choose(found);
  // What delayed the lookup, or lost half of it, may also be what silenced the peer.
  const bool lacks_a_family = std::ranges::any_of(addresses, [&](const IpAddress& old) {
    return std::ranges::count(chosen, old.is_v4(), &IpAddress::is_v4) == 0;
  });
  was_spared = !was_spared && (lacks_a_family || asked_at < now - kSlowLookup);
  if (!was_spared) {
    next_addresses = std::move(chosen);
    moves_at = addresses.empty() ? now : now + kLastWord;
    move_if_due(now);
  }
}

void PeerTable::Name::move_if_due(Instant now) {
  if (now >= moves_at) {
    addresses = std::exchange(next_addresses, {});
    moves_at = kNever;
  }
}

void PeerTable::handle_lookup(const std::string& name,
                              std::optional<std::span<const IpAddress>> found, Instant now) {
  std::erase(lookups_, name);
  if (names_.size() == kMostNames && !names_.contains(name)) {
    names_.erase(least_used(names_));
  }
  Name& entry = names_[name];
  const bool has_answered = entry.in_vain_since > entry.asked_at;
  if (std::exchange(entry.is_stale, false) && found) {
    entry.addresses = entry.choose(*found);
    entry.moves_at = kNever;
  } else if (found && !has_answered) {
    entry.follow(*found, now);
  }
  entry.used = entry.in_vain_since = now;
  entry.asked_at = kNever;
  for (Held& held : std::exchange(held_, {})) {
    if (!absl::EqualsIgnoreCase(held.to.host, name)) {
      held_.push_back(std::move(held));
    } else if (held.since > now - kLongestHold) {
      entry.spelling = held.to.host;
      send_to_any(entry.addresses, held.to, held.payload, now);
    }
  }
}

void PeerTable::send_to_any(std::span<const IpAddress> addresses, const Destination& to,
                            ByteView payload, Instant now) {
  for (const IpAddress& address : addresses) {
    const Endpoint endpoint{address, to.port};
    const size_t socket = socket_for(endpoint, to, now);
    if (network_.send_from(socket, endpoint, payload)) {
      if (peers_.size() == kMostPeers && !peers_.contains({endpoint, socket})) {
        crowd_out_a_peer(now);
      }
      peers_[{endpoint, socket}] = {to, now};
      return;
    }
  }
}

void PeerTable::crowd_out_a_peer(Instant now) {
  const auto oldest = least_used(peers_);
  const auto& [key, peer] = *oldest;
  traces_.resize(kTraces);
  Trace& trace = traces_[trace_of(key.first, key.second)];
  const size_t hash = hash_of(peer.named);
  trace.name_hash =
      trace.until <= now || trace.name_hash == hash ? std::optional(hash) : std::nullopt;
  trace.until = std::max(trace.until, peer.used + kPeerLife);
  peers_.erase(oldest);
}

// The one that the name has there already, or else the first on which no other name can be
// answered.
size_t PeerTable::socket_for(const Endpoint& endpoint, const Destination& named, Instant now) {
  std::bitset<kMostSockets> taken;
  for (auto peer = peers_.lower_bound({endpoint, 0});
       peer != peers_.end() && peer->first.first == endpoint; ++peer) {
    if (absl::EqualsIgnoreCase(peer->second.named.host, named.host)) {
      return peer->first.second;
    }
    taken[peer->first.second] = now < peer->second.used + kPeerLife;
  }
  const size_t first = endpoint.address.is_v4() ? 0 : 1;
  for (size_t socket = first; socket < kMostSockets; socket += kFamilies) {
    const Trace trace = traces_.empty() ? Trace() : traces_[trace_of(endpoint, socket)];
    if (!taken[socket] && (trace.until <= now || trace.name_hash == hash_of(named))) {
      return socket;
    }
  }
  return renew_quietest_socket(first + kFamilies);
}

// It gets a new port, so that late answers to its peers are lost, and not misnamed.
size_t PeerTable::renew_quietest_socket(size_t first) {
  std::array<Instant, kMostSockets> used{};
  for (const auto& [key, peer] : peers_) {
    used[key.second] = std::max(used[key.second], peer.used);
  }
  size_t quietest = first;
  for (size_t socket = first; socket < kMostSockets; socket += kFamilies) {
    quietest = used[socket] < used[quietest] ? socket : quietest;
  }
  absl::erase_if(peers_, [&](const auto& entry) { return entry.first.second == quietest; });
  network_.close_socket(quietest);
  return quietest;
}

const Destination* PeerTable::handle_answer(size_t socket, const Endpoint& from, Instant now) {
  const auto peer = peers_.find({from, socket});
  if (peer == peers_.end() || now >= peer->second.used + kPeerLife) {
    return nullptr;
  }
  if (const auto name = names_.find(absl::AsciiStrToLower(peer->second.named.host));
      name != names_.end() && std::ranges::count(name->second.addresses, from.address) > 0) {
    name->second.in_vain_since = name->second.moves_at = kNever;
    name->second.was_spared = false;
  }
  return &peer->second.named;
}

}  // namespace refract::tunnel
