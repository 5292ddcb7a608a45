#pragma once

// Lists of sites, as people, spreadsheets and DNS tools write them.

#include <functional>
#include <vector>

#include "io/system/files.hpp"

namespace refract::ctl {

struct Listing {
  std::string host;
  std::vector<std::string> addresses;
  io::Path profile;
  // Empty leaves a listed decoy's port as it is.
  std::string port;
};

// Calls `handle` with the words of each line that has any. An Error gets the line's number.
void read_lines(const io::Path& path, const std::function<void(std::vector<std::string>)>& handle);

// Each site once, with the addresses of all its lines. Throws Error, naming the line, rather than
// pass over an address or a site.
std::vector<Listing> read_listings(const io::Path& path);

}  // namespace refract::ctl
