#include "apps/refractctl/new_profiles.hpp"

#include <fmt/ranges.h>

#include "apps/refractctl/delivery.hpp"
#include "apps/refractctl/profile_history.hpp"
#include "apps/refractctl/profile_version.hpp"
#include "apps/refractctl/publish.hpp"
#include "apps/refractctl/stateless.hpp"
#include "cover/learn/public_targets.hpp"
#include "io/survey/profile_size.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using io::kLargestProfile;

// Nothing for a bad file, which is check_fleet()'s to report.
std::optional<cover::Profile> read_profile(const io::Path& path) try {
  return cover::Profile::parse(as_bytes(io::read_file(path)));
} catch (const Error&) {
  return std::nullopt;
}

// Whether `profile` is `old` with no more than a probe's changes: what it learned of the server,
// and a few visits less.
bool is_probe_of(cover::Profile old, const cover::Profile& profile) try {
  cover::Targets withheld;
  std::ranges::set_difference(cover::targets_of(old), cover::targets_of(profile),
                              std::inserter(withheld, withheld.end()));
  cover::withhold(old, withheld);
  old.version = profile.version;
  old.habits = profile.habits;
  old.limits = profile.limits;
  old.vetting.probed = true;
  return old.store() == profile.store();
} catch (const Error&) {
  return false;
}

// Why it cannot take the place of `listed`. The same visits may have been stored anew, or probed.
std::optional<std::string> lack_of(const io::Path& path, const io::Path& listed) {
  const auto profile = read_profile(path);
  auto lack = profile ? profile->lack(path.string()) : std::nullopt;
  const auto old = lack ? read_profile(listed) : std::nullopt;
  return old && (old->id == profile->id || is_probe_of(*old, *profile)) ? std::nullopt : lack;
}

// By host, the files of the profiles that users may have.
std::map<std::string, std::string> listed_files(const io::FleetFiles& files, const State& last) {
  std::map<std::string, std::string> names;
  for (const auto& [host, hash] : last.profiles) {
    names[host] = archive_name(hash);
  }
  return last.id.empty() ? stateless::listed_files(files) : names;
}

}  // namespace

void require_vetted(const io::FleetFiles& files, const config::Fleet& fleet, std::string_view host,
                    const io::Path& path) {
  const config::Decoy* listed = fleet.find_decoy(host);
  const auto lack = lack_of(path, listed != nullptr ? files.resolve(listed->profile) : io::Path());
  // A probe takes minutes, so any other flaw is told first.
  if (lack && !flaw_of(read_profile(path).value(), tls::load_persona(persona_of(files, fleet)))) {
    throw Error("nothing was changed: {}", *lack);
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
      if (const auto lack = lack_of(path, files.resolve(old))) {
        throw Error("{}", *lack);
      }
      if (const auto profile = read_profile(path)) {
        require_readable(files, fleet, profile->version, "the new profile of " + decoy.name);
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
    const auto profile = exists(files.resolve(record_name(decoy.name)))
                             ? std::nullopt
                             : read_profile(files.resolve(decoy.profile));
    if (profile && !profile->limits.is_probed()) {
      names.push_back(decoy.name);
    }
  }
  if (!names.empty()) {
    fmt::print(stderr,
               "warning: never probed, so a censor can tell their flows: {}. Survey each, or learn "
               "it again, probe it, and run `decoy add`.\n",
               fmt::join(names, ", "));
  }
}

}  // namespace refract::ctl
