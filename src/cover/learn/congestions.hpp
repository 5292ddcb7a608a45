#pragma once

// Fits the model of a server (cover/server_writer.hpp) to the records that a real one wrote.

#include "cover/profile.hpp"

namespace refract::cover {

// The answers to requests that were made together.
struct SeenAnswers {
  // So many of the server's beats in one of the recording's calls, after its first `before`.
  SeenAnswers(const Recording& recording, const Scene& scene, size_t before, size_t records);

  std::vector<uint16_t> contents;
  // A connection that has carried more has a larger socket.
  size_t age = 0;
  std::vector<Burst::Fetch> fetches;
  // Where fit_congestions() puts what it finds.
  Congestion* congestion = nullptr;
};

Framing likeliest_framing(std::span<const SeenAnswers> all);

// Finds how full the socket was in each. Returns how many the model then writes exactly as seen.
size_t fit_congestions(std::span<const SeenAnswers> all, Framing framing);

// Whether the model hides better than the remix. journal/decisions/site-model.md has the scores.
constexpr bool is_good_fit(size_t reproduced, size_t all) { return 100 * reproduced >= 70 * all; }

}  // namespace refract::cover
