#pragma once

#include "io/station/control.hpp"
#include "io/station/fleet_files.hpp"

namespace refract::ctl {

// Throws Error if the node was never exported or does not answer.
io::Json ask(const io::FleetFiles& files, const config::Node& node, const io::Json& request);

// Writes all that one node needs, and no key that it does not, into `folder`.
void export_node(const io::FleetFiles& files, std::string_view name, const io::Path& folder);

// Brings every exported node up to date: taps first, since they have to know a new key before
// relays hand out the bundle that uses it. Names the nodes that it could not, and then returns
// false.
[[nodiscard]] bool deliver(const io::FleetFiles& files, const config::Fleet& fleet);
// Changes the fleet file that each node has, and nothing else. Returns as deliver() does.
[[nodiscard]] bool edit_on_nodes(const io::FleetFiles& files,
                                 const std::function<std::string(std::string_view)>& edit);
// Throws Error if not.
void require_delivered(bool delivered);

}  // namespace refract::ctl
