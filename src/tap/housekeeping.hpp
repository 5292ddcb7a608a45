#pragma once

#include "tap/inquiries.hpp"
#include "tap/orphans.hpp"
#include "tap/roll_call.hpp"
#include "tap/samples.hpp"

namespace refract::tap {

struct HousekeepingCounts : RollCall::Counts {
  // Live entries, as of the last walk through the table.
  uint64_t watched = 0;
  uint64_t owned = 0;
  uint64_t lingering = 0;
  uint64_t orphans = 0;
};

// Runs the daemon's duties that follow the clock, and shows them the entries that may concern them:
// a few at every tick, and all when a peer has come or gone.
class Housekeeping {
 public:
  Housekeeping(const Tables& tables, backplane::Sink& sink, Instant now)
      : tables_(tables),
        shared_(*tables.shared),
        courier_(tables, sink),
        roll_call_(shared_, courier_, now),
        next_tick_(now) {}
  Housekeeping(const Housekeeping&) = delete;

  [[nodiscard]] Instant next_timer() const {
    return std::min({next_tick_, next_sweep_, copies_.next_timer()});
  }
  void handle_timer(Instant now);
  // Any thread may call it.
  void set_taps(const std::vector<config::Tap>& taps) { copies_.set_taps(taps); }

  [[nodiscard]] const HousekeepingCounts& counts() const { return counts_; }

 private:
  bool review_shards(Instant now);
  void note(Entry& entry, Instant now);
  void take_census(Instant now);
  void choose_spare(Instant now);
  void tell_of_room(Instant now);

  Tables tables_;
  Shared& shared_;
  Courier courier_;
  RollCall roll_call_;
  Copies copies_{tables_, courier_};
  Inquiries inquiries_{shared_, courier_};
  Orphans orphans_{shared_, courier_};
  SampleBudget sample_budget_{shared_.sampling};

  HousekeepingCounts counts_;
  Instant next_tick_;
  Instant room_told_ = Instant::min();
  // By place in Shared::peers: the boot of each live shard.
  std::map<uint32_t, uint64_t> live_boots_;
  // In buckets.
  size_t swept_to_ = 0;
  size_t unswept_ = 0;
  Instant next_sweep_ = kNever;
  size_t census_bucket_ = 0;
  std::array<uint64_t, 4> census_{};  // by Phase
};

}  // namespace refract::tap
