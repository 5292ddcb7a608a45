#pragma once

#include "replay/queue_socket.hpp"
#include "replay/trace.hpp"

namespace refract::replay {

// In steps of 100 ns up to 20 ms. A percentile beyond that reads as the longest.
class Delays {
 public:
  void add(Duration delay);
  void add(const Delays& other);
  [[nodiscard]] Duration percentile(double share) const;
  // Of those that are longer than `least`.
  [[nodiscard]] Duration sum_above(Duration least) const;

 private:
  static constexpr Duration kStep = 100ns;

  std::vector<uint32_t> counts_ = std::vector<uint32_t>(200'000);
  Duration longest_{};
};

struct Tally {
  uint64_t sent = 0;
  uint64_t bytes = 0;
  // Each frame that was sent is either intact or missing.
  uint64_t intact = 0;
  uint64_t missing = 0;
  // Arrived altered, twice, or after a later one.
  uint64_t unexpected = 0;
  Delays since_sent;
  // This adds the time that the sender was behind, whether the tap or the machine held it up.
  Delays since_due;

  void add(const Tally& other);
};

struct Schedule {
  Instant start;
  Duration length{};
  // Between frames. Zero sends them as fast as they come back.
  std::chrono::duration<double, std::nano> gap{};
  // Sends whether or not the link has room, and checks nothing.
  bool blind = false;
};

// One queue of the simulated link: it sends a trace into both ends and checks what comes out.
//
// A veth queues only 256 frames, so a lane holds back whatever would overflow it, as a link with
// pause frames does.
class Lane {
 public:
  Lane(const io::Device& west, const io::Device& east, uint32_t queue, Trace trace)
      : ends_{End{{west, queue}}, End{{east, queue}}}, trace_(std::move(trace)) {}

  // For a queue that others send into as well. A read of the socket makes the kernel poll it.
  void poll_by(int socket) { polled_.push_back(socket); }
  void run(const Schedule& schedule);

  // The time of the polls that found work: those that took twice as long as the quickest tenth.
  [[nodiscard]] Duration polling() const { return polls_.sum_above(2 * polls_.percentile(0.1)); }

  [[nodiscard]] int socket(Side side) const { return ends_[static_cast<size_t>(side)].socket.fd(); }
  [[nodiscard]] const Tally& tally() const { return tally_; }
  [[nodiscard]] const Trace& trace() const { return trace_; }

 private:
  struct Sent {
    Instant due;
    Instant at;
    ByteView frame;
  };

  struct End {
    QueueSocket socket;
    std::array<Sent, QueueSocket::kRing> sent{};
    uint64_t settled = 0;  // frames sent from here that have arrived or been given up
    Instant last_arrival;

    [[nodiscard]] uint64_t in_flight() const { return socket.queued() - settled; }
  };

  void send(const Schedule& schedule, Instant now);
  void receive(End& from, End& at);
  void check(End& from, ByteView frame, Instant now);

  std::array<End, 2> ends_;
  Trace trace_;
  Tally tally_;
  std::vector<int> polled_;
  Delays polls_;
};

}  // namespace refract::replay
