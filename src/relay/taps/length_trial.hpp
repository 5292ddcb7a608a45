#pragma once

#include <algorithm>

#include "wire/time.hpp"

namespace refract::relay {

// Whether the longest datagram that a handoff may need reaches one tap, and a long answer comes
// back. Pings are short, so they pass a switch whose MTU is too low.
class LengthTrial {
 public:
  // Says whether to send such a datagram now. A shard sends about four a second, to all its taps.
  bool begins(size_t taps, Instant now) {
    const bool is_in_doubt = unanswered_ > 0 && !has_failed();
    const Duration pause =
        is_in_doubt ? 100ms : 250ms * std::max<int64_t>(4, static_cast<int64_t>(taps));
    if (now < sent_ + pause) {
      return false;
    }
    sent_ = now;
    unanswered_ = std::min(unanswered_ + 1, kTries);
    return true;
  }

  void note_answer() { unanswered_ = 0; }
  // The link is full, so a loss says nothing of its MTU.
  void excuse() { unanswered_ = has_failed() ? kTries : 0; }
  [[nodiscard]] bool has_failed() const { return unanswered_ == kTries; }

 private:
  static constexpr unsigned kTries = 5;

  Instant sent_ = Instant::min();
  unsigned unanswered_ = 0;
};

}  // namespace refract::relay
