#pragma once

#include "apps/refractctl/folder.hpp"
#include "config/bundle.hpp"
#include "cover/profile.hpp"
#include "io/station/fleet_files.hpp"
#include "tls/persona.hpp"

namespace refract::ctl {

// As a bundle gives it: a built-in name, or JSON.
std::string persona_of(const io::FleetFiles& files, const config::Fleet& fleet);

// Fewer would repeat so often that a censor needs no classifier.
inline constexpr size_t kLeastVisits = 16;

// Why clients with this persona must not play a profile.
std::optional<std::string> flaw_of(const cover::Profile& profile, const tls::Persona& persona);

// Stands for all that the verdict on a profile depends on. An earlier profile has no persona.
std::string mark_of(std::string_view profile, const config::Decoy& decoy, std::string_view persona);

inline constexpr std::chrono::days kBundleLife{365};

// Throws Error if a file that the fleet names is missing or bad.
void check_fleet(const io::FleetFiles& files, const config::Fleet& fleet, const State& last);
// The same but for check_new_profiles(), and returns the station as a bundle with that key, and no
// serial, dates or opt-outs. Profiles whose marks are in `sound` are not judged again. It leaves
// the marks of this fleet's there.
config::Bundle check_fleet(const io::FleetFiles& files, const config::Fleet& fleet, uint8_t key,
                           std::set<std::string>& sound);

std::optional<config::Bundle> published(const io::FleetFiles& files);
// The station key of the newest bundle, even if that has been taken out of the folder.
std::optional<uint8_t> given_key(const io::FleetFiles& files, const State& state);

struct Audience {
  // The fleet file last sent, or some node's, lacks an opt-out.
  bool has_new_opt_out = false;
  // A relay has a bundle, so there may be users though the folder knows of none.
  bool is_handed_out = false;
};

// The text of the next bundle.txt, if a `life` asks for one, or if users may have a bundle and the
// folder's is missing, has spent half of its life, or no longer describes the station. While no
// decoy is listed, only an opt-out changes it, and only a new one has a missing one replaced.
std::optional<std::string> next_bundle(const io::FleetFiles& files, const config::Fleet& fleet,
                                       config::Bundle station, const State& state,
                                       std::optional<std::chrono::days> life, Audience audience);

}  // namespace refract::ctl
