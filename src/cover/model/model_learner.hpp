#pragma once

#include "cover/learn/transcript.hpp"
#include "cover/model/site_model.hpp"

namespace refract::cover {

struct ModelSources {
  // Real visits. They show how connections open and close, and how full the server's socket gets.
  std::vector<Transcript> recordings;
  // More visits, each as nothing but its requests: "GET /index.html", and so on.
  std::vector<std::vector<std::string>> counted;
  // Fetches of single objects, for the sizes of those that no recording has.
  std::vector<Transcript> census;
};

struct LearnedModel {
  SiteModel model;
  // The recorded turns, and those whose every record the model's server can write as it was seen.
  // If that is not nearly all of them, the real server writes in another way.
  size_t turns = 0;
  size_t reproduced = 0;
};

// Throws Error unless most recordings only fetch files.
LearnedModel learn_model(const ModelSources& sources);

}  // namespace refract::cover
