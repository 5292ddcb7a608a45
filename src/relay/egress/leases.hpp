#pragma once

#include <absl/container/btree_set.h>

#include "wire/absence.hpp"

namespace refract::relay {

// A kernel goes on sending a socket's bytes while their process hangs, and so could deliver them
// after their program has had its error. A stream therefore holds a lease on such bytes, which ends
// when it would drop them. The daemon has the kernel kill a relay that sleeps through that time,
// which resets its sockets.
class Leases {
 public:
  class Lease {
   public:
    explicit Lease(Leases& leases) : ends_(leases.ends_) {}
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;
    ~Lease() { set(kNever); }

    [[nodiscard]] bool is_held() const { return end_ != kNever; }
    // kNever gives it up.
    void set(Instant end) {
      if (end == end_) {
        return;
      }
      if (is_held()) {
        ends_.erase(ends_.find(end_));
      }
      end_ = end;
      if (is_held()) {
        ends_.insert(end_);
      }
    }

   private:
    absl::btree_multiset<Instant>& ends_;
    Instant end_ = kNever;
  };

  // When the relay must be dead, unless its shard has asked again by then. So one that runs is
  // never killed, however far behind it is.
  [[nodiscard]] Instant time_to_kill(Instant now) const {
    const Instant second = std::chrono::floor<std::chrono::seconds>(now);
    return ends_.empty() ? kNever : std::max(*ends_.begin(), second) + kGrace;
  }

 private:
  static constexpr Duration kGrace = 10s;
  static_assert(kLongestDesertion + kGrace < kHorizon);

  absl::btree_multiset<Instant> ends_;
};

}  // namespace refract::relay
