#pragma once

#include <string>
#include <vector>

#include "cover/learn/learner.hpp"

namespace refract::ctl {

// What a visit may send, or it is left out. Each allows more than the last.
enum class Methods : uint8_t { kGet, kPost, kSocketMessages, kAny };

// Learns from capture files and the key logs that open them. Throws Error, naming the cause.
cover::Learner::Result learn_from(const std::string& host, const std::vector<std::string>& captures,
                                  const std::vector<std::string>& key_logs, uint8_t version,
                                  Methods methods = Methods::kAny);

}  // namespace refract::ctl
