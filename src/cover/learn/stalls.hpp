#pragma once

#include <map>
#include <set>
#include <string>

#include "cover/learn/transcript.hpp"

namespace refract::cover {

// What a machine that was short of CPU did to the visits. Its programs stood still at any point,
// which a profile must not take for their habit.
struct Stalls {
  // Set for a side whose machine stalled: a handshake flight that took longer had stood still.
  PerSide<std::optional<Duration>> longest_work;
  // The extensions of the objects that pages load.
  std::set<std::string> objects;

  [[nodiscard]] bool at(Side side) const { return longest_work[side].has_value(); }
  // Whether the silence before a request was a page that was held up, and no pause between pages.
  [[nodiscard]] bool held_up(const Event& event, Duration silence) const;
};

// Each side's first write waits for nothing but computing, so its time shows how the machine ran.
class StallFinder {
 public:
  void count(const Transcript& transcript);
  [[nodiscard]] Stalls finish() &&;

 private:
  struct Requests {
    size_t all = 0;
    size_t at_once = 0;
  };

  PerSide<std::vector<Duration>> first_writes_;
  // By extension.
  std::map<std::string, Requests> requests_;
};

}  // namespace refract::cover
