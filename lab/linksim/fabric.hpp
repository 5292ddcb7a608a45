#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "linksim/config.hpp"

namespace refract::linksim {

struct Delivery {
  Instant due;
  // These break ties: when it would be due but for a stall, and its number.
  Instant came;
  uint64_t order = 0;
  int port = 0;
  Bytes frame;
  Duration rest{};  // of its way, which it spends on another machine or in a program
};

struct FabricCounters {
  uint64_t frames = 0;
  uint64_t bytes = 0;
  uint64_t unrouted = 0;
  uint64_t lost = 0;        // as the links' loss rates ask
  uint64_t overflowed = 0;  // at the links' rate limits
  uint64_t stalled = 0;     // held until the end of a stall
  uint64_t shed = 0;        // because the simulator itself was full
  // Those that programs sent, and those that reached them.
  uint64_t program_frames = 0;
  uint64_t program_bytes = 0;
};

// Routes Ethernet frames by their IP addresses, unchanged, and holds them while they are in flight.
// One for another machine, whose ports are negative, or for a program, is due at once.
class Fabric {
 public:
  // Fabrics with different `share`s draw different jitter and loss.
  explicit Fabric(unsigned share = 0) : share_(share) {}

  // Frames in flight and the queues of links that keep their names outlast a new configuration.
  void configure(const Config& config);
  // Frames for that port wait out its stalls, and stay in order. This outlasts configurations.
  void stall(int port, const Stalls& stalls) { stalls_[port] = stalls; }

  void handle_frame(int port, ByteView frame, Instant sent);
  std::optional<Delivery> poll_delivery(Instant now);
  [[nodiscard]] Instant next_timer() const;

  // No frame arrives sooner than this after it was sent.
  [[nodiscard]] Duration least_delay() const { return least_delay_; }
  [[nodiscard]] FabricCounters counters() const;

 private:
  struct Route {
    std::vector<Link*> links;
    int to = 0;
  };

  [[nodiscard]] const Route* find_route(int port, ByteView frame) const;
  void count_if_programs(int port, ByteView frame);

  unsigned share_;
  std::map<std::string, Link> links_;
  absl::flat_hash_map<std::tuple<int, Ip, Ip>, std::vector<Route>> routes_;
  absl::flat_hash_map<int, Stalls> stalls_;
  std::vector<Delivery> in_flight_;  // a heap, earliest first
  Duration least_delay_{};
  // Of the times at which frames were sent, which several cores stamp.
  Instant latest_{};
  FabricCounters counters_;
};

}  // namespace refract::linksim
