#pragma once

#include <absl/strings/ascii.h>

#include <string_view>

namespace refract::config {

// Whether a site on the internet could have this name, in lower case. A resolver would take a
// number for an address, and a lone word for a machine of its own network.
inline bool is_site_name(std::string_view name) {
  const size_t last_label = name.rfind('.') + 1;
  return last_label > 0 && last_label < name.size() && absl::ascii_isalpha(name[last_label]) &&
         name.front() != '.' && name.front() != '-' && name.size() <= 240 &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-._") ==
             std::string_view::npos;
}

}  // namespace refract::config
