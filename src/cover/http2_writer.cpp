#include <map>
#include <set>

#include "cover/deflater.hpp"
#include "cover/http2.hpp"
#include "cover/request_writer.hpp"

namespace refract::cover {
namespace {

// RFC 7541 section 6.2.3: a literal that is never indexed, named by static entry 32, "cookie".
constexpr ByteArray<2> kCookieLiteral{0x1f, 0x11};
constexpr size_t kLengthPrefixMax = 127;

// RFC 7541 section 5.2, without Huffman coding.
Bytes string_length(size_t size) {
  if (size < kLengthPrefixMax) {
    return {static_cast<uint8_t>(size)};
  }
  Bytes coded{kLengthPrefixMax};
  for (size -= kLengthPrefixMax; size >= 0x80; size >>= 7) {
    coded.push_back(0x80 | (size & 0x7f));
  }
  coded.push_back(size);
  return coded;
}

size_t cookie_field_size(size_t characters) {
  return kCookieLiteral.size() + string_length(characters).size() + characters;
}

class Http2Writer final : public RequestWriter {
 public:
  Http2Writer(const Profile& profile, const Visit& visit, crypto::Random& random)
      : RequestWriter(profile, visit, random) {}

  void handle_frame(ByteView frame) override {
    const FrameHeader header = FrameHeader::of(frame);
    Reader payload(frame);
    payload.bytes(kFrameHeaderSize);
    if (header.type == NGHTTP2_WINDOW_UPDATE && credit_.contains(header.stream)) {
      credit_[header.stream] += payload.u32() & INT32_MAX;
    }
    while (header.is_settings() && !payload.empty()) {
      const uint16_t setting = payload.u16();
      const uint32_t value = payload.u32();
      if (setting == NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE) {
        stream_window_ = value;
      } else if (setting == NGHTTP2_SETTINGS_HEADER_TABLE_SIZE && value < kTableSize) {
        deflater_.limit_table(value);
      }
    }
  }

  [[nodiscard]] bool may_write(size_t step) const override {
    return std::ranges::all_of(parts_of(step), [&](const Part& part) {
      const auto stream = streams_.find(part.request);
      const int64_t used = stream == streams_.end() ? 0 : credit_.at(stream->second);
      const int64_t size = part.kind == Part::Kind::kBody ? payload_of(part) : 0;
      return size == 0 || (size <= stream_window_ + used &&
                           size <= NGHTTP2_INITIAL_CONNECTION_WINDOW_SIZE + credit_.at(0));
    });
  }

  [[nodiscard]] bool continues_frame(size_t step) const override {
    return !parts_of(step).empty() && is_tail(parts_of(step).front());
  }

 private:
  static constexpr size_t kTableSize = NGHTTP2_DEFAULT_HEADER_TABLE_SIZE;

  uint32_t stream_of(const Part& part) {
    const uint32_t stream =
        streams_.try_emplace(part.request, 2 * streams_.size() + 1).first->second;
    credit_.try_emplace(stream, 0);
    return stream;
  }

  // The fields that fit into `room` bytes, beside those that must be there.
  Bytes header_block(const Request& request, size_t room) {
    Bytes block;
    const auto add = [&](const Field& field) { append(block, deflater_.encode(field)); };
    add({":method", request.method});
    add({":path", request.target});
    add({":scheme", "https"});
    add({":authority", profile_.host});
    if (request.body_size) {
      add({"content-length", std::to_string(*request.body_size)});
    }
    // Coding a field changes the table, so its size has to be known beforehand.
    const auto size_of = [&](const Field& field) {
      return indexed_.contains(field) ? 1 : tableless_.encode(field).size();
    };
    for (const Field& field : fitting(request, room - std::min(room, block.size()), size_of)) {
      add(field);
      indexed_.insert(field);
    }
    return block;
  }

  void write_head(const Part& part, const Request& request) override {
    const size_t least_cookie = cookie_field_size(cookie_minimum(request));
    const size_t reserved = request.carries_offer ? least_cookie : 0;
    const size_t room = std::max<size_t>(part.size, kFrameHeaderSize + reserved) - kFrameHeaderSize;
    const Bytes block = header_block(request, room - reserved);
    const size_t spare = std::max(room, block.size() + reserved) - block.size();

    std::optional<size_t> cookie;
    if (spare >= least_cookie) {
      cookie = spare;
      while (cookie_field_size(*cookie) > spare) {
        --*cookie;
      }
    }
    const size_t padding = spare - (cookie ? cookie_field_size(*cookie) : 0);
    const uint8_t flags = NGHTTP2_FLAG_END_HEADERS | (part.last ? NGHTTP2_FLAG_END_STREAM : 0) |
                          (padding > 0 ? NGHTTP2_FLAG_PADDED : 0);
    FrameHeader{static_cast<uint32_t>(block.size() + spare), NGHTTP2_HEADERS, flags,
                stream_of(part)}
        .write(out_);
    if (padding > 0) {
      out_.u8(padding - 1);
    }
    out_.bytes(block);
    if (cookie) {
      out_.bytes(kCookieLiteral).bytes(string_length(*cookie));
      write_cookie(*cookie, request);
    }
    out_.reserve(padding > 0 ? padding - 1 : 0);
  }

  // A part too short for a frame of its own is the tail of the frame before it.
  [[nodiscard]] bool is_tail(const Part& part) const {
    if (&part == parts_.data() || part.kind != Part::Kind::kBody || part.size >= kFrameHeaderSize) {
      return false;
    }
    const Part& before = *(&part - 1);
    return before.kind == part.kind && before.request == part.request &&
           before.size >= kFrameHeaderSize;
  }

  [[nodiscard]] size_t payload_of(const Part& part) const override {
    return is_tail(part) ? part.size : part.size - std::min<size_t>(part.size, kFrameHeaderSize);
  }

  void write_body(const Part& part) override {
    const size_t size = payload_of(part);
    if (!is_tail(part)) {
      const Part* tail = &part != &parts_.back() && is_tail(*(&part + 1)) ? &part + 1 : nullptr;
      const bool last = tail != nullptr ? tail->last : part.last;
      FrameHeader{static_cast<uint32_t>(size + (tail != nullptr ? tail->size : 0)), NGHTTP2_DATA,
                  static_cast<uint8_t>(last ? NGHTTP2_FLAG_END_STREAM : 0), stream_of(part)}
          .write(out_);
    }
    write_payload(part);
    credit_[stream_of(part)] -= static_cast<int64_t>(size);
    credit_[0] -= static_cast<int64_t>(size);
  }

  void write_control(const Part& part) override {
    const ByteView frame = as_bytes(profile_.texts[part.text]);
    if (part.kind == Part::Kind::kControl || frame.size() < kFrameHeaderSize) {
      out_.bytes(frame);
      return;
    }
    FrameHeader header = FrameHeader::of(frame);
    header.stream = stream_of(part);
    header.write(out_);
    out_.bytes(frame.subspan(kFrameHeaderSize));
  }

  Deflater deflater_{kTableSize};
  Deflater tableless_{0};
  std::set<Field> indexed_;
  // By request.
  std::map<uint32_t, uint32_t> streams_;
  // By stream, with 0 for the connection: window updates less the bytes sent.
  std::map<uint32_t, int64_t> credit_{{0, 0}};
  int64_t stream_window_ = NGHTTP2_INITIAL_WINDOW_SIZE;
};

}  // namespace

std::unique_ptr<RequestWriter> RequestWriter::http2(const Profile& profile, const Visit& visit,
                                                    crypto::Random& random) {
  return std::make_unique<Http2Writer>(profile, visit, random);
}

}  // namespace refract::cover
