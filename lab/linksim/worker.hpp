#pragma once

#include <mutex>
#include <thread>

#include "linksim/carrier.hpp"
#include "linksim/fabric.hpp"
#include "linksim/packet_socket.hpp"
#include "linksim/programs.hpp"

namespace refract::linksim {

// Bucket i counts the frames that left under 2^i microseconds after they were due.
using Lateness = std::array<uint64_t, 24>;

// The lab's links are not those that it describes if over 1% of frames are later than this.
inline constexpr Duration kAllowedLateness = 500us;

struct WorkerCounters {
  FabricCounters fabric;
  uint64_t missed = 0;   // never read
  uint64_t refused = 0;  // by the far port, because it was down or full
  uint64_t overdue = 0;  // more than kAllowedLateness after they were due
  Lateness lateness{};
};

// A thread that carries its share of the frames. Workers share nothing.
class Worker {
 public:
  // With a tick, it sleeps that long whenever it has caught up. Only then does it serve programs,
  // which send to CONTROL.workerINDEX.
  Worker(const Share& share, Carrier* carrier, Duration tick, const std::string& control);

  // These may be called from any thread.
  void configure(const Config& config);
  void stall(int port, const Stalls& stalls);
  WorkerCounters counters();

 private:
  void run(const std::stop_token& stop);
  // True if more may be due.
  bool deliver_due_frames();
  void serve_programs(const BatchSocket::Receiver& receiver);
  std::unique_lock<std::mutex> take_turn();

  Duration tick_;
  std::mutex queue_;  // held while waiting for mutex_, so that a busy worker cannot starve a caller
  std::mutex mutex_;
  PacketSocket socket_;
  Fabric fabric_;
  std::optional<Carrier::Outbox> outbox_;
  BatchSocket programs_;
  Instant next_batches_{};
  WorkerCounters counters_;
  std::jthread thread_;
};

}  // namespace refract::linksim
