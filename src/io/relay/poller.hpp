#pragma once

#include <sys/epoll.h>

#include <span>
#include <vector>

#include "io/station/descriptor.hpp"
#include "wire/time.hpp"

namespace refract::io {

// One thread's epoll set. A watcher may remove itself or any other while events are handed out.
class Poller {
 public:
  class Watcher {
   public:
    virtual ~Watcher() = default;
    virtual void handle_events(int fd, uint32_t events, Instant now) = 0;
  };

  Poller();

  // Starts watching `fd`, or changes its events. False if the kernel has no room.
  bool watch(int fd, uint32_t events, Watcher& watcher);
  // For a descriptor that is about to be closed, which takes it out of the kernel's set.
  void forget(int fd);

  // Hands out one small batch of events, waiting for it until `deadline` at most. Returns how long
  // it slept.
  Duration wait(Instant deadline);
  // Hands out all events that are there, or a great many.
  void drain();

 private:
  struct Slot {
    Watcher* watcher = nullptr;
    // Tells an event of a closed descriptor from one of the next with its number.
    uint32_t generation = 0;
  };

  void hand_out(std::span<const epoll_event> events, Instant now);

  Descriptor epoll_;
  std::vector<Slot> slots_;
};

}  // namespace refract::io
