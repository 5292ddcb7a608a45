#include "cover/sample.hpp"

#include <zlib.h>

#include <bit>

#include "cover/excerpt.hpp"
#include "wire/invariant.hpp"

namespace refract::cover {
namespace {

constexpr size_t kMostSamples = 64;

// Round numbers pack better. A point moves by at most a quarter of the way to its nearer neighbour,
// so a timer's narrow distribution stays where it is. Draws fall between the points.
void round_off(Quantiles& gaps) {
  const std::vector<uint32_t> exact = gaps.points;
  for (size_t i = 0; exact.size() > 1 && i < exact.size(); ++i) {
    const uint32_t room =
        std::min(i > 0 ? exact[i] - exact[i - 1] : exact[i],
                 i + 1 < exact.size() ? exact[i + 1] - exact[i] : UINT32_MAX - exact[i]);
    const uint32_t unit = std::bit_floor(std::max(std::min(room / 2, exact[i] / 8), 1U));
    gaps.points[i] = (exact[i] + unit / 2) / unit * unit;
  }
}

}  // namespace

std::vector<Bytes> samples_of(const Profile& profile) {
  std::vector<Bytes> samples;
  for (const Recording& recording : profile.recordings) {
    // A new client has no ticket. Alone, a visit that hung would pass for a habit.
    if (samples.size() < kMostSamples && recording.has_all_scenes() && !recording.resumed &&
        !recording.hung) {
      Profile sample = excerpt(profile, std::array{&recording}, Detail::kCoarse);
      std::ranges::for_each(sample.gaps, round_off);
      std::ranges::for_each(sample.flight_gaps, round_off);
      samples.push_back(sample.store());
    }
  }
  return samples;
}

Bytes without_packing(ByteView stored) {
  // As Profile::store() begins: a line of text, the version, and the body's size.
  Reader in(stored);
  const ByteView head = in.bytes(as_text(stored).find('\n') + 2);
  Bytes body(in.u32());
  const ByteView packed = in.rest();
  uLongf size = body.size();
  invariant(uncompress(body.data(), &size, packed.data(), packed.size()) == Z_OK,
            "a profile that was just stored unpacks");
  Bytes loose(size = compressBound(body.size()));
  compress2(loose.data(), &size, body.data(), body.size(), Z_NO_COMPRESSION);
  return Writer().bytes(head).u32(body.size()).bytes(ByteView(loose).first(size)).take();
}

}  // namespace refract::cover
