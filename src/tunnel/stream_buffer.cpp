#include "tunnel/stream_buffer.hpp"

namespace refract::tunnel {

MutableBytes StreamBuffer::room_at(uint64_t offset, size_t most) {
  const size_t index = offset / kBlockSize - first_block_;
  if (index >= blocks_.size()) {
    blocks_.resize(index + 1);
  }
  if (!blocks_[index]) {
    blocks_[index] = make_block(kBlockSize);
  }
  const size_t within = offset % kBlockSize;
  return {&blocks_[index][within], std::min(most, kBlockSize - within)};
}

void StreamBuffer::store(uint64_t offset, ByteView bytes) {
  while (!bytes.empty()) {
    const MutableBytes room = room_at(offset, bytes.size());
    std::copy_n(bytes.data(), room.size(), room.data());
    bytes = bytes.subspan(room.size());
    offset += room.size();
  }
}

void StreamBuffer::share(uint64_t offset, ByteView bytes, std::shared_ptr<const void> owner) {
  shared_.push_back({offset, bytes, std::move(owner)});
}

size_t StreamBuffer::shared_from(uint64_t offset) const {
  size_t count = 0;
  for (const Shared& part : shared_) {
    count += part.end() - std::clamp(offset, part.offset, part.end());
  }
  return count;
}

size_t StreamBuffer::extend(uint64_t end, size_t most, Source source) {
  const size_t blocks = blocks_.size();
  std::array<MutableBytes, kMostRooms> rooms;
  size_t used = 0;
  for (size_t offered = 0; offered < most && used < rooms.size(); offered += rooms[used++].size()) {
    rooms[used] = room_at(end + offered, most - offered);
  }
  const size_t count = source(std::span(rooms).first(used));
  blocks_.resize(count == 0 ? blocks : (end + count - 1) / kBlockSize - first_block_ + 1);
  return count;
}

ByteView StreamBuffer::view(uint64_t begin, uint64_t end) const {
  if (begin >= end) {
    return {};
  }
  const size_t within = begin % kBlockSize;
  return {&blocks_[begin / kBlockSize - first_block_][within],
          std::min<uint64_t>(end - begin, kBlockSize - within)};
}

ByteView StreamBuffer::own_or_shared(uint64_t begin, uint64_t end) const {
  const auto next = std::ranges::upper_bound(shared_, begin, {}, &Shared::end);
  if (next == shared_.end()) {
    return view(begin, end);
  }
  return begin < next->offset
             ? view(begin, std::min(end, next->offset))
             : next->bytes.subspan(begin - next->offset, std::min(end, next->end()) - begin);
}

void StreamBuffer::copy(uint64_t offset, MutableBytes out) const {
  while (!out.empty()) {
    const ByteView part = own_or_shared(offset, offset + out.size());
    std::copy_n(part.data(), part.size(), out.data());
    out = out.subspan(part.size());
    offset += part.size();
  }
}

void StreamBuffer::discard(uint64_t offset, uint64_t end) {
  const uint64_t block = offset / kBlockSize;
  if (offset >= end) {
    blocks_ = std::vector<Block>();
  } else {
    const size_t count = std::min<size_t>(block - first_block_, blocks_.size());
    blocks_.erase(blocks_.begin(), blocks_.begin() + static_cast<ptrdiff_t>(count));
  }
  std::erase_if(shared_, [&](const Shared& part) { return part.end() <= offset; });
  first_block_ = block;
}

}  // namespace refract::tunnel
