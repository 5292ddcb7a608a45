#pragma once

#include <deque>
#include <map>

#include "io/relay/next_hop.hpp"
#include "io/relay/xdp_socket.hpp"
#include "wire/backplane/packer.hpp"

namespace refract::io {

// Hands UDP datagrams to one port's driver as whole frames. That spares each the kernel's route
// look-up, firewall, checksum and queueing discipline, and no capture on this host sees it.
class FrameSender {
 public:
  // So many wait here while the port is full, and any more are lost.
  static constexpr size_t kMostWaiting = 2048;

  explicit FrameSender(std::shared_ptr<XdpQueue> queue) : socket_(std::move(queue)) {}

  bool bind() { return socket_.bind(); }
  [[nodiscard]] bool is_bound() const { return socket_.is_bound(); }

  // Room for a datagram, from where add() need not copy it, or null.
  uint8_t* lend();
  // It ignores room that is not its own.
  void take_back(const uint8_t* room);

  // The hop must be on Ethernet. Says whether lent room has gone with the datagram.
  bool add(const Endpoint& from, const backplane::Datagram& datagram, const NextHop& hop);
  // False if frames still wait for the port.
  bool flush();

 private:
  bool add_copy(ByteView frame);

  XdpSocket socket_;
  std::deque<Bytes> waiting_;
};

// By the index of their interface.
using FrameSenders = std::map<int, FrameSender>;

// Deals the queues of the Ethernet ports that lead to the taps to a relay's shards.
class PortQueues {
 public:
  PortQueues(const IpAddress& relay, std::span<const IpAddress> taps);

  // Needs CAP_NET_RAW and CAP_NET_ADMIN. Throws Error.
  FrameSenders open_for_next_shard();

 private:
  // A queue is opened when a shard first needs it.
  std::map<int, std::vector<std::shared_ptr<XdpQueue>>> ports_;
  size_t shards_ = 0;
};

}  // namespace refract::io
