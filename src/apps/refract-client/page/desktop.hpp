#pragma once

// What the page needs of the user's desktop. linux/ and windows/ implement it.

#include <functional>

#include "io/system/files.hpp"
#include "wire/address.hpp"

namespace refract::page {

// Whether a browser that is started now would be seen.
bool has_desktop();

// Opens an address in the user's own browser.
void show_in_browser(const std::string& url);

// Starts refract-browser, which outlives this program. Another thread calls `failed` if it finds
// no browser, or cannot be started itself.
void start_safe_browser(uint16_t proxy_port, std::function<void()> failed);

// Deletes refract-browser's profiles. It first ends the browsers that have them open, which would
// write their history again. Throws if one is left.
void erase_safe_browsers();

// Whether the socket on this machine with these ends is this user's.
bool is_own_account(const Endpoint& local, const Endpoint& remote);

}  // namespace refract::page
