#pragma once

#include <map>

#include "tap/path/native_host.hpp"
#include "tap/restoration.hpp"

namespace refract::tap {

struct KeeperCounts {
  // Live entries, as of the last walk through the table.
  uint64_t watched = 0;
  uint64_t owned = 0;
  uint64_t lingering = 0;
  uint64_t relays_up = 0;  // shards
  uint64_t taps_up = 0;
  uint64_t orphans = 0;
  // A node that has yet to bring this tap up to date, or 0.
  uint16_t awaited = 0;
};

// The daemon's duties that follow the clock: it pings the other taps, decides when this one has
// caught up, brings a wiped one up to date, finds successors for the flows of a dead relay, and
// asks how watches ended.
// It only reads the flow table, and all that it remembers can be found there again.
class Keeper {
 public:
  // Once a tap that starts empty hears anyone, it listens for this long to learn who is alive.
  static constexpr Duration kRollCall = 3 * backplane::kSilence;
  // For so long it waits for a silent tap, which may be the only one that knows of some flow.
  static constexpr Duration kLongRollCall = 5s;
  // And for so long if every tap that it hears has just started too.
  static constexpr Duration kLongestRollCall = 30s;

  Keeper(const Tables& tables, backplane::Sink& sink, Instant now)
      : tables_(tables),
        shared_(*tables.shared),
        courier_(shared_, sink),
        next_ping_(now),
        alone_at_(now) {}

  [[nodiscard]] Instant next_timer() const { return std::min(next_ping_, next_restore_); }
  void handle_timer(Instant now);

  [[nodiscard]] const KeeperCounts& counts() const { return counts_; }

 private:
  // Each tap pings the next few at every tick, and tells the shards when one stops answering.
  static constexpr size_t kNeighbours = 2;
  struct Neighbour {
    Instant pinged;
    unsigned misses = 0;
    Instant next_hail = Instant::min();
  };

  // When an orphan was first offered, and is next.
  struct Offers {
    Instant first = kNever;
    Instant due;
  };

  // When the taps are next told of another gate's orphan, and how many more times.
  struct Spread {
    static constexpr unsigned kTimes = 3;

    Instant due;
    uint16_t epoch = 0;
    unsigned left = kTimes;
  };

  void call_roll(Instant now);
  [[nodiscard]] Duration roll_call_length(Instant now) const;
  uint64_t count_live(const PeerList& peers, Instant now);
  bool review_shards(Instant now);
  void note_if_orphan(const Entry& entry, Instant now);
  void ping_taps(Instant now);
  void watch_neighbour(Neighbour& neighbour, const Peer& tap, Instant now);
  void hail_shards(uint16_t tap, Instant now);
  void restore(Instant now);
  void take_census(Instant now);
  bool is_isolated(Instant now);
  void choose_spare(Instant now);
  void spread_orphans(Instant now);
  void entrust(Instant now);
  void tell_if_plain(const Entry& entry, Instant now);
  void inquire(Instant now);
  void offer_orphans(Instant now);
  [[nodiscard]] bool is_in_touch(uint32_t index, Instant now) const;
  [[nodiscard]] bool has_restarted_relay(const Entry& entry) const;
  [[nodiscard]] bool has_lost_its_relay(const Entry& entry, Instant now) const;
  [[nodiscard]] bool is_ward(const Entry& entry, Instant now) const;
  [[nodiscard]] bool is_plain(const Entry& entry, Instant now) const;
  [[nodiscard]] bool is_unsettled(const Entry& entry, Instant now) const;
  [[nodiscard]] bool is_orphan(const Entry& entry, Instant now) const;

  template <typename Visit>
  void visit_live(size_t first_bucket, size_t end_bucket, Instant now, Visit visit) const;

  Tables tables_;
  Shared& shared_;
  Courier courier_;
  KeeperCounts counts_;
  Instant next_ping_;
  // When it last heard nobody.
  Instant alone_at_;

  // By place in Shared::peers: the boot of each live shard, and of each tap that needs nothing.
  std::map<uint32_t, uint64_t> live_boots_;
  std::map<uint32_t, uint64_t> restored_boots_;
  std::map<uint32_t, Restoration> restorations_;
  Instant next_restore_ = kNever;
  std::array<Neighbour, kNeighbours> neighbours_;
  std::map<const Entry*, Offers> orphans_;
  uint64_t offers_ = 0;
  std::map<const Entry*, Spread> foreign_orphans_;
  size_t taps_in_touch_ = 0;
  // Flows that relays may have to keep in custody, and when each is next sent.
  std::map<const Entry*, Instant> wards_;
  bool is_last_tap_ = false;
  // Watches whose end no relay may ever tell, and when to ask about each.
  std::map<const Entry*, Instant> unsettled_;

  size_t census_bucket_ = 0;
  std::array<uint64_t, 4> census_{};  // by Phase
  // The most shards that were lately heard at once.
  uint64_t most_up_ = 0;
  Instant most_up_at_;
  Instant calm_at_;
};

}  // namespace refract::tap
