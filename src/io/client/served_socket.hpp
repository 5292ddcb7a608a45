#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>

#include "io/client/program_socket.hpp"
#include "wire/time.hpp"

namespace refract::io {

// A socket at one end of a stream, which waits for whatever could let that stream move. It lives
// for as long as it waits, or until hang_up().
class ServedSocket : public std::enable_shared_from_this<ServedSocket> {
 public:
  virtual ~ServedSocket() { close(); }

 protected:
  struct Wants {
    bool input = false;
    bool room = false;
    Instant look = kNever;
  };

  explicit ServedSocket(asio::ip::tcp::socket socket)
      : socket_(std::move(socket)), timer_(socket_.get_executor()) {}

  asio::ip::tcp::socket& socket() { return socket_; }
  template <typename Self>
  std::shared_ptr<Self> shared(Self* self) {
    return {shared_from_this(), self};
  }

  // `connection` is that of socket().
  void await(ProgramSocket& connection, const Wants& wants);
  void wake_by(Instant deadline);
  void hang_up();

 private:
  virtual void handle_news() = 0;
  void close();
  void await(ProgramSocket& connection, asio::socket_base::wait_type what, bool& waiting);

  asio::ip::tcp::socket socket_;
  asio::steady_timer timer_;
  Instant armed_ = kNever;
  bool awaiting_input_ = false;
  bool awaiting_room_ = false;
};

}  // namespace refract::io
