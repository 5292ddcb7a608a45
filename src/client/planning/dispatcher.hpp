#pragma once

#include "client/flows/flows.hpp"
#include "client/planning/chooser.hpp"
#include "client/planning/idle_budget.hpp"
#include "client/planning/port_budget.hpp"

namespace refract::client {

// Turns needs into flows. It alone starts flows, so it holds the prices and the budgets that they
// all share, and the least time between any two.
class Dispatcher {
 public:
  // What a flow that asks for a new tunnel may do besides.
  struct Opening {
    // It plays one of the bundle's own visits, for a relay that may not know the stored profile.
    bool plays_starter = false;
    // The relay to ask, and the id to offer it.
    tunnel::Greeting wanted;
  };

  Dispatcher(Flows& flows, const Scheduler& settings);

  // None if no visit meets the need at its price and within its budget.
  [[nodiscard]] std::optional<Pick> choose(Need need, Instant now) const;
  // With no `session` the flow asks for a new tunnel. Returns the visit's bytes, or nothing if it
  // has to wait for a handshake to its decoy to end.
  std::optional<float> start(const Pick& pick, const std::shared_ptr<Session>& session, Instant now,
                             const Opening& opening);

  [[nodiscard]] const Scheduler& settings() const { return settings_; }
  [[nodiscard]] Prices prices() const { return {.thrift = settings_.thrift}; }
  [[nodiscard]] const IdleBudget& idle_budget() const { return idle_budget_; }
  [[nodiscard]] const PortBudget& ports() const { return ports_; }
  // Those that Payment::kIdle leaves.
  [[nodiscard]] Decoys affordable(Decoys decoys, Instant now) const;
  [[nodiscard]] Duration spacing(Instant now) const;
  // Only a farewell starts sooner.
  [[nodiscard]] Instant next_start(Instant now) const {
    return flows_.last_started() + spacing(now);
  }

  // A decoy has answered a visit of that many bytes itself.
  void handle_plain_visit(float bytes, Instant now) { search_budget_.spend(bytes, now); }
  // A decoy has returned from what looked like a ban. So does a reboot, so it takes a second before
  // bursts are avoided, until the network changes or for some hours. True if that begins now.
  bool handle_ban(Instant now);
  void handle_network_change();

 private:
  Flows& flows_;
  Scheduler settings_;
  IdleBudget idle_budget_;
  // Half of an hour's budget may be spent at once.
  IdleBudget search_budget_;
  PortBudget ports_;
  Instant last_ban_ = Instant::min();
  Instant avoids_bursts_until_{};
};

}  // namespace refract::client
