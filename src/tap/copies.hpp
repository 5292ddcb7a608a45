#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <vector>

#include "config/fleet.hpp"
#include "tap/entries.hpp"

namespace refract::tap {

// Gives a tap that is not ready all our entries, and one that was away those which no relay is
// left to tell it (rule D), or whose ports have been reused. Each answer makes room for the next
// entry, so a slow backplane slows it down, and gets no more to carry.
class Copies {
 public:
  // What a tap has been given, as our pings say it.
  struct Told {
    uint64_t mark = 0;
    uint32_t roster = 0;
    // We knew every live flow when we began.
    bool is_whole = false;

    bool operator==(const Told&) const = default;
  };

  Copies(const Tables& tables, Courier& courier) : tables_(tables), courier_(courier) {}

  // So that each is sent only the flows that it can carry. Any thread may call it.
  void set_taps(std::vector<config::Tap> taps) {
    listed_ = std::make_shared<const std::vector<config::Tap>>(std::move(taps));
  }

  // Returns whether a tap has started empty, gone or come back.
  bool review_taps(Instant now);
  void send(Instant now);
  [[nodiscard]] Instant next_timer() const { return next_step_; }

  [[nodiscard]] Told told(uint16_t place) { return taps_[place].told; }

 private:
  struct Sent {
    const Entry* entry = nullptr;
    Instant repeat_at;
    Duration patience = 2 * backplane::kPingInterval;
  };
  struct Receiver {
    uint64_t boot = 0;
    Told told;
    // What the entries in `untold` will add up to, if they are all.
    Told telling;
    bool in_touch = false;
    Instant list_at;
    // It may have missed the flows that began since then.
    Instant away_since = kNever;
    uint64_t mark = 0;
    // We are its witness only if somebody vouches for us as of then. The least time, once one has.
    Instant vouch_from = kNever;
    size_t listed_to = 0;  // a bucket
    std::vector<const Entry*> untold;
    std::vector<Sent> unanswered;
  };

  // Returns whether it has reached the table's end.
  bool list_entries(Receiver& receiver, const Peer& tap, bool lacks_all, Instant now);
  // Returns whether all have been acknowledged.
  bool advance(Receiver& receiver, Peer& tap, Instant now);

  Tables tables_;
  Courier& courier_;
  std::atomic<std::shared_ptr<const std::vector<config::Tap>>> listed_{
      std::make_shared<const std::vector<config::Tap>>()};
  // By place in Shared::peers.
  std::map<uint16_t, Receiver> taps_;
  Instant next_step_ = kNever;
};

}  // namespace refract::tap
