#include "apps/refractctl/profile_version.hpp"

#include "apps/refractctl/folder.hpp"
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

// A starter has its profile's version, so the sites that were last sent stand in for a lost bundle.
std::vector<Bytes> profiles_handed_out(const io::FleetFiles& files) {
  std::vector<Bytes> stored;
  if (const std::optional<config::Bundle> bundle = published(files)) {
    std::ranges::transform(bundle->decoys, std::back_inserter(stored),
                           &config::Bundle::Decoy::profile);
  } else if (read_unchecked_state(files).serial != 0) {
    const config::Fleet sent = last_sent(files);
    for (const config::Decoy& site : sent.decoys.empty() ? sent.unlisted : sent.decoys) {
      if (const auto content = files.read(site.profile)) {
        stored.push_back(to_bytes(as_bytes(*content)));
      }
    }
  }
  return stored;
}

}  // namespace

uint8_t profile_version_of(const io::FleetFiles& files, const config::Fleet& fleet) {
  if (fleet.profile_version != 0) {
    return fleet.profile_version;
  }
  const std::vector<Bytes> handed_out = profiles_handed_out(files);
  const auto is_older = [](const Bytes& stored) {
    return Profile::parse(stored).version < Profile::kNewestVersion;
  };
  return !handed_out.empty() && std::ranges::all_of(handed_out, is_older) ? Profile::kLimitsVersion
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
