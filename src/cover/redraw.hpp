#pragma once

#include "cover/profile.hpp"
#include "crypto/random.hpp"

namespace refract::cover {

// The scene with other objects in its burst, in the records that its server would write for those.
Scene redraw_burst(const Profile& profile, const Scene& scene, crypto::Random& random);

// A new size for a client's record that holds only the end of a long, made-up body. Such a body may
// end anywhere in its last record. Nothing for any other record.
std::optional<uint16_t> redraw_upload(const Scene& scene, uint32_t step, crypto::Random& random);

}  // namespace refract::cover
