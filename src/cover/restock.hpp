#pragma once

// Draws from a profile's stock. cover/stock.hpp has the idea.

#include "cover/profile.hpp"
#include "crypto/random.hpp"

namespace refract::cover {

struct Restocked {
  Scene scene;
  // The head of the answer that comes first after `preamble`, if that is a new one.
  std::optional<uint16_t> first_head;
};

// The scene with other objects in each of its turns.
Restocked restock(const Profile& profile, const Scene& scene, uint32_t preamble,
                  crypto::Random& random);

// The answers to one turn, for write_answers(). They lack a head that leaves first.
std::vector<Burst::Fetch> fetches_of(const Turn& turn, std::span<const Object* const> objects);

// Fills in what Profile::parse() sets. False if some draw would be unsound. The scenes must be
// sound but for their turns.
[[nodiscard]] bool index_stock(Profile& profile);

}  // namespace refract::cover
