#include "io/relay/frame_sender.hpp"

#include <net/if.h>

#include "io/station/card.hpp"
#include "wire/ipv4.hpp"

namespace refract::io {
namespace {

constexpr size_t kUdpSize = 8;
constexpr size_t kOuterSize = frame::kEthernetSize + frame::kIpv4Size + kUdpSize;
static_assert(kOuterSize + backplane::kMaxJoined <= XdpQueue::kChunkSize);

uint32_t in_network_order(const Endpoint& endpoint) {
  return raw::load<uint32_t>(endpoint.address.raw().data());
}

// The MAC covers every byte, so UDP needs no checksum.
void write_frame(const Endpoint& from, const backplane::Datagram& datagram, const NextHop& hop,
                 uint8_t* out) {
  std::fill_n(out, kOuterSize, 0);
  std::ranges::copy(hop.ethernet.value_or(ByteArray<6>{}), out);
  std::ranges::copy(hop.own_ethernet, out + 6);
  raw::store_be16(out + 12, frame::kIpv4Type);
  uint8_t* ip = out + frame::kEthernetSize;
  ip[1] = backplane::service_of(datagram.kind());
  write_ipv4(ip, frame::kUdp, frame::kIpv4Size + kUdpSize + datagram.size, in_network_order(from),
             in_network_order(datagram.to));
  uint8_t* udp = ip + frame::kIpv4Size;
  raw::store_be16(udp, from.port);
  raw::store_be16(udp + 2, datagram.to.port);
  raw::store_be16(udp + 4, kUdpSize + datagram.size);
  out += kOuterSize;
  for (const ByteView message : datagram.messages()) {
    out = std::ranges::copy(message, out).out;
  }
}

}  // namespace

void FrameSender::add(const Endpoint& from, const backplane::Datagram& datagram,
                      const NextHop& hop) {
  const size_t size = kOuterSize + datagram.size;
  // Nothing else on this way keeps an overlong Measure from the driver.
  if (size > frame::kEthernetSize + hop.mtu) {
    return;
  }
  MutableBytes room = waiting_.empty() ? socket_.add(size) : MutableBytes();
  if (room.empty() && waiting_.size() < kMostWaiting) {
    room = waiting_.emplace_back(size);
  }
  if (!room.empty()) {
    write_frame(from, datagram, hop, room.data());
  }
}

bool FrameSender::flush() {
  for (MutableBytes room;
       !waiting_.empty() && !(room = socket_.add(waiting_.front().size())).empty();
       waiting_.pop_front()) {
    std::ranges::copy(waiting_.front(), room.begin());
  }
  const XdpSocket::Port port = socket_.flush();
  if (port == XdpSocket::Port::kDown) {
    waiting_.clear();
  }
  return port != XdpSocket::Port::kFull && waiting_.empty();
}

PortQueues::PortQueues(std::span<const IpAddress> taps) {
  for (const IpAddress& tap : taps) {
    const NextHop hop = NextHop::to(tap, std::nullopt).value_or(NextHop{});
    std::array<char, IF_NAMESIZE> name{};
    if (hop.own_ethernet != ByteArray<6>{} && !ports_.contains(hop.interface) &&
        if_indextoname(hop.interface, name.data()) != nullptr) {
      ports_[hop.interface].resize(std::max<size_t>(Card::of(name.data()).queues, 1));
    }
  }
}

FrameSenders PortQueues::open_for_next_shard() {
  FrameSenders senders;
  for (auto& [interface, queues] : ports_) {
    const size_t index = shards_ % queues.size();
    if (!queues[index]) {
      queues[index] = std::make_shared<XdpQueue>(interface, index);
    }
    senders.emplace(interface, queues[index]);
  }
  ++shards_;
  return senders;
}

}  // namespace refract::io
