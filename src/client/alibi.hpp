#pragma once

#include "client/session.hpp"

namespace refract::client {

// A decoy that was not working anyway may be blocked, or off the station's routes. While those that
// work go on working, its failure says nothing of the network or the station.
class Alibi {
 public:
  // A relay has been heard.
  void handle_word() { ends_ = kNever; }
  void handle_network_change() { ends_ = Instant::min(); }
  // Call it before the failure is held against `failed`.
  bool excuses(const Decoy& failed, const Decoys& all, Instant now) {
    const bool rests_on_others = !failed.works() && std::ranges::any_of(all, &Decoy::works);
    ends_ = rests_on_others ? std::min(ends_, now + kLongestDeafness) : Instant::min();
    return now < ends_;
  }

 private:
  Instant ends_ = Instant::min();
};

}  // namespace refract::client
