#include "cover/websocket.hpp"

#include <absl/strings/match.h>

#include <utility>

namespace refract::cover {
namespace {

constexpr uint8_t kFinal = 0x80;
constexpr uint8_t kMasked = 0x80;
constexpr uint8_t kBinary = 2;
constexpr uint8_t kClose = 8;
constexpr uint8_t kPing = 9;
constexpr uint8_t kPong = 10;
constexpr size_t kLongestControl = 125;
constexpr size_t kMaskSize = 4;
constexpr uint16_t kGoingAway = 1001;

uint8_t opcode_of(ByteView header) { return header[0] & 0x0f; }

// The bytes of the length that follow a header's first two.
size_t length_size(ByteView header) {
  const size_t length = header[1] & ~kMasked;
  return length <= kLongestControl ? 0 : length == kLongestControl + 1 ? 2 : 8;
}

ByteView take(ByteView& bytes, uint64_t most) {
  const ByteView front = bytes.first(std::min<uint64_t>(most, bytes.size()));
  bytes = bytes.subspan(front.size());
  return front;
}

}  // namespace

bool is_needed_by_socket(std::string_view field) {
  constexpr std::array kNeeded{"connection",
                               "upgrade",
                               "origin",
                               "sec-websocket-version",
                               "sec-websocket-key",
                               "sec-websocket-protocol"};
  return std::ranges::any_of(kNeeded, [&](const char* name) {
    return absl::EqualsIgnoreCase({field.data(), field.size()}, name);
  });
}

size_t FrameReader::header_size() const {
  return 2 + (header_.size() < 2 ? 0 : length_size(header_)) +
         (sender_ == Side::kClient ? kMaskSize : 0);
}

bool FrameReader::begin_payload() {
  const size_t width = length_size(header_);
  left_ = width == 0 ? header_[1] & ~kMasked : Reader(ByteView(header_).subspan(2)).number(width);
  const uint8_t opcode = opcode_of(header_);
  const bool is_control = opcode >= kClose && opcode <= kPong;
  return ((header_[1] & kMasked) != 0) == (sender_ == Side::kClient) &&
         (is_control ? (header_[0] & kFinal) != 0 && left_ <= kLongestControl : opcode <= kBinary);
}

bool FrameReader::read(ByteView bytes, uint32_t stream, std::vector<Piece>& pieces) {
  while (!bytes.empty()) {
    Piece& piece = pieces.emplace_back(Piece::Kind::kMessage, stream, bytes.size());
    while (!bytes.empty() && header_.size() < header_size()) {
      append(header_, take(bytes, 1));
      if (header_.size() == header_size() && !begin_payload()) {
        return false;
      }
    }
    const uint8_t opcode = opcode_of(header_);
    const ByteView payload = take(bytes, left_);
    left_ -= payload.size();
    piece.kind = opcode == kClose  ? Piece::Kind::kSocketClose
                 : opcode > kClose ? Piece::Kind::kHeartbeat
                                   : Piece::Kind::kMessage;
    piece.size -= bytes.size();
    piece.payload = payload.size();
    piece.ends_frame = header_.size() == header_size() && left_ == 0;
    if (opcode == kPing && sender_ == Side::kServer) {
      append(ping_, payload);
      piece.ping = piece.ends_frame ? std::optional(std::exchange(ping_, {})) : std::nullopt;
    }
    if (piece.ends_frame) {
      header_.clear();
    }
  }
  return true;
}

void FrameWriter::handle(const Piece& from_server) {
  is_open_ |= from_server.head && from_server.head->opens_socket;
  ping_ = from_server.ping ? from_server.ping : ping_;
}

void FrameWriter::write(const Part& part, Writer& out) {
  if (!is_open_) {
    return;
  }
  size_t left = std::max<size_t>(part.size, kShortestClientFrame);
  // Whether a frame with that payload leaves no bytes over that could not be a frame.
  const auto fits = [&](size_t payload) {
    return left == payload + kShortestClientFrame || left >= payload + 2 * kShortestClientFrame;
  };
  if (part.kind == Part::Kind::kSocketClose) {
    // A code, and spaces for the reason. One byte alone is no valid payload.
    const size_t size = std::min(left - kShortestClientFrame, kLongestControl);
    Bytes payload(size < 2 ? 0 : size, ' ');
    if (!payload.empty()) {
      store_number(MutableBytes(payload).first(2), kGoingAway);
    }
    write_frame(kClose, std::move(payload), out);
    is_open_ = false;
    return;
  }
  if (ping_ && fits(ping_->size())) {
    left -= ping_->size() + kShortestClientFrame;
    write_frame(kPong, *std::exchange(ping_, std::nullopt), out);
  }
  while (left > 0) {
    size_t size = std::min(left - kShortestClientFrame, kLongestControl);
    size -= fits(size) ? 0 : kShortestClientFrame;
    left -= size + kShortestClientFrame;
    write_frame(kPong, Bytes(size), out);
  }
}

void FrameWriter::write_frame(uint8_t opcode, Bytes payload, Writer& out) {
  const auto mask = random_.bytes<kMaskSize>();
  for (size_t i = 0; i < payload.size(); ++i) {
    payload[i] ^= mask[i % kMaskSize];
  }
  out.u8(kFinal | opcode).u8(kMasked | payload.size()).bytes(mask).bytes(payload);
}

}  // namespace refract::cover
