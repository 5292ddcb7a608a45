#pragma once

// The extension that Chromium runs in a survey. It keeps a page's scripts to what the site has
// agreed to, and hands an upload page its file.

#include <vector>

#include "io/system/files.hpp"

namespace refract::io {

// Chromium does not wait for an extension's rules. So each visit starts at this name, which leads
// nowhere, and only a rule takes it on to the address in its path.
inline constexpr std::string_view kEntrance = "filter.invalid";

struct Extension {
  // All but GET is blocked, except POST to this "https://HOST/". Empty for no exception.
  std::string may_post_to;
  // Unless it is empty, this file is chosen in the first page's first field for one, and sent.
  Path upload;
  // Pages may also open WebSockets to that host.
  bool may_open_sockets = false;

  void write_to(const Path& folder) const;
};

// The files in a folder. Throws Error if it has none, or one that is too large to be uploaded.
std::vector<Path> samples_in(const Path& folder);

}  // namespace refract::io
