#pragma once

// The client for a user with no terminal: a page on loopback, in the user's own browser.

#include "apps/refract-client/arguments.hpp"

namespace refract::page {

// Whether the user can be helped only by a page: there is no bundle, or a link that nobody can be
// asked about. Also at a start with no arguments, if the page has been used before.
bool is_needed(const Arguments& arguments, bool has_arguments);

// Until the user quits, or a signal comes. Throws Error.
void run(Arguments arguments);

}  // namespace refract::page
