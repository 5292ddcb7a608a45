#pragma once

#include "dice.hpp"
#include "plan.hpp"

namespace refract::web {

// The files of the decoy `docs`, from Debian's python3-doc.
inline constexpr const char* kManual = "/usr/share/doc/python3/html";

// One to four of its pages, each followed by those of its objects that the visit has not had yet.
Plan read_manual(Dice& dice, size_t content);

}  // namespace refract::web
