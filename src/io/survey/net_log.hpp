#pragma once

#include <map>
#include <set>
#include <string>

namespace refract::io {

// By host, the URLs that Chromium's log of its network shows pages to have fetched with GET over
// HTTPS on port 443. What the browser asks for by itself is left out. The log may be cut off.
std::map<std::string, std::set<std::string>> fetched_by_pages(std::string_view net_log);

// Whether that log, or Chromium's console, has the address of a WebSocket to `host`.
bool names_socket(std::string_view log, std::string_view host);

// Whether an answer in that log was an event stream.
bool has_event_stream(std::string_view net_log);

}  // namespace refract::io
