#pragma once

#include "io/client/loop.hpp"

namespace refract::io {

// DNS over TCP: answers one query after another, until the program ends or falls silent.
class DnsConnection : public std::enable_shared_from_this<DnsConnection> {
 public:
  DnsConnection(Socket socket, std::function<Bytes(ByteView)> answer, std::function<void()> ended)
      : socket_(std::move(socket)), answer_(std::move(answer)), ended_(std::move(ended)) {}
  void start();

 private:
  auto then(void (DnsConnection::*step)());
  void read_query();
  void write_answer();
  void end();

  Socket socket_;
  asio::steady_timer timer_{socket_.get_executor()};
  std::function<Bytes(ByteView)> answer_;
  std::function<void()> ended_;
  Bytes buffer_;
};

}  // namespace refract::io
