#pragma once

#include <CLI/CLI.hpp>

#include "io/system/files.hpp"

namespace refract {

struct CensusOptions {
  unsigned seconds = 0;
  std::vector<std::string> mirrors;
  std::vector<std::string> clients;
};

// Returns --census.
CLI::Option* add_census_options(CLI::App& app, CensusOptions& options);

// Prints a census of the mirrors, or else of the data path in `pin_folder`.
void print_census(const CensusOptions& options, const io::Path& pin_folder);

}  // namespace refract
