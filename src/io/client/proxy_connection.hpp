#pragma once

#include "client/proxy_handshake.hpp"
#include "io/client/loop.hpp"

namespace refract::io {

// An application's connection to the proxy. It ends with a reset unless both directions were
// complete, even if the client is killed, so that a cut is never mistaken for an end.
class ProxyConnection : public Loop::StreamOwner,
                        public std::enable_shared_from_this<ProxyConnection> {
 public:
  ProxyConnection(Loop& loop, Socket socket, const std::string& password,
                  std::function<void()> ended);
  void start();

 private:
  void handle_event(client::Event::Kind kind) override;

  void await(Socket::wait_type what, bool& waiting, void (ProxyConnection::*then)());
  void shake_hands();
  // False if the connection has ended.
  bool say(const Bytes& reply);
  void refuse(ByteView reply);
  void upload();
  void download();
  size_t write(ByteView bytes, std::error_code& error);
  void pass_answer(client::HttpForwarder& http, std::error_code& error);
  bool end_if_malformed();
  void end_if_complete();
  void end(tunnel::Ending ending);

  Loop& loop_;
  Socket socket_;
  asio::steady_timer deadline_;
  client::ProxyHandshake handshake_;
  std::function<void()> ended_;
  std::optional<client::StreamId> stream_;
  // What the program has yet to get of a forwarded answer.
  Bytes answer_;
  bool answered_ = false;
  bool awaiting_input_ = false;
  bool awaiting_room_ = false;
  bool uploaded_ = false;
  bool downloaded_ = false;
};

}  // namespace refract::io
