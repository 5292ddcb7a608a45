#include "wire/block.hpp"

#include <algorithm>
#include <array>
#include <vector>

namespace refract {
namespace {

// The last holds a whole TLS record.
constexpr std::array<size_t, 6> kSizes{256, 1 << 10, 2 << 10, 4 << 10, 8 << 10, (16 << 10) + 64};
// In each size. More would only be memory that a burst has left behind.
constexpr size_t kMostSpare = 128;

thread_local std::array<std::vector<std::unique_ptr<uint8_t[]>>, kSizes.size()> spare;

}  // namespace

void BlockReturn::operator()(uint8_t* bytes) const {
  std::unique_ptr<uint8_t[]> block(bytes);
  if (size_class < kSizes.size() && spare[size_class].size() < kMostSpare) {
    spare[size_class].push_back(std::move(block));
  }
}

Block make_block(size_t size) {
  const BlockReturn way_back{static_cast<uint8_t>(
      std::ranges::count_if(kSizes, [&](size_t each) { return each < size; }))};
  if (way_back.size_class == kSizes.size()) {
    return {new uint8_t[size], way_back};
  }
  auto& blocks = spare[way_back.size_class];
  if (blocks.empty()) {
    return {new uint8_t[kSizes[way_back.size_class]], way_back};
  }
  Block block(blocks.back().release(), way_back);
  blocks.pop_back();
  return block;
}

void free_spare_blocks() { spare = {}; }

}  // namespace refract
