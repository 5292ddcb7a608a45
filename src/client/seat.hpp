#pragma once

#include "client/scheduler.hpp"
#include "tunnel/seat.hpp"

namespace refract::client {

// Keeps a tunnel to the seat that its relay has given it. On a small one, short messages get light
// visits, and all else waits for a turn. So a crowded relay has no flow to refuse.
class Seat {
 public:
  void hear(tunnel::Seat told, Instant now);
  // Asks for a turn if the tunnel has more to carry than a chat.
  void review(tunnel::Tunnel& tunnel, bool has_new_streams, Instant now);

  [[nodiscard]] bool is_small() const { return told_.size >= tunnel::Seat::Size::kSmall; }
  // Cover is dearer while others wait for what it takes.
  void price(Demand& demand) const;
  [[nodiscard]] Instant small_since() const { return small_since_; }
  // As the relay last said. Zero unless the tunnel is in line.
  [[nodiscard]] Duration wait() const { return told_.wait; }
  // That stream has to wait for the turn.
  [[nodiscard]] bool holds(const tunnel::Tunnel& tunnel, tunnel::StreamId id) const;
  // The cheapest visit with room for the short messages that wait, unless that is coming anyway.
  [[nodiscard]] std::optional<Pick> choose(const tunnel::Tunnel& tunnel, const Forecast& supply,
                                           const Decoys& decoys, Instant now) const;
  // Until the next flow may start, after one that plays `card`.
  [[nodiscard]] Duration pause_after(const Card& card) const;

 private:
  tunnel::Seat told_;
  Instant heard_{};
  Instant small_since_ = kNever;
  // For a turn, with no answer yet.
  Instant asked_ = kNever;
};

}  // namespace refract::client
