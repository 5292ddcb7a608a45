#pragma once

// Three ways to hand a shard's datagrams to the kernel, side by side so that they can be compared.

#include <absl/container/flat_hash_map.h>
#include <linux/if_packet.h>
#include <linux/if_xdp.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <atomic>

#include "io/relay/next_hop.hpp"
#include "io/station/descriptor.hpp"
#include "io/station/socket_address.hpp"
#include "tap/path/compose.hpp"
#include "wire/backplane/packer.hpp"

namespace refract::io {

using backplane::Datagram;

inline void send_all(int fd, std::span<mmsghdr> messages) {
  for (size_t next = 0; next < messages.size();) {
    next += std::max(sendmmsg(fd, &messages[next], messages.size() - next, 0), 1);
  }
}

inline iovec piece_of(ByteView bytes) { return {const_cast<uint8_t*>(bytes.data()), bytes.size()}; }

// UDP. With `segments`, each tap's datagrams of about one length cross the stack as one packet.
class UdpSender {
 public:
  UdpSender(int fd, bool segments) : fd_(fd), segments_(segments) {}

  void send(std::span<const Datagram> all) {
    static constexpr ByteArray<backplane::kMaxJoined> kZeros{};
    std::vector<const Datagram*>& order = order_;
    order.clear();
    for (const Datagram& datagram : all) {
      order.push_back(&datagram);
    }
    std::ranges::sort(order, {}, [](const Datagram* each) { return std::pair(each->to, each); });
    pieces_.resize(all.size() * (backplane::kMostJoined + 1));
    envelopes_.resize(all.size());
    messages_.clear();
    iovec* piece = pieces_.data();
    for (size_t first = 0, end = 0; first < order.size(); first = end) {
      const Datagram& lead = *order[first];
      for (end = first + 1; segments_ && end < order.size() && end - first < 16; ++end) {
        const Datagram& before = *order[end - 1];
        const bool pads = before.parts[0][1] == static_cast<uint8_t>(backplane::Kind::kEmit) &&
                          4 * before.size >= 3 * lead.size;
        if (order[end]->to != lead.to || order[end]->size > lead.size ||
            (before.size != lead.size && !pads)) {
          break;
        }
      }
      iovec* start = piece;
      for (size_t i = first; i < end; ++i) {
        piece = std::ranges::transform(order[i]->messages(), piece, piece_of).out;
        if (i + 1 < end && order[i]->size < lead.size) {
          *piece++ = piece_of(ByteView(kZeros).first(lead.size - order[i]->size));
        }
      }
      Envelope& envelope = envelopes_[messages_.size()];
      envelope.to = SocketAddress::of(lead.to);
      msghdr header{&envelope.to, sizeof envelope.to.v4, start, static_cast<size_t>(piece - start)};
      if (end - first > 1) {
        header.msg_control = &envelope.control;
        header.msg_controllen = sizeof envelope.control;
        *CMSG_FIRSTHDR(&header) = {CMSG_LEN(sizeof lead.size), SOL_UDP, UDP_SEGMENT};
        std::memcpy(CMSG_DATA(CMSG_FIRSTHDR(&header)), &lead.size, sizeof lead.size);
      }
      messages_.push_back({header});
    }
    send_all(fd_, messages_);
  }

 private:
  struct Envelope {
    SocketAddress to;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(uint16_t))> control;
  };

  int fd_;
  bool segments_;
  std::vector<const Datagram*> order_;
  std::vector<iovec> pieces_;
  std::vector<Envelope> envelopes_;
  std::vector<mmsghdr> messages_;
};

// IP and UDP, over zeros. The MAC covers every byte, so there is no checksum.
inline void write_outer(uint8_t* ip, const Endpoint& from, const Datagram& datagram) {
  tap::write_ipv4(ip, frame::kUdp, 28 + datagram.size,
                  raw::load<uint32_t>(from.address.raw().data()),
                  raw::load<uint32_t>(datagram.to.address.raw().data()));
  raw::store_be16(ip + 20, from.port);
  raw::store_be16(ip + 22, datagram.to.port);
  raw::store_be16(ip + 24, 8 + datagram.size);
}

class FrameSender {
 public:
  virtual ~FrameSender() = default;
  virtual void add(const Datagram& datagram, const NextHop& hop) = 0;
  virtual void flush() = 0;
};

// A packet socket.
class PacketSender final : public FrameSender {
 public:
  explicit PacketSender(const Endpoint& local)
      : local_(local), socket_(checked(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK, 0), "open")) {
    const int buffer = 8 << 20;
    setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer, sizeof buffer);
  }

  void add(const Datagram& datagram, const NextHop& hop) override {
    Frame& frame = frames_[count_];
    frame.to = {.sll_family = AF_PACKET,
                .sll_protocol = htons(frame::kIpv4Type),
                .sll_ifindex = hop.interface,
                .sll_halen = 6};
    std::ranges::copy(hop.ethernet, frame.to.sll_addr);
    frame.outer = {};
    write_outer(frame.outer.data(), local_, datagram);
    frame.pieces[0] = piece_of(frame.outer);
    std::ranges::transform(datagram.messages(), &frame.pieces[1], piece_of);
    messages_[count_].msg_hdr = {&frame.to, sizeof frame.to, frame.pieces.data(),
                                 1U + datagram.count};
    if (++count_ == frames_.size()) {
      flush();
    }
  }

  void flush() override { send_all(socket_.get(), {messages_.data(), std::exchange(count_, 0)}); }

 private:
  struct Frame {
    sockaddr_ll to;
    ByteArray<28> outer;
    std::array<iovec, 1 + backplane::kMostJoined> pieces;
  };

  Endpoint local_;
  Descriptor socket_;
  std::array<Frame, 64> frames_{};
  std::array<mmsghdr, 64> messages_{};
  size_t count_ = 0;
};

// AF_XDP in copy mode, on the queue that has the shard's number. It only sends, and so needs no
// program.
class XdpSender final : public FrameSender {
 public:
  XdpSender(const Endpoint& local, const char* interface, uint32_t queue)
      : local_(local), socket_(checked(socket(AF_XDP, SOCK_RAW, 0), "open an XDP socket")) {
    rooms_ = static_cast<uint8_t*>(mmap(nullptr, kBatch * kRoom, PROT_READ | PROT_WRITE,
                                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0));
    set(XDP_UMEM_REG, xdp_umem_reg{reinterpret_cast<uint64_t>(rooms_), kBatch * kRoom, kRoom});
    for (const int ring : {XDP_UMEM_FILL_RING, XDP_UMEM_COMPLETION_RING, XDP_TX_RING}) {
      set(ring, kSlots);
    }
    xdp_mmap_offsets at{};
    socklen_t size = sizeof at;
    checked(getsockopt(socket_.get(), SOL_XDP, XDP_MMAP_OFFSETS, &at, &size), "find the rings");
    done_.map(socket_.get(), at.cr, XDP_UMEM_PGOFF_COMPLETION_RING);
    out_.map(socket_.get(), at.tx, XDP_PGOFF_TX_RING);
    const int buffer = 8 << 20;
    setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer, sizeof buffer);
    const sockaddr_xdp address{AF_XDP, XDP_COPY, if_nametoindex(interface), queue};
    checked(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
            "bind");
    ifreq request{};
    std::string_view(interface).copy(request.ifr_name, IFNAMSIZ - 1);
    const Descriptor probe(socket(AF_INET, SOCK_DGRAM, 0));
    checked(ioctl(probe.get(), SIOCGIFHWADDR, &request), "read an address");
    std::copy_n(request.ifr_hwaddr.sa_data, own_.size(), own_.begin());
  }

  void add(const Datagram& datagram, const NextHop& hop) override {
    const uint64_t at = uint64_t{count_} * kRoom;
    uint8_t* frame = rooms_ + at;
    std::fill_n(frame, tap::kOuterSize, 0);
    std::ranges::copy(own_, std::ranges::copy(hop.ethernet, frame).out);
    raw::store_be16(frame + 12, frame::kIpv4Type);
    write_outer(frame + frame::kEthernetSize, local_, datagram);
    uint8_t* end = frame + tap::kOuterSize;
    for (const ByteView message : datagram.messages()) {
      end = std::ranges::copy(message, end).out;
    }
    out_.items[(*out_.producer + count_) % kSlots] = {at, static_cast<uint32_t>(end - frame)};
    if (++count_ == kBatch) {
      flush();
    }
  }

  // The kernel copies each frame at once, so its room is free when this returns.
  void flush() override {
    out_.producer->store(*out_.producer + std::exchange(count_, 0), std::memory_order_release);
    for (int tries = 0; *out_.consumer != *out_.producer && tries < 100; ++tries) {
      sendto(socket_.get(), nullptr, 0, MSG_DONTWAIT, nullptr, 0);
      done_.consumer->store(*done_.producer, std::memory_order_release);
    }
  }

 private:
  static constexpr uint32_t kSlots = 2048;
  static constexpr uint32_t kRoom = 4096;
  static constexpr uint32_t kBatch = 32;

  template <typename Item>
  struct Ring {
    std::atomic<uint32_t>* producer = nullptr;
    std::atomic<uint32_t>* consumer = nullptr;
    Item* items = nullptr;

    void map(int fd, const xdp_ring_offset& at, off_t page) {
      auto* base = static_cast<uint8_t*>(mmap(nullptr, at.desc + kSlots * sizeof(Item),
                                              PROT_READ | PROT_WRITE, MAP_SHARED, fd, page));
      producer = reinterpret_cast<std::atomic<uint32_t>*>(base + at.producer);
      consumer = reinterpret_cast<std::atomic<uint32_t>*>(base + at.consumer);
      items = reinterpret_cast<Item*>(base + at.desc);
    }
  };

  template <typename Value>
  void set(int name, const Value& value) {
    checked(setsockopt(socket_.get(), SOL_XDP, name, &value, sizeof value), "set up an XDP socket");
  }

  Endpoint local_;
  Descriptor socket_;
  ByteArray<6> own_{};
  uint8_t* rooms_ = nullptr;
  uint32_t count_ = 0;
  Ring<uint64_t> done_;
  Ring<xdp_desc> out_;
};

}  // namespace refract::io
