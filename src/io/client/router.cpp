#include "io/client/router.hpp"

#include <asio/post.hpp>

#include "io/client/embedder.hpp"

namespace refract::io {

using Kind = client::Event::Kind;
using device::Entrance;
using tunnel::Ending;

bool Router::admits(Entrance entrance, std::string_view host) {
  const bool is_admitted = rules_.admits(entrance, host);
  if (!is_admitted && explained_.insert(entrance).second) {
    log_warning("{}", entrance == Entrance::kMain
                          ? "refused a direct site, by which a page in the tunnel could learn your "
                            "address. Open it in another browser, at the proxy for direct sites"
                          : "the proxy for direct sites refused a site that has no rule");
  }
  return is_admitted;
}

Router::Id Router::open(Entrance entrance, const tunnel::Destination& destination, Instant now) {
  if (destination.is_association()) {
    return entrance == Entrance::kMain ? core_.open(destination, now) : open_direct_association();
  }
  const bool is_admitted = admits(entrance, destination.host);
  if (is_admitted && !rules_.covers(destination.host)) {
    return core_.open(destination, now);
  }
  const Id id = next_direct_++;
  streams_[id] =
      std::make_shared<DirectStream>(io_, [this, id](Kind kind) { notify_({kind, id}); });
  if (is_admitted) {
    streams_[id]->dial(destination, rules_, descriptors_);
  } else {
    streams_[id]->refuse(destination, Ending::kForbidden);
  }
  return id;
}

Router::Id Router::open_direct_association() {
  const Id id = next_direct_++;
  datagrams_[id] = std::make_shared<DirectDatagrams>(
      io_, rules_, descriptors_, [this, id] { notify_({Kind::kReadable, id}); });
  asio::post(io_, [this, id] {
    if (datagrams_.contains(id)) {
      notify_({Kind::kReady, id});
    }
  });
  return id;
}

size_t Router::writable(Id id) {
  if (!is_direct(id)) {
    return core_.writable(id);
  }
  // An association's connection is read, so that its end shows.
  return streams_.contains(id) ? streams_.at(id)->writable() : 1;
}

void Router::write(Id id, ByteView bytes, Instant now) {
  is_direct(id) ? streams_.at(id)->write(bytes) : core_.write(id, bytes, now);
}

ByteView Router::peek(Id id) const {
  if (!is_direct(id)) {
    return core_.peek(id);
  }
  return streams_.contains(id) ? streams_.at(id)->peek() : ByteView();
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
  if (!is_direct(id)) {
    return core_.send_datagram(id, peer, payload, now);
  }
  if (const auto refusal = client::check_datagram(payload)) {
    return refusal;
  }
  datagrams_.at(id)->send(peer, payload);
  return std::nullopt;
}

std::optional<tunnel::Datagram> Router::poll_datagram(Id id) {
  if (!is_direct(id)) {
    return core_.poll_datagram(id);
  }
  return datagrams_.contains(id) ? datagrams_.at(id)->poll() : std::nullopt;
}

}  // namespace refract::io
