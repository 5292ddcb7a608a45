#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "wire/time.hpp"

namespace refract::client {

// Some censors ban a user from a server for a while, for opening several connections to it at once.
// That shows as a decoy that falls silent at a burst, stays so while another answers, and returns.
//
// Every time here is that at which a flow started.
class BanWatch {
 public:
  // Fewer than three flows a second.
  static constexpr Duration kSafeSpacing = 350ms;

  void note_start(Instant at) {
    std::shift_right(starts_.begin(), starts_.end(), 1);
    starts_.front() = at;
    last_burst_ = starts_.back() > at - 1s ? at : last_burst_;
  }

  // `answered_elsewhere` is the latest flow that any decoy has answered.
  void note_silence(Instant at, Instant answered_elsewhere) {
    if (silent_from_ == kNever) {
      silent_from_ = last_burst_ > at - 1s ? at : kNever;
      return;
    }
    is_banned_ |= at > silent_from_ + kShortestBan && answered_elsewhere > silent_from_ + 1s &&
                  answered_elsewhere < at;
  }

  // Returns whether that ends a ban.
  bool note_answer(Instant at) {
    if (at < silent_from_) {
      return false;
    }
    // Flows are judged as they end. One that began this early shows that there was no ban.
    const bool is_late = at > std::exchange(silent_from_, kNever) + kShortestBan;
    return std::exchange(is_banned_, false) && is_late;
  }

 private:
  // Longer than lost packets or a full queue last.
  static constexpr Duration kShortestBan = 10s;

  std::array<Instant, 4> starts_{};
  Instant last_burst_{};
  Instant silent_from_ = kNever;
  bool is_banned_ = false;
};

}  // namespace refract::client
