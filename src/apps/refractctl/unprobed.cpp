#include "apps/refractctl/unprobed.hpp"

#include <fmt/ranges.h>

#include "apps/refractctl/delivery.hpp"
#include "apps/refractctl/publish.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

// Nothing for a bad file, which is check_fleet()'s to report.
std::optional<cover::Profile> if_unprobed(const io::Path& path) try {
  cover::Profile profile = cover::Profile::parse(as_bytes(io::read_file(path)));
  return profile.limits.is_probed() ? std::nullopt : std::optional(std::move(profile));
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

void require_probed(const io::FleetFiles& files, const config::Fleet& fleet, std::string_view host,
                    const io::Path& path) {
  const auto profile = if_unprobed(path);
  // A probe takes minutes, so any other flaw is told first.
  if (!profile || flaw_of(*profile, tls::load_persona(persona_of(files, fleet)))) {
    return;
  }
  const config::Decoy* listed = fleet.find_decoy(host);
  const auto old = listed != nullptr ? if_unprobed(files.resolve(listed->profile)) : std::nullopt;
  if (!old || old->id != profile->id) {
    throw Error("nothing was changed: {0} was never probed; run `refractctl profile probe {0}`",
                path.string());
  }
}

void warn_of_unprobed(const io::FleetFiles& files, const config::Fleet& fleet) {
  std::vector<std::string> names;
  for (const config::Decoy& decoy : fleet.decoys) {
    // A survey always probes, and may look after thousands of sites.
    if (!exists(files.resolve(record_name(decoy.name))) &&
        if_unprobed(files.resolve(decoy.profile))) {
      names.push_back(decoy.name);
    }
  }
  if (!names.empty()) {
    fmt::print(stderr,
               "warning: never probed, so a censor can tell their flows: {}. Run `refractctl "
               "profile probe` on a copy of each profile, and `decoy add` with it.\n",
               fmt::join(names, ", "));
  }
}

}  // namespace refract::ctl
