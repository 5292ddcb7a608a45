#pragma once

#include "crowd/proxy.hpp"
#include "linksim/link.hpp"
#include "sim/world/socket.hpp"
#include "sim/world/station.hpp"

namespace refract::tape {

struct Packet {
  Instant arrives;
  Bytes bytes;
};

crowd::Memory memory_of(const sim::Station& station);

// A client on the simulator's TCP, behind the standard lab's links to the taps.
class User : public crowd::Proxy {
 public:
  static constexpr Duration kLeastDelay = 15ms;

  User(const crowd::Memory& memory, sim::Timeline& timeline, uint64_t seed,
       const IpAddress& address, std::function<void(Packet)> to_taps);

  // As it left a tap.
  void receive(Packet packet);
  // Frees the sockets that have finished, with no TIME-WAIT.
  void forget_flows_ended_by(Instant time);

 private:
  struct Flow {
    std::optional<sim::Socket> socket;
    std::optional<sim::Alarm> delay;
    std::optional<tcp::Segment> held;
    unsigned acks = 0;
  };

  void handle(const tcp::Segment& segment);
  void transmit(const tcp::Segment& segment);
  void output(Flow& flow, const tcp::Segment& segment);

  void connect(client::SocketId id, const Endpoint& decoy) override;
  bool send(client::SocketId id, ByteView bytes) override;
  void close(client::SocketId id, bool reset, const client::FlowReport& report) override;
  WallTime wall_time() override;

  sim::Timeline& timeline_;
  IpAddress address_;
  std::function<void(Packet)> to_taps_;
  linksim::Link up_;
  linksim::Link down_;
  std::map<uint16_t, Flow> flows_;
};

}  // namespace refract::tape
