#pragma once

#include "tap/path/entry.hpp"

namespace refract::tap {

inline constexpr uint8_t kHandshakeRecord = 22;

// Only what ordinary hellos share is asked: a filter on anything more would serve the censor too.
inline bool could_bear_tag(const uint8_t* record) {
  constexpr uint8_t kClientHello = 1;
  return record[0] == kHandshakeRecord && record[1] == 3 && record[5] == kClientHello &&
         record[kHelloSessionId - 1] == 32;
}

}  // namespace refract::tap
