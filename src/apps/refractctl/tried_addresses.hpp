#pragma once

// A site's addresses may be different machines, so one is newly listed only once its own TCP has
// been tried. The operator's folder notes those that passed, in passed/HOST/. A profile cannot,
// since its id would change whenever the site moves.

#include "apps/refractctl/holding.hpp"
#include "io/survey/loss_trial.hpp"

namespace refract::ctl {

// Tries the site's TCP, and notes the result if there is a fleet file. An address that sends in
// another way takes all of the site's notes with it, since the others may have changed too.
io::Sending try_address(const io::FleetFiles& files, const io::Site& site);

bool has_passed(const io::FleetFiles& files, const std::string& host, const Endpoint& address,
                tcp::Control control);

// With which relays play a profile of the folder. Nothing for a bad file.
std::optional<tcp::Control> control_of(const io::FleetFiles& files, const std::string& profile);

// Tries each listed address that has not passed with its profile's control, unless the folder or a
// node has given it to users with that already. Throws Error if one fails.
void check_new_addresses(const io::FleetFiles& files, const config::Fleet& fleet, const State& last,
                         const std::vector<Holding>& nodes);

}  // namespace refract::ctl
