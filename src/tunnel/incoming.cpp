#include "tunnel/incoming.hpp"

namespace refract::tunnel {
namespace {

constexpr size_t kMaxHoles = 8192;

}  // namespace

bool Incoming::receive(uint64_t offset, ByteView bytes) {
  const uint64_t end = offset + bytes.size();
  if (end > credit_ || !announce(end)) {
    return false;
  }
  const uint64_t begin = ranges_.first_missing(offset);
  if (begin < end) {
    buffer_.store(begin, bytes.subspan(begin - offset));
    received_ += ranges_.add(begin, end);
    highest_ = std::max(highest_, end);
  }
  return ranges_.range_count() <= kMaxHoles;
}

bool Incoming::announce(uint64_t extent) {
  if (ending_) {
    return extent <= extent_;
  }
  extent_ = std::max(extent_, extent);
  return true;
}

bool Incoming::end(uint64_t offset, Ending ending) {
  if (!announce(offset) || offset != extent_) {
    return false;
  }
  if (ending_.value_or(Ending::kFinished) == Ending::kFinished) {
    ending_ = ending;
  }
  return true;
}

void Incoming::consume(size_t count) {
  consumed_ += count;
  buffer_.discard(consumed_, highest_);
}

void Incoming::abandon() {
  buffer_.discard(highest_, highest_);
  credit_ = received_ = 0;
}

std::optional<uint64_t> Incoming::grant(uint64_t budget) {
  const uint64_t wanted = consumed_ + window_ + std::min(extent_ - consumed_, budget);
  if (wanted < credit_ + window_ / 4 || (ending_ && extent_ <= credit_)) {
    return std::nullopt;
  }
  return credit_ = wanted;
}

}  // namespace refract::tunnel
