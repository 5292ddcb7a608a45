#pragma once

// Users may hold what a given-up branch's relays handed out. So the folder takes in that branch's
// decoys, with their addresses and profiles. It lists none that has been refused.

#include "changes/branches.hpp"
#include "config/fleet_text.hpp"

namespace refract::ctl {

struct Union {
  // Returns what has no union. Throws Error if the branch lacks a file.
  std::vector<std::string> take_in(const Branch& branch);

  config::FleetText& text;
  State& state;
  Contents& files;
  News& news;
  ReadFile read_folder;
  // Why the fleet's persona could not play a stored profile.
  std::function<std::optional<std::string>(const config::Fleet&, const std::string&)> flaw_of;
  // The profiles that the folder lacks, by their names in it.
  std::map<std::string, std::string> copies;
};

}  // namespace refract::ctl
