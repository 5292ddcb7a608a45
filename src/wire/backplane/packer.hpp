#pragma once

#include <memory>
#include <span>
#include <vector>

#include "wire/backplane/sink.hpp"

namespace refract::backplane {

// One message, or several Emits back to back.
struct Datagram {
  Endpoint to;
  MutableBytes bytes;
  uint16_t count = 1;
  // It lies in room that Packer::borrow() gave.
  bool is_borrowed = false;

  [[nodiscard]] Kind kind() const { return static_cast<Kind>(bytes[offsetof(Header, kind)]); }
};

// Holds messages until they are due. Emits that leave together for one tap then share datagrams,
// whichever flows they are of. No message waits for another, and none overtakes one for its tap
// that was written earlier and is due no later.
class Packer : public Sink {
 public:
  // A message that is due this soon leaves with the others, since a sleep would take longer.
  static constexpr Duration kSlack = 30us;
  // With more than these waiting, all leave early.
  static constexpr size_t kMostHeld = 2048;

  MutableBytes datagram(const Endpoint& to, size_t size) final;
  void hold_until(Instant due) final;
  void join_up_to(size_t room) final { room_ = static_cast<uint16_t>(room); }
  void revise_overdue(Instant now, Redate redate) final;

  // For one who flushes only at multiples of `round`, or zero. A message's company is then known
  // when it is written, so it is written into its datagram and never moved.
  void set_round(Duration round);
  // When the next flush is expected.
  [[nodiscard]] Instant next_round() const {
    return rounds_until_ == kNever ? next_round_ : kAtOnce;
  }

  // Sends what is due.
  void flush(Instant now) {
    if (rounds_until_ == kNever) {
      next_round_ = round_after(now + kSlack);
    }
    if (next_due_ <= now + kSlack) {
      send_until(now + kSlack);
    }
    if (next_trim_ <= now) {
      trim(now);
    }
  }
  [[nodiscard]] Instant next_timer() const { return next_due_; }

 protected:
  // Room for kMaxJoined bytes from where they can leave with no copy, or null.
  virtual uint8_t* borrow(const Endpoint& /*to*/) { return nullptr; }
  virtual void give_back(uint8_t* /*room*/) {}
  // Borrowed room goes back with its datagram. Other bytes are valid only during the call.
  virtual void send(std::span<const Datagram> datagrams) = 0;

 private:
  // An odd number of cache lines, so that the slots' starts fall in different sets.
  struct alignas(64) Slot : ByteArray<padded(kMaxJoined) | 64> {};

  struct Held {
    Instant due;
    Datagram datagram;
    std::unique_ptr<Slot> slot;
    // The longest datagram that it may be added to, or 0.
    uint16_t room = 0;
    bool is_emit = false;
  };

  [[nodiscard]] Instant round_after(Instant time) const {
    return time + (round_ - time.time_since_epoch() % round_);
  }
  Held* find_company(const Endpoint& to, size_t size);
  Held& hold(Endpoint to, size_t size, Instant due);
  void settle();
  void send_until(Instant until);
  void pack(const Held& held);
  void trim(Instant now);

  // The last to be freed is used first, while it is still in the cache.
  std::vector<std::unique_ptr<Slot>> free_;
  // So many of the first of those have not been used since the last trim.
  size_t unused_ = 0;
  Instant next_trim_{};
  std::vector<Held> held_;
  std::vector<Datagram> leaving_;
  // The last message and its holder, until settle() has seen what kind it is.
  MutableBytes newest_;
  Held* holder_ = nullptr;
  Duration round_{};
  // Once rounds have ended, the last one for which a message waits.
  Instant rounds_until_ = Instant::min();
  Instant next_round_ = Instant::min();
  Instant due_ = kAtOnce;
  Instant next_due_ = kNever;
  uint16_t room_ = 0;
};

}  // namespace refract::backplane
