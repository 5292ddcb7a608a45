#pragma once

#include <cstdint>

namespace refract::cover {

// What a client runs on. A decoy can tell that by its TCP, so its requests must say the same.
// Profiles are recorded on Linux, and Android's browser names Linux too when it asks for such
// pages.
enum class System : uint8_t { kLinux, kWindows };

}  // namespace refract::cover
