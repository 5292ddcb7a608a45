#pragma once

// A tap's part in its route group, as one shard sees it. Anyone may read it, and only RouteGroup
// changes it.

#include "wire/backplane/messages.hpp"

namespace refract::relay {

class Membership {
 public:
  // Of the taps that the shard counts on in this tap's region. See config::roster_part.
  [[nodiscard]] uint32_t roster() const { return roster_; }
  // The tap's boot plus its generation. It changes whenever the tap must be told all flows again.
  [[nodiscard]] uint64_t mark() const { return mark_; }
  // mark(), once the tap has acknowledged all of this shard's flows.
  [[nodiscard]] uint64_t caught_up() const { return caught_up_; }
  // It was listed while we ran, and has yet to answer. It will not be ready before it has caught
  // up, so no flow waits for it.
  [[nodiscard]] bool is_new() const { return is_new_; }
  // Some of its clients can cross a tap that no watch reaches in time.
  [[nodiscard]] bool is_refused() const { return is_refused_; }
  // By its last pong.
  [[nodiscard]] bool has_link() const { return has_link_; }
  // The first and the last pong of the latest run that said otherwise. A tap that was away may have
  // had no link until it was back.
  [[nodiscard]] Instant unlinked_from() const { return unlinked_from_; }
  [[nodiscard]] Instant unlinked_until() const { return unlinked_until_; }
  // It has been silent or without its link for kGateSilence.
  [[nodiscard]] bool is_away() const { return is_away_; }
  // The id of the warden that looks after it, or 0.
  [[nodiscard]] uint16_t warden() const { return warden_; }
  // Its warden says that it may have missed watches, and has yet to be recalled.
  [[nodiscard]] bool is_doubted() const { return warden_ != 0 && word_ == Word::kDoubted; }

 private:
  friend class RouteGroup;

  // What its warden last said of it.
  enum class Word : uint8_t { kNone, kVouched, kDoubted };

  uint16_t warden_ = 0;
  Word word_ = Word::kNone;
  // Until then its warden is taken to answer in its place.
  Instant stood_in_until_ = Instant::min();
  bool is_new_ = false;
  bool is_refused_ = false;
  bool has_link_ = true;
  bool is_away_ = false;
  uint32_t roster_ = 0;
  // In its last pong, or 0.
  uint64_t boot_ = 0;
  uint64_t mark_ = 0;
  uint64_t caught_up_ = 0;
  Instant unlinked_from_ = Instant::min();
  Instant unlinked_until_ = Instant::min();
  // From when a tap that is silent or has no link is away.
  Instant away_at_ = kNever;
  // How long it has lately failed to answer in time.
  Duration late_for_{};
  // One bit for each GateNews that its flows have yet to be told.
  uint8_t news_ = 0;
};

}  // namespace refract::relay
