#pragma once

// How much memory a relay's machine has for its users.

#include "io/system/files.hpp"

namespace refract::io {

// In bytes: the machine's, or the limit of this process's control group if that is less.
size_t machine_memory(const Path& root = "/");

// What is left of that for flows, tunnels and streams, once the profiles have taken theirs.
size_t memory_for_users(size_t machine, size_t profiles);

}  // namespace refract::io
