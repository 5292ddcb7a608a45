#pragma once

// Takes apart what travels joined.

#include "wire/backplane/messages.hpp"

namespace refract::backplane {

// Calls `handle` with each message of a datagram, and checks none of them.
template <typename Handle>
void for_each_message(ByteView datagram, Handle handle) {
  for (Reader in(datagram); in.remaining() >= kHeaderSize;) {
    Message message;
    std::memcpy(&message.header, in.bytes(kHeaderSize).data(), kHeaderSize);
    message.body = in.bytes(message.header.size);
    handle(message);
    if (message.header.kind != Kind::kEmit) {
      return;
    }
  }
}

// Nothing unless the datagram is one whole message, which is not checked further.
inline std::optional<Message> only_message(ByteView datagram) {
  if (datagram.size() < kHeaderSize || datagram.size() > kMaxDatagram) {
    return std::nullopt;
  }
  Message message{.body = datagram.subspan(kHeaderSize)};
  std::memcpy(&message.header, datagram.data(), kHeaderSize);
  return message.header.size == message.body.size() ? std::optional(message) : std::nullopt;
}

// A tap holds packets of up to this size. Room for longer ones would cost more than it saves.
inline constexpr size_t kLongestHeld = 512;

// Calls `handle` with each packet of a Collected, as the Diverted that it would otherwise have
// been.
template <typename Handle>
void for_each_collected(const Message& collected, Handle handle) {
  Message diverted = collected;
  diverted.header.kind = Kind::kDiverted;
  for (Reader in(collected.body); in.remaining() > sizeof(PageEntry);) {
    PageEntry held;
    std::memcpy(&held, in.bytes(sizeof held).data(), sizeof held);
    diverted.body = in.bytes(held.size);
    diverted.header.size = held.size;
    diverted.header.number = held.doubt;
    diverted.header.time = held.passed(collected.header.time);
    handle(diverted);
  }
}

}  // namespace refract::backplane
