#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>

#include "tls/keys.hpp"
#include "tls/protocol.hpp"
#include "wire/bytes.hpp"

namespace refract::tls {

// Throughout, a "record" includes its five-byte header and a "body" does not.
struct RecordHeader {
  ContentType type = ContentType::kApplicationData;
  uint16_t version = kTls12;
  uint16_t length = 0;

  // Nothing if `bytes` is shorter than a header. The fields are not judged.
  static std::optional<RecordHeader> parse(ByteView bytes) {
    Reader in(bytes);
    const RecordHeader header{static_cast<ContentType>(in.u8()), in.u16(), in.u16()};
    return in.ok() ? std::optional(header) : std::nullopt;
  }

  void write(MutableBytes to) const {
    SpanWriter(to).u8(static_cast<uint8_t>(type)).u16(version).u16(length);
  }
};

// Cuts a byte stream into records. It copies only a record that spans two inputs.
//
//   while (auto record = splitter.next(input)) { ... }
class RecordSplitter {
 public:
  // Takes bytes from the front of `input` until it has a whole record, which stays valid until the
  // next call. A header that announces more than kMaxRecordBody is returned alone, so that it fails
  // to open at once.
  std::optional<ByteView> next(ByteView& input);
  // The same, with another rule for which headers are returned alone.
  using AwaitsBody = absl::FunctionRef<bool(const RecordHeader&)>;
  std::optional<ByteView> next(ByteView& input, AwaitsBody awaits_body);

  // The start of an unfinished record; empty at a record boundary.
  [[nodiscard]] ByteView partial() const { return returned_ ? ByteView() : ByteView(held_); }

 private:
  Bytes held_;
  bool returned_ = false;
};

struct Plaintext {
  ContentType type = ContentType::kApplicationData;
  ByteView content;
};

// Protects one direction's records (RFC 8446 section 5.2) and counts them.
class RecordCipher {
 public:
  explicit RecordCipher(const TrafficKeys& keys, uint64_t sequence = 0);
  RecordCipher(RecordCipher&&) noexcept;
  RecordCipher& operator=(RecordCipher&&) noexcept;
  ~RecordCipher();

  // Appends one record with a body of content.size() + padding + kRecordOverhead bytes.
  void seal(ContentType type, ByteView content, Bytes& out, size_t padding = 0);

  // Opens the next record into `buffer`, which it grows as needed. A record that does not open
  // changes neither `record` nor the count.
  std::optional<Plaintext> open(ByteView record, Bytes& buffer);

  // The bytes that the content of record number `sequence` is XORed with.
  void keystream(uint64_t sequence, MutableBytes out);

  [[nodiscard]] const TrafficKeys& keys() const { return keys_; }
  // The number of the next record.
  [[nodiscard]] uint64_t sequence() const { return sequence_; }
  void set_sequence(uint64_t sequence) { sequence_ = sequence; }

 private:
  struct Engine;

  TrafficKeys keys_;
  uint64_t sequence_;
  std::unique_ptr<Engine> engine_;
};

}  // namespace refract::tls
