#pragma once

#include <list>

#include "client/tunnels/streams.hpp"
#include "io/client/descriptors.hpp"
#include "io/client/direct_lookup.hpp"
#include "io/client/served_socket.hpp"
#include "tunnel/loopback.hpp"

namespace refract::io {

// A stream that goes straight to its site. Its calls and events are those of client::Client's
// streams. It has a tunnel of its own, in which this plays the relay, so tunnel::StreamEnd ends it
// on both sides as it ends any other.
class DirectStream : public ServedSocket {
 public:
  using Notify = std::function<void(client::Event::Kind)>;

  DirectStream(asio::io_context& io, Notify notify)
      : ServedSocket(asio::ip::tcp::socket(io)), dial_timer_(io), notify_(std::move(notify)) {}
  // It needs a descriptor for each address that it tries at a time, and fails with none.
  void dial(const tunnel::Destination& site, const device::DirectRules& rules,
            Descriptors& descriptors);
  // In place of dial().
  void refuse(const tunnel::Destination& site, tunnel::Ending why);

  size_t writable() { return site_ ? tunnel_.near_end().writable(id_) : 0; }
  void write(ByteView bytes) { tunnel_.near_end().write(id_, bytes); }
  // What was written, and its site has yet to take.
  [[nodiscard]] size_t undelivered() {
    return site_ && socket().is_open()
               ? tunnel_.near_end().unacknowledged(id_) + tunnel_.far_end().unconsumed(id_) +
                     site_->undelivered()
               : 0;
  }
  [[nodiscard]] ByteView peek() const { return tunnel_.near_end().peek(id_); }
  void consume(size_t count) { tunnel_.near_end().consume(id_, count); }
  [[nodiscard]] std::optional<tunnel::Ending> ending() const {
    return tunnel_.near_end().ending(id_);
  }
  std::optional<tunnel::Ending> advance(tunnel::StreamEnd& end, ProgramSocket& program,
                                        Instant now);
  // No event follows. The site still gets what was written, and then `ending`.
  void close(tunnel::Ending ending);

 private:
  struct Attempt {
    asio::ip::tcp::socket socket;
    asio::steady_timer timeout;
    Descriptors::Permit permit;
  };

  void try_next();
  void start(const asio::ip::tcp::endpoint& address);
  void handle_outcome(const std::shared_ptr<Attempt>& attempt, std::error_code error);
  void stop_dialling();
  void fail(tunnel::Ending why);
  void handle_news() override;
  void serve_site();
  void leave_site(tunnel::Ending ending);

  asio::steady_timer dial_timer_;
  // Null once it is closed.
  Notify notify_;
  Descriptors* descriptors_ = nullptr;
  // For the next attempt, and at last for the one that has connected.
  Descriptors::Permit permit_;
  Addresses untried_;
  std::list<std::shared_ptr<Attempt>> attempts_;
  // The site's own word at one address outweighs silence at the others.
  bool was_refused_ = false;
  // Once it has connected.
  std::optional<ProgramSocket> site_;
  tunnel::Loopback tunnel_;
  tunnel::StreamId id_ = 0;
  tunnel::StreamEnd sites_end_;
};

}  // namespace refract::io
