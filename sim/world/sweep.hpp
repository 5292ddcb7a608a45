#pragma once

// Chance seldom hits a race that lasts for one step of a handoff. A sweep plays the same faults
// before each step in turn, in a run for each, so that such a race fails every time or never.

#include "sim/world/scenario.hpp"

namespace refract::sim {

// Every relay that its acts name is replaced by the one that follows the swept flow.
struct Sweep {
  std::string name;
  Scenario scenario;
};

struct SweptRun {
  Step step;
  Scenario scenario;
};

std::vector<Sweep> sweeps();
// One for each step of a flow's handoff, and for each kind of step after that. Throws Error if the
// scenario has no flow to sweep.
std::vector<SweptRun> runs_of(const Scenario& swept);

}  // namespace refract::sim
