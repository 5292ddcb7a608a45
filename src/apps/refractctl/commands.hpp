#pragma once

#include <CLI/CLI.hpp>
#include <memory>

#include "io/station/fleet_files.hpp"

namespace refract::ctl {

// The folder that --fleet names, for any command once the arguments are parsed.
io::FleetFiles fleet_files(const CLI::App& command);
// For a command that runs long. A restore moves its working directory aside, with the old folder.
io::FleetFiles fleet_files_by_path(const CLI::App& command);

void add_station(CLI::App& app);
void add_keys(CLI::App& app);
void add_recover(CLI::App& app);
void add_nodes(CLI::App& app);
void add_draining(CLI::App& app);
void add_decoys(CLI::App& app);
void add_decoy_candidates(CLI::App& app);
void add_decoy_check(CLI::App& app);
void add_decoy_survey(CLI::App& app);
void add_decoy_record(CLI::App& app);
void add_decoy_cost(CLI::App& app);
void add_count(CLI::App& app);
void add_persona(CLI::App& app);
void add_profile(CLI::App& app);
void add_profile_probe(CLI::App& app);
void add_bundle(CLI::App& app);
void add_invite(CLI::App& app);
void add_status(CLI::App& app);

}  // namespace refract::ctl
