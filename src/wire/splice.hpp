#pragma once

#include "wire/bytes.hpp"

namespace refract {

// Bytes that belong at `place` in a buffer, and still lie elsewhere.
struct Splice {
  uint8_t* place = nullptr;
  ByteView bytes;
};

inline void copy_in(std::span<const Splice> splices) {
  for (const Splice& splice : splices) {
    std::ranges::copy(splice.bytes, splice.place);
  }
}

}  // namespace refract
