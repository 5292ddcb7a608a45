#include "apps/refractctl/profile_version.hpp"

#include "apps/refractctl/publish.hpp"
#include "cover/profile.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using cover::Profile;

std::string how_to_raise() {
  return fmt::format(
      "Once users have this release's client, run `refractctl set station profile_version {}`",
      Profile::kNewestVersion);
}

}  // namespace

uint8_t profile_version_of(const io::FleetFiles& files, const config::Fleet& fleet) {
  if (fleet.profile_version != 0) {
    return fleet.profile_version;
  }
  const std::optional<config::Bundle> bundle = published(files);
  const auto is_older = [](const config::Bundle::Decoy& decoy) {
    return Profile::parse(decoy.profile).version < Profile::kNewestVersion;
  };
  return bundle && !bundle->decoys.empty() && std::ranges::all_of(bundle->decoys, is_older)
             ? Profile::kLimitsVersion
             : Profile::kNewestVersion;
}

void require_readable(const io::FleetFiles& files, const config::Fleet& fleet, uint8_t version,
                      std::string_view subject) {
  if (version < Profile::kNewestVersion) {
    return;
  }
  if (const uint8_t theirs = profile_version_of(files, fleet); version > theirs) {
    throw Error(
        "{} needs profile version {}, which would cut off clients that read only this station's "
        "version {}. {}. Until then, run `refractctl profile learn` in the station's folder",
        subject, version, theirs, how_to_raise());
  }
}

void note_older_version(const io::FleetFiles& files, const config::Fleet& fleet) try {
  if (const uint8_t version = profile_version_of(files, fleet);
      version < Profile::kNewestVersion && fleet.profile_version == 0) {
    fmt::print(stderr,
               "note: sites are learned in profile version {}, so that older clients keep working. "
               "Version {} is harder to recognise. {}.\n",
               version, Profile::kNewestVersion, how_to_raise());
  }
} catch (const Error& error) {
  fmt::print(stderr, "warning: {}\n", error.what());
}

}  // namespace refract::ctl
