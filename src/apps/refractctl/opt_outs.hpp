#pragma once

// A client keeps a decoy that is listed no more, unless the bundle has the mark of its starter.
// Nodes keep no profile of such a site, so the state remembers the marks: they then outlive the
// folder, and a removal that comes before the opt-out.

#include "apps/refractctl/folder.hpp"
#include "config/bundle.hpp"

namespace refract::ctl {

// note_starter() for a file of the folder, which may be missing.
void note_starter_in(const io::FleetFiles& files, const std::string& host, const std::string& name,
                     State& state);

// Notes the starters of the sites that have opted out, and of those that had a profile in `before`
// and have none in `state`. Of a site with another profile than before, it notes the earlier ones.
// A folder's first state gets those of all the profiles that it has had.
void note_former_starters(const io::FleetFiles& files, const config::Fleet& fleet,
                          const State& before, State& state);

std::vector<config::OptOut> opt_outs_of(const config::Fleet& fleet, const State& state);

// Those, and the marks of each ended consent whose site is not listed. No relay takes such a site's
// flows over, so it would get every POST.
std::vector<config::OptOut> marks_for_bundle(const config::Fleet& fleet, const State& state);

}  // namespace refract::ctl
