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
  // Datagrams for a port that has none of the senders go through the kernel's stack.
  explicit BackplaneSocket(const Endpoint& local, FrameSenders senders = {});
  BackplaneSocket(BackplaneSocket&&) = delete;

  [[nodiscard]] int fd() const { return socket_.get(); }

  // These also see to the frames that wait for a full port.
  void send_due(Instant now);
  [[nodiscard]] Instant next_sending() const { return std::min(next_timer(), retry_at_); }

  // Has receive() poll the port, which puts off the port's own interrupt. Linux allows it from 6.4.
  void set_polling(bool polls) const;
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
    FrameSender* frames = nullptr;
    // Seconds in a row for which it has been on Ethernet, and has had none.
    unsigned slow_for = 0;
  };

  uint8_t* borrow(const Endpoint& to) override;
  void give_back(uint8_t* room) override;
  void send(std::span<const backplane::Datagram> datagrams) override;
  Way& way_to(const Endpoint& tap) { return ways_[raw::load<uint32_t>(tap.address.raw().data())]; }
  void review(Way& way, const IpAddress& tap);
  void flush_frames();

  Endpoint local_;
  Descriptor socket_;
  FrameSenders senders_;
  Instant retry_at_ = kNever;
  absl::flat_hash_map<uint32_t, Way> ways_;
  Bytes incoming_;
  // Set up once, since a batch is mostly far from full.
  std::array<Slot, kBatch> slots_;
  std::array<mmsghdr, kBatch> received_;
};

}  // namespace refract::io
