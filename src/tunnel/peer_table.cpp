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
// Of one name, so that a program which asks again and again crowds out no other name.
constexpr ptrdiff_t kMostSpellings = 4;

auto least_used(auto& table) {
  return std::ranges::min_element(table, {}, [](const auto& entry) { return entry.second.used; });
}

auto is_spelling_of(const std::string& name) {
  return [&name](const std::string& spelling) { return absl::EqualsIgnoreCase(spelling, name); };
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
  const auto found = names_.find(to.host);
  if (found != names_.end()) {
    found->second.move_if_due(now);
  }
  const bool has_address = found != names_.end() && !found->second.addresses.empty();
  if (has_address) {
    Name& name = found->second;
    const Duration unawaited = std::max(now - std::exchange(name.used, now) - kLongestAwaited, 0ns);
    name.in_vain_since = std::min(name.in_vain_since, now - unawaited) + unawaited;
  }
  const bool is_due = found == names_.end() || found->second.in_vain_since <= now - kAskAgain;
  const bool is_asking = is_due && look_up(to.host);
  if (has_address) {
    found->second.asked_at = std::min(found->second.asked_at, is_asking ? now : kNever);
    send_to_any(found->second.addresses, to, payload, now);
  } else if (is_asking) {
    hold(to, payload, now);
  }
}

// False if too many lookups are under way.
bool PeerTable::look_up(const std::string& spelling) {
  if (std::ranges::count(lookups_, spelling) > 0) {
    return true;
  }
  const bool is_under_way = std::ranges::any_of(lookups_, is_spelling_of(spelling));
  if (lookups_.size() == kMostNames || (!is_under_way && !network_.may_look_up())) {
    return false;
  }
  lookups_.push_back(spelling);
  if (!is_under_way) {
    network_.look_up(absl::AsciiStrToLower(spelling));
  }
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

std::vector<IpAddress> PeerTable::choose(const std::string& spelling,
                                         std::span<const IpAddress> found,
                                         std::span<const IpAddress> present) const {
  // A new spelling has only borrowed its present addresses.
  const bool is_new = !names_.contains(spelling);
  std::vector<IpAddress> chosen;
  // No handshake would show that an address leads nowhere, so IPv4, which does so less often, is
  // first.
  for (const bool is_v4 : {true, false}) {
    const auto best = std::ranges::max_element(found, {}, [&](const IpAddress& address) {
      const bool is_present = std::ranges::count(present, address) > 0;
      return std::tuple(address.is_v4() == is_v4, is_present && !is_new,
                        network_.seniority(spelling, address), is_present);
    });
    if (best != found.end() && best->is_v4() == is_v4) {
      chosen.push_back(*best);
    }
  }
  return chosen;
}

void PeerTable::Name::follow(std::vector<IpAddress> chosen, Instant now) {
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

// It keeps the addresses of the name's latest spelling, unless the lookup leads elsewhere.
void PeerTable::add_spelling(const std::string& spelling, Found found, Instant now) {
  std::vector<decltype(names_)::iterator> others;
  for (auto each = names_.begin(); each != names_.end(); ++each) {
    if (is_spelling_of(spelling)(each->first)) {
      others.push_back(each);
    }
  }
  std::ranges::sort(others, {}, [](const auto& each) { return each->second.used; });
  std::vector<IpAddress> addresses;
  if (!others.empty()) {
    addresses = others.back()->second.addresses;
  }
  if (found) {
    addresses = choose(spelling, network_.candidates(spelling, *found), addresses);
  }
  if (std::ssize(others) == kMostSpellings) {
    names_.erase(others.front());
  } else if (names_.size() == kMostNames) {
    names_.erase(least_used(names_));
  }
  names_[spelling] = {.addresses = std::move(addresses), .used = now, .in_vain_since = now};
}

void PeerTable::handle_lookup(const std::string& name, Found found, Instant now) {
  for (std::string& spelling : std::exchange(lookups_, {})) {
    const auto known = names_.find(spelling);
    if (!is_spelling_of(name)(spelling)) {
      lookups_.push_back(std::move(spelling));
    } else if (known == names_.end()) {
      add_spelling(spelling, found, now);
    } else {
      Name& entry = known->second;
      if (const bool has_answered = entry.in_vain_since > entry.asked_at; found && !has_answered) {
        entry.follow(choose(spelling, *found, entry.addresses), now);
      }
      entry.used = entry.in_vain_since = now;
      entry.asked_at = kNever;
    }
  }
  for (Held& held : std::exchange(held_, {})) {
    if (!absl::EqualsIgnoreCase(held.to.host, name)) {
      held_.push_back(std::move(held));
    } else if (held.since > now - kLongestHold && names_.contains(held.to.host)) {
      send_to_any(names_.at(held.to.host).addresses, held.to, held.payload, now);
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
      Peer& peer = peers_[{endpoint, socket}];
      if (peer.named != to) {
        peer.named = to;
        peer.use = network_.use_server(to.host, address);
      }
      peer.used = now;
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
  for (auto& [spelling, name] : names_) {
    if (is_spelling_of(peer->second.named.host)(spelling) &&
        std::ranges::count(name.addresses, from.address) > 0) {
      name.in_vain_since = name.moves_at = kNever;
      name.was_spared = false;
    }
  }
  return &peer->second.named;
}

}  // namespace refract::tunnel
