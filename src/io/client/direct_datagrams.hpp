#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>

#include "io/client/direct_lookup.hpp"
#include "tunnel/datagrams.hpp"

namespace refract::io {

// An association's datagrams to direct peers. As at a relay, only those who were sent something
// are heard, and each is named as it was then.
class DirectDatagrams : public std::enable_shared_from_this<DirectDatagrams> {
 public:
  // `arrived` is to call poll().
  DirectDatagrams(asio::io_context& io, const device::DirectRules& rules,
                  std::function<void()> arrived)
      : io_(io), rules_(rules), arrived_(std::move(arrived)) {}

  void send(const tunnel::Destination& to, ByteView payload);
  std::optional<tunnel::Datagram> poll() { return std::exchange(arrival_, std::nullopt); }
  void close();

 private:
  using Udp = asio::ip::udp;
  struct Peer {
    tunnel::Destination name;
    // Nothing while it is being looked up.
    std::optional<Udp::endpoint> address;
    std::vector<Bytes> held;
  };
  struct Port {
    Udp::socket socket;
    Udp::endpoint sender;
    Bytes buffer;
  };

  void handle_lookup(const tunnel::Destination& name, const Addresses& found);
  void transmit(const Udp::endpoint& to, ByteView payload);
  void await_datagram(Port& port);

  asio::io_context& io_;
  const device::DirectRules& rules_;
  std::function<void()> arrived_;
  asio::ip::tcp::resolver resolver_{io_};
  Port ipv4_{Udp::socket(io_)};
  Port ipv6_{Udp::socket(io_)};
  // Oldest first.
  std::deque<Peer> peers_;
  size_t lookups_ = 0;
  std::optional<tunnel::Datagram> arrival_;
};

}  // namespace refract::io
