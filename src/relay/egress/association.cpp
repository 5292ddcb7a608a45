#include "relay/egress/association.hpp"

namespace refract::relay {

void Association::send(const tunnel::Destination& to, ByteView payload, Instant now) {
  egress_.servers().expire(now);
  if (policy_.permits_port(to.port)) {
    peers_.send(to, payload, now);
  }
}

void Association::look_up(const std::string& name) {
  Question& question = questions_.try_emplace(name, *this, name).first->second;
  question.lookup = egress_.resolve(name, question);
  claim_.set_lookups(questions_.size());
}

void Association::Question::handle_addresses(std::span<const IpAddress> found, Instant now) {
  std::vector<IpAddress> permitted;
  std::ranges::copy_if(found, std::back_inserter(permitted), [&](const IpAddress& address) {
    return association.policy_.permits(address, association.egress_);
  });
  finish(permitted, now);
}

void Association::Question::finish(std::optional<std::span<const IpAddress>> found, Instant now) {
  const auto self = association.questions_.extract(name);
  association.claim_.set_lookups(association.questions_.size());
  association.has_failed_lookup_ |= !found;
  association.peers_.handle_lookup(name, found, now);
}

// The policy is asked for every datagram, since it and the host's addresses can change.
bool Association::send_from(size_t socket, const Endpoint& to, ByteView payload) {
  if (egress_.is_behind_unnamed_nat() || !policy_.permits(to.address, egress_)) {
    return false;
  }
  way_ = std::min(way_, way_to(to.address));
  const auto port = ports_.find(socket);
  DatagramSocket* const open =
      port != ports_.end() ? port->second.socket.get() : open_socket(socket, to.address);
  return open != nullptr && open->send(to, payload);
}

DatagramSocket* Association::open_socket(size_t socket, const IpAddress& peer) {
  if (!ports_.empty() && !(claim_.may_grow() && claim_.may_take_port())) {
    return nullptr;
  }
  Port& port = ports_.try_emplace(socket, listener_).first->second;
  port.socket = egress_.bind(peer, tunnel::exit_key(claim_.tunnel()), port);
  if (!port.socket) {
    ports_.erase(socket);
    return nullptr;
  }
  count_sockets();
  return port.socket.get();
}

void Association::close_socket(size_t socket) {
  ports_.erase(socket);
  count_sockets();
}

// It keeps a port even while it has no socket, so that it is sure of its first.
void Association::count_sockets() {
  claim_.set_sockets(ports_.size());
  claim_.set_ports(std::max<size_t>(ports_.size(), 1));
}

// The sockets take turns.
std::optional<Association::Answer> Association::receive(MutableBytes room, Instant now) {
  for (size_t left = ports_.size(); left > 0; --left) {
    const auto next = ports_.upper_bound(last_read_);
    auto& [number, port] = next == ports_.end() ? *ports_.begin() : *next;
    last_read_ = number;
    const auto arrival = port.may_have_more ? port.socket->receive(room) : std::nullopt;
    port.may_have_more = arrival.has_value();
    if (arrival) {
      return Answer{policy_.permits(arrival->from)
                        ? peers_.handle_answer(number, arrival->from, now)
                        : nullptr,
                    arrival->size, way_to(arrival->from.address)};
    }
  }
  return std::nullopt;
}

}  // namespace refract::relay
