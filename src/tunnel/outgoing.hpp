#pragma once

#include "tunnel/range_set.hpp"
#include "tunnel/stream_buffer.hpp"

namespace refract::tunnel {

// The sending half of a stream. It holds each byte until the peer has acknowledged it.
class Outgoing {
 public:
  explicit Outgoing(uint64_t credit) : credit_(credit) {}

  void write(ByteView bytes) {
    buffer_.store(written_, bytes);
    written_ += bytes.size();
  }
  void share(ByteView bytes, std::shared_ptr<const void> owner) {
    buffer_.share(written_, bytes, std::move(owner));
    written_ += bytes.size();
  }
  size_t write(size_t most, StreamBuffer::Source source) {
    const size_t count = buffer_.extend(written_, most, source);
    written_ += count;
    return count;
  }
  void allow(uint64_t credit) { credit_ = std::max(credit_, credit); }
  void mark_sent(size_t count) { sent_ += count; }
  void copy(uint64_t offset, MutableBytes out) const { buffer_.copy(offset, out); }
  void prefetch() const { buffer_.prefetch(sent_); }

  // Returns how many bytes that frees.
  size_t acknowledge(uint64_t begin, uint64_t end) {
    const uint64_t before = freed_;
    acknowledged_.add(begin, end);
    freed_ = acknowledged_.first_missing();
    buffer_.discard(freed_, written_);
    return freed_ - before;
  }

  // Sends nothing more, and returns how many bytes that frees.
  size_t abandon() {
    abandoned_ = sealed_ = true;
    sent_ = written_;
    return acknowledge(0, written_);
  }

  // It has no room for further bytes, ever.
  void seal() { sealed_ = true; }
  // Meanwhile no byte is sent, not even again.
  void set_withheld(bool is_withheld) { withheld_ = is_withheld; }

  [[nodiscard]] bool sealed() const { return sealed_; }
  [[nodiscard]] bool abandoned() const { return abandoned_; }
  [[nodiscard]] bool withheld() const { return withheld_; }
  [[nodiscard]] uint64_t written() const { return written_; }
  [[nodiscard]] uint64_t sent() const { return sent_; }
  [[nodiscard]] size_t held() const { return written_ - freed_; }
  // The part of that which takes no memory here.
  [[nodiscard]] size_t shared() const { return buffer_.shared_from(freed_); }
  [[nodiscard]] size_t unsent() const { return written_ - sent_; }
  // The part of that which credit covers.
  [[nodiscard]] size_t sendable() const {
    return abandoned_ || withheld_ ? 0 : std::min(written_, credit_) - sent_;
  }
  // Held bytes that credit does not cover, and credit that no byte has used.
  [[nodiscard]] size_t uncovered() const { return unsent() - sendable(); }
  [[nodiscard]] size_t spare_credit() const { return credit_ - std::min(credit_, written_); }
  [[nodiscard]] uint64_t first_unacknowledged(uint64_t from) const {
    return acknowledged_.first_missing(from);
  }

 private:
  StreamBuffer buffer_;
  RangeSet acknowledged_;
  uint64_t credit_;
  uint64_t freed_ = 0;
  uint64_t sent_ = 0;
  uint64_t written_ = 0;
  bool abandoned_ = false;
  bool sealed_ = false;
  bool withheld_ = false;
};

}  // namespace refract::tunnel
