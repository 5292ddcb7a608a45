#include <absl/strings/numbers.h>

#include <utility>

#include "cover/http2.hpp"
#include "cover/http_reader.hpp"
#include "cover/request_writer.hpp"

namespace refract::cover {
namespace {

class Http2Reader final : public HttpReader {
 public:
  explicit Http2Reader(Side sender) : in_preface_(sender == Side::kClient) {
    nghttp2_hd_inflater* inflater = nullptr;
    if (nghttp2_hd_inflate_new(&inflater) != 0) {
      throw std::bad_alloc();
    }
    inflater_.reset(inflater);
    // Browsers allow a larger table than the default.
    nghttp2_hd_inflate_change_table_size(inflater, kMaxHead);
  }

  std::optional<std::vector<Piece>> read(ByteView bytes) override {
    std::vector<Piece> pieces;
    Reader in(bytes);
    while (!in.empty()) {
      const size_t before = in.remaining();
      const std::optional<Piece> piece = in_preface_ ? read_preface(in) : read_frame(in);
      if (!in.ok()) {
        return std::nullopt;
      }
      if (piece) {
        pieces.push_back(*piece);
        pieces.back().size = before - in.remaining();
      }
    }
    return pieces;
  }

 private:
  // True once `held_` has `size` bytes.
  bool gather(Reader& in, size_t size) {
    append(held_, in.bytes(std::min(in.remaining(), size - std::min(size, held_.size()))));
    return held_.size() >= size;
  }

  std::optional<Piece> read_preface(Reader& in) {
    if (!gather(in, NGHTTP2_CLIENT_MAGIC_LEN)) {
      return Piece{};
    }
    if (as_text(held_) != NGHTTP2_CLIENT_MAGIC) {
      in.fail();
    }
    in_preface_ = false;
    return Piece{.frame = std::exchange(held_, {})};
  }

  // The bytes of a frame header that is still incomplete belong to no piece.
  std::optional<Piece> read_frame(Reader& in) {
    if (!gather(in, kFrameHeaderSize)) {
      return std::nullopt;
    }
    const FrameHeader header = FrameHeader::of(held_);
    Piece piece{.stream = header.stream};
    if (header.type == NGHTTP2_DATA) {
      piece.kind = Piece::Kind::kBody;
      piece.payload = in.bytes(std::min(in.remaining(), header.length - skipped_)).size();
      skipped_ += piece.payload;
      if (skipped_ == header.length) {
        piece.last = header.has(NGHTTP2_FLAG_END_STREAM);
        held_.clear();
        skipped_ = 0;
      }
      return piece;
    }
    const bool is_head = header.type == NGHTTP2_HEADERS || header.type == NGHTTP2_CONTINUATION;
    piece.kind = is_head ? Piece::Kind::kHead : Piece::Kind::kControl;
    if (header.length + block_.size() > kMaxHead || header.type == NGHTTP2_PUSH_PROMISE) {
      in.fail();
    } else if (gather(in, kFrameHeaderSize + header.length)) {
      piece.frame = std::exchange(held_, {});
      if (is_head && !add_to_head(header, piece)) {
        in.fail();
      }
    }
    return piece;
  }

  bool add_to_head(const FrameHeader& header, Piece& piece) {
    const Bytes frame = std::exchange(piece.frame, {});
    Reader payload(ByteView(frame).subspan(kFrameHeaderSize));
    size_t padding = 0;
    if (header.type == NGHTTP2_HEADERS) {
      ends_stream_ = header.has(NGHTTP2_FLAG_END_STREAM);
      padding = header.has(NGHTTP2_FLAG_PADDED) ? payload.u8() : 0;
      payload.bytes(header.has(NGHTTP2_FLAG_PRIORITY) ? 5 : 0);
    }
    append(block_, payload.bytes(payload.remaining() - padding));
    if (!header.has(NGHTTP2_FLAG_END_HEADERS)) {
      return payload.ok();
    }
    piece.last = ends_stream_;
    piece.head = inflate(std::exchange(block_, {}));
    return payload.ok() && piece.head;
  }

  std::optional<Head> inflate(ByteView block) {
    Head head;
    for (size_t unpacked = 0; unpacked <= kMaxHead;) {
      nghttp2_nv field{};
      int flags = 0;
      const ssize_t used =
          nghttp2_hd_inflate_hd2(inflater_.get(), &field, &flags, block.data(), block.size(), 1);
      if (used < 0) {
        break;
      }
      block = block.subspan(used);
      if ((flags & NGHTTP2_HD_INFLATE_EMIT) != 0) {
        add_field(head, as_text({field.name, field.namelen}),
                  std::string(as_text({field.value, field.valuelen})), used);
        unpacked += 1 + field.namelen + field.valuelen;
      } else {
        nghttp2_hd_inflate_end_headers(inflater_.get());
        return head;
      }
    }
    return std::nullopt;
  }

  static void add_field(Head& head, std::string_view name, std::string value, size_t size) {
    if (name == ":method") {
      head.method = std::move(value);
    } else if (name == ":path") {
      head.target = std::move(value);
    } else if (name == ":status") {
      head.status = absl::SimpleAtoi(value, &head.status) ? head.status : 0;
    } else if (!name.starts_with(':')) {
      head.cookie_size += name == "cookie" ? size : 0;
      head.minor_size += name != "cookie" && yields_to_offer(name) ? size : 0;
      head.date_size += name == "date" ? size : 0;
      head.fields.push_back({std::string(name), std::move(value)});
    }
  }

  std::unique_ptr<nghttp2_hd_inflater, decltype(&nghttp2_hd_inflate_del)> inflater_{
      nullptr, nghttp2_hd_inflate_del};
  bool in_preface_;
  // The current frame so far. Of a DATA frame only the header is held, and the rest is counted.
  Bytes held_;
  size_t skipped_ = 0;
  // A header block that CONTINUATION frames are still adding to.
  Bytes block_;
  bool ends_stream_ = false;
};

}  // namespace

std::unique_ptr<HttpReader> HttpReader::http2(Side sender) {
  return std::make_unique<Http2Reader>(sender);
}

}  // namespace refract::cover
