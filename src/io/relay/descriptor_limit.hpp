#pragma once

#include <sys/eventfd.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstddef>

#include "io/station/descriptor.hpp"

namespace refract::io {

// How many descriptors users' streams and lookups may take. The kernel hands out the lowest that is
// free, so refusing users every number from here up keeps the rest for the control port, the
// metrics and reloads. The limit is read each time, since `prlimit` can change it.
inline size_t descriptors_for_users() {
  constexpr size_t kKept = 384;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur - std::min<size_t>(kKept, limit.rlim_cur / 8);
}

inline bool is_for_users(int fd) {
  return fd >= 0 && static_cast<size_t>(fd) < descriptors_for_users();
}

inline bool has_descriptor_for_users() {
  return is_for_users(Descriptor(eventfd(0, EFD_CLOEXEC)).get());
}

}  // namespace refract::io
