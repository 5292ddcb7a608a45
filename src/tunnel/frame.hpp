#pragma once

#include <optional>

#include "tunnel/types.hpp"

namespace refract::tunnel {

// A frame without its data. Each says something that stays true, so frames may arrive in any order
// and any number of times.
struct Frame {
  // When room is short, the lower number goes first.
  enum class Type : uint8_t {
    // The rest of the record means nothing.
    kPadding = 0,
    // Flow `id` has been read up to `offset`.
    kAck = 1,
    // The peer may send stream `id` up to `offset`.
    kCredit = 2,
    // `offset` is a set of Notice bits. From the relay, any notice also says that it has reached
    // the destination.
    kNotice = 3,
    // The stream ends at `offset`. After an error its sender also reads no more.
    kEnd = 4,
    // The stream has been written up to `offset`.
    kExtent = 5,
    // `length` bytes of the stream from `offset` follow.
    kData = 6,
    // As kAck, and no more of that flow will be read.
    kLastAck = 7,
    // `length` bytes of datagram number `id` follow, from half of `offset` on. That is odd if they
    // are its last.
    kDatagram = 8,
  };

  enum Notice : uint8_t {
    // 1 is not to be used: clients may take it for an order to reset the stream.
    // Every byte up to the clean end has reached its reader's TCP.
    kDelivered = 2,
    // Its sender reads no more, and an error will follow the bytes that it still has to send.
    kFailing = 4,
    // Its sender is done with a stream that ended cleanly. An error says that by itself.
    kClosed = 8,
    // On the control stream: the client has given the tunnel up.
    kLeft = 16,
    // Its sender's program or destination has gone, and takes no more bytes.
    kGone = 32,
    // From the relay: the destination broke off with bytes that it had found no room for.
    kCutShort = 64,
    // From the client: the program has only half-closed, and so would hear of an error. kGone
    // overrules it.
    kWaits = 128,
  };

  Type type = Type::kPadding;
  Ending ending = Ending::kFinished;
  // Not on the wire: the peer's TCP has taken an earlier copy.
  bool was_taken = false;
  uint32_t length = 0;
  uint64_t id = 0;
  uint64_t offset = 0;

  [[nodiscard]] bool is_ack() const { return type == Type::kAck || type == Type::kLastAck; }
  [[nodiscard]] bool has_bytes() const { return type == Type::kData || type == Type::kDatagram; }
  // Credit that allows nothing. It only asks for an ack.
  [[nodiscard]] bool is_probe() const { return type == Type::kCredit && offset == 0; }
  [[nodiscard]] size_t header_size() const;
  void write(SpanWriter& out) const;
  // Nothing if it is malformed.
  static std::optional<Frame> read(Reader& in);

  bool operator==(const Frame&) const = default;
};

}  // namespace refract::tunnel
