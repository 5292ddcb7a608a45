#include "cover/summary.hpp"

#include "cover/draw.hpp"

namespace refract::cover {

Summary summarise(const Profile& profile, uint32_t draws) {
  crypto::Random random(profile.id);
  Summary sum;
  for (uint32_t i = 0; i < draws; ++i) {
    const Visit visit = draw(profile, Seed::fresh(profile, true, random));
    sum.bytes.client += visit.offset(Side::kClient);
    sum.bytes.server += visit.offset(Side::kServer);
    sum.duration += visit.duration();
    sum.requests += std::ranges::count(visit.parts, Part::Kind::kHead, &Part::kind);
  }
  return {{sum.bytes.client / draws, sum.bytes.server / draws},
          sum.duration / draws,
          (sum.requests + draws / 2) / draws};
}

}  // namespace refract::cover
