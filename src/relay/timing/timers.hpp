#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>
#include <vector>

#include "wire/time.hpp"

namespace refract::relay {

class Timed;

// The deadlines of one shard. The next few are in a small heap, which keeps their exact order and
// times: a tick would show on the wire. The rest wait in a wheel, where moving one touches no
// other.
class Timers {
 public:
  Timers() = default;
  Timers(const Timers&) = delete;
  Timers& operator=(const Timers&) = delete;

  // No later than the first deadline, and exactly that unless it is far off.
  [[nodiscard]] Instant next() const {
    return std::min(heap_.empty() ? kNever : heap_.front().deadline,
                    in_wheel_ == 0 ? kNever : horizon());
  }

  // Fires every timer that is due, earliest first. A timer may destroy itself or any other. Call it
  // every kReach at least, or next() may lie in the past.
  static constexpr Duration kReach = 20ms;
  void run(Instant now, size_t most = SIZE_MAX);

 private:
  friend Timed;
  struct Entry {
    Instant deadline;
    Timed* owner;
  };

  static constexpr Duration kSlot{1 << 18};
  static constexpr int64_t kSlots = 4096;

  [[nodiscard]] Instant horizon() const { return Instant(next_slot_ * kSlot); }
  std::vector<Entry>& slot_of(Instant deadline) {
    return wheel_[deadline.time_since_epoch() / kSlot % kSlots];
  }
  void set(Timed& owner, Instant deadline);
  void remove(Timed& owner);
  void add_to_heap(Entry entry);
  void turn_wheel(Instant now);
  void open_slot();
  void look_ahead();
  [[nodiscard]] size_t earliest_from(size_t first) const;
  void settle(size_t hole, Entry entry);
  void place(size_t index, Entry entry);

  std::vector<Entry> heap_;
  // A slot holds deadlines of any lap, none before the horizon, and nulls where others were.
  std::vector<std::vector<Entry>> wheel_;
  int64_t next_slot_ = 0;
  size_t in_wheel_ = 0;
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
    if (deadline_ != deadline) {
      timers_.set(*this, deadline);
    }
  }
  void wake_by(Instant deadline) { wake_at(std::min(deadline, deadline_)); }

 private:
  friend Timers;
  static constexpr uint8_t kAllParts = UINT8_MAX;

  virtual void handle_timer(Instant now) = 0;
  // handle_timer() has thrown.
  virtual void handle_failure(Instant /*now*/) {}
  // Starts to fetch one part of what a call at `at` will need. Parts come
  // in order, and each may read what the earlier have fetched. False after the last.
  virtual bool prefetch(unsigned /*part*/, Instant /*at*/) const { return false; }
  void fetch_parts(uint8_t count) {
    while (parts_fetched_ < count) {
      parts_fetched_ = prefetch(parts_fetched_, deadline_) ? parts_fetched_ + 1 : kAllParts;
    }
  }

  Timers& timers_;
  // In the heap, or in its slot of the wheel.
  uint32_t index_ = 0;
  bool is_in_wheel_ = false;
  uint8_t parts_fetched_ = 0;
  Instant deadline_ = kNever;
};

}  // namespace refract::relay
