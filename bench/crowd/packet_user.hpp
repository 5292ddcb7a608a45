#pragma once

#include "crowd/proxy.hpp"
#include "sim/world/socket.hpp"

namespace refract::crowd {

// A client on the simulator's TCP, which acknowledges as often as Linux does. A subclass carries
// its segments.
class PacketUser : public Proxy {
 public:
  // Its flows' ports count up from `first_port`.
  PacketUser(const Memory& memory, sim::Timeline& timeline, crypto::Random random,
             const IpAddress& address, uint16_t first_port);

  void handle(const tcp::Segment& segment);
  // Frees the sockets that have finished, with no TIME-WAIT.
  void forget_flows_ended_by(Instant time);

 protected:
  virtual void transmit(const tcp::Segment& segment) = 0;

 private:
  struct Flow {
    std::optional<sim::Socket> socket;
    std::optional<sim::Alarm> delay;
    std::optional<tcp::Segment> held;
    unsigned acks = 0;
  };

  [[nodiscard]] uint16_t port_of(client::SocketId id) const;
  void output(Flow& flow, const tcp::Segment& segment);

  void connect(client::SocketId id, const Endpoint& decoy) override;
  bool send(client::SocketId id, ByteView bytes) override;
  void close(client::SocketId id, bool reset, const client::FlowReport& report) override;

  IpAddress address_;
  uint16_t first_port_;
  std::map<uint16_t, Flow> flows_;
};

}  // namespace refract::crowd
