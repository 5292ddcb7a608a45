#pragma once

// A state and its files, as `recover` gathers them from the folder and the nodes.

#include "apps/refractctl/delivery.hpp"

namespace refract::ctl {

// What .fleet.sent was, from before `recover` replaces that until it has written the state.
inline constexpr const char* kGivenUpName = ".fleet.given-up";

struct Found {
  State state;
  Contents files;
  // A file that the state cannot do without.
  std::optional<std::string> lacking;
  // The state as it was found, before `recover` made a child of it.
  State parent;
  // Those of the nodes' states that are given up.
  std::set<std::string> opt_outs;

  [[nodiscard]] const std::string& fleet_text() const;
  [[nodiscard]] config::Fleet fleet() const;
  void set_fleet(const std::string& text);
};

// A file of a state, from the folder if it is right there, or else from any node that has it.
std::optional<std::string> find_file(const io::FleetFiles& files, const std::vector<Holding>& nodes,
                                     const std::string& name, const std::string& hash);

}  // namespace refract::ctl
