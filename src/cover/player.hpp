#pragma once

#include <optional>
#include <span>

#include "cover/visit.hpp"
#include "wire/prefetch.hpp"

namespace refract::cover {

// One system call: records to write together, or a close.
struct Write {
  // Several only for kRecord. They stay valid as long as the player.
  std::span<const Step> steps;
  // When it was due, and when the last of the peer's bytes arrived that are read before it.
  Instant at;
  Instant cause;

  [[nodiscard]] Action action() const { return steps.front().action; }
  [[nodiscard]] size_t size() const;
};

// Plays one side of a visit against a peer that plays the other. Gaps count from when a step was
// due, so a late poll delays no later step unless postpone() says so.
class Player {
 public:
  // `start` is when the client's Finished was sent, or arrived.
  Player(Visit visit, Side side, Instant start);

  // Goes on from where a dead relay stopped, given the bytes of the script that each side had
  // sent. If that is inside one of the server's records, unfinished() says so. Further bytes from
  // the client go to handle_bytes(). `began` is the client's `start`.
  static Player resume(Visit visit, PerSide<uint64_t> offsets, Instant now, Instant began = kNever);

  // The real decoy's first `records` records reached the client, and the relay sends the rest.
  // Both ends call it. Returns the bytes that those records take in the script.
  uint64_t take_over(size_t records, Instant now);

  // One whole record arrived from the peer, be it close_notify or one from before the claim.
  void handle_record(Instant at);
  // The same for a server, which passes over a record of this size if it is a window update.
  void handle_clients_record(size_t size, Instant at);
  // For a side that cannot see records: the peer has sent `total` bytes since the script's start.
  void handle_bytes(uint64_t total, Instant at);
  // The peer's FIN or reset, or an alert out of turn. Only the closing steps are left.
  void handle_close(Instant at);
  // Its own last step, or before any the visit's start, came no sooner than this.
  void postpone(Instant at) { times_[side_].back() = std::max(times_[side_].back(), at); }
  // Leaves out all but the closing steps, which are due at once.
  void leave(Instant now);

  // While it waits for the peer: when a peer that keeps to the script will have come. Else kNever.
  [[nodiscard]] Instant expects_peer_at() const;
  // Takes the steps that it waits for as done. If they are the peer's last, it leaves.
  void stop_waiting(Instant now);

  // kNever while it waits for the peer, and at the end.
  [[nodiscard]] Instant next_timer() const;
  // The next write if it is due. Polling at kNever takes any write whose time is known.
  std::optional<Write> poll(Instant now);

  struct Unfinished {
    uint16_t size = 0;
    uint16_t sent = 0;
  };
  // The record that a successor must complete before its first poll(); zeros if there is none.
  [[nodiscard]] Unfinished unfinished() const { return unfinished_; }

  // The client's next record holds more of a request's body.
  [[nodiscard]] bool awaits_body() const;

  // Each side's next steps.
  void prefetch() const {
    for (const Side side : kSides) {
      refract::prefetch<2 * kCacheLine>(&times_[side].back(), -ptrdiff_t{kCacheLine} / 2);
      refract::prefetch<4 * sizeof(Step)>(visit_.steps[side].data() + position(side));
    }
  }

  [[nodiscard]] const Visit& visit() const { return visit_; }
  // How many of a side's steps have been done, or have arrived.
  [[nodiscard]] size_t position(Side side) const { return times_[side].size() - 1; }
  [[nodiscard]] bool is_leaving() const { return leaving_; }
  [[nodiscard]] bool done() const { return position(side_) == visit_.steps[side_].size(); }

 private:
  void advance(Side side, size_t count, Instant at);
  [[nodiscard]] Instant due(const Step& step) const;

  Visit visit_;
  Side side_;
  // Entry n is when a side's first n steps were over.
  PerSide<std::vector<Instant>> times_;
  uint64_t peer_bytes_ = 0;
  bool leaving_ = false;
  Unfinished unfinished_;
};

}  // namespace refract::cover
