#pragma once

#include <map>
#include <vector>

#include "tap/entries.hpp"

namespace refract::tap {

// Gives a tap that has started empty all our entries, and one that was away those which no relay is
// left to tell it (rule D). Each answer makes room for the next entry, so a slow backplane slows it
// down, and gets no more to carry.
class Copies {
 public:
  Copies(const Tables& tables, Courier& courier) : tables_(tables), courier_(courier) {}

  // Returns whether a tap has started empty, gone or come back.
  bool review_taps(Instant now);
  void send(Instant now);
  [[nodiscard]] Instant next_timer() const { return next_step_; }

  // The boot of the tap at that place which has all that it needs from us.
  [[nodiscard]] uint64_t caught_up(uint16_t place) { return taps_[place].caught_up; }

 private:
  struct Sent {
    const Entry* entry = nullptr;
    Instant repeat_at;
    Duration patience = 2 * backplane::kPingInterval;
  };
  struct Receiver {
    uint64_t boot = 0;
    uint64_t caught_up = 0;
    bool in_touch = false;
    // It may have missed the flows that began since then.
    Instant away_since = kNever;
    bool is_listed = false;
    std::vector<const Entry*> untold;
    std::vector<Sent> unanswered;
  };

  void list_entries(Receiver& receiver, bool is_empty, Instant now);
  // Returns whether all have been acknowledged.
  bool advance(Receiver& receiver, Peer& tap, Instant now);

  Tables tables_;
  Courier& courier_;
  // By place in Shared::peers.
  std::map<uint16_t, Receiver> taps_;
  Instant next_step_ = kNever;
};

// While so few taps are sound that all might lose their memory at once, has relays keep copies of
// the flows that have lost their own relay, or that only this tap has (rule E). Congestion also
// makes taps look away, so its rate is fixed and low.
class Custody {
 public:
  Custody(Shared& shared, Courier& courier) : shared_(shared), courier_(courier) {}

  void count_sound_taps(Instant now);
  void note(const Entry& entry, Instant now);
  void send(Instant now);

 private:
  [[nodiscard]] bool is_at_risk(const Entry& entry, Instant now) const;
  // False if no relay is there to take it.
  bool entrust(const Entry& entry, Instant now);

  Shared& shared_;
  Courier& courier_;
  // Other taps that are ready and in touch.
  size_t sound_ = 0;
  // When each is next sent.
  std::map<const Entry*, Instant> due_;
};

}  // namespace refract::tap
