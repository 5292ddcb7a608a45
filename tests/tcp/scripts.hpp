#pragma once

#include <map>
#include <string>

#include "tcp/oracle.hpp"
#include "tcp/too_big.hpp"

namespace refract::tcp::test {

// Conversations, faults and a censor's probes, by name. Each call makes them afresh, because their
// tampering counts packets.
std::map<std::string, Scenario> scripts();

}  // namespace refract::tcp::test
