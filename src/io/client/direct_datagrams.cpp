#include "io/client/direct_datagrams.hpp"

#include "io/client/loop.hpp"
#include "io/client/source_watch.hpp"

namespace refract::io {
namespace {

constexpr size_t kMostPeers = 256, kMostLookups = 16, kMostHeld = 8;

}  // namespace

void DirectDatagrams::send(const tunnel::Destination& to, ByteView payload) {
  const auto peer = std::ranges::find(peers_, to, &Peer::name);
  if (peer != peers_.end()) {
    if (peer->address) {
      transmit(*peer->address, payload);
    } else if (peer->held.size() < kMostHeld) {
      peer->held.push_back(to_bytes(payload));
    }
  } else if (lookups_ < kMostLookups) {
    if (peers_.size() == kMostPeers) {
      peers_.pop_front();
    }
    peers_.push_back({to, std::nullopt, {to_bytes(payload)}});
    ++lookups_;
    look_up_direct(resolver_, rules_, to, [self = shared_from_this(), to](const Addresses& found) {
      self->handle_lookup(to, found);
    });
  }
}

void DirectDatagrams::handle_lookup(const tunnel::Destination& name, const Addresses& found) {
  --lookups_;
  const auto peer = std::ranges::find(peers_, name, &Peer::name);
  if (peer == peers_.end()) {
    return;
  }
  const auto routed = std::ranges::find_if(
      found, [&](const auto& address) { return source_for(io_, from_asio(address)).has_value(); });
  if (routed == found.end()) {
    peers_.erase(peer);
    return;
  }
  peer->address.emplace(routed->address(), routed->port());
  for (const Bytes& payload : std::exchange(peer->held, {})) {
    transmit(*peer->address, payload);
  }
}

void DirectDatagrams::transmit(const Udp::endpoint& to, ByteView payload) {
  Port& port = to.address().is_v4() ? ipv4_ : ipv6_;
  std::error_code error;
  if (!port.socket.is_open()) {
    port.socket.open(to.protocol(), error);
    port.socket.non_blocking(true, error);
    port.socket.bind({to.protocol(), 0}, error);
    if (error) {
      port.socket.close(error);
      return;
    }
    // One byte more shows that a datagram was cut.
    port.buffer.resize(tunnel::kLongestDatagram + 1);
    await_datagram(port);
  }
  port.socket.send_to(asio::buffer(payload.data(), payload.size()), to, 0, error);
}

void DirectDatagrams::await_datagram(Port& port) {
  auto handle = [this, self = shared_from_this(), &port](std::error_code error, size_t size) {
    const auto peer = std::ranges::find(peers_, std::optional(port.sender), &Peer::address);
    if (!error && size <= tunnel::kLongestDatagram && peer != peers_.end()) {
      arrival_ = {.peer = peer->name, .payload = to_bytes(ByteView(port.buffer).first(size))};
      arrived_();
    }
    if (port.socket.is_open()) {
      await_datagram(port);
    }
  };
  port.socket.async_receive_from(asio::buffer(port.buffer), port.sender, std::move(handle));
}

void DirectDatagrams::close() {
  peers_.clear();
  resolver_.cancel();
  std::error_code ignored;
  ipv4_.socket.close(ignored);
  ipv6_.socket.close(ignored);
}

}  // namespace refract::io
