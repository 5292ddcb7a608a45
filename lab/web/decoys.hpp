#pragma once

#include <filesystem>
#include <string_view>

#include "dice.hpp"
#include "plan.hpp"

namespace refract::web {

// An ordinary visit, as docs/reference/traffic.md lists them. Throws Error for an unknown decoy.
// A catalogue's site is named as "s0051-1.news": a number, its content, and its kind.
Plan draw_visit(std::string_view site, bool get_only, Dice& dice);

// The files of the static decoys, in a folder for each. They are the same for every seed.
void write_static_sites(const std::filesystem::path& root);

}  // namespace refract::web
