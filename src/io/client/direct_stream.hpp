#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>

#include "client/streams.hpp"
#include "io/client/direct_lookup.hpp"
#include "io/client/program_socket.hpp"

namespace refract::io {

// A stream that goes straight to its site. Its calls and events are those of client::Client's
// streams, and as there, an error follows the bytes before it and never becomes a clean end.
class DirectStream : public std::enable_shared_from_this<DirectStream> {
 public:
  using Notify = std::function<void(client::Event::Kind)>;

  DirectStream(asio::io_context& io, Notify notify)
      : resolver_(io), socket_(io), timer_(io), notify_(std::move(notify)) {}
  void dial(const tunnel::Destination& site, const device::DirectRules& rules);

  [[nodiscard]] size_t writable() const;
  void write(ByteView bytes);
  [[nodiscard]] ByteView peek() const { return unread_; }
  void consume(size_t count);
  [[nodiscard]] std::optional<tunnel::Ending> ending() const;
  // These three are as in tunnel::StreamEnd.
  std::optional<tunnel::Ending> advance(ProgramSocket& program, Instant now);
  void cut() { failure_ = tunnel::Ending::kReset; }
  void dismiss() { dismissed_ = true; }
  // No event follows.
  void close();

 private:
  void try_next(tunnel::Ending otherwise);
  // Returns whether both directions are over.
  bool pass_clean_ends(ProgramSocket& program);
  // Whether an error must still wait for the bytes before it.
  bool awaits_reader(const ProgramSocket& reader, bool has_more_to_get, Instant now);
  void look_again_in(Duration time);
  void await(asio::socket_base::wait_type what, bool& waiting);
  void tell(client::Event::Kind kind);

  asio::ip::tcp::resolver resolver_;
  asio::ip::tcp::socket socket_;
  asio::steady_timer timer_;
  // Null once it is closed.
  Notify notify_;
  Addresses untried_;
  // Once it has connected.
  std::optional<ProgramSocket> site_;
  std::optional<tunnel::Ending> failure_;
  Bytes buffer_;
  ByteView unread_;
  uint64_t moved_ = 0;
  // While an error waits: the bytes moved and those undelivered, and when either last changed.
  std::optional<std::pair<uint64_t, size_t>> progress_;
  Instant progressed_;
  bool dismissed_ = false;
  bool awaiting_input_ = false;
  bool awaiting_room_ = false;
};

}  // namespace refract::io
