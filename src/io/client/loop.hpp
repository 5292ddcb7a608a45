#pragma once

#include <absl/container/btree_map.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>

#include "io/client/router.hpp"

namespace refract::io {

using Socket = asio::ip::tcp::socket;

// Windows' handles have room in an int too.
inline int handle_of(auto& socket) { return static_cast<int>(socket.native_handle()); }

asio::ip::tcp::endpoint to_asio(const Endpoint& endpoint);
Endpoint from_asio(const asio::ip::tcp::endpoint& endpoint);

// The client's core on its one thread, with its timer and the owners of its streams.
class Loop {
 public:
  class StreamOwner {
   public:
    virtual ~StreamOwner() = default;
    virtual void handle_event(client::Event::Kind kind) = 0;
    // Bytes that have yet to leave, of a program that may have closed and so hears of no loss.
    [[nodiscard]] virtual size_t unsent_upload() const { return 0; }
  };

  Loop(asio::io_context& io, client::Client& core, device::DirectRules rules,
       Descriptors& descriptors);

  client::Client& core() { return core_; }
  Router& router() { return router_; }
  // For reads whose bytes are passed on at once.
  MutableBytes scratch() { return scratch_; }
  // The gauge of connections that hold a long request, and have no stream for it.
  size_t& long_requests() { return long_requests_; }

  void adopt(client::StreamId id, std::shared_ptr<StreamOwner> owner) {
    owners_[id] = std::move(owner);
  }
  void release(client::StreamId id) { owners_.erase(id); }
  [[nodiscard]] bool has_owner(client::StreamId id) const { return owners_.contains(id); }
  [[nodiscard]] size_t unsent_uploads() const;

  // Every handler that has called the core ends with this.
  void settle();
  // Once, in the first settle() at which the core has spent so much. It replaces the last.
  void when_spent(uint64_t bytes, std::function<void()> call) {
    spending_mark_ = bytes;
    at_spending_mark_ = std::move(call);
  }
  // The median of how late the timer fires.
  [[nodiscard]] Duration lateness() const { return lateness_; }

 private:
  void dispatch(client::Event event);

  client::Client& core_;
  Router router_;
  asio::steady_timer timer_;
  Instant armed_ = kNever;
  Duration lateness_ = 40us;
  absl::btree_map<client::StreamId, std::shared_ptr<StreamOwner>> owners_;
  uint64_t spending_mark_ = UINT64_MAX;
  std::function<void()> at_spending_mark_;
  size_t long_requests_ = 0;
  Bytes scratch_ = Bytes(128 << 10);
};

}  // namespace refract::io
