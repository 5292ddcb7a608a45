#include "relay/timers.hpp"

#include <algorithm>
#include <span>

#include "wire/footprint.hpp"

namespace refract::relay {
namespace {

constexpr size_t kWays = 4;
// About a flow.
constexpr size_t kOwnerSize = 768;

}  // namespace

void Timers::run(Instant now, size_t most) {
  for (; most > 0 && next() <= now; --most) {
    Timed& owner = *heap_.front().owner;
    if (&owner != prefetched_) {
      Footprint::fetch(&owner, kOwnerSize);
      owner.prefetch();
    }
    owner.wake_at(kNever);
    look_ahead();
    owner.handle_timer(now);
  }
}

// While one timer runs, the memory of the next is on its way, and the owner of the one after.
void Timers::look_ahead() {
  if (heap_.size() > kWays) {
    const auto children = std::span(heap_).subspan(1, kWays);
    Footprint::fetch(std::ranges::min_element(children, {}, &Entry::deadline)->owner, kOwnerSize);
    prefetched_ = heap_.front().owner;
    prefetched_->prefetch();
  }
}

void Timers::set(Timed& owner, Instant deadline) {
  const size_t index = owner.index_;
  if (deadline != kNever) {
    if (index == Timed::kStopped) {
      heap_.emplace_back();
      settle(heap_.size() - 1, {deadline, &owner});
    } else {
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
