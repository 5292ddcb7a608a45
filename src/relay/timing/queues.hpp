#pragma once

// Plays other people's queues between the taps and the decoys, which a relay's packets do not
// cross.

#include "relay/timing/distances.hpp"
#include "wire/backplane/messages.hpp"
#include "wire/queue.hpp"

namespace refract::relay {

// What one tap has lately measured of one direction to one decoy.
class QueueHistory {
 public:
  void add(tcp::QueueLength reading);

  [[nodiscard]] bool is_known(Instant now) const;
  [[nodiscard]] bool has_queue(Instant now) const;
  // The last reading, if it still says something of that time.
  [[nodiscard]] std::optional<Duration> live_at(Instant time) const;

  // The rest need is_known().

  // Moves as this queue once did from about that length, and to `goal` if there is one.
  [[nodiscard]] tcp::QueueLength after(tcp::QueueLength last, std::optional<Duration> goal,
                                       crypto::Random& random) const;
  [[nodiscard]] Duration draw(crypto::Random& random) const;
  [[nodiscard]] Duration longest() const;
  // The mean distance of its readings from their mean.
  [[nodiscard]] Duration spread() const;

 private:
  Queue<tcp::QueueLength> readings_;
  size_t forgotten_ = 0;
  // The share of recent readings that showed a queue.
  double queued_ = 0;
};

class Queues {
 public:
  // Returns how many of its readings were of use. `at` is when they were taken.
  size_t handle_report(const backplane::Message& report, Instant at);

  // Has a flow follow its route's queues. It is never played nearer than `distance`: what looks
  // like a queue in its handshake may be a longer path.
  tcp::Distance play(const Route& route, const FirstTrips& trips, tcp::Distance distance,
                     crypto::Random& random);

 private:
  struct Histories {
    QueueHistory up;
    QueueHistory back;
  };
  class RouteQueues;

  std::shared_ptr<Histories> histories_of(const IpAddress& decoy, uint16_t tap);

  absl::flat_hash_map<std::pair<IpAddress, uint16_t>, std::shared_ptr<Histories>> histories_;
  absl::flat_hash_map<Route, std::shared_ptr<RouteQueues>> routes_;
};

}  // namespace refract::relay
