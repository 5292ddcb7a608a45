#include "linksim/packet_socket.hpp"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <poll.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstring>

#include "wire/error.hpp"

namespace refract::linksim {
namespace {

constexpr unsigned kSlotBytes = 4096;
constexpr unsigned kSlots = 4096;
constexpr unsigned kBlockBytes = 16 * kSlotBytes;
constexpr unsigned kRingBytes = kSlots * kSlotBytes;
constexpr int kBatch = 256;

template <typename Value>
void set_option(int fd, int level, int name, const Value& value) {
  checked(setsockopt(fd, level, name, &value, sizeof value), "set a packet socket's option");
}

// IPv6 addresses are compared by their second word, and told apart by that and their last.
void keep_share_of_hosts(int fd, const Share& share) {
  // The relays' networks in lab/plan.py: 198.19.1.0/24 and 2001:db8:2:1::/64.
  const uint32_t spread_v4 = share.spreads_relays ? 0xc61301 : UINT32_MAX;
  const uint32_t spread_v6 = share.spreads_relays ? 0x20001 : UINT32_MAX;
  constexpr uint16_t kIfEqual = BPF_JMP | BPF_JEQ | BPF_K;
  constexpr uint16_t kLoad = BPF_LD | BPF_W | BPF_ABS;
  constexpr uint16_t kToX = BPF_MISC | BPF_TAX;
  constexpr uint16_t kFromX = BPF_MISC | BPF_TXA;
  constexpr uint16_t kIfAboveX = BPF_JMP | BPF_JGT | BPF_X;
  std::array<sock_filter, 45> code{{
      // Frames from MAC addresses that start with 02:ff only load a tap, and are carried no
      // further.
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 6),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0x02ff, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 12),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_IPV6, 14, 0),
      // IPv4: X is the lower address, and A the same less its last byte.
      BPF_STMT(kLoad, 26),
      BPF_STMT(kToX, 0),
      BPF_STMT(kLoad, 30),
      BPF_JUMP(kIfAboveX, 0, 1, 0),
      BPF_STMT(kToX, 0),
      BPF_STMT(kFromX, 0),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 8),
      // For a relay's TCP they are the two ports instead.
      BPF_JUMP(kIfEqual, spread_v4, 0, 24),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 23),
      BPF_JUMP(kIfEqual, IPPROTO_TCP, 0, 22),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 34),
      BPF_STMT(kToX, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 36),
      BPF_STMT(BPF_JMP | BPF_JA, 18),
      // IPv6: X is the lower address's second word, and A its last.
      BPF_STMT(kLoad, 26),
      BPF_STMT(kToX, 0),
      BPF_STMT(kLoad, 42),
      BPF_JUMP(kIfAboveX, 0, 3, 0),
      BPF_STMT(kToX, 0),
      BPF_STMT(kLoad, 50),
      BPF_STMT(BPF_JMP | BPF_JA, 1),
      BPF_STMT(kLoad, 34),
      // Again the ports, for a relay's TCP.
      BPF_STMT(BPF_ST, 0),
      BPF_STMT(kFromX, 0),
      BPF_JUMP(kIfEqual, spread_v6, 2, 0),
      BPF_STMT(BPF_LD | BPF_MEM, 0),
      BPF_STMT(BPF_JMP | BPF_JA, 5),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 20),
      BPF_JUMP(kIfEqual, IPPROTO_TCP, 0, 3),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 54),
      BPF_STMT(kToX, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 56),
      // Fibonacci hashing spreads evenly spaced addresses evenly.
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, 0x9e3779b1),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 16),
      BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, share.count),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 16),
      BPF_JUMP(kIfEqual, share.index, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  set_option(fd, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{code.size(), code.data()});
}

void keep_share_of_pairs(int fd, unsigned share, unsigned shares) {
  std::array<sock_filter, 8> code{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 30),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 26),
      BPF_STMT(BPF_ALU | BPF_SUB | BPF_X, 0),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, shares),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, share, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  set_option(fd, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{code.size(), code.data()});
}

// The kernel stamps frames with calendar time. Reads are retried so that a preemption between the
// two clocks cannot shift a batch.
Duration calendar_ahead_of_monotonic() {
  for (;;) {
    const Instant before = std::chrono::steady_clock::now();
    const Duration calendar = std::chrono::system_clock::now().time_since_epoch();
    if (std::chrono::steady_clock::now() - before < 5us) {
      return calendar - before.time_since_epoch();
    }
  }
}

}  // namespace

int checked(int result, const char* what) {
  if (result < 0) {
    throw Error("cannot {}: {}", what, std::strerror(errno));
  }
  return result;
}

void keep_share(int fd, const Share& share) {
  if (share.by_pair) {
    keep_share_of_pairs(fd, share.index, share.count);
  } else {
    keep_share_of_hosts(fd, share);
  }
}

PacketSocket::PacketSocket(const Share& share)
    : fd_(checked(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), "open a packet socket")) {
  keep_share(fd_, share);
  set_option(fd_, SOL_SOCKET, SO_SNDBUFFORCE, 64 << 20);
  set_option(fd_, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1);
  set_option(fd_, SOL_PACKET, PACKET_VERSION, int{TPACKET_V2});
  set_option(fd_, SOL_PACKET, PACKET_RX_RING,
             tpacket_req{kBlockBytes, kRingBytes / kBlockBytes, kSlotBytes, kSlots});
  void* ring = mmap(nullptr, kRingBytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd_, 0);
  checked(ring == MAP_FAILED ? -1 : 0, "map a packet ring");
  ring_ = static_cast<uint8_t*>(ring);
  const sockaddr_ll every_port{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL)};
  checked(bind(fd_, reinterpret_cast<const sockaddr*>(&every_port), sizeof every_port),
          "bind a packet socket");
}

PacketSocket::~PacketSocket() {
  munmap(ring_, kRingBytes);
  close(fd_);
}

bool PacketSocket::receive(const Receiver& receiver) {
  const Duration ahead = calendar_ahead_of_monotonic();
  const Instant now = std::chrono::steady_clock::now();
  for (int count = 0; count < kBatch; ++count) {
    uint8_t* slot = ring_ + next_slot_ * kSlotBytes;
    auto* header = reinterpret_cast<tpacket2_hdr*>(slot);
    const std::atomic_ref status(header->tp_status);
    if ((status.load(std::memory_order_acquire) & TP_STATUS_USER) == 0) {
      return false;
    }
    if (header->tp_snaplen == header->tp_len) {
      const auto* from = reinterpret_cast<sockaddr_ll*>(slot + TPACKET_ALIGN(sizeof *header));
      const Duration stamp = std::chrono::seconds(header->tp_sec) + Duration(header->tp_nsec);
      // If the calendar was set since the stamp, the frame must not hold its link for hours.
      const Instant sent = abs(Instant(stamp - ahead) - now) < 1min ? Instant(stamp - ahead) : now;
      receiver(from->sll_ifindex, {slot + header->tp_mac, header->tp_len}, sent);
    } else {
      ++dropped_;
    }
    status.store(TP_STATUS_KERNEL, std::memory_order_release);
    next_slot_ = (next_slot_ + 1) % kSlots;
  }
  return true;
}

bool PacketSocket::send(int port, ByteView frame) const {
  const sockaddr_ll to{.sll_family = AF_PACKET, .sll_ifindex = port};
  return sendto(fd_, frame.data(), frame.size(), MSG_DONTWAIT,
                reinterpret_cast<const sockaddr*>(&to), sizeof to) >= 0;
}

void PacketSocket::wait(Duration at_most) const {
  pollfd readable{.fd = fd_, .events = POLLIN};
  const timespec timeout{at_most / 1s, (at_most % 1s).count()};
  ppoll(&readable, 1, &timeout, nullptr);
}

uint64_t PacketSocket::dropped() {
  tpacket_stats since_last{};
  socklen_t size = sizeof since_last;
  checked(getsockopt(fd_, SOL_PACKET, PACKET_STATISTICS, &since_last, &size), "count drops");
  dropped_ += since_last.tp_drops;
  return dropped_;
}

}  // namespace refract::linksim
