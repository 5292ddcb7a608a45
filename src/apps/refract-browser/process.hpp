#pragma once

// Finds and runs a Windows program.

#include <vector>

#include "io/system/files.hpp"

namespace refract {

// The client sets this event while it erases the profiles.
inline constexpr const char* kErasingEvent = "refract-browser-erasing";

// Where its installer has registered a name such as firefox.exe, for this user or for all.
std::optional<io::Path> installed_program(const std::string& name);

// Returns once the program and all that it has started have ended, since a browser may restart
// itself. Ctrl+C, kErasingEvent, or the end of this process or its window, ends them all. Throws
// Error.
void run_to_the_end(const io::Path& program, const std::vector<std::string>& arguments);

}  // namespace refract
