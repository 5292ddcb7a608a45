#include "relay/idle_link.hpp"

namespace refract::relay {
namespace {

constexpr size_t kMostFlows = 256;
constexpr size_t kMostMoved = 4096;
// A client that repeats a segment for so long has not heard several of our answers.
constexpr Duration kUnheard = 1s;
constexpr size_t kFewestUnheard = 2;

}  // namespace

void IdleLink::note_pong(bool is_idle) {
  if (is_idle == (stage_ == Stage::kInUse)) {
    *this = {};
    stage_ = is_idle ? Stage::kInDoubt : Stage::kInUse;
  }
}

void IdleLink::note_other_way(const FlowKey& key) {
  if (stage_ == Stage::kInDoubt && moved_.size() < kMostMoved) {
    moved_.emplace(key.client.address, key.decoy.address);
  }
}

void IdleLink::note_try(const tcp::Segment& segment, Instant now) {
  const FlowKey key{segment.source, segment.destination};
  if (stage_ != Stage::kInDoubt || segment.end() == segment.seq ||
      (tries_.size() == kMostFlows && !tries_.contains(key))) {
    return;
  }
  Tries& tries = tries_.try_emplace(key, Tries{segment.seq, now, now}).first->second;
  tries = {segment.seq, tries.seq == segment.seq ? tries.first : now, now};
}

bool IdleLink::has_failed() const {
  if (stage_ != Stage::kInDoubt) {
    return false;
  }
  size_t unheard = 0;
  bool has_moved = false;
  for (const auto& [key, tries] : tries_) {
    if (tries.last - tries.first >= kUnheard) {
      ++unheard;
      has_moved |= moved_.contains({key.client.address, key.decoy.address});
    }
  }
  return has_moved && unheard >= kFewestUnheard;
}

}  // namespace refract::relay
