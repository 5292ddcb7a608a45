#pragma once

#include "client/decoys/decoy_rates.hpp"
#include "client/flows/flows.hpp"
#include "client/health/shortage.hpp"
#include "client/planning/idle_budget.hpp"
#include "client/planning/scheduler.hpp"
#include "client/tunnels/sessions.hpp"

namespace refract::client {

// Decides when to start a flow, for which tunnel, and for what purpose. The Scheduler picks visits
// that are to carry bytes.
class Planner {
 public:
  struct Parts {
    WorkingSet& decoys;
    Flows& flows;
    const Sessions& sessions;
    const Streams& streams;
    Shortage& shortage;
    DecoyRates& rates;
    crypto::Random& random;
  };

  Planner(Parts parts, Scheduler scheduler, Instant now);

  void plan(Instant now);
  [[nodiscard]] Instant next_timer() const { return next_plan_; }
  void replan_by(Instant deadline) { next_plan_ = std::min(next_plan_, deadline); }
  // Until replan_by().
  void stop() { next_plan_ = kNever; }
  // The next try for a tunnel, if one is needed, waits no longer than this.
  void seek_by(Instant deadline) { next_seek_ = std::min(next_seek_, deadline); }
  // The network may be back. The next try is due at once, and a few that do not connect are
  // repeated at once too, since they may have gone to an address family that it lacks.
  void hasten(Instant now);
  // The same when it is back. The next try goes to a decoy that has served.
  void seek_afresh(Instant now);
  // A flow to `decoy` has not connected. `is_down` if no other of its addresses is left to try.
  void handle_unreachable(const Decoy& decoy, bool is_down, Instant now);
  // A decoy has answered a visit of that many bytes itself.
  void handle_plain_visit(float bytes, Instant now) { search_budget_.spend(bytes, now); }
  // Until the network changes, or for some hours. False if it did so already.
  bool avoid_bursts(Instant now);
  void handle_network_change(Instant now);
  // The relay of a tunnel that was given up has spoken, and so takes the client for present.
  void take_leave(const std::shared_ptr<Session>& session, Instant now);
  // Seeks such a relay now and then though it is silent, since it may only be cut off. Any relay
  // was last heard at `station_heard`.
  void remind(const std::shared_ptr<Session>& session, Instant station_heard, Instant now);

 private:
  struct Needs {
    // Bytes are waiting or expected.
    bool room = false;
    // The relay must be able to speak.
    bool contact = false;
    // The relay has yet to say whether there is a newer bundle. A user who misses one is locked
    // out.
    bool answer = false;
  };

  [[nodiscard]] Duration spacing(Instant now) const;
  bool may_start(Instant now);
  void seek(Instant now);
  [[nodiscard]] Decoys fit_for_farewell(Instant now) const;
  void start_farewell(const std::shared_ptr<Session>& session, const Pick& pick, Instant now);
  [[nodiscard]] bool keeps_to_known(const Session& session, Instant now) const;
  void try_for_room(Instant now);
  void serve(const std::shared_ptr<Session>& session, Instant now);
  [[nodiscard]] Needs needs_of(const Session& session, Instant now) const;
  [[nodiscard]] uint64_t errands_in_shortage(const Session& session, Instant now) const;
  std::optional<Pick> choose(Session& session, Needs needs, Instant now);
  std::optional<Pick> choose_carrier(Session& session, Needs needs, const Supply& supply,
                                     const Decoys& decoys, bool can_wait, Instant now);
  std::optional<Pick> listen(Session& session, Needs needs, const Supply& supply,
                             const Decoys& decoys, bool can_wait, Instant now);
  [[nodiscard]] Decoys affordable(Decoys decoys, Instant now) const;
  [[nodiscard]] Decoys playable_if_rested(Decoys decoys, Instant now) const;
  [[nodiscard]] Decoys due_for_probe(const Session& session, Instant now) const;
  std::optional<Pick> choose_probe(const Session& session, const Decoys& playable,
                                   Instant now) const;
  Demand demand_of(Session& session, const Supply& supply, Instant now);

  Parts parts_;
  Scheduler scheduler_;
  IdleBudget budget_;
  // For a client that has never met a station. Half of an hour's budget may be spent at once.
  IdleBudget search_budget_;
  Instant next_plan_;
  Instant next_seek_;
  Instant first_seek_until_;
  Instant avoids_bursts_until_{};
  // The last try for a tunnel.
  SocketId last_try_ = 0;
  // Whether that, and the one before it, went to a decoy that has served.
  bool served_had_turn_ = false;
  bool served_had_turn_before_ = false;
  unsigned spare_tries_ = 0;
};

}  // namespace refract::client
