#include "tape/users.hpp"

#include "linksim/link.hpp"
#include "sim/world/socket.hpp"
#include "tape/driver.hpp"

namespace refract::tape {
namespace {

// Linux acknowledges every second segment, once it is past a connection's first ones.
constexpr unsigned kQuickAcks = 16;
constexpr Duration kAckDelay = 40ms;

}  // namespace

class Users::User : public crowd::Proxy {
 public:
  User(Users& users, unsigned number)
      : Proxy(users.memory_, users.timeline_, crypto::Random(users.seed_ << 32 | number)),
        users_(users),
        address_(sim::user_address(number, 0)),
        up_(2 * number),
        down_(2 * number + 1) {
    // The standard lab's link to the censor, and the censor's to a tap.
    web::Dice dice(users.seed_ << 32 | number);
    linksim::LinkSpec link{.delay = kLeastDelay + dice.seconds(0, 0.03),
                           .jitter = 1500us,
                           .loss = dice.chance(0.5) ? dice.uniform(0.001, 0.01) : 0,
                           .bits_per_second = dice.uniform(5e6, 20e6),
                           .buffer = 100ms};
    up_.set(link);
    link.bits_per_second = dice.uniform(20e6, 100e6);
    down_.set(link);
  }

  void receive(Packet packet) {
    if (const auto arrives = down_.carry(packet.arrives, packet.bytes.size())) {
      users_.timeline_.at(*arrives, [this, bytes = std::move(packet.bytes)] {
        handle(tcp::parse_segment(bytes, tcp::Checksums::kIgnore).value());
      });
    }
  }

 private:
  struct Flow {
    std::optional<sim::Socket> socket;
    std::optional<sim::Alarm> delay;
    std::optional<tcp::Segment> held;
    unsigned acks = 0;
  };

  static uint16_t port_of(client::SocketId id) { return static_cast<uint16_t>(32768 + id); }

  void handle(const tcp::Segment& segment) {
    const auto flow = flows_.find(segment.destination.port);
    if (flow != flows_.end() && !flow->second.socket->gone()) {
      flow->second.socket->handle(segment);
      settle();
    } else if (const auto refusal = sim::refusal_of(segment)) {
      transmit(*refusal);
    }
  }

  void transmit(const tcp::Segment& segment) {
    Bytes bytes = to_packet(segment);
    if (const auto arrives = up_.carry(now(), bytes.size())) {
      users_.to_taps_.push_back({*arrives, std::move(bytes)});
    }
  }

  void output(Flow& flow, const tcp::Segment& segment) {
    const bool bare = segment.flags == tcp::kAck && segment.payload.empty();
    if (bare && segment.sack.count == 0 && ++flow.acks > kQuickAcks && !flow.held) {
      flow.held = segment;
      return flow.delay->set(now() + kAckDelay);
    }
    flow.held.reset();
    flow.delay->set(kNever);
    transmit(segment);
  }

  void connect(client::SocketId id, const Endpoint& decoy) override {
    sim::Timeline& timeline = users_.timeline_;
    const auto closed = [this, id] {
      core().handle_closed(id, now());
      settle();
    };
    if (decoy.address.is_v4() != address_.is_v4()) {
      return timeline.after(10us, closed);
    }
    Flow& flow = flows_[port_of(id)];
    flow.delay.emplace(timeline, [this, &flow] { transmit(*std::exchange(flow.held, {})); });
    flow.socket.emplace(timeline, Endpoint{address_, port_of(id)}, decoy,
                        tcp::Seq{static_cast<uint32_t>(now().time_since_epoch().count())},
                        [this, &flow](const tcp::Segment& segment) { output(flow, segment); });
    flow.socket->on = {[this, id] { core().handle_connected(id, now()); },
                       [this, id](ByteView bytes) { core().handle_data(id, bytes, now()); },
                       closed};
    flow.socket->connect();
  }

  bool send(client::SocketId id, ByteView bytes) override {
    flows_.at(port_of(id)).socket->write(bytes);
    return true;
  }

  void close(client::SocketId id, bool reset, const client::FlowReport& /*report*/) override {
    if (const auto flow = flows_.find(port_of(id)); flow != flows_.end()) {
      reset ? flow->second.socket->reset() : flow->second.socket->close();
    }
  }

  WallTime wall_time() override { return tape::wall_time(now()); }

  Users& users_;
  IpAddress address_;
  linksim::Link up_;
  linksim::Link down_;
  std::map<uint16_t, Flow> flows_;
};

Users::Users(const crowd::Memory& memory, uint64_t seed) : memory_(memory), seed_(seed) {}

Users::~Users() = default;

void Users::add(unsigned number, Instant joins, Instant loads) {
  timeline_.at(joins, [this, number] { users_[number] = std::make_unique<User>(*this, number); });
  timeline_.at(loads, [this, number] {
    loads_.emplace_back(crowd::numbered_page(seed_, number),
                        std::bind_front(&User::dial, users_.at(number).get()),
                        crowd::Load::Names::kLookedUpByProxy,
                        [this](std::string_view error) { failed_ += error.empty() ? 0 : 1; });
  });
}

std::vector<Packet> Users::run_until(Instant end, std::vector<Packet> from_taps) {
  for (Packet& packet : from_taps) {
    const auto segment = tcp::parse_segment(packet.bytes, tcp::Checksums::kIgnore).value();
    users_.at(sim::number_of(segment.destination.address))->receive(std::move(packet));
  }
  timeline_.run_until(end);
  return std::exchange(to_taps_, {});
}

}  // namespace refract::tape
