#pragma once

// What a shard needs to reach destinations. The daemon backs these with sockets, and the simulator
// with queues. No implementation calls a listener from inside one of these functions.

#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "relay/egress/leases.hpp"
#include "relay/egress/recent_failures.hpp"
#include "relay/egress/servers_in_use.hpp"
#include "relay/egress/spare_sockets.hpp"
#include "tunnel/connection.hpp"
#include "tunnel/exit_key.hpp"
#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::relay {

// A TCP connection to a destination.
class Socket : public virtual tunnel::Connection {
 public:
  // kLooped: a NAT has led it back to the relay's own host.
  enum class State : uint8_t { kConnecting, kOpen, kRefused, kUnreachable, kLooped };

  class Listener {
   public:
    virtual ~Listener() = default;
    // The connection has news, or a read or write that fell short may now go on. The listener may
    // destroy the socket.
    virtual void handle_socket(Instant now) = 0;
  };

  [[nodiscard]] virtual State state() const = 0;
  // Call it before each use, and at next_tending(). Only so does it outlast kLongestOutage. A write
  // that fell short may then go on.
  virtual void tend(Instant /*now*/) {}
  [[nodiscard]] virtual Instant next_tending() const { return kNever; }
  // Since when bytes, a FIN or a reset have waited for a sign that they could leave.
  [[nodiscard]] virtual Instant waiting_since() const { return kNever; }
  // The way out works, so the silence is the destination's own, and they wait no longer.
  virtual void stop_waiting() {}
  // Its receive window is narrow until a reader of so many bytes a second needs a wider one. A
  // server's send buffer grows with the window, and the server gives up a reader that has not taken
  // a third of that buffer in a minute.
  virtual void widen_for(size_t /*rate*/) {}
  // From now on, asks the destination's TCP for a sign of life after every 10 s of quiet. Returns
  // when it last gave one, if that was since the last call.
  virtual std::optional<Instant> ask_for_life(Instant /*now*/) { return std::nullopt; }
};

// A UDP socket with a port of its own.
class DatagramSocket {
 public:
  struct Arrival {
    Endpoint from;
    // It may be more than there was room for.
    size_t size = 0;
  };

  virtual ~DatagramSocket() = default;
  // False if there is no way there. One that finds a buffer full counts as sent.
  virtual bool send(const Endpoint& to, ByteView payload) = 0;
  // Nothing if none waits. Only after that is its listener sure to hear of the next.
  virtual std::optional<Arrival> receive(MutableBytes room) = 0;
};

// A name being resolved. Destroying it cancels the answer.
class Lookup {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Empty if the name has none. In any of these calls the listener may destroy the lookup.
    virtual void handle_addresses(std::span<const IpAddress> addresses, Instant now) = 0;
    // No server has said whether the name exists.
    virtual void handle_no_answer(Instant now) = 0;
    // The relay lacked the means to ask.
    virtual void handle_shortage(Instant now) { handle_no_answer(now); }
    // Otherwise IPv4 addresses hardly wait for those of IPv6.
    [[nodiscard]] virtual bool needs_ipv6() const { return false; }
  };

  virtual ~Lookup() = default;
  // Its answer was given while the other family's was still awaited.
  [[nodiscard]] virtual bool is_partial() const { return false; }
};

class Egress {
 public:
  virtual ~Egress() = default;
  virtual std::unique_ptr<Lookup> resolve(std::string_view name, Lookup::Listener& listener) = 0;
  // Whether the address is, just now, one of the relay's own host.
  [[nodiscard]] virtual bool is_own(const IpAddress& /*address*/) const { return false; }
  // The host's address on its route to that one, if it has a route.
  [[nodiscard]] virtual std::optional<IpAddress> source_for(const IpAddress& /*address*/) const {
    return std::nullopt;
  }
  // Whether a NAT64 is known to have this prefix. Its further bits do not matter.
  [[nodiscard]] virtual bool is_translated(const Prefix& /*prefix*/) const { return false; }
  // Whether the host has a further address that is_own() cannot know.
  [[nodiscard]] virtual bool is_behind_unnamed_nat() const { return false; }
  // Whether a connection to the address would test the way out. None does in a simulated world.
  [[nodiscard]] virtual bool can_probe(const IpAddress& /*address*/) const { return false; }
  // Null if the attempt cannot even start, which says nothing of the destination. One key leaves by
  // one address, for each family.
  virtual std::unique_ptr<Socket> connect(const Endpoint& to, tunnel::ExitKey key,
                                          Socket::Listener& listener) = 0;
  // A socket for peers of that one's family. Null if none can be had, as in a simulated world.
  virtual std::unique_ptr<DatagramSocket> bind(const IpAddress& /*peer*/, tunnel::ExitKey /*key*/,
                                               Socket::Listener& /*listener*/) {
    return nullptr;
  }

  SpareSockets& spare_sockets() { return spare_sockets_; }
  RecentFailures& failures() { return failures_; }
  Leases& leases() { return leases_; }
  ServersInUse& servers() { return servers_; }

 private:
  SpareSockets spare_sockets_;
  RecentFailures failures_;
  Leases leases_;
  ServersInUse servers_;
};

}  // namespace refract::relay
