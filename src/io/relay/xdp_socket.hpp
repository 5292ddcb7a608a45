#pragma once

// AF_XDP, for sending only. It needs no program on the port, and works with any driver.

#include <linux/if_xdp.h>

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "io/station/descriptor.hpp"
#include "wire/bytes.hpp"

namespace refract::io {

// A ring that is shared with the kernel. Its two counts wrap around.
template <typename Slot>
struct XdpRing {
  std::shared_ptr<void> mapping;
  uint32_t* producer = nullptr;
  uint32_t* consumer = nullptr;
  std::span<Slot> slots;

  Slot& operator[](uint32_t count) const { return slots[count & (slots.size() - 1)]; }
};

// One of a port's queues, and the memory that its frames leave from. The kernel allows a queue one
// such memory, so where a port has fewer queues than the relay has shards, they share it.
class XdpQueue {
 public:
  static constexpr size_t kChunkSize = 3584;

  // Needs CAP_NET_RAW. Throws Error.
  XdpQueue(int interface, uint32_t index);

 private:
  friend class XdpSocket;

  bool bind();
  // Gives `hand` a few chunks while more than `spared` are free, or takes what it has too many.
  void deal(std::vector<uint64_t>& hand, size_t spared);

  int interface_;
  uint32_t index_;
  std::shared_ptr<void> memory_;
  Descriptor socket_;
  std::mutex mutex_;
  bool is_bound_ = false;
  XdpRing<uint64_t> completed_;
  std::vector<uint64_t> free_;
};

// One thread's way into a queue.
class XdpSocket {
 public:
  enum class Port : uint8_t { kFree, kFull, kDown };

  // Needs CAP_NET_RAW and CAP_NET_ADMIN. Throws Error.
  explicit XdpSocket(std::shared_ptr<XdpQueue> queue);

  // False while another program has the queue. One that has ended keeps it for a moment.
  bool bind();
  // Until the port is removed.
  [[nodiscard]] bool is_bound() const { return is_bound_; }

  // A chunk to write a frame in, or null unless more than `spared` are free.
  uint8_t* take_chunk(size_t spared);
  // These take any address in a chunk.
  [[nodiscard]] bool owns(const uint8_t* place) const;
  void give_back(const uint8_t* place);

  // The frame lies in a chunk, which goes with it. False if the port takes no more now.
  bool add(ByteView frame);
  // Hands the frames to the port. While that is full they wait for the next call, and while it is
  // down they are lost.
  Port flush();

 private:
  [[nodiscard]] uint8_t* memory() const { return static_cast<uint8_t*>(queue_->memory_.get()); }
  [[nodiscard]] uint64_t offset_of(const uint8_t* place) const;
  void blank_frames();

  std::shared_ptr<XdpQueue> queue_;
  Descriptor socket_;
  XdpRing<xdp_desc> ring_;
  std::vector<uint64_t> chunks_;
  uint32_t added_ = 0;
  uint32_t taken_ = 0;
  bool is_bound_ = false;
};

}  // namespace refract::io
