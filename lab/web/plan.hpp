#pragma once

#include <optional>
#include <string>
#include <vector>

#include "wire/time.hpp"

namespace refract::web {

struct Request {
  std::string host;
  std::string path;
  std::optional<size_t> answer_size;  // Empty where the server chooses it.
  size_t upload_size = 0;             // Above zero makes it a POST.
  Duration offset{};                  // From the start of its stage.
  bool generated = true;              // Its answer is Content, and so can be checked.
};

// Requests that may overlap, in order of offset. A stage starts `pause` after the one before it
// has been answered in full.
struct Stage {
  Duration pause{};
  std::vector<Request> requests;
};

// One visit to a decoy, or one load of a blocked page.
using Plan = std::vector<Stage>;

}  // namespace refract::web
