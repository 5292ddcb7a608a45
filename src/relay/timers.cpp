#include "relay/timers.hpp"

#include <algorithm>

namespace refract::relay {
namespace {

constexpr size_t kWays = 4;

}  // namespace

void Timers::run(Instant now, size_t most) {
  for (; most > 0 && next() <= now; --most) {
    Timed& owner = *heap_.front().owner;
    set(owner, kNever);
    owner.handle_timer(now);
  }
}

void Timers::set(Timed& owner, Instant deadline) {
  const size_t index = owner.index_;
  if (deadline != kNever) {
    if (index == Timed::kStopped) {
      heap_.emplace_back();
      settle(heap_.size() - 1, {deadline, &owner});
    } else if (heap_[index].deadline != deadline) {
      settle(index, {deadline, &owner});
    }
  } else if (index != Timed::kStopped) {
    owner.index_ = Timed::kStopped;
    const Entry last = heap_.back();
    heap_.pop_back();
    if (index < heap_.size()) {
      settle(index, last);
    }
  }
}

void Timers::settle(size_t hole, Entry entry) {
  while (hole > 0 && heap_[(hole - 1) / kWays].deadline > entry.deadline) {
    place(hole, heap_[(hole - 1) / kWays]);
    hole = (hole - 1) / kWays;
  }
  for (size_t first = hole * kWays + 1; first < heap_.size(); first = hole * kWays + 1) {
    const auto children = heap_.begin() + first;
    const auto least = std::ranges::min_element(
        children, children + std::min(kWays, heap_.size() - first), {}, &Entry::deadline);
    if (least->deadline >= entry.deadline) {
      break;
    }
    place(hole, *least);
    hole = least - heap_.begin();
  }
  place(hole, entry);
}

void Timers::place(size_t index, Entry entry) {
  heap_[index] = entry;
  entry.owner->index_ = index;
}

}  // namespace refract::relay
