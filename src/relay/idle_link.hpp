#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "tcp/segment.hpp"
#include "wire/flow.hpp"
#include "wire/time.hpp"

namespace refract::relay {

// Whether a gate's link has failed where the gate cannot see it. Lost packets alone must not count,
// since a censor can hold back any flow's, and a reset would then name its user. So they count only
// on a link that the carrier's own traffic has left, and only until anything of ours has arrived.
class IdleLink {
 public:
  void note_pong(bool is_idle);
  // A client has acknowledged new bytes that went through this gate.
  void note_delivery() { stage_ = stage_ == Stage::kInDoubt ? Stage::kSound : stage_; }
  // A connection has been answered through another gate.
  void note_other_way(const FlowKey& key);
  // The client of one of this gate's flows may be trying again.
  void note_try(const tcp::Segment& segment, Instant now);

  [[nodiscard]] bool has_failed() const;

 private:
  enum class Stage : uint8_t { kInUse, kInDoubt, kSound };
  struct Tries {
    tcp::Seq seq;
    Instant first;
    Instant last;
  };

  Stage stage_ = Stage::kInUse;
  absl::flat_hash_map<FlowKey, Tries> tries_;
  // Each is a client and a decoy.
  absl::flat_hash_set<std::pair<IpAddress, IpAddress>> moved_;
};

}  // namespace refract::relay
