#pragma once

#include "config/bundle.hpp"

namespace refract::client {

// `newer`, with what a user would lose by it: the later expiry of the two, and the decoys' old
// addresses of a family of which it has none at all. A user who is locked out can be sent no
// better bundle.
config::Bundle no_worse_than(const config::Bundle& older, config::Bundle newer);

}  // namespace refract::client
