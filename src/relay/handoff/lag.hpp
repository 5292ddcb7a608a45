#pragma once

#include "wire/time.hpp"

namespace refract::relay {

// How long work waits for a shard, and how much of that wait less work would spare.
//
// A shard that has too much to do is late each time that it looks. One that its host stops is late
// once, and then catches up. So its own lag is what two looks in a row both see. That includes the
// time that it needs to catch up, so a shard that is stopped and has too much to do shows both.
// See journal/decisions/stalls-are-not-load.md.
class Lag {
 public:
  // Call it whenever the shard runs, with the time for which its oldest timer has been due.
  void look(Duration late, Instant now);
  // Call it every few milliseconds, with the time for which datagrams have just waited.
  void review(Duration backlog);

  // Both are means over the last half second or so, the first over the time that it ran.
  [[nodiscard]] Duration own() const { return own_; }
  [[nodiscard]] Duration with_stalls() const;
  // What stalls have added over the last few seconds.
  [[nodiscard]] Duration lasting_stalls() const { return lasting_stalls_; }

 private:
  // A sum of lags, each weighted by how long it lasted.
  struct Sum {
    void add(Duration lag, Duration lasting);
    [[nodiscard]] Duration mean() const;

    double weighted = 0;
    Duration span{};
  };

  Instant looked_at_ = kNever;
  Duration late_{};
  Duration backlog_{};
  // Since the last review.
  Sum new_own_;
  Sum new_stalls_;
  Duration own_{};
  Duration stalls_{};
  Duration lasting_stalls_{};
};

}  // namespace refract::relay
