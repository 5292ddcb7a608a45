#pragma once

// Connections to the origin in virtual time, of which only sizes are modelled.

#include "rehearsal/world.hpp"

namespace refract::model {

inline constexpr Duration kOriginRoundTrip = 20ms;

// Requests are answered in order, each as soon as all of it has arrived.
class Connection {
 public:
  virtual ~Connection() = default;

  // `done` is not called if the connection fails.
  void ask(size_t request, size_t answer, std::function<void()> done);
  void push(size_t bytes, std::function<void()> done);

 protected:
  virtual void send_up(size_t bytes) = 0;
  virtual void send_down(size_t bytes) = 0;
  void arrived_up(size_t bytes);
  void arrived_down(size_t bytes);

 private:
  struct Exchange {
    size_t request_left;
    size_t answer_left;
    std::function<void()> done;
  };

  std::deque<Exchange> asked_;
  std::deque<Exchange> answered_;
};

// A connection ends when it is dropped.
using Dialer = std::function<std::shared_ptr<Connection>(const std::string& host)>;

// Over the user's link with no censor.
Dialer direct(client::World& world, Duration round_trip, crypto::Random& random);
// Through the world's client, whose application and destination it becomes.
// `written` is told of what either end puts into the tunnel.
using Tally = std::function<void(cover::Side writer, size_t bytes)>;
Dialer proxied(client::World& world, const Tally& written = [](cover::Side, size_t) {});

}  // namespace refract::model
