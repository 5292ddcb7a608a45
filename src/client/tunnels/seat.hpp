#pragma once

#include "client/planning/need.hpp"
#include "tunnel/seat.hpp"

namespace refract::client {

// Keeps a tunnel to the seat that its relay has given it. On a small one, short messages get light
// visits, and all else waits for a turn. So a crowded relay has no flow to refuse.
class Seat {
 public:
  // The most urgent of what a small seat's streams have to send or to hear.
  enum class Errand : uint8_t { kNone, kPagesHandshake, kMessage };

  void hear(tunnel::Seat told, Instant now);
  // Asks for a turn if the tunnel has more to carry than a chat.
  void review(tunnel::Tunnel& tunnel, bool has_new_streams, bool has_only_pages, Instant now);

  [[nodiscard]] bool is_small() const { return told_.size >= tunnel::Seat::Size::kSmall; }
  [[nodiscard]] bool is_rationed() const { return told_.size != tunnel::Seat::Size::kLarge; }
  // Its place in line is kept, and its turn is not to be expected.
  [[nodiscard]] bool may_stay_away(Instant now) const { return now < heard_ + told_.away; }
  // Cover is dearer while others wait for what it takes.
  void price(Demand& demand) const;
  [[nodiscard]] Instant small_since() const { return small_since_; }
  // As the relay last said. Zero unless the tunnel is in line.
  [[nodiscard]] Duration wait() const { return told_.wait; }
  // That stream has to wait for the turn.
  [[nodiscard]] bool holds(const tunnel::Tunnel& tunnel, tunnel::StreamId id) const;
  // What the short messages that wait lack beyond `supply`.
  [[nodiscard]] goal::Room short_messages(const tunnel::Tunnel& tunnel, const Forecast& supply,
                                          Errand errand, Instant last_flow, Instant now) const;
  // A program hears nothing while its upload waits. So once bytes have waited long, a visit now and
  // then is chosen for them alone, whether or not they are held for the turn.
  [[nodiscard]] bool owes_relief(Instant now) const;
  // `decoys` includes those that rest.
  [[nodiscard]] Need relief(const tunnel::Tunnel& tunnel, const Forecast& supply, Decoys decoys,
                            Instant now) const;
  // What was chosen for that.
  void note_relief(const std::optional<Pick>& pick, Instant now);
  // Until the next flow may start, after one of that many bytes.
  [[nodiscard]] Duration pause_after(float bytes) const;

 private:
  tunnel::Seat told_;
  Instant heard_{};
  Instant small_since_ = kNever;
  // For a turn, with no answer yet.
  Instant asked_ = kNever;
  // Since then a small seat has had bytes to send, without a break.
  Instant backlog_since_ = kNever;
  // The last visit for those.
  struct Relief {
    std::weak_ptr<Decoy> decoy;
    Instant at{};
  };
  Relief relief_;
  Instant tried_doubtful_{};
};

}  // namespace refract::client
