#pragma once

#include <CLI/CLI.hpp>

#include "io/system/files.hpp"

namespace refract {

struct CensusOptions {
  unsigned seconds = 0;
  std::vector<std::string> mirrors;
  std::vector<std::string> clients;
  // Counts from these end most repetition on sites of files. Off, since it reads the sizes of other
  // people's traffic, and copies all that decoys send. Turn it on where the carrier allows that and
  // a busy site gives no log. See journal/decisions/counts.md.
  bool records = false;
};

// Returns --census.
CLI::Option* add_census_options(CLI::App& app, CensusOptions& options);

// Prints a census of the mirrors, or else of the data path in `pin_folder`.
void print_census(const CensusOptions& options, const io::Path& pin_folder);

}  // namespace refract
