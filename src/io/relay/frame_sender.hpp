#pragma once

#include <linux/if_packet.h>
#include <sys/socket.h>

#include "io/station/descriptor.hpp"
#include "wire/backplane/packer.hpp"

namespace refract::io {

// Sends UDP datagrams through a packet socket, which spares each the kernel's route look-up,
// firewall and checksum. They still pass the interface's queue, and captures see them.
class FrameSender {
 public:
  // Needs CAP_NET_RAW.
  explicit FrameSender(const Endpoint& local);
  FrameSender(FrameSender&&) = delete;

  // The datagram's bytes must stay until flush().
  void add(const backplane::Datagram& datagram, int interface, const ByteArray<6>& ethernet);
  void flush();

  [[nodiscard]] int fd() const { return socket_.get(); }

 private:
  static constexpr size_t kBatch = 64;

  struct Frame {
    sockaddr_ll to;
    ByteArray<28> ip_and_udp;
    std::array<iovec, 1 + backplane::kMostJoined> pieces;
  };

  Endpoint local_;
  Descriptor socket_;
  std::array<Frame, kBatch> frames_{};
  std::array<mmsghdr, kBatch> messages_{};
  size_t count_ = 0;
};

}  // namespace refract::io
