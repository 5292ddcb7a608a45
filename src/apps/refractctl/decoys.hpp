#pragma once

#include "apps/refractctl/change.hpp"

namespace refract::ctl {

struct NewDecoy {
  std::string host;
  std::vector<std::string> addresses;
  // In its stored form. Empty, like the port, leaves a listed decoy's as it is.
  std::string profile;
  std::string port;
};

// Lists a decoy, or changes one that the fleet file has. Throws Error if it has opted out.
void list_decoy(const io::FleetFiles& files, Change& change, const NewDecoy& decoy);

}  // namespace refract::ctl
