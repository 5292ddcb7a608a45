#pragma once

#include <sys/socket.h>

#include <array>
#include <functional>

#include "io/station/descriptor.hpp"
#include "io/station/socket_address.hpp"
#include "wire/backplane/sink.hpp"

namespace refract::io {

// A shard's UDP socket. Datagrams are written straight into the buffer that goes to the kernel, and
// a run of equal ones for one tap crosses the kernel's stack as a single packet.
class BackplaneSocket final : public backplane::Sink {
 public:
  explicit BackplaneSocket(const Endpoint& local);
  BackplaneSocket(BackplaneSocket&&) = delete;

  [[nodiscard]] int fd() const { return socket_.get(); }

  MutableBytes datagram(const Endpoint& to, size_t size) override;
  void hold_until(Instant due) override { due_ = due; }
  // Sends what is due. What the kernel does not take is lost, as it would be on a wire.
  void flush(Instant now);
  [[nodiscard]] Instant next_timer() const { return next_due_; }
  // Reads one batch.
  void receive(const std::function<void(ByteView)>& handle);

 private:
  static constexpr size_t kBatch = 64;
  static constexpr size_t kMaxRunBytes = 65'000;
  static constexpr size_t kMaxRunLength = 64;
  static constexpr size_t kMaxRuns = 256;

  // Datagrams of `stride` bytes each, but for a shorter last one.
  struct Run {
    Endpoint to;
    Instant due;
    size_t start = 0;
    size_t size = 0;
    size_t stride = 0;

    [[nodiscard]] bool takes(const Run& next) const;
  };

  struct Control {
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> bytes;
  };

  struct Envelope {
    SocketAddress to;
    Control control;

    msghdr address(const Run& run, std::span<iovec> pieces);
  };

  struct Slot {
    iovec data;
    Control control;
  };

  void make_room(size_t size);
  void send_until(Instant until);
  void send(std::span<const Run> runs);

  Descriptor socket_;
  // Its two halves are filled in turn.
  Bytes outgoing_;
  size_t used_ = 0;
  // In the order in which they were written, which keeps each flow's packets in order.
  std::vector<Run> runs_;
  std::vector<Run> leaving_;
  Instant due_ = backplane::kAtOnce;
  Instant next_due_ = kNever;
  Bytes incoming_;
  // Set up once, since a batch is mostly far from full.
  std::array<Slot, kBatch> slots_;
  std::array<mmsghdr, kBatch> received_;
};

}  // namespace refract::io
