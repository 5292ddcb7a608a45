#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/socket.h>

#include <array>
#include <functional>

#include "io/relay/frame_sender.hpp"
#include "io/relay/next_hop.hpp"
#include "io/station/descriptor.hpp"
#include "io/station/socket_address.hpp"

namespace refract::io {

// A shard's UDP port. What the kernel does not take is lost, as it would be on a wire.
class BackplaneSocket final : public backplane::Packer {
 public:
  explicit BackplaneSocket(const Endpoint& local);
  BackplaneSocket(BackplaneSocket&&) = delete;

  [[nodiscard]] int fd() const { return socket_.get(); }

  // Reads one batch.
  void receive(const std::function<void(ByteView)>& handle);

 private:
  static constexpr size_t kBatch = 64;

  struct Control {
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> bytes;
  };

  struct Slot {
    iovec data;
    Control control;
  };

  struct Way {
    std::optional<NextHop> hop;
    Instant asked = Instant::min();
  };

  void send(std::span<const backplane::Datagram> datagrams) override;

  Descriptor socket_;
  FrameSender frames_;
  absl::flat_hash_map<IpAddress, Way> ways_;
  Bytes incoming_;
  // Set up once, since a batch is mostly far from full.
  std::array<Slot, kBatch> slots_;
  std::array<mmsghdr, kBatch> received_;
};

}  // namespace refract::io
