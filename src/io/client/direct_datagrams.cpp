#include "io/client/direct_datagrams.hpp"

#include "io/client/embedder.hpp"
#include "io/client/loop.hpp"
#include "io/system/clock.hpp"

namespace refract::io {

void DirectDatagrams::send(const tunnel::Destination& to, ByteView payload) {
  peers_.send(to, payload, now());
}

void DirectDatagrams::look_up(const std::string& name) {
  look_up_direct(io_.get_executor(), rules_, {name},
                 [self = shared_from_this(), name](const Addresses& found) {
                   self->handle_lookup(name, found);
                 });
}

// An empty answer may be a failure of the resolver, which must not end a call.
void DirectDatagrams::handle_lookup(const std::string& name, const Addresses& found) {
  if (is_closed_) {
    return;
  }
  std::vector<IpAddress> addresses;
  std::ranges::transform(found, std::back_inserter(addresses),
                         [](const auto& each) { return from_asio(each).address; });
  peers_.handle_lookup(name, found.empty() ? std::nullopt : std::optional(std::span(addresses)),
                       now());
}

bool DirectDatagrams::send_from(size_t socket, const Endpoint& to, ByteView payload) {
  if (!rules_.may_lead_to(to.address)) {
    return false;
  }
  const Udp::endpoint peer(to_asio(to).address(), to.port);
  std::error_code error;
  if (!ports_.contains(socket)) {
    const auto port = std::make_shared<Port>(Port{Udp::socket(io_), descriptors_.take()});
    if (!port->permit || !open_outward(port->socket, peer.protocol())) {
      return false;
    }
    port->socket.non_blocking(true, error);
    port->socket.bind({peer.protocol(), 0}, error);
    if (error) {
      return false;
    }
    await_datagram(socket, ports_[socket] = port);
  }
  ports_.at(socket)->socket.send_to(asio::buffer(payload.data(), payload.size()), peer, 0, error);
  return !error || error == asio::error::would_block || error == asio::error::no_buffer_space;
}

void DirectDatagrams::await_datagram(size_t socket, const std::shared_ptr<Port>& port) {
  auto handle = [this, self = shared_from_this(), socket, port](std::error_code error,
                                                                size_t size) {
    if (!error && size <= tunnel::kLongestDatagram && port->socket.is_open()) {
      const Endpoint from = from_asio({port->sender.address(), port->sender.port()});
      if (const tunnel::Destination* peer = peers_.handle_answer(socket, from, now())) {
        arrival_ = {.peer = *peer, .payload = to_bytes(ByteView(port->buffer).first(size))};
        arrived_();
      }
    }
    if (port->socket.is_open()) {
      await_datagram(socket, port);
    }
  };
  port->socket.async_receive_from(asio::buffer(port->buffer), port->sender, std::move(handle));
}

void DirectDatagrams::close_socket(size_t socket) {
  if (const auto port = ports_.extract(socket)) {
    std::error_code ignored;
    port.mapped()->socket.close(ignored);
  }
}

void DirectDatagrams::close() {
  is_closed_ = true;
  while (!ports_.empty()) {
    close_socket(ports_.begin()->first);
  }
}

}  // namespace refract::io
