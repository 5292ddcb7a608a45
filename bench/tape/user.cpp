#include "tape/user.hpp"

#include "tape/driver.hpp"
#include "web/dice.hpp"

namespace refract::tape {
namespace {

// Linux acknowledges every second segment, once it is past a connection's first ones.
constexpr unsigned kQuickAcks = 16;
constexpr Duration kAckDelay = 40ms;

uint16_t port_of(client::SocketId id) { return static_cast<uint16_t>(32768 + id); }

}  // namespace

crowd::Memory memory_of(const sim::Station& station) {
  crowd::Memory memory{station.bundle};
  for (const sim::Station::Site& site : station.sites) {
    memory.add_profile(site.profile);
  }
  return memory;
}

User::User(const crowd::Memory& memory, sim::Timeline& timeline, uint64_t seed,
           const IpAddress& address, std::function<void(Packet)> to_taps)
    : Proxy(memory, timeline, crypto::Random(seed << 32 | sim::number_of(address))),
      timeline_(timeline),
      address_(address),
      to_taps_(std::move(to_taps)),
      up_(2 * sim::number_of(address)),
      down_(2 * sim::number_of(address) + 1) {
  // The link to the censor, and the censor's to a tap.
  web::Dice dice(seed << 32 | sim::number_of(address));
  linksim::LinkSpec link{.delay = kLeastDelay + dice.seconds(0, 0.03),
                         .jitter = 1500us,
                         .loss = dice.chance(0.5) ? dice.uniform(0.001, 0.01) : 0,
                         .bits_per_second = dice.uniform(5e6, 20e6),
                         .buffer = 100ms};
  up_.set(link);
  link.bits_per_second = dice.uniform(20e6, 100e6);
  down_.set(link);
}

void User::receive(Packet packet) {
  if (const auto arrives = down_.carry(packet.arrives, packet.bytes.size())) {
    timeline_.at(*arrives, [this, bytes = std::move(packet.bytes)] {
      handle(tcp::parse_segment(bytes, tcp::Checksums::kIgnore).value());
    });
  }
}

void User::forget_flows_ended_by(Instant time) {
  std::erase_if(flows_, [&](const auto& each) { return each.second.socket->over_at() <= time; });
}

void User::handle(const tcp::Segment& segment) {
  const auto flow = flows_.find(segment.destination.port);
  if (flow != flows_.end() && !flow->second.socket->gone()) {
    flow->second.socket->handle(segment);
    flow->second.socket->forget_delivered_bytes();
    settle();
  } else if (const auto refusal = sim::refusal_of(segment)) {
    transmit(*refusal);
  }
}

void User::transmit(const tcp::Segment& segment) {
  Bytes bytes = to_packet(segment);
  if (const auto arrives = up_.carry(now(), bytes.size())) {
    to_taps_({*arrives, std::move(bytes)});
  }
}

void User::output(Flow& flow, const tcp::Segment& segment) {
  const bool bare = segment.flags == tcp::kAck && segment.payload.empty();
  if (bare && segment.sack.count == 0 && ++flow.acks > kQuickAcks && !flow.held) {
    flow.held = segment;
    return flow.delay->set(now() + kAckDelay);
  }
  flow.held.reset();
  flow.delay->set(kNever);
  transmit(segment);
}

void User::connect(client::SocketId id, const Endpoint& decoy) {
  const auto closed = [this, id] {
    core().handle_closed(id, now());
    settle();
  };
  if (decoy.address.is_v4() != address_.is_v4()) {
    return timeline_.after(10us, closed);
  }
  Flow& flow = flows_[port_of(id)];
  flow.delay.emplace(timeline_, [this, &flow] { transmit(*std::exchange(flow.held, {})); });
  flow.socket.emplace(timeline_, Endpoint{address_, port_of(id)}, decoy,
                      tcp::Seq{static_cast<uint32_t>(now().time_since_epoch().count())},
                      [this, &flow](const tcp::Segment& segment) { output(flow, segment); });
  flow.socket->on = {[this, id] { core().handle_connected(id, now()); },
                     [this, id](ByteView bytes) { core().handle_data(id, bytes, now()); }, closed};
  flow.socket->connect();
}

bool User::send(client::SocketId id, ByteView bytes) {
  flows_.at(port_of(id)).socket->write(bytes);
  return true;
}

void User::close(client::SocketId id, bool reset, const client::FlowReport& /*report*/) {
  if (const auto flow = flows_.find(port_of(id)); flow != flows_.end()) {
    reset ? flow->second.socket->reset() : flow->second.socket->close();
  }
}

WallTime User::wall_time() { return tape::wall_time(now()); }

}  // namespace refract::tape
