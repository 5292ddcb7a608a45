#pragma once

#include <string>
#include <vector>

#include "cover/learn/learner.hpp"

namespace refract::ctl {

// Learns from capture files and the key logs that open them. Throws Error, naming the cause.
cover::Learner::Result learn_from(const std::string& host, const std::vector<std::string>& captures,
                                  const std::vector<std::string>& key_logs, bool only_get = false);

}  // namespace refract::ctl
