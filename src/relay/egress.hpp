#pragma once

// What a shard needs to reach destinations. The daemon backs these with sockets, and the simulator
// with queues. No implementation calls a listener from inside one of these functions.

#include <memory>
#include <span>
#include <string_view>

#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::relay {

// A TCP connection to a destination. Destroying it resets the connection, and so does the death
// of the process: only close() lets the destination see a clean end.
class Socket {
 public:
  enum class State : uint8_t { kConnecting, kOpen, kRefused, kUnreachable, kReset };

  class Listener {
   public:
    virtual ~Listener() = default;
    // The state has changed, or a read or write that fell short may now go on. The listener may
    // destroy the socket.
    virtual void handle_socket(Instant now) = 0;
  };

  virtual ~Socket() = default;
  [[nodiscard]] virtual State state() const = 0;
  // Whether read() could return anything, or find the end or a reset.
  [[nodiscard]] virtual bool readable() const = 0;
  // The destination has closed its side, and everything it sent has been read.
  [[nodiscard]] virtual bool ended() const = 0;

  // None blocks; each returns the number of bytes moved.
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
  // Lets what was written reach the destination after the socket is destroyed.
  virtual void close() = 0;
};

// A name being resolved. Destroying it cancels the answer.
class Lookup {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Empty if the name did not resolve. The listener may destroy the lookup.
    virtual void handle_addresses(std::span<const IpAddress> addresses, Instant now) = 0;
  };

  virtual ~Lookup() = default;
};

class Egress {
 public:
  virtual ~Egress() = default;
  virtual std::unique_ptr<Lookup> resolve(std::string_view name, Lookup::Listener& listener) = 0;
  // Whether the address is, just now, one of the relay's own host.
  [[nodiscard]] virtual bool is_own(const IpAddress& /*address*/) const { return false; }
  // Null if the attempt cannot even start.
  virtual std::unique_ptr<Socket> connect(const Endpoint& to, Socket::Listener& listener) = 0;
};

}  // namespace refract::relay
