#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "wire/block.hpp"
#include "wire/bytes.hpp"
#include "wire/prefetch.hpp"

namespace refract::tunnel {

// A window of a stream's bytes, addressed by offset. Only blocks that are written to take memory.
class StreamBuffer {
 public:
  static constexpr size_t kBlockSize = 16 << 10;
  static constexpr size_t kMostRooms = 5;
  // Fills the rooms in turn as far as it can, and returns the number of bytes.
  using Source = absl::FunctionRef<size_t(std::span<const MutableBytes> rooms)>;

  // `offset` is not before what was discarded.
  void store(uint64_t offset, ByteView bytes);
  // The same with no copy, for bytes that many streams send. `owner` keeps them. Only copy() reads
  // these.
  void share(uint64_t offset, ByteView bytes, std::shared_ptr<const void> owner);
  // How many of the bytes from `offset` on are such.
  [[nodiscard]] size_t shared_from(uint64_t offset) const;
  // Has `source` store up to `most` bytes from `end` on, where nothing is stored yet.
  size_t extend(uint64_t end, size_t most, Source source);
  // Stored bytes from `begin`, up to `end` or the end of their block.
  [[nodiscard]] ByteView view(uint64_t begin, uint64_t end) const;
  void copy(uint64_t offset, MutableBytes out) const;
  // Where that offset's block is noted.
  void prefetch(uint64_t offset) const {
    refract::prefetch(blocks_.data(), (offset / kBlockSize - first_block_) * sizeof(Block));
  }

  // Frees what lies before `offset`. Nothing is stored from `end` on.
  void discard(uint64_t offset, uint64_t end);

 private:
  struct Shared {
    uint64_t offset = 0;
    ByteView bytes;
    std::shared_ptr<const void> owner;

    [[nodiscard]] uint64_t end() const { return offset + bytes.size(); }
  };

  [[nodiscard]] ByteView own_or_shared(uint64_t begin, uint64_t end) const;
  // From `offset` to the end of its block, or `most` bytes.
  MutableBytes room_at(uint64_t offset, size_t most);

  std::vector<Block> blocks_;
  uint64_t first_block_ = 0;
  // In order.
  std::vector<Shared> shared_;
};

}  // namespace refract::tunnel
