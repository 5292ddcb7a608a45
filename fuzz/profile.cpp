#include "cover/profile.hpp"

#include <zlib.h>

#include "cover/draw.hpp"
#include "cover/gallery.hpp"
#include "cover/learn/stocking.hpp"
#include "cover/samples.hpp"
#include "cover/visitor.hpp"
#include "wire/error.hpp"

namespace {

using namespace refract;

constexpr size_t kSizeField = 17;
constexpr size_t kHeader = kSizeField + 4;

Bytes counted_starter() {
  cover::Profile profile = cover::Gallery().learn();
  cover::Inventory inventory;
  for (const auto& [target, count] : recorded_targets(profile)) {
    inventory.push_back(
        {target, "", {cover::kHead, static_cast<uint32_t>(stoi(target.substr(1)))}});
  }
  stock_up(profile, inventory);
  return starter_profile(profile);
}

// Random bytes never get past zlib's checksum, so the input is a list of edits to a sound body.
Bytes edited(const Bytes& sound, Reader edits) {
  uLongf size = Reader(ByteView(sound).subspan(kSizeField)).u32();
  Bytes body(size);
  uncompress(body.data(), &size, &sound[kHeader], sound.size() - kHeader);
  while (!edits.empty()) {
    const size_t place = edits.u16() % body.size();
    body[place] = edits.u8();
  }
  size = compressBound(body.size());
  Bytes stored(kHeader + size);
  std::copy_n(sound.begin(), kHeader, stored.begin());
  compress2(&stored[kHeader], &size, body.data(), body.size(), Z_NO_COMPRESSION);
  stored.resize(kHeader + size);
  return stored;
}

// Whatever parses must be playable.
void play(ByteView stored) try {
  const auto profile = cover::Profile::parse(stored);
  crypto::Random random(stored.size());
  for (int i = 0; i < 8; ++i) {
    const cover::Visit visit = draw(profile, {random.u64()});
    cover::Player::resume(visit, {random.below(3000), random.below(3000)}, {}).poll(kNever);
    cover::Visitor visitor(profile, visit, random, {});
    while (const auto write = visitor.poll(kNever)) {
      for (const cover::Step& step : write->steps) {
        visitor.content(step);
      }
      visitor.handle_decoy_record({}, {});
    }
  }
} catch (const Error&) {
  return;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const Bytes plain = cover::starter_profile(cover::sample_profile(
      {.protocol = cover::Protocol::kHttp2, .upload = 900, .download = 900, .pushes = 2}));
  static const Bytes counted = counted_starter();
  play({data, size});
  play(edited(plain, Reader({data, size})));
  play(edited(counted, Reader({data, size})));
  return 0;
}
