#pragma once

#include "config/bundle.hpp"
#include "cover/profile.hpp"
#include "io/station/fleet_files.hpp"
#include "tls/persona.hpp"

namespace refract::ctl {

// As a bundle gives it: a built-in name, or JSON.
std::string persona_of(const io::FleetFiles& files, const config::Fleet& fleet);

// Why clients with this persona must not play a profile.
std::optional<std::string> flaw_of(const cover::Profile& profile, const tls::Persona& persona);

inline constexpr std::chrono::days kBundleLife{365};

// Returns the station as a bundle with no serial and no dates. Throws Error if a file that the
// fleet names is missing or bad. Profiles that `checked` names too are taken to be sound.
config::Bundle check_fleet(const io::FleetFiles& files, const config::Fleet& fleet,
                           const config::Fleet& checked = {});

// The text of the next bundle.txt, from such a description.
std::string sign_station(const io::FleetFiles& files, config::Bundle bundle,
                         std::chrono::days life);
// The same, if there is a bundle already, and it no longer describes the station. A bundle with no
// decoy would be of no use to anyone, so none is signed.
std::optional<std::string> renewed_bundle(const io::FleetFiles& files,
                                          const config::Bundle& station);
void save_bundle(const io::FleetFiles& files, const std::optional<std::string>& text);

}  // namespace refract::ctl
