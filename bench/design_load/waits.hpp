#pragma once

// What only a simulator can see of a page's wait: the user's link, and the inside of the relay.

#include "crowd/waits.hpp"
#include "design_load/network.hpp"
#include "tape/user.hpp"

namespace refract::design_load {

// Between rounds.
crowd::Wait wait_of(const tape::User& user, const Network& network, Instant now);

// No browser could load the page sooner over the user's link: two round trips for the first
// connection, and for each stage one more and the time of its bytes at the link's rate.
Duration least_time(const tape::User& user, const web::Plan& page);

}  // namespace refract::design_load
