#pragma once

#include "cover/profile.hpp"
#include "tls/persona.hpp"

namespace refract::cover {

// Whether its visits are that program's. One's hello in front of another's frames would stand out.
bool suits(const Profile& profile, const tls::Persona& persona);

}  // namespace refract::cover
