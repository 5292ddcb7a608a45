#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "wire/time.hpp"

namespace refract::relay {

class Timed;

// The deadlines of one shard, in a four-way heap. A wheel would be cheaper by a few nanoseconds,
// but would round deadlines to a tick that a censor could see.
class Timers {
 public:
  Timers() = default;
  Timers(const Timers&) = delete;
  Timers& operator=(const Timers&) = delete;

  [[nodiscard]] Instant next() const { return heap_.empty() ? kNever : heap_.front().deadline; }

  // Fires every timer that is due, earliest first. A timer may destroy itself or any other.
  void run(Instant now, size_t most = SIZE_MAX);

 private:
  friend Timed;
  struct Entry {
    Instant deadline;
    Timed* owner;
  };

  void set(Timed& owner, Instant deadline);
  void look_ahead();
  void settle(size_t hole, Entry entry);
  void place(size_t index, Entry entry);

  std::vector<Entry> heap_;
  const Timed* prefetched_ = nullptr;
};

// Something with one deadline. It must not outlive its Timers.
class Timed {
 public:
  explicit Timed(Timers& timers) : timers_(timers) {}
  Timed(const Timed&) = delete;
  Timed& operator=(const Timed&) = delete;
  virtual ~Timed() { wake_at(kNever); }

 protected:
  // Replaces the deadline; kNever stops the timer.
  void wake_at(Instant deadline) {
    if (std::exchange(deadline_, deadline) != deadline) {
      timers_.set(*this, deadline);
    }
  }

 private:
  friend Timers;
  static constexpr size_t kStopped = SIZE_MAX;

  virtual void handle_timer(Instant now) = 0;
  // It is the next to be called.
  virtual void prefetch() const {}

  Timers& timers_;
  size_t index_ = kStopped;
  Instant deadline_ = kNever;
};

}  // namespace refract::relay
