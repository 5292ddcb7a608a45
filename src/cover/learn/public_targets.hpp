#pragma once

#include <set>

#include "cover/profile.hpp"

namespace refract::cover {

// A profile goes to the censor, and a secret in a path cannot be masked, since a plain visit has to
// ask for files that exist. So it may hold only targets that a logged-out visitor can find.

// Paths with their queries, masked as a profile has them.
using Targets = std::set<std::string>;

// All that its stored form holds.
Targets targets_of(const Profile& profile);

// Whatever looks like a path or a file's name, be it in markup, a style or a script. A plain word
// does not: to speak of drafts is not to link to /drafts.
std::set<std::string> paths_in(const std::string& text);

// Takes these targets out, with every visit that asks for one, and returns how many visits went.
// Throws Error, and changes nothing, if so many would go that the rest are no fair sample.
size_t withhold(Profile& profile, const Targets& targets);

}  // namespace refract::cover
