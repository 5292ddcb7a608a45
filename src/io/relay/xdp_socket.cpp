#include "io/relay/xdp_socket.hpp"

#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <cstring>

namespace refract::io {
namespace {

// A port holds so many of our frames at most, which is 1.4 ms at 10 Gbit/s.
constexpr uint32_t kChunks = 512;
constexpr size_t kPageSize = 4096;
constexpr size_t kMemory = kChunks * kPageSize;
// What the kernel takes in one call.
constexpr uint32_t kBatch = 32;
// Few enough that the idle shards of a queue leave chunks for the others.
constexpr size_t kHand = 4;

// Chunks start at different places in their pages, and so in different sets of the cache.
uint64_t chunk_at(uint64_t offset) {
  constexpr uint64_t kLine = 64;
  const uint64_t page = offset / kPageSize;
  return page * kPageSize + page % ((kPageSize - XdpQueue::kChunkSize) / kLine) * kLine;
}

Descriptor open_socket() {
  return Descriptor(checked(socket(AF_XDP, SOCK_RAW | SOCK_CLOEXEC, 0), "open an AF_XDP socket"));
}

void set_option(int fd, int level, int name, uint32_t value) {
  checked(setsockopt(fd, level, name, &value, sizeof value), "set up an AF_XDP socket");
}

std::shared_ptr<void> map(size_t size, int flags, int fd, off_t offset) {
  void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, flags, fd, offset);
  checked(start == MAP_FAILED ? -1 : 0, "map an AF_XDP socket's memory");
  return {start, [size](void* mapped) { munmap(mapped, size); }};
}

template <typename Slot>
XdpRing<Slot> make_ring(int fd, int option, uint32_t size,
                        xdp_ring_offset xdp_mmap_offsets::* which, off_t page) {
  set_option(fd, SOL_XDP, option, size);
  xdp_mmap_offsets offsets{};
  socklen_t length = sizeof offsets;
  checked(getsockopt(fd, SOL_XDP, XDP_MMAP_OFFSETS, &offsets, &length), "find AF_XDP's rings");
  const xdp_ring_offset& at = offsets.*which;
  const std::shared_ptr<void> mapping = map(at.desc + size * sizeof(Slot), MAP_SHARED, fd, page);
  auto* start = static_cast<uint8_t*>(mapping.get());
  return {mapping,
          reinterpret_cast<uint32_t*>(start + at.producer),
          reinterpret_cast<uint32_t*>(start + at.consumer),
          {reinterpret_cast<Slot*>(start + at.desc), size}};
}

uint32_t read(uint32_t& count) { return std::atomic_ref(count).load(std::memory_order_acquire); }

void publish(uint32_t& count, uint32_t value) {
  std::atomic_ref(count).store(value, std::memory_order_release);
}

}  // namespace

XdpQueue::XdpQueue(int interface, uint32_t index)
    : interface_(interface),
      index_(index),
      memory_(map(kMemory, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
      socket_(open_socket()) {
  madvise(memory_.get(), kMemory, MADV_HUGEPAGE);
  // Later kernels have a field where this struct has padding.
  xdp_umem_reg memory;
  std::memset(&memory, 0, sizeof memory);
  memory.addr = reinterpret_cast<uintptr_t>(memory_.get());
  memory.len = kMemory;
  memory.chunk_size = kPageSize;
  checked(setsockopt(socket_.get(), SOL_XDP, XDP_UMEM_REG, &memory, sizeof memory),
          "lock 2 MB for each shard's frames (LimitMEMLOCK)");
  completed_ = make_ring<uint64_t>(socket_.get(), XDP_UMEM_COMPLETION_RING, 2 * kChunks,
                                   &xdp_mmap_offsets::cr, XDP_UMEM_PGOFF_COMPLETION_RING);
  // The kernel insists on these two.
  set_option(socket_.get(), SOL_XDP, XDP_UMEM_FILL_RING, 1);
  set_option(socket_.get(), SOL_XDP, XDP_TX_RING, 1);
  for (uint64_t page = 0; page < kMemory; page += kPageSize) {
    free_.push_back(chunk_at(page));
  }
}

// Without XDP_COPY, some drivers would receive into this memory too.
bool XdpQueue::bind() {
  const std::scoped_lock lock(mutex_);
  const sockaddr_xdp queue{AF_XDP, XDP_COPY, static_cast<uint32_t>(interface_), index_};
  is_bound_ = is_bound_ ||
              ::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&queue), sizeof queue) == 0;
  return is_bound_;
}

// The last to come back go first, while they are still in the cache.
void XdpQueue::deal(std::vector<uint64_t>& hand, size_t spared) {
  const std::scoped_lock lock(mutex_);
  const uint32_t end = read(*completed_.producer);
  for (uint32_t next = *completed_.consumer; next != end; ++next) {
    free_.push_back(chunk_at(completed_[next]));
  }
  publish(*completed_.consumer, end);
  for (; hand.size() > kHand; hand.pop_back()) {
    free_.push_back(hand.back());
  }
  for (; hand.size() < kHand && free_.size() > spared; free_.pop_back()) {
    hand.push_back(free_.back());
  }
}

XdpSocket::XdpSocket(std::shared_ptr<XdpQueue> queue)
    : queue_(std::move(queue)),
      socket_(open_socket()),
      ring_(make_ring<xdp_desc>(socket_.get(), XDP_TX_RING, kBatch, &xdp_mmap_offsets::tx,
                                XDP_PGOFF_TX_RING)) {
  set_option(socket_.get(), SOL_SOCKET, SO_SNDBUFFORCE, 2 * kMemory);
}

bool XdpSocket::bind() {
  const sockaddr_xdp shared{AF_XDP, XDP_SHARED_UMEM, static_cast<uint32_t>(queue_->interface_),
                            queue_->index_, static_cast<uint32_t>(queue_->socket_.get())};
  is_bound_ = is_bound_ ||
              (queue_->bind() && ::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&shared),
                                        sizeof shared) == 0);
  return is_bound_;
}

uint8_t* XdpSocket::take_chunk(size_t spared) {
  if (chunks_.empty()) {
    queue_->deal(chunks_, spared);
    if (chunks_.empty()) {
      return nullptr;
    }
  }
  const uint64_t chunk = chunks_.back();
  chunks_.pop_back();
  return memory() + chunk;
}

uint64_t XdpSocket::offset_of(const uint8_t* place) const {
  return reinterpret_cast<uintptr_t>(place) - reinterpret_cast<uintptr_t>(memory());
}

bool XdpSocket::owns(const uint8_t* place) const { return offset_of(place) < kMemory; }

void XdpSocket::give_back(const uint8_t* place) {
  chunks_.push_back(chunk_at(offset_of(place)));
  if (chunks_.size() > 2 * kHand) {
    queue_->deal(chunks_, 0);
  }
}

bool XdpSocket::add(ByteView frame) {
  if (added_ - taken_ == kBatch && flush() != Port::kFree) {
    return false;
  }
  ring_[added_++] = {offset_of(frame.data()), static_cast<uint32_t>(frame.size())};
  return true;
}

XdpSocket::Port XdpSocket::flush() {
  publish(*ring_.producer, added_);
  // A call ends with EBUSY at a frame that the port drops.
  while (taken_ != added_) {
    const int error = sendto(socket_.get(), nullptr, 0, MSG_DONTWAIT, nullptr, 0) < 0 ? errno : 0;
    const uint32_t before = std::exchange(taken_, read(*ring_.consumer));
    if (error == ENETDOWN || error == ENXIO) {
      is_bound_ &= error != ENXIO;
      blank_frames();
      return Port::kDown;
    }
    if (taken_ == before && error != EBUSY) {
      return Port::kFull;
    }
  }
  return Port::kFree;
}

// What is in the ring cannot be taken back, and leaves when the port is up again. A flow's packet
// must not appear minutes late.
void XdpSocket::blank_frames() {
  constexpr size_t kAddresses = 12;
  for (uint32_t count = taken_; count != added_; ++count) {
    std::fill_n(memory() + ring_[count].addr + kAddresses, ring_[count].len - kAddresses, 0);
  }
}

}  // namespace refract::io
