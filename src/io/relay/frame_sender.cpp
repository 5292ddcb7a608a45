#include "io/relay/frame_sender.hpp"

#include <net/if.h>

#include "io/station/card.hpp"
#include "wire/ipv4.hpp"

namespace refract::io {
namespace {

constexpr size_t kUdpSize = 8;
constexpr size_t kOuterSize = frame::kEthernetSize + frame::kIpv4Size + kUdpSize;
constexpr size_t kHeadroom = 48;
static_assert(kOuterSize <= kHeadroom && kHeadroom + backplane::kMaxJoined <= XdpQueue::kChunkSize);

uint32_t in_network_order(const Endpoint& endpoint) {
  return raw::load<uint32_t>(endpoint.address.raw().data());
}

// The MAC covers every byte, so UDP needs no checksum.
void write_headers(const Endpoint& from, const backplane::Datagram& datagram, const NextHop& hop,
                   uint8_t* out) {
  std::fill_n(out, kOuterSize, 0);
  std::ranges::copy(hop.ethernet.value_or(ByteArray<6>{}), out);
  std::ranges::copy(hop.own_ethernet, out + 6);
  raw::store_be16(out + 12, frame::kIpv4Type);
  uint8_t* ip = out + frame::kEthernetSize;
  ip[1] = backplane::service_of(datagram.kind());
  write_ipv4(ip, frame::kUdp, frame::kIpv4Size + kUdpSize + datagram.bytes.size(),
             in_network_order(from), in_network_order(datagram.to));
  uint8_t* udp = ip + frame::kIpv4Size;
  raw::store_be16(udp, from.port);
  raw::store_be16(udp + 2, datagram.to.port);
  raw::store_be16(udp + 4, kUdpSize + datagram.bytes.size());
}

}  // namespace

uint8_t* FrameSender::lend() {
  // Messages that are not yet due must leave some for those that are.
  constexpr size_t kSpared = 64;
  uint8_t* chunk = socket_.take_chunk(kSpared);
  return chunk == nullptr ? nullptr : chunk + kHeadroom;
}

void FrameSender::take_back(const uint8_t* room) {
  if (socket_.owns(room)) {
    socket_.give_back(room);
  }
}

bool FrameSender::add(const Endpoint& from, const backplane::Datagram& datagram,
                      const NextHop& hop) {
  const size_t size = kOuterSize + datagram.bytes.size();
  // Nothing else on this way keeps an overlong Measure from the driver.
  if (size > frame::kEthernetSize + hop.mtu) {
    return false;
  }
  if (waiting_.empty() && socket_.owns(datagram.bytes.data())) {
    uint8_t* frame = datagram.bytes.data() - kOuterSize;
    write_headers(from, datagram, hop, frame);
    if (socket_.add({frame, size})) {
      return true;
    }
  }
  if (waiting_.size() < kMostWaiting) {
    Bytes& frame = waiting_.emplace_back(size);
    write_headers(from, datagram, hop, frame.data());
    std::memcpy(&frame[kOuterSize], datagram.bytes.data(), datagram.bytes.size());
  }
  return false;
}

bool FrameSender::add_copy(ByteView frame) {
  uint8_t* chunk = socket_.take_chunk(0);
  if (chunk == nullptr) {
    return false;
  }
  std::memcpy(chunk, frame.data(), frame.size());
  const bool is_added = socket_.add({chunk, frame.size()});
  if (!is_added) {
    socket_.give_back(chunk);
  }
  return is_added;
}

bool FrameSender::flush() {
  while (!waiting_.empty() && add_copy(waiting_.front())) {
    waiting_.pop_front();
  }
  const XdpSocket::Port port = socket_.flush();
  if (port == XdpSocket::Port::kDown) {
    waiting_.clear();
  }
  return port != XdpSocket::Port::kFull && waiting_.empty();
}

PortQueues::PortQueues(const IpAddress& relay, std::span<const IpAddress> taps) {
  for (const IpAddress& tap : taps) {
    const NextHop hop = NextHop::to(tap, relay, std::nullopt).value_or(NextHop{});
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
