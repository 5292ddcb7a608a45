#pragma once

// Where folders have parted, `recover` keeps one branch and gives the others up. Users' safety is
// never given up with them: a thief stays shut out, and a tap that may be in line stays listed.

#include "apps/refractctl/found.hpp"

namespace refract::ctl {

struct OtherBranch {
  State state;
  // Empty if it is lost.
  std::string fleet_text;
  // It is the folder's own.
  bool is_own = false;

  [[nodiscard]] config::Fleet fleet() const;
};

// Gives `found` the taps of all branches, less the nodes that any has removed, and a backplane key
// that none has replaced. `earlier` is a state that `found` descends from, if one is at hand.
void merge_branches(const io::FleetFiles& files, const std::vector<Holding>& nodes,
                    const std::vector<OtherBranch>& others, const std::optional<State>& earlier,
                    Found& found);

}  // namespace refract::ctl
