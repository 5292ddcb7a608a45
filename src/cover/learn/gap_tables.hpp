#pragma once

#include <map>

#include "cover/learn/stalls.hpp"

namespace refract::cover {

// Gaps of one kind are taken to come from one distribution.
struct GapKind {
  enum class Role : uint8_t {
    kFlight,
    kTicket,
    kControl,
    kHead,
    kBody,
    kCloseNotify,
    kClose,
    kPause,
  };
  enum class Pace : uint8_t {
    kAfterOwn,
    kAfterPeer,
    kLongAfterOwn,
    kLongAfterPeer,
    // The capture does not show it, so it goes with the commonest pace of its role.
    kHidden,
  };

  Side side = Side::kClient;
  Role role = Role::kControl;
  // Tells apart the first steps of a visit, and pauses at different places in it.
  uint8_t place = 0;
  // For those first steps: how the race between the client's flight and the server went.
  uint32_t opening = 0;
  bool unread = false;
  // What comes before a scene is the visitor's choice, and says nothing of the gaps within one.
  bool opens_scene = false;
  uint8_t size_class = 0;
  Pace pace = Pace::kAfterOwn;
  bool socket = false;

  auto operator<=>(const GapKind&) const = default;
};

// Collects gaps by kind into a profile's distributions.
class GapTables {
 public:
  // Returns the kind's index. `blurred` says that it was measured from across a network.
  uint16_t add(GapKind kind, Duration gap, bool blurred);

  // Where a side stalled, its long gaps at steps that it can take at once become short ones.
  [[nodiscard]] std::vector<Quantiles> finish(const Stalls& stalls) const;
  [[nodiscard]] std::vector<Paces> paces() const;

  static uint32_t microseconds(Duration gap);

 private:
  struct Table {
    uint16_t index = 0;
    std::vector<uint32_t> samples;
    size_t blurred = 0;
  };

  [[nodiscard]] GapKind commonest_like(const GapKind& kind) const;
  [[nodiscard]] GapKind without_stalls(const GapKind& kind) const;

  std::map<GapKind, Table> tables_;
};

}  // namespace refract::cover
