#pragma once

#include "cover/http_reader.hpp"

namespace refract::cover {

// What a profile may keep of a request. It goes to every user, and so to the censor.

// With the longer values of its query masked.
std::string masked(std::string target);
// "METHOD target", masked.
std::string request_line(const Head& request);

// If a part of the target's path looks drawn at random, and so may be a secret: the path's first
// folder before that part, which tells one kind of link from another.
std::optional<std::string> kind_of_random_path(std::string_view target);

// A "name: value" line for each field that says nothing about its user, the weightiest first.
std::string public_fields(const Head& request);

}  // namespace refract::cover
