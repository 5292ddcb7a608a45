#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>

#include "relay/handoff/spent_tags.hpp"
#include "wire/bytes.hpp"
#include "wire/time.hpp"

namespace refract::relay {

class Absence;
class Seats;
class Session;

// The tunnels that may be ended to make room.
struct Absentees {
  // Those that would cost a destination no byte go first, and among equals the longest absent.
  struct Rank {
    bool holds_upload = false;
    Instant since;
    uint64_t tunnel = 0;

    auto operator<=>(const Rank&) const = default;
  };

  // No user could reach the shard just now, so each gets time to show that it is there.
  void note_own_outage(Instant now) { spared_until = now + 30s; }

  absl::btree_map<Rank, Absence*> line;
  Instant next_look{};
  Instant spared_until{};
};

// A shard's tunnels, and the queue of those that have work for their sockets. That work has no
// deadline, so it waits for the packets that are due, but not for long.
class Sessions {
 public:
  // Null if there is none.
  [[nodiscard]] std::shared_ptr<Session> find(uint64_t tunnel) const;
  void add(std::shared_ptr<Session> session);
  void remove(uint64_t tunnel) { table_.erase(tunnel); }
  void send_away();
  // Rationing has begun or ended.
  void reseat(Seats& seats, Instant now);
  // Ends the first absentee's tunnel, unless it is the one that asks for room.
  void shed(Instant now, std::optional<uint64_t> asker = {});
  // Applies changed limits.
  void account();
  // Has each client sent the newer bundle, a few at a time.
  void announce_bundle(Instant now);

  void enqueue(std::shared_ptr<Session> session, Instant now);
  // Since when the first in the queue has waited; kNever if there is none.
  [[nodiscard]] Instant waiting_since() const {
    return queue_.empty() ? kNever : queue_.front().since;
  }
  // Gives the first session in the queue one bounded turn.
  void serve_one(Instant now);

  SpentTags& spent_tags() { return spent_tags_; }
  Absentees& absentees() { return absentees_; }

  // Room for packets that go nowhere.
  MutableBytes scratch() { return scratch_; }

 private:
  struct Waiting {
    std::shared_ptr<Session> session;
    Instant since;
  };

  Absentees absentees_;
  absl::btree_map<uint64_t, std::shared_ptr<Session>> table_;
  std::deque<Waiting> queue_;
  SpentTags spent_tags_;
  Bytes scratch_ = Bytes(64 << 10);
};

}  // namespace refract::relay
