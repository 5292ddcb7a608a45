#pragma once

#include "cover/profile.hpp"
#include "wire/error.hpp"

namespace refract::io {

// A relay sends it whole, as one message of a tunnel.
inline constexpr size_t kLargestProfile = 8'000'000;

// Throws Error if it is too large. To list it would have the whole change refused, and with
// it what the survey found of every other site.
inline Bytes store_surveyed(const cover::Profile& profile) {
  Bytes stored = profile.store();
  if (stored.size() > kLargestProfile) {
    throw Error("a client takes no profile of over {} MB; survey it with fewer --visits",
                kLargestProfile / 1'000'000);
  }
  return stored;
}

}  // namespace refract::io
