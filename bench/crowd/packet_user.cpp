#include "crowd/packet_user.hpp"

namespace refract::crowd {
namespace {

// Linux acknowledges every second segment, once it is past a connection's first ones.
constexpr unsigned kQuickAcks = 16;
constexpr Duration kAckDelay = 40ms;

}  // namespace

PacketUser::PacketUser(const Memory& memory, sim::Timeline& timeline, crypto::Random random,
                       const IpAddress& address, uint16_t first_port)
    : Proxy(memory, timeline, std::move(random)), address_(address), first_port_(first_port) {}

uint16_t PacketUser::port_of(client::SocketId id) const {
  return static_cast<uint16_t>((first_port_ + id) | 0x8000);
}

void PacketUser::forget_flows_ended_by(Instant time) {
  std::erase_if(flows_, [&](const auto& each) { return each.second.socket->over_at() <= time; });
}

void PacketUser::handle(const tcp::Segment& segment) {
  const auto flow = flows_.find(segment.destination.port);
  if (flow != flows_.end() && !flow->second.socket->gone()) {
    flow->second.socket->handle(segment);
    flow->second.socket->forget_delivered_bytes();
    settle();
  } else if (const auto refusal = sim::refusal_of(segment)) {
    transmit(*refusal);
  }
}

void PacketUser::output(Flow& flow, const tcp::Segment& segment) {
  const bool bare = segment.flags == tcp::kAck && segment.payload.empty();
  if (bare && segment.sack.count == 0 && ++flow.acks > kQuickAcks && !flow.held) {
    flow.held = segment;
    return flow.delay->set(now() + kAckDelay);
  }
  flow.held.reset();
  flow.delay->set(kNever);
  transmit(segment);
}

void PacketUser::connect(client::SocketId id, const Endpoint& decoy) {
  const auto closed = [this, id] {
    core().handle_closed(id, now());
    settle();
  };
  if (decoy.address.is_v4() != address_.is_v4()) {
    return timeline().after(10us, closed);
  }
  Flow& flow = flows_[port_of(id)];
  flow.delay.emplace(timeline(), [this, &flow] { transmit(*std::exchange(flow.held, {})); });
  flow.socket.emplace(timeline(), Endpoint{address_, port_of(id)}, decoy,
                      tcp::Seq{static_cast<uint32_t>(now().time_since_epoch().count())},
                      [this, &flow](const tcp::Segment& segment) { output(flow, segment); });
  flow.socket->on = {[this, id] { core().handle_connected(id, now()); },
                     [this, id](ByteView bytes) { core().handle_data(id, bytes, now()); }, closed};
  flow.socket->connect();
}

bool PacketUser::send(client::SocketId id, ByteView bytes) {
  flows_.at(port_of(id)).socket->write(bytes);
  return true;
}

void PacketUser::close(client::SocketId id, bool reset, const client::FlowReport& /*report*/) {
  if (const auto flow = flows_.find(port_of(id)); flow != flows_.end()) {
    reset ? flow->second.socket->reset() : flow->second.socket->close();
  }
}

}  // namespace refract::crowd
