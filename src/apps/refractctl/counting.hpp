#pragma once

#include "cover/profile.hpp"
#include "io/survey/tls_link.hpp"

namespace refract::ctl {

struct Counting {
  std::vector<std::string> logs;
  std::vector<std::string> tallies;
  // Keeps files that no link names, as for `profile probe`.
  std::string public_paths;
  double pause = 0.5;
};

// False for a damaged one too.
bool has_counts(std::string_view stored_profile);

// Gives the profile a stock of the site's public files, weighed by the logs and tallies, and prints
// what became of each type. `addresses` are the site's, and `roots` is PEM. Throws Error if a file
// or the site cannot be read, or if no visit would gain.
void count_site(cover::Profile& profile, const io::Site& site, std::span<const IpAddress> addresses,
                const std::string& roots, const Counting& options);

}  // namespace refract::ctl
