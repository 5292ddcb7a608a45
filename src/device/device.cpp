#include "device/device.hpp"

#include "client/proxy/datagram_check.hpp"

namespace refract::device {
namespace {

constexpr Duration kSweepInterval = 5s;
constexpr Duration kPauseAfterLoss = 900ms;
constexpr Duration kLongestUnanswered = 10s;
// An outage that ends lets the trial through, and the peer's answer too.
constexpr Duration kLastChance = 2s;
constexpr ptrdiff_t kMostTrials = 4;
// Of one association. A relay keeps no more peers.
constexpr size_t kMostPeers = 256;

// Nobody expects an error for a multicast, and it is no business of a relay's.
bool is_between_hosts(const auto& packet) {
  const IpAddress &from = packet.source.address, &to = packet.destination.address;
  return !is_no_host(from) && !is_no_host(to) && from.is_v4() == to.is_v4();
}

// DHCP and DHCPv6 name this machine and its address, to the provider that gave it.
bool is_for_a_lease(const UdpPacket& datagram) {
  return datagram.destination.port == 67 || datagram.destination.port == 547;
}

// A lease names its time server by address, and the machine obeys. A provider that gives each user
// another one would see who asks through a relay. The systems' own time servers have names.
bool may_obey_a_lease(const Endpoint& server) {
  constexpr uint16_t kNtpPort = 123;
  return server.port == kNtpPort && !is_made_up(server.address);
}

}  // namespace

void Device::handle_packet(ByteView packet, Instant now) {
  next_sweep_ = std::min(next_sweep_, now + kSweepInterval);
  names_.pass_time(now);
  if (const auto segment = tcp::parse_segment(packet, tcp::Checksums::kIgnore)) {
    if (is_between_hosts(*segment) && connections_.handle_segment(*segment, now)) {
      handle_syn(*segment, now);
    }
  } else if (const auto datagram = UdpPacket::parse(packet)) {
    if (is_between_hosts(*datagram) && !connections_.has_left() && !carry(*datagram, now)) {
      host_.write(unreachable(Unreachable::kPort, datagram->source.address,
                              datagram->destination.address, packet));
    }
  }
}

void Device::handle_syn(const tcp::Segment& syn, Instant now) {
  if (syn.destination.port == kDnsPort) {
    connections_.open(syn, std::nullopt, now);
  } else if (auto destination = destination_at(syn.destination)) {
    if (is_made_up(syn.destination.address)) {
      destination->host = names_.spelling_for_stream(syn.destination.address);
    }
    connections_.open(syn, destination, now);
  } else {
    connections_.reset(syn);
  }
}

bool Device::carry(const UdpPacket& datagram, Instant now) {
  if (datagram.destination.port == kDnsPort) {
    // A refusal makes the service try its other servers, which the client so learns too.
    const Bytes answer =
        host_.note_query(datagram.payload, datagram.source.address, datagram.destination.address)
            ? refuse_query(datagram.payload)
            : answer_query(datagram.payload, names_, rules_, host_.search_list());
    if (!answer.empty()) {
      host_.write(UdpPacket{datagram.destination, datagram.source, answer}.encode());
    }
    return !answer.empty();
  }
  auto peer = destination_at(datagram.destination);
  if (!peer || !rules_.admits(Entrance::kMain, peer->host) || is_for_a_lease(datagram) ||
      may_obey_a_lease(datagram.destination) || client::check_datagram(datagram.payload)) {
    return false;
  }
  Association& association = association_for(datagram.source);
  if (association.stream) {
    seek_better_relay(association, now);
    association.expires = now + kAssociationLife;
    if (const IpAddress& address = datagram.destination.address; is_made_up(address)) {
      peer->host = names_.spelling_for_datagram(address);
      auto& sent_to = association.sent_to;
      if (sent_to.size() == kMostPeers && !sent_to.contains({peer->host, peer->port})) {
        sent_to.erase(
            std::ranges::min_element(sent_to, {}, [](const auto& each) { return each.second.at; }));
      }
      sent_to[{peer->host, peer->port}] = {address, now};
    }
    host_.send_datagram(*association.stream, *peer, datagram.payload);
  }
  return association.stream.has_value();
}

Device::Association& Device::association_for(const Endpoint& program) {
  for (Association& known : associations_) {
    if (known.program == program) {
      return known;
    }
  }
  // Nothing shows that a program has closed its socket, so the quietest makes room.
  if (associations_.size() == kMostAssociations) {
    const auto quietest = std::ranges::min_element(associations_, {}, &Association::expires);
    close(*quietest);
    associations_.erase(quietest);
  }
  associations_.push_back({program, host_.open(tunnel::Destination::association())});
  return associations_.back();
}

void Device::seek_better_relay(Association& association, Instant now) {
  if (now >= association.doubted_at && association.may_move) {
    std::swap(association.stream, association.trial);
    end_trial(association);
  }
  association.doubted_at = std::min(
      association.doubted_at, now + (association.may_move ? kLastChance : kLongestUnanswered));
  const auto has_trial = [](const Association& each) { return each.trial.has_value(); };
  if (now >= association.doubted_at && !association.trial &&
      std::ranges::count_if(associations_, has_trial) < kMostTrials) {
    association.trial = host_.open(tunnel::Destination::association());
  }
}

void Device::end_trial(Association& association) {
  if (const auto trial = std::exchange(association.trial, std::nullopt)) {
    host_.close(*trial);
  }
  association.doubted_at = kNever;
  association.may_move = false;
}

void Device::handle_ready(StreamId id, Instant now) {
  const auto found = std::ranges::find(associations_, std::optional(id), &Association::trial);
  if (found == associations_.end()) {
    connections_.handle_ready(id, now);
  } else if (found->stream && host_.are_apart(*found->stream, id)) {
    found->doubted_at = kNever;
    found->may_move = true;
  } else {
    end_trial(*found);
  }
}

void Device::close(Association& association) {
  end_trial(association);
  if (association.stream) {
    host_.close(*association.stream);
  }
}

std::optional<tunnel::Destination> Device::destination_at(const Endpoint& target) {
  const auto host =
      is_made_up(target.address) ? names_.name_at(target.address) : target.address.to_string();
  if (!host || target.port == 0 || (is_local(target.address) && !rules_.covers(*host))) {
    return std::nullopt;
  }
  return tunnel::Destination{*host, target.port};
}

void Device::handle_ending(StreamId id, tunnel::Ending ending, Instant now) {
  if (const auto tried = std::ranges::find(associations_, std::optional(id), &Association::trial);
      tried != associations_.end()) {
    end_trial(*tried);
    return;
  }
  const auto found = std::ranges::find(associations_, std::optional(id), &Association::stream);
  if (found == associations_.end()) {
    connections_.handle_failure(id, ending);
    return;
  }
  close(*found);
  found->stream.reset();
  found->expires = now + kPauseAfterLoss;
  next_sweep_ = std::min(next_sweep_, found->expires);
}

void Device::handle_datagram(StreamId id, const tunnel::Destination& peer, ByteView payload,
                             Instant now) {
  const auto found = std::ranges::find(associations_, std::optional(id), &Association::stream);
  if (found == associations_.end()) {
    return;
  }
  const auto named = found->sent_to.find({peer.host, peer.port});
  const auto from =
      named != found->sent_to.end() ? named->second.address : IpAddress::parse(peer.host);
  if (from && from->is_v4() == found->program.address.is_v4()) {
    found->expires = now + kAssociationLife;
    end_trial(*found);
    host_.write(UdpPacket{{*from, peer.port}, found->program, payload}.encode());
  }
}

void Device::handle_timer(Instant now) {
  connections_.expire(now);
  for (Association& association : associations_) {
    if (association.expires <= now) {
      close(association);
    }
  }
  std::erase_if(associations_, [&](const Association& each) { return each.expires <= now; });
  next_sweep_ = connections_.empty() && associations_.empty() ? kNever : now + kSweepInterval;
  for (const Association& association : associations_) {
    next_sweep_ = std::min(next_sweep_, association.expires);
  }
}

}  // namespace refract::device
