#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>

#include "relay/handoff/admission.hpp"
#include "relay/handoff/spent_tags.hpp"
#include "relay/stats.hpp"
#include "wire/bytes.hpp"
#include "wire/time.hpp"

namespace refract::relay {

class Seats;
class Session;

// The tunnels that may be ended to make room.
class Absentees {
 public:
  // The longest absent goes first.
  struct Rank {
    Instant since;
    uint64_t tunnel = 0;

    auto operator<=>(const Rank&) const = default;
  };

  // Some user has reached the shard. If none had for a while, the fault may not be theirs, so those
  // who fell silent meanwhile get time to come back.
  void note_arrival(Instant now);
  [[nodiscard]] std::optional<uint64_t> first(Instant now) const;

  absl::btree_set<Rank> line;

 private:
  Instant last_arrival_ = kNever;
  Instant lull_began_{};
  Instant spared_until_{};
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
  // Resets every stream. Surplus tunnels have none, and stay to tell their clients.
  void end_all_in_use();
  // Rationing has begun or ended.
  void reseat(Seats& seats, Instant now);
  // For a user who is being refused memory or descriptors at this moment, and for no other cause:
  // ends absent users' tunnels, until it no longer `lacks` room. A user who is in touch loses
  // nothing to another, and nobody a byte that the relay has acknowledged.
  void make_room(absl::FunctionRef<bool()> lacks, Instant now, std::optional<uint64_t> asker = {});
  // The same for a new user, unless it would be refused all the same.
  void make_room_for_user(Admission& admission, const Settings& settings, const IpAddress& source,
                          Instant now);
  // Whether that might lift the refusal. A new user must then be let in far enough to ask.
  [[nodiscard]] bool could_lift(Outcome refusal) const;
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
