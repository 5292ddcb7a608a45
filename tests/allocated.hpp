#pragma once

#include <malloc.h>

#include <cstdint>

#if __has_feature(address_sanitizer)
#include <sanitizer/allocator_interface.h>
#endif

namespace refract {

inline int64_t allocated_kilobytes() {
#if __has_feature(address_sanitizer)
  return static_cast<int64_t>(__sanitizer_get_current_allocated_bytes() >> 10);
#else
  return static_cast<int64_t>(mallinfo2().uordblks >> 10);
#endif
}

}  // namespace refract
