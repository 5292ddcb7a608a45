#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>

#include "io/client/descriptors.hpp"
#include "io/client/direct_lookup.hpp"
#include "tunnel/datagrams.hpp"
#include "tunnel/peer_table.hpp"

namespace refract::io {

// An association's datagrams to direct peers: a PeerTable on this machine's sockets and resolver.
class DirectDatagrams final : public std::enable_shared_from_this<DirectDatagrams>,
                              private tunnel::PeerTable::Network {
 public:
  // `arrived` is to call poll().
  DirectDatagrams(asio::io_context& io, const device::DirectRules& rules, Descriptors& descriptors,
                  std::function<void()> arrived)
      : io_(io), rules_(rules), descriptors_(descriptors), arrived_(std::move(arrived)) {}

  void send(const tunnel::Destination& to, ByteView payload);
  std::optional<tunnel::Datagram> poll() { return std::exchange(arrival_, std::nullopt); }
  void close();

 private:
  using Udp = asio::ip::udp;
  struct Port {
    Udp::socket socket;
    Descriptors::Permit permit;
    Udp::endpoint sender;
    // One byte more shows that a datagram was cut.
    ByteArray<tunnel::kLongestDatagram + 1> buffer;
  };

  void look_up(const std::string& name) override;
  bool send_from(size_t socket, const Endpoint& to, ByteView payload) override;
  void close_socket(size_t socket) override;
  void handle_lookup(const std::string& name, const Addresses& found);
  void await_datagram(size_t socket, const std::shared_ptr<Port>& port);

  asio::io_context& io_;
  const device::DirectRules& rules_;
  Descriptors& descriptors_;
  std::function<void()> arrived_;
  tunnel::PeerTable peers_{*this};
  std::map<size_t, std::shared_ptr<Port>> ports_;
  std::optional<tunnel::Datagram> arrival_;
  bool is_closed_ = false;
};

}  // namespace refract::io
