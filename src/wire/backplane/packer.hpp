#pragma once

#include <memory>
#include <span>
#include <vector>

#include "wire/backplane/sink.hpp"

namespace refract::backplane {

// One message, or several Emits back to back.
struct Datagram {
  Endpoint to;
  uint16_t size = 0;
  uint16_t count = 0;
  std::array<ByteView, kMostJoined> parts;

  [[nodiscard]] std::span<const ByteView> messages() const { return {parts.data(), count}; }
  [[nodiscard]] Kind kind() const { return static_cast<Kind>(parts[0][offsetof(Header, kind)]); }
  [[nodiscard]] Bytes bytes() const;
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
  void hold_until(Instant due) final { due_ = due; }
  void join_up_to(size_t room) final { room_ = static_cast<uint16_t>(room); }

  // Sends what is due.
  void flush(Instant now) {
    if (next_due_ <= now + kSlack) {
      send_until(now + kSlack);
    }
    if (next_trim_ <= now) {
      trim(now);
    }
  }
  [[nodiscard]] Instant next_timer() const { return next_due_; }

 protected:
  // The bytes are valid only during the call.
  virtual void send(std::span<const Datagram> datagrams) = 0;

 private:
  // An odd number of cache lines, so that the slots' starts fall in different sets.
  struct alignas(64) Slot : ByteArray<padded(kMaxJoined) | 64> {};

  struct Held {
    Instant due;
    std::unique_ptr<Slot> slot;
    Endpoint to;
    uint16_t size = 0;
    uint16_t room = 0;
  };

  void send_until(Instant until);
  void pack(const Held& message);
  void trim(Instant now);

  // The last to be freed is used first, while it is still in the cache.
  std::vector<std::unique_ptr<Slot>> free_;
  // So many of the first of those have not been used since the last trim.
  size_t unused_ = 0;
  Instant next_trim_{};
  std::vector<Held> held_;
  std::vector<Datagram> leaving_;
  Instant due_ = kAtOnce;
  Instant next_due_ = kNever;
  uint16_t room_ = 0;
};

}  // namespace refract::backplane
