#pragma once

#include <optional>
#include <span>

#include "wire/bytes.hpp"

namespace refract::tunnel {

// The TCP connection at one end of a stream: to a program at the client, and to a destination at
// the relay. Destroying it resets it, and so does the death of the process, unless close() was
// called. No call blocks.
class Connection {
 public:
  // What the other side has done that its TCP may not show for a long time.
  struct Insight {
    // Bytes that its TCP has acknowledged, and that it has yet to read, if that can be seen.
    std::optional<size_t> unread;
    // It has finished sending, though its FIN may wait behind bytes in its own kernel.
    bool finished = false;
    // It has closed its socket, and so can be told of no error.
    bool closed = false;
  };

  virtual ~Connection() = default;

  // Whether read() could return anything, or find the end.
  [[nodiscard]] virtual bool readable() const = 0;
  // The other side's FIN has arrived, perhaps behind bytes that are still to be read.
  [[nodiscard]] virtual bool has_finished() const = 0;
  // It has, and all of them have been read.
  [[nodiscard]] virtual bool ended() const = 0;
  // It was reset or timed out, and takes no more. What arrived before can still be read.
  [[nodiscard]] virtual bool broken() const = 0;
  // Of one that is broken: our window had long been shut, so the other side had more to send.
  [[nodiscard]] virtual bool was_held_back() const { return false; }
  // Bytes that were written, and that the other side's TCP has not acknowledged. Nothing signals a
  // change.
  [[nodiscard]] virtual size_t undelivered() const = 0;
  // The FIN has yet to be acknowledged, and still can be. Its owner hears of a change. If this is
  // never true, the FIN is left to the kernel.
  [[nodiscard]] virtual bool is_fin_under_way() const { return false; }
  // A reset is sent only once, so an outage would lose it. While this is false the other side is
  // being asked for a sign of life, and the connection's owner hears of the answer.
  virtual bool would_hear_reset() { return true; }
  // Bytes that have arrived, and wait for read().
  [[nodiscard]] virtual size_t backlog() const = 0;
  // Empty unless the other side is on this machine. It takes several system calls.
  [[nodiscard]] virtual Insight insight() const { return {}; }

  // Each returns the number of bytes moved.
  virtual size_t read(MutableBytes room) = 0;
  // Fills one room after the other.
  virtual size_t scatter(std::span<const MutableBytes> rooms) {
    size_t total = 0;
    for (const MutableBytes room : rooms) {
      const size_t count = readable() ? read(room) : 0;
      total += count;
      if (count < room.size()) {
        break;
      }
    }
    return total;
  }
  virtual size_t write(ByteView data) = 0;
  // Sends FIN after all that was written.
  virtual void finish() = 0;
  // Lets what was written, and the FIN, arrive even after the connection is destroyed.
  virtual void close() = 0;
};

}  // namespace refract::tunnel
