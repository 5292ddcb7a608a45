#pragma once

// A site's addresses may be different machines, so one is newly listed only once it has itself
// been checked. The operator's folder notes those that passed, in passed/HOST/. A profile cannot,
// since its id would change whenever the site moves.

#include "apps/refractctl/holding.hpp"
#include "apps/refractctl/site_check.hpp"
#include "io/survey/loss_trial.hpp"

namespace refract::ctl {

// Tries the site's TCP. An address that sends in another way than was noted takes all of the site's
// notes with it, since the others may have changed too.
io::Sending try_address(const io::FleetFiles& files, const io::Site& site);

struct Checked : io::Probe {
  io::Sending sending;
};

// Throws Error if the address fails a check, and io::Unfit if its users would stand out. The DF bit
// is the caller's to judge, over all of the site's addresses.
Checked check_address(const Examiner& examiner, const std::string& host, const Endpoint& server,
                      double relay_ms);

// Only after the whole check, since a noted address is listed without one. With no fleet file it
// does nothing.
void note_pass(const io::FleetFiles& files, const std::string& host, const Endpoint& address,
               tcp::Control control);

bool has_passed(const io::FleetFiles& files, const std::string& host, const Endpoint& address,
                tcp::Control control);

// With which relays play a profile of the folder. Nothing for a bad file.
std::optional<tcp::Control> control_of(const io::FleetFiles& files, const std::string& profile);

// Checks each listed address that has not passed with its profile's control, unless the folder or a
// node has given it to users with that already. Throws Error if one fails.
void check_new_addresses(const io::FleetFiles& files, const config::Fleet& fleet, const State& last,
                         const std::vector<Holding>& nodes);

}  // namespace refract::ctl
