#pragma once

#include <functional>

#include "cover/profile.hpp"
#include "cover/server_writer.hpp"
#include "crypto/random.hpp"

namespace refract::cover {

struct Replacement {
  std::span<const Burst::Fetch> fetches;
  std::span<const Written> written;
  // They take the place of so many of the server's beats, after its first `before`.
  uint32_t before = 0;
  uint32_t records = 0;
};

// The scene with these `parts` and other answers, where Scene::can_replace() allows. Each new beat
// takes the gap of the one that `pattern` gives for it and its place among the new.
Scene replace_answers(const Scene& scene, std::vector<Part> parts, const Replacement& with,
                      const std::function<Beat(const Beat&, size_t)>& pattern);

// The first beat from `start` on, going round, over which a server takes about as long. Or null.
const Beat* find_like(const Beat& wanted, std::span<const Beat> beats, size_t start);

Congestion nudged(Congestion congestion, crypto::Random& random);

// The scene with other objects in its burst, in the records that its server would write for those.
Scene redraw_burst(const Profile& profile, const Scene& scene, crypto::Random& random);

// A new size for a client's record that holds only the end of a long, made-up body. Such a body may
// end anywhere in its last record. Nothing for any other record.
std::optional<uint16_t> redraw_upload(const Scene& scene, uint32_t step, crypto::Random& random);

}  // namespace refract::cover
