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
// Throws Error if a decoy's profile is missing or flawed. It skips those that `checked` has too.
void check_decoys(const io::FleetFiles& files, const config::Fleet& fleet,
                  const config::Fleet& checked);

inline constexpr std::chrono::days kBundleLife{365};

// A bundle with no serial and no dates. Throws Error if a file that it needs is missing or bad.
config::Bundle describe_station(const io::FleetFiles& files, const config::Fleet& fleet);

// The text of the next bundle.txt, from such a description.
std::string sign_station(const io::FleetFiles& files, config::Bundle bundle,
                         std::chrono::days life);
// The same, if there is a bundle already, and it no longer describes the station. A bundle with no
// decoy would be of no use to anyone, so none is signed.
std::optional<std::string> renewed_bundle(const io::FleetFiles& files,
                                          const config::Bundle& station);
void save_bundle(const io::FleetFiles& files, const std::optional<std::string>& text);

}  // namespace refract::ctl
