#pragma once

#include <string>
#include <vector>

#include "cover/learn/learner.hpp"

namespace refract::ctl {

// Those that a visit may use, or it is left out.
enum class Methods : uint8_t { kGet, kGetAndPost, kAny };

// Learns from capture files and the key logs that open them. Throws Error, naming the cause.
cover::Learner::Result learn_from(const std::string& host, const std::vector<std::string>& captures,
                                  const std::vector<std::string>& key_logs,
                                  Methods methods = Methods::kAny);

}  // namespace refract::ctl
