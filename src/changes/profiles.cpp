#include "changes/profiles.hpp"

#include "config/bundle.hpp"
#include "cover/profile.hpp"
#include "wire/error.hpp"

namespace refract::ctl {

std::vector<std::string> profiles_of(const config::Decoy& decoy) {
  std::vector<std::string> names{decoy.profile};
  std::ranges::copy(decoy.earlier_profiles, std::back_inserter(names));
  return names;
}

std::string archive_name(std::string_view hash) {
  return fmt::format("profiles/{}.profile", hash.substr(0, 16));
}

std::vector<std::string> interleaved(std::vector<std::string> ours,
                                     const std::vector<std::string>& theirs) {
  for (size_t i = 0; i < theirs.size(); ++i) {
    if (std::ranges::count(ours, theirs[i]) == 0) {
      ours.insert(ours.begin() + std::min((2 * i) + 1, ours.size()), theirs[i]);
    }
  }
  return ours;
}

void note_starter(State& state, const std::string& host, std::string_view profile) try {
  if (const auto parsed = cover::Profile::parse(as_bytes(profile)); parsed.host == host) {
    state.starters[host].insert(to_hex(config::opt_out_of(cover::starter_profile(parsed))));
  }
} catch (const Error&) {
  return;
}

}  // namespace refract::ctl
