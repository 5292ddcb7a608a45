#pragma once

#include <map>
#include <set>
#include <string>

namespace refract::io {

// By host, the URLs that Chromium's log of its network shows pages to have fetched with GET over
// HTTPS on port 443. What the browser asks for by itself is left out. The log may be cut off.
std::map<std::string, std::set<std::string>> fetched_by_pages(std::string_view net_log);

}  // namespace refract::io
