#include "tunnel/frame.hpp"

namespace refract::tunnel {

size_t Frame::header_size() const {
  return 1 + (is_ack() ? sizeof(FlowId) : varint_size(id)) + varint_size(offset) +
         (type == Type::kEnd ? 1 : 0) + (has_bytes() ? 2 : 0);
}

void Frame::write(SpanWriter& out) const {
  out.u8(static_cast<uint8_t>(type));
  if (is_ack()) {
    out.u32(id);
  } else {
    out.varint(id);
  }
  out.varint(offset);
  if (type == Type::kEnd) {
    out.u8(static_cast<uint8_t>(ending));
  } else if (has_bytes()) {
    out.u16(length);
  }
}

std::optional<Frame> Frame::read(Reader& in) {
  Frame frame{.type = static_cast<Type>(in.u8())};
  if (frame.type == Type::kPadding) {
    in.rest();
    return frame;
  }
  frame.id = frame.is_ack() ? in.u32() : in.varint();
  frame.offset = in.varint();
  if (frame.type == Type::kEnd) {
    const auto ending = static_cast<Ending>(in.u8());
    frame.ending = ending <= Ending::kNoPort ? ending : Ending::kReset;
  } else if (frame.has_bytes()) {
    frame.length = in.u16();
  }
  if (!in.ok() || frame.type > Type::kDatagram || frame.length > in.remaining()) {
    return std::nullopt;
  }
  return frame;
}

}  // namespace refract::tunnel
