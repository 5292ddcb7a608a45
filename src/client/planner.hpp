#pragma once

#include "client/diagnosis.hpp"
#include "client/flows.hpp"
#include "client/scheduler.hpp"
#include "client/sessions.hpp"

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
    const Diagnosis& diagnosis;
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

  bool may_start(Instant now);
  void seek(Instant now);
  void try_for_room(Instant now);
  void serve(const std::shared_ptr<Session>& session, Instant now);
  [[nodiscard]] Needs needs_of(const Session& session, Instant now) const;
  [[nodiscard]] uint64_t errands_in_shortage(const Session& session, Instant now) const;
  std::optional<Pick> choose(Session& session, Needs needs, Instant now);
  std::optional<Pick> choose_probe(Duration doubt, Decoys playable, Instant now) const;
  Demand demand_of(Session& session, const Supply& supply, Instant now);

  Parts parts_;
  Scheduler scheduler_;
  Instant next_plan_;
  Instant next_seek_;
  Instant first_seek_until_;
};

}  // namespace refract::client
