#include "relay/timing/timers.hpp"

#include <algorithm>

#include "wire/invariant.hpp"
#include "wire/prefetch.hpp"

namespace refract::relay {
namespace {

constexpr size_t kWays = 4;
constexpr uint8_t kPartsOfNext = 3;
constexpr uint8_t kPartsOfSecond = 1;
// What a flow's prefetch() reads.
constexpr size_t kOwnerSize = 3 * kCacheLine;

}  // namespace

void Timers::run(Instant now, size_t most) {
  turn_wheel(now);
  for (; most > 0 && !heap_.empty() && heap_.front().deadline <= now; --most) {
    Timed& owner = *heap_.front().owner;
    owner.fetch_parts(Timed::kAllParts);
    owner.wake_at(kNever);
    look_ahead();
    if (!completes([&] { owner.handle_timer(now); })) {
      owner.handle_failure(now);
    }
  }
  turn_wheel(now);
}

// While one timer runs, the memory of the next two is on its way.
void Timers::look_ahead() {
  if (heap_.size() > 1) {
    heap_.front().owner->fetch_parts(kPartsOfNext);
    heap_[earliest_from(1)].owner->fetch_parts(kPartsOfSecond);
  }
}

// Among one entry's children. Their order is random, so this takes no branch by it.
size_t Timers::earliest_from(size_t first) const {
  static_assert(kWays == 4);
  const auto child = [&](size_t number) { return std::min(first + number, heap_.size() - 1); };
  const auto earlier = [&](size_t left, size_t right) {
    return __builtin_unpredictable(heap_[right].deadline < heap_[left].deadline) ? right : left;
  };
  return earlier(earlier(first, child(1)), earlier(child(2), child(3)));
}

// Far enough for look_ahead() to see the next few, and for next() to be exact.
void Timers::turn_wheel(Instant now) {
  const int64_t present = now.time_since_epoch() / kSlot;
  if (wheel_.empty()) {
    wheel_.resize(kSlots);
  }
  next_slot_ = std::max(next_slot_, in_wheel_ == 0 ? present : present - kSlots);
  while (next_slot_ <= present + 1 ||
         horizon() <= std::min(now + kReach, heap_.empty() ? kNever : heap_.front().deadline)) {
    open_slot();
  }
}

void Timers::open_slot() {
  std::vector<Entry>& slot = wheel_[next_slot_++ % kSlots];
  if (slot.empty()) {
    // Nothing has used it for a lap, so what a burst has left can go.
    slot = std::vector<Entry>();
    return;
  }
  size_t kept = 0;
  for (const Entry& entry : slot) {
    if (entry.owner != nullptr && entry.deadline < horizon()) {
      prefetch<kOwnerSize>(entry.owner);
      --in_wheel_;
      add_to_heap(entry);
    } else if (entry.owner != nullptr) {
      if (&slot[kept] != &entry) {
        entry.owner->index_ = kept;
        slot[kept] = entry;
      }
      ++kept;
    }
  }
  slot.resize(kept);
}

void Timers::set(Timed& owner, Instant deadline) {
  if (owner.deadline_ != kNever) {
    remove(owner);
  }
  owner.deadline_ = deadline;
  owner.parts_fetched_ = 0;
  if (deadline == kNever) {
    return;
  }
  if (wheel_.empty() || deadline < horizon()) {
    add_to_heap({deadline, &owner});
    return;
  }
  std::vector<Entry>& slot = slot_of(deadline);
  owner.is_in_wheel_ = true;
  owner.index_ = slot.size();
  slot.push_back({deadline, &owner});
  ++in_wheel_;
}

void Timers::remove(Timed& owner) {
  if (owner.is_in_wheel_) {
    slot_of(owner.deadline_)[owner.index_].owner = nullptr;
    --in_wheel_;
    return;
  }
  const Entry last = heap_.back();
  heap_.pop_back();
  if (owner.index_ < heap_.size()) {
    settle(owner.index_, last);
  }
}

void Timers::add_to_heap(Entry entry) {
  entry.owner->is_in_wheel_ = false;
  heap_.emplace_back();
  settle(heap_.size() - 1, entry);
}

void Timers::settle(size_t hole, Entry entry) {
  while (hole > 0 && heap_[(hole - 1) / kWays].deadline > entry.deadline) {
    place(hole, heap_[(hole - 1) / kWays]);
    hole = (hole - 1) / kWays;
  }
  for (size_t first = hole * kWays + 1; first < heap_.size(); first = hole * kWays + 1) {
    const size_t least = earliest_from(first);
    if (heap_[least].deadline >= entry.deadline) {
      break;
    }
    place(hole, heap_[least]);
    hole = least;
  }
  place(hole, entry);
}

void Timers::place(size_t index, Entry entry) {
  heap_[index] = entry;
  entry.owner->index_ = index;
}

}  // namespace refract::relay
