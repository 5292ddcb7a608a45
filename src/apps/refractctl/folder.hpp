#pragma once

// Reads the state of the operator's folder, and supplies what the rules in changes/ take as
// arguments: the time, marks, and a place for their news.

#include "changes/news.hpp"
#include "changes/state.hpp"
#include "io/station/fleet_files.hpp"

namespace refract::ctl {

// A copy of the fleet file that nodes were last given.
inline constexpr const char* kSentName = ".fleet.sent";
// The hash of that copy, from before a change writes its state until it has replaced the copy.
inline constexpr const char* kReplacedName = ".fleet.replaced";
// What that copy was, from before `recover` replaces that until it has written the state.
inline constexpr const char* kGivenUpName = ".fleet.given-up";

// What that copy says, or nothing if it is missing or damaged, which holds up no change.
config::Fleet last_sent(const io::FleetFiles& files);

// Throws Error if the text is damaged, or was not made with this folder's publisher key.
State parse_state(const io::FleetFiles& files, std::string_view text);
// The folder's own, which has no id before the first change. Throws Error if the other files are
// not of its time.
State read_state(const io::FleetFiles& files);
// The same without the publisher key, and so only for show. None if the files are of another time.
State read_unchecked_state(const io::FleetFiles& files);
// migrate_sites(), with the folder's records.
State migrated(const io::FleetFiles& files, const config::Fleet& fleet, State state);

Switch read_switch(const io::FleetFiles& files);
// The order that replaces `last` now.
Switch next_switch(const Switch& last, bool stop);

std::string new_mark();

void tell(const News& news);

}  // namespace refract::ctl
