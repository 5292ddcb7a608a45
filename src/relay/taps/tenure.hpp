#pragma once

#include <map>

#include "wire/backplane/messages.hpp"

namespace refract::relay {

// Whether a shard has run for long enough to know every live flow of its own. One that has just
// restarted does not, and a wiped tap must not take its word for the end of the matter (rule E).
// But one that saw a region's first start has lost no flow there.
class Tenure {
 public:
  struct Place {
    uint32_t roster_part = 0;
    size_t region = 0;

    bool operator==(const Place&) const = default;
  };

  // By id.
  void set_taps(const std::map<uint16_t, Place>& places);
  void note_pong(uint16_t id, const backplane::Pong& pong);
  // Its flows live on, and a new tap has no other way to learn of that.
  void note_unlisted_relay();
  // Ping::memory for that tap.
  uint8_t describe(uint16_t id, Instant now);

 private:
  // Of service in a tap's region.
  enum class Start : uint8_t { kToCome, kSeen, kMissed };
  struct Tap {
    Start start = Start::kToCome;
    bool has_answered = false;
  };

  Instant began_ = kNever;
  std::map<uint16_t, Place> places_;
  std::map<uint16_t, Tap> taps_;
  // What held for all taps when they last changed.
  Start of_all_ = Start::kToCome;
};

}  // namespace refract::relay
