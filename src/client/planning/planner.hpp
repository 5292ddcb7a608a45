#pragma once

#include <map>

#include "client/planning/tunnel_planner.hpp"

namespace refract::client {

// Decides when flows are wanted: to find a tunnel if there is none, and for each that there is.
class Planner {
 public:
  Planner(PlanningParts parts, const Scheduler& settings, Instant now);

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
  void handle_plain_visit(float bytes, Instant now) { dispatcher_.handle_plain_visit(bytes, now); }
  // As in Dispatcher.
  bool handle_ban(Instant now) { return dispatcher_.handle_ban(now); }
  void handle_network_change(Instant now);
  // The relay of a tunnel that was given up has spoken, and so takes the client for present.
  void take_leave(const std::shared_ptr<Session>& session, Instant now) {
    planner_of(session).take_leave(now);
  }
  void await_ends(const std::shared_ptr<Session>& session, Instant now) {
    planner_of(session).await_ends(now);
  }
  // Seeks such a relay now and then though it is silent, since it may only be cut off. Any relay
  // was last heard at `station_heard`.
  void remind(const std::shared_ptr<Session>& session, Instant station_heard, Instant now) {
    replan_by(planner_of(session).remind(station_heard, now));
  }
  // Its relay has begun to seem dead.
  void handle_doubt(const Session& session);
  // Its small talk, or its listening, waits for the idle budget.
  [[nodiscard]] bool saves_data(const Session& session) const;

 private:
  TunnelPlanner& planner_of(const std::shared_ptr<Session>& session);
  bool may_start(Instant now);
  void seek(Instant now);
  void try_for_room(Instant now);

  PlanningParts parts_;
  Dispatcher dispatcher_;
  std::map<const Session*, TunnelPlanner> tunnels_;
  Instant next_plan_;
  Instant next_seek_;
  Instant first_seek_until_;
  // The last try for a tunnel.
  SocketId last_try_ = 0;
  // Whether that, and the one before it, went to a decoy that has served.
  bool served_had_turn_ = false;
  bool served_had_turn_before_ = false;
  unsigned spare_tries_ = 0;
};

}  // namespace refract::client
