#pragma once

#include <memory>

#include "crowd/talk.hpp"
#include "io/station/descriptor.hpp"
#include "sim/world/timeline.hpp"
#include "wire/address.hpp"

namespace refract::crowd {

// The kernel's sockets and a timeline that follows the clock, for one thread. It works in short
// ticks, which costs far less than a wake-up for each packet.
class Kernel {
 public:
  class Watcher {
   public:
    virtual ~Watcher() = default;
    // Its socket may have become readable or writable, or may have failed.
    virtual void handle_ready() = 0;
  };

  Kernel();

  // Calls `each_tick` until it returns false, each time before the timeline catches up.
  void run(Duration tick, const std::function<bool()>& each_tick);
  // Keeps the watcher until forget().
  void watch(const io::Descriptor& socket, std::shared_ptr<Watcher> watcher);
  void forget(const io::Descriptor& socket);

  sim::Timeline& timeline() { return timeline_; }
  MutableBytes scratch() { return scratch_; }
  [[nodiscard]] Instant on_timeline(Instant time) const {
    return sim::Timeline::kStart + (time - started_);
  }
  [[nodiscard]] Instant on_clock(Instant time) const {
    return started_ + (time - sim::Timeline::kStart);
  }
  [[nodiscard]] Instant at_calendar(double unix_seconds) const;
  [[nodiscard]] double calendar(Instant time) const;

  // Carries a talk on a socket that is connected, or soon will be.
  void carry(io::Descriptor socket, std::shared_ptr<Talk> talk);
  // Answers every connection to this port. Several processes may share it.
  void serve(uint16_t port);

  // Bytes that talks on sockets found to be wrong.
  uint64_t wrong_streams = 0;

 private:
  io::Descriptor epoll_;
  sim::Timeline timeline_;
  Instant started_;
  double started_calendar_;
  // By descriptor.
  std::vector<std::shared_ptr<Watcher>> watchers_;
  Bytes scratch_ = Bytes(128 << 10);
};

// A socket that has begun to connect.
io::Descriptor connect_from(const IpAddress& local, const Endpoint& to);

}  // namespace refract::crowd
