#include "io/client/router.hpp"

namespace refract::io {

using Kind = client::Event::Kind;
using tunnel::Ending;

Router::Id Router::open(const tunnel::Destination& destination, Instant now) {
  if (!rules_.covers(destination.host)) {
    return core_.open(destination, now);
  }
  const Id id = next_direct_++;
  streams_[id] =
      std::make_shared<DirectStream>(io_, [this, id](Kind kind) { notify_({kind, id}); });
  streams_[id]->dial(destination, rules_, descriptors_.take());
  return id;
}

size_t Router::writable(Id id) {
  return is_direct(id) ? streams_.at(id)->writable() : core_.writable(id);
}

void Router::write(Id id, ByteView bytes, Instant now) {
  is_direct(id) ? streams_.at(id)->write(bytes) : core_.write(id, bytes, now);
}

ByteView Router::peek(Id id) const {
  return is_direct(id) ? streams_.at(id)->peek() : core_.peek(id);
}

void Router::consume(Id id, size_t count) {
  is_direct(id) ? streams_.at(id)->consume(count) : core_.consume(id, count);
}

std::optional<Ending> Router::ending(Id id) const {
  if (!is_direct(id)) {
    return core_.ending(id);
  }
  return streams_.contains(id) ? streams_.at(id)->ending() : std::nullopt;
}

std::optional<Ending> Router::advance(Id id, tunnel::StreamEnd& end, ProgramSocket& program,
                                      Instant now) {
  return is_direct(id) ? streams_.at(id)->advance(end, program, now)
                       : core_.advance(id, end, program, now);
}

void Router::close(Id id, Ending ending, Instant now) {
  if (const auto node = datagrams_.extract(id)) {
    node.mapped()->close();
  }
  if (const auto node = streams_.extract(id)) {
    node.mapped()->close(ending);
  }
  if (!is_direct(id)) {
    core_.close(id, ending, now);
  }
}

std::optional<client::DatagramRefusal> Router::send_datagram(Id id, const tunnel::Destination& peer,
                                                             ByteView payload, Instant now) {
  if (!rules_.covers(peer.host)) {
    return core_.send_datagram(id, peer, payload, now);
  }
  if (const auto refusal = client::check_datagram(payload)) {
    return refusal;
  }
  std::shared_ptr<DirectDatagrams>& direct = datagrams_[id];
  if (!direct) {
    direct = std::make_shared<DirectDatagrams>(io_, rules_, descriptors_,
                                               [this, id] { notify_({Kind::kReadable, id}); });
  }
  direct->send(peer, payload);
  return std::nullopt;
}

std::optional<tunnel::Datagram> Router::poll_datagram(Id id) {
  if (auto datagram = datagrams_.contains(id) ? datagrams_.at(id)->poll() : std::nullopt) {
    return datagram;
  }
  return is_direct(id) ? std::nullopt : core_.poll_datagram(id);
}

}  // namespace refract::io
