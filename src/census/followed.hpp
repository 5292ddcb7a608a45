#pragma once

#include <vector>

#include "census/usage.hpp"
#include "wire/frame.hpp"

namespace refract::census {

// A few of one server's connections, followed by their clients' packets alone: the sequence number
// shows what went up, and the acknowledgement what came down. It keeps no client's address.
class Followed {
 public:
  using Time = std::chrono::sys_time<Duration>;

  static constexpr size_t kMost = 32;

  // A client's packet from that port. A SYN begins a connection, if there is room.
  void add(uint16_t port, const Layout& packet, Time at);

  // Those that are still open count as what they have been so far.
  [[nodiscard]] Kinds kinds() const;

 private:
  struct Connection {
    uint16_t port = 0;
    uint32_t seq = 0;
    std::optional<uint32_t> ack;
    Time began;
    Time heard;
    Usage usage;
  };

  void retire(std::vector<Connection>::iterator connection);

  std::vector<Connection> open_;
  Kinds ended_;
};

}  // namespace refract::census
