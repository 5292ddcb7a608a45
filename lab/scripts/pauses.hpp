#pragma once

#include <istream>

#include "cover/profile.hpp"

namespace refract::cover {

// For each line "ID SEED", prints where the server of that visit pauses for over ten seconds, as a
// line of JSON. The id is of `listed`, its starter or one of its shares; any other gives null.
void print_pauses(const Profile& listed, std::istream& visits);

}  // namespace refract::cover
