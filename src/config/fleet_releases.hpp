#pragma once

// Which release first read each key of the fleet file. Nodes refuse a key that they do not know.

#include <set>
#include <string>
#include <string_view>

namespace refract::config {

// Those keys of the text, each as TABLE.KEY. Throws Error if it is not TOML.
std::set<std::string> keys_unknown_to(const std::string& version, std::string_view text);

}  // namespace refract::config
