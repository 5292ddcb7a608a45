#pragma once

// How batches get into the sites' pools. cover/pool_index.hpp has the idea.

#include "apps/refractctl/change.hpp"
#include "cover/profile.hpp"

namespace refract::ctl {

// The names of a pool's index and batches, as the change leaves them. Any may be missing.
std::vector<std::string> pool_files(const io::FleetFiles& files, const Contents& changed,
                                    std::string_view host);

// Throws Error unless the site is in use.
const config::Decoy& listed_decoy(const config::Fleet& fleet, std::string_view host);

// The batch then waits. It takes its TCP habits, limits and counts from the listed profile, which
// was probed. Throws Error, and leaves the change as it was, if it does not suit or the pool is
// full.
void add_batch(const io::FleetFiles& files, Change& change, cover::Profile batch);

// Closes the batches that users must not get: those from before their site was `relearned`, and
// those that do not suit the persona. A batch whose mark is `known` does. The marks of all that
// stay are added to `sound`.
void close_stale_batches(const io::FleetFiles& files, const config::Fleet& fleet,
                         const std::set<std::string>& relearned, const std::set<std::string>& known,
                         std::set<std::string>& sound, Contents& changed);

// Makes the change, and opens the batches that wait. Returns false if a node did not answer. Throws
// Error, and leaves them waiting, if most relays did not.
[[nodiscard]] bool roll_pools(const io::FleetFiles& files, const Edit& edit);

}  // namespace refract::ctl
