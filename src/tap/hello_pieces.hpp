#pragma once

#include <optional>

#include "tap/hello_queue.hpp"

namespace refract::tap {

// Tools that get past a censor's filters cut a hello into segments or records, send them in any
// order, and put fakes among them. If the newest of `pieces` completes the part of a hello that
// holds the tag, this is a copy whose packet is just that part, as it would have been uncut.
std::optional<HelloCopy> join_hello(const HelloQueue& pieces);

}  // namespace refract::tap
