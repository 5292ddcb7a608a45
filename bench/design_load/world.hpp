#pragma once

#include <nlohmann/json_fwd.hpp>

#include "design_load/crowd.hpp"
#include "design_load/machines.hpp"

namespace refract::design_load {

// Times are in seconds from the first page.
struct Plan {
  uint64_t seed = 1;
  unsigned taps = 24;
  unsigned groups = 8;
  unsigned relays = 150;
  unsigned tap_flows = 300'000;
  // They take turns, and each load is of a new page.
  unsigned users = 24'000;
  double rate = 3000;
  unsigned seconds = 10;
  // The first tap and a third of the relays have no power between these times.
  std::pair<unsigned, unsigned> outage;
  // Between these, so many new users a second come to the last route group, for one page each.
  std::pair<unsigned, unsigned> surge;
  double newcomers = 0;
  // In place of pages at a rate, the users come within 15 s and load page after page, as in
  // bench/surge.py. One in eight only chats.
  bool readers = false;
  // After so long a user gives a page up.
  unsigned patience = 60;
  RelayMachine::Speed speed;
  // The backplane's round trip, and the decoys' distances from the taps, one way.
  double backplane_ms = 2 * kBackplaneDelay / 1.0ms;
  std::vector<double> decoy_ms{kDecoyDelay / 1.0ms};
  // From the first page on, each machine stalls for so many ms at a time, and this share of it.
  std::pair<unsigned, double> tap_stalls;
  std::pair<unsigned, double> relay_stalls;
  // Says what each page has waited for. Off, since that runs on one thread and would slow a full
  // fleet's run. `bench stalls` turns it on. See journal/decisions/stalls-bed.md.
  bool notes_waits = false;
  unsigned threads = 1;
  std::vector<std::string> profiles;
};

class World {
 public:
  explicit World(const Plan& plan);

  [[nodiscard]] bool has_loads_left() const;
  // Returns the loads that ended in it, and the totals after it.
  nlohmann::json run_a_second();

 private:
  void order_pages();
  void gather_readers();
  void order(unsigned user, Instant start, bool is_new);
  void set_power_of_victims(bool on);
  void run_until(Instant end);
  nlohmann::json take_loads();
  [[nodiscard]] nlohmann::json totals() const;

  const Plan& plan_;
  sim::Station station_;
  crowd::Memory memory_;
  Network network_;
  std::deque<TapMachine> taps_;
  std::deque<RelayMachine> relays_;
  std::deque<Crowd> crowds_;
  Threads threads_;
  Instant now_ = sim::Timeline::kStart;
  uint64_t ordered_ = 0;
  uint64_t ended_ = 0;
};

}  // namespace refract::design_load
