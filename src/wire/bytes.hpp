#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace refract {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;
using MutableBytes = std::span<uint8_t>;
template <size_t N>
using ByteArray = std::array<uint8_t, N>;

inline ByteView as_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline Bytes to_bytes(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

inline void append(Bytes& to, ByteView bytes) { to.insert(to.end(), bytes.begin(), bytes.end()); }

std::string to_hex(ByteView bytes);

// Takes either letter case and skips white space.
std::optional<Bytes> from_hex(std::string_view text);

// Reads big-endian fields. A read past the end yields zeros and fails the reader for good, so a
// parser reads all its fields and asks ok() once.
class Reader {
 public:
  explicit Reader(ByteView bytes) : rest_(bytes) {}

  ByteView bytes(size_t count) {
    if (count > rest_.size()) {
      fail();
      return {};
    }
    const ByteView taken = rest_.first(count);
    rest_ = rest_.subspan(count);
    return taken;
  }

  template <size_t N>
  ByteArray<N> array() {
    ByteArray<N> value{};
    if (const ByteView field = bytes(N); field.size() == N) {
      std::copy_n(field.begin(), N, value.begin());
    }
    return value;
  }

  // With a constant width this becomes one load.
  [[gnu::always_inline]] uint64_t number(size_t width) {
    uint64_t value = 0;
    if (const ByteView field = bytes(width); field.size() == width) {
      for (size_t i = 0; i < width; ++i) {
        value = value << 8 | field[i];
      }
    }
    return value;
  }

  uint8_t u8() { return static_cast<uint8_t>(number(1)); }
  uint16_t u16() { return static_cast<uint16_t>(number(2)); }
  uint32_t u24() { return static_cast<uint32_t>(number(3)); }
  uint32_t u32() { return static_cast<uint32_t>(number(4)); }
  uint64_t u64() { return number(8); }

  // RFC 9000 section 16: the top two bits give the width.
  uint64_t varint() {
    const uint8_t first = u8();
    const size_t more = (size_t{1} << (first >> 6)) - 1;
    return static_cast<uint64_t>(first & 0x3f) << (8 * more) | number(more);
  }

  // A field behind a length of `width` bytes.
  ByteView prefixed(size_t width) { return bytes(number(width)); }

  ByteView rest() { return bytes(rest_.size()); }

  void fail() {
    ok_ = false;
    rest_ = {};
  }

  [[nodiscard]] size_t remaining() const { return rest_.size(); }
  [[nodiscard]] bool empty() const { return rest_.empty(); }
  [[nodiscard]] bool ok() const { return ok_; }
  // Every read succeeded and nothing is left over.
  [[nodiscard]] bool done() const { return ok_ && rest_.empty(); }

 private:
  ByteView rest_;
  bool ok_ = true;
};

constexpr size_t varint_size(uint64_t value) {
  return value < (1U << 6) ? 1 : value < (1U << 14) ? 2 : value < (1U << 30) ? 4 : 8;
}

// Fills `field` with the low bytes of `value`, big-endian.
inline void store_number(MutableBytes field, uint64_t value) {
  for (size_t i = field.size(); i-- > 0; value >>= 8) {
    field[i] = static_cast<uint8_t>(value);
  }
}

// The fields that Reader reads, written into whatever room `Self::reserve` gives.
template <typename Self>
class FieldWriter {
 public:
  Self& bytes(ByteView value) {
    const MutableBytes room = self().reserve(value.size());
    std::copy_n(value.begin(), room.size(), room.begin());
    return self();
  }

  // With a constant width this becomes one store.
  [[gnu::always_inline]] Self& number(size_t width, uint64_t value) {
    if (const MutableBytes room = self().reserve(width); room.size() == width) {
      store_number({room.data(), width}, value);
    }
    return self();
  }

  Self& u8(uint64_t value) { return number(1, value); }
  Self& u16(uint64_t value) { return number(2, value); }
  Self& u24(uint64_t value) { return number(3, value); }
  Self& u32(uint64_t value) { return number(4, value); }
  Self& u64(uint64_t value) { return number(8, value); }

  // `value` is below 2^62.
  Self& varint(uint64_t value) {
    const size_t width = varint_size(value);
    const uint64_t mark = width == 8 ? 3 : width / 2;
    return number(width, value | mark << (8 * width - 2));
  }

  Self& prefixed(size_t width, ByteView value) { return number(width, value.size()).bytes(value); }

 private:
  friend Self;
  FieldWriter() = default;
  Self& self() { return static_cast<Self&>(*this); }
};

// Writes into a buffer that grows.
class Writer : public FieldWriter<Writer> {
 public:
  // Zeroed room at the end, valid until the next write.
  MutableBytes reserve(size_t count) {
    bytes_.resize(bytes_.size() + count);
    return MutableBytes(bytes_).last(count);
  }

  // Whatever `body()` writes, behind its length in `width` bytes.
  template <typename Body>
  Writer& nested(size_t width, Body&& body) {
    const size_t start = bytes_.size();
    reserve(width);
    body();
    store_number(MutableBytes(bytes_).subspan(start, width), bytes_.size() - start - width);
    return *this;
  }

  [[nodiscard]] size_t size() const { return bytes_.size(); }
  [[nodiscard]] ByteView view() const { return bytes_; }
  Bytes take() { return std::move(bytes_); }

 private:
  Bytes bytes_;
};

// Writes into the caller's buffer. A write that does not fit is dropped and fails the writer.
class SpanWriter : public FieldWriter<SpanWriter> {
 public:
  explicit SpanWriter(MutableBytes buffer) : buffer_(buffer) {}

  MutableBytes reserve(size_t count) {
    if (!ok_ || count > remaining()) {
      ok_ = false;
      return {};
    }
    size_ += count;
    return buffer_.subspan(size_ - count, count);
  }

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] size_t remaining() const { return buffer_.size() - size_; }
  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] MutableBytes written() const { return buffer_.first(size_); }

 private:
  MutableBytes buffer_;
  size_t size_ = 0;
  bool ok_ = true;
};

}  // namespace refract
