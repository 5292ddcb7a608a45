#pragma once

// Checks a program's refract_settings. refract-client's options keep to the same limits.

#include "io/client/settings.hpp"
#include "io/library/refract.h"

namespace refract::io {

struct Limits {
  double least;
  double most;
};

inline constexpr Limits kThriftLimits{0.01, 100};
inline constexpr Limits kMostBusyLimits{0.01, 10};
inline constexpr Limits kIdleBudgetLimits{10e6, 1e12};
inline constexpr Limits kSpacingLimits{3, 2000};
inline constexpr Limits kPortsLimits{128, 65535};
// SOCKS5 can carry no more.
inline constexpr size_t kShortestPassword = 8, kLongestPassword = 255;

// Both throw Error.
Endpoint listen_endpoint(std::string_view text, bool has_password);
ClientSettings read_settings(const refract_settings* given);

}  // namespace refract::io
