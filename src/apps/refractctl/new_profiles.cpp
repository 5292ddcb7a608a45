#include "apps/refractctl/new_profiles.hpp"

#include <fmt/ranges.h>

#include "apps/refractctl/delivery.hpp"
#include "apps/refractctl/profile_history.hpp"
#include "apps/refractctl/publish.hpp"
#include "io/survey/profile_size.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using io::kLargestProfile;

// Nothing for a bad file, which is check_fleet()'s to report.
std::optional<cover::Profile> if_unprobed(const io::Path& path) try {
  cover::Profile profile = cover::Profile::parse(as_bytes(io::read_file(path)));
  return profile.limits.is_probed() ? std::nullopt : std::optional(std::move(profile));
} catch (const Error&) {
  return std::nullopt;
}

// The same visits may have been stored anew.
bool is_newly_unprobed(const io::Path& path, const io::Path& listed) {
  const auto profile = if_unprobed(path);
  const auto old = profile ? if_unprobed(listed) : std::nullopt;
  return profile && (!old || old->id != profile->id);
}

// By host, the files of the profiles that users may have. Before the folder's first state, a bundle
// may have been made from the fleet file as it stands.
std::map<std::string, std::string> listed_files(const io::FleetFiles& files, const State& last) {
  std::map<std::string, std::string> names;
  for (const auto& [host, hash] : last.profiles) {
    names[host] = archive_name(hash);
  }
  const io::Path sent = files.resolve(kSentName);
  if (last.id.empty() && (exists(sent) || exists(files.bundle_path()))) {
    const config::Fleet fleet =
        (exists(files.bundle_path()) ? files : io::FleetFiles(sent)).fleet();
    for (const config::Decoy& decoy : fleet.decoys) {
      names[decoy.name] = decoy.profile;
    }
  }
  return names;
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
  if (is_newly_unprobed(path, listed != nullptr ? files.resolve(listed->profile) : io::Path())) {
    throw Error("nothing was changed: {0} was never probed; run `refractctl profile probe {0}`",
                path.string());
  }
}

void check_new_profiles(const io::FleetFiles& files, const config::Fleet& fleet,
                        const State& last) {
  std::map<std::string, std::string> listed = listed_files(files, last);
  for (const std::vector<config::Decoy>* list : {&fleet.decoys, &fleet.unlisted}) {
    for (const config::Decoy& decoy : *list) {
      const io::Path path = files.resolve(decoy.profile);
      const std::string& old = listed[decoy.name];
      if (old == decoy.profile || old == archive_name(io::content_hash(io::read_file(path)))) {
        continue;
      }
      if (file_size(path) > kLargestProfile) {
        throw Error("{}: a client takes no profile of over {} MB; learn {} from fewer visits",
                    path.string(), kLargestProfile / 1'000'000, decoy.name);
      }
      if (is_newly_unprobed(path, files.resolve(old))) {
        throw Error("{0} was never probed; run `refractctl profile probe {0}`", path.string());
      }
    }
  }
}

void warn_of_old_profiles(const io::FleetFiles& files, const config::Fleet& fleet) {
  std::vector<std::string> names;
  for (const config::Decoy& decoy : fleet.decoys) {
    std::error_code missing;
    if (const auto size = file_size(files.resolve(decoy.profile), missing);
        !missing && size > kLargestProfile) {
      fmt::print(stderr,
                 "warning: the profile of {} is over {} MB, so clients may get only its starter. "
                 "Learn it from fewer visits.\n",
                 decoy.name, kLargestProfile / 1'000'000);
    }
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
