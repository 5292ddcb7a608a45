#include "io/relay/frame_sender.hpp"

#include "wire/ipv4.hpp"

namespace refract::io {
namespace {

iovec piece_of(ByteView bytes) { return {const_cast<uint8_t*>(bytes.data()), bytes.size()}; }

uint32_t in_network_order(const Endpoint& endpoint) {
  return raw::load<uint32_t>(endpoint.address.raw().data());
}

}  // namespace

// With protocol 0 it receives nothing.
FrameSender::FrameSender(const Endpoint& local)
    : local_(local),
      socket_(checked(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                      "open a packet socket")) {}

void FrameSender::add(const backplane::Datagram& datagram, int interface,
                      const ByteArray<6>& ethernet) {
  Frame& frame = frames_[count_];
  frame.to = {.sll_family = AF_PACKET,
              .sll_protocol = __builtin_bswap16(frame::kIpv4Type),
              .sll_ifindex = interface,
              .sll_halen = sizeof ethernet};
  std::ranges::copy(ethernet, frame.to.sll_addr);

  // The MAC covers every byte, so UDP needs no checksum.
  frame.ip_and_udp = {0, backplane::service_of(datagram.kind())};
  uint8_t* udp = &frame.ip_and_udp[frame::kIpv4Size];
  const size_t size = frame.ip_and_udp.size() + datagram.size;
  write_ipv4(frame.ip_and_udp.data(), frame::kUdp, size, in_network_order(local_),
             in_network_order(datagram.to));
  raw::store_be16(udp, local_.port);
  raw::store_be16(udp + 2, datagram.to.port);
  raw::store_be16(udp + 4, size - frame::kIpv4Size);

  frame.pieces[0] = piece_of(frame.ip_and_udp);
  std::ranges::transform(datagram.messages(), &frame.pieces[1], piece_of);
  messages_[count_].msg_hdr = {.msg_name = &frame.to,
                               .msg_namelen = sizeof frame.to,
                               .msg_iov = frame.pieces.data(),
                               .msg_iovlen = 1U + datagram.count};
  if (++count_ == kBatch) {
    flush();
  }
}

// A frame that the kernel refuses is skipped.
void FrameSender::flush() {
  for (size_t next = 0; next < count_;) {
    next += std::max(sendmmsg(fd(), &messages_[next], count_ - next, 0), 1);
  }
  count_ = 0;
}

}  // namespace refract::io
