#include "io/relay/poller.hpp"

#include <algorithm>
#include <array>

#include "io/station/boot_clock.hpp"

namespace refract::io {

Poller::Poller() : epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "create an epoll set")) {}

bool Poller::watch(int fd, uint32_t events, Watcher& watcher) {
  slots_.resize(std::max<size_t>(slots_.size(), fd + 1));
  Slot& slot = slots_[fd];
  epoll_event event{.events = events, .data = {.u64 = uint64_t{slot.generation} << 32 | fd}};
  if (epoll_ctl(epoll_.get(), slot.watcher ? EPOLL_CTL_MOD : EPOLL_CTL_ADD, fd, &event) < 0) {
    return false;
  }
  slot.watcher = &watcher;
  return true;
}

void Poller::forget(int fd) {
  if (fd >= 0 && fd < std::ssize(slots_)) {
    slots_[fd] = {.generation = slots_[fd].generation + 1};
  }
}

Duration Poller::wait(Instant deadline) {
  const Instant start = boot_now();
  const Duration patience = std::clamp(deadline, start, start + 999ms) - start;
  const timespec timeout{.tv_nsec = patience.count()};
  std::array<epoll_event, 32> events;
  const int count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
  const Instant woke = boot_now();
  hand_out(std::span(events).first(std::max(count, 0)), woke);
  return std::min(woke - start, patience);
}

void Poller::drain() {
  std::array<epoll_event, 512> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  hand_out(std::span(events).first(std::max(count, 0)), boot_now());
}

void Poller::hand_out(std::span<const epoll_event> events, Instant now) {
  for (const epoll_event& event : events) {
    const uint64_t mark = event.data.u64;
    const int fd = static_cast<int32_t>(mark);
    const Slot slot = slots_[fd];
    if (slot.watcher != nullptr && slot.generation == mark >> 32) {
      slot.watcher->handle_events(fd, event.events, now);
    }
  }
}

}  // namespace refract::io
