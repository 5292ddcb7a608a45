#pragma once

#include <asio/ip/udp.hpp>

#include "io/client/loop.hpp"

namespace refract::io {

// The UDP port at which a program hands over the datagrams of one SOCKS5 association. It serves one
// socket, on the host that made the request: the one whose port the request named, or else the
// first to send a well-formed datagram. If the system tells, that must be of the account that
// asked.
class DatagramPort : public std::enable_shared_from_this<DatagramPort> {
 public:
  // Opens it at the address at which `control` reached the proxy. Throws std::system_error.
  DatagramPort(Loop& loop, Socket& control, device::Entrance entrance, uint16_t program_port,
               bool has_password);

  [[nodiscard]] const Endpoint& endpoint() const { return endpoint_; }
  // `give_up` is called if the program should not wait for an answer. It must call close().
  void start(client::StreamId association, std::function<void()> give_up);
  // Passes on what has come for the program.
  void deliver();
  void close();

 private:
  void await_datagram();
  void handle_datagram(ByteView bytes);
  enum class Sender : uint8_t { kProgram, kStranger, kGone };
  [[nodiscard]] Sender identify_sender() const;
  void complain(std::string_view why);

  Loop& loop_;
  device::Entrance entrance_;
  asio::ip::udp::socket socket_;
  Endpoint endpoint_;
  // Its port is 0 until it is known.
  asio::ip::udp::endpoint program_;
  asio::ip::udp::endpoint sender_;
  Bytes buffer_;
  bool has_password_;
  // Of the program that asked, if the system names those of senders too.
  std::optional<uint32_t> account_;
  client::StreamId association_ = 0;
  std::function<void()> give_up_;
  bool has_carried_ = false;
  bool has_complained_ = false;
};

}  // namespace refract::io
