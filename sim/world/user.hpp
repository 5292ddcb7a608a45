#pragma once

#include "sim/world/habits.hpp"

namespace refract::sim {

// One person's computer: its TCP, the real client with streams to carry, and a browser that makes
// ordinary visits to the same decoys from the same few ports.
class User : private client::Host {
 public:
  User(World& world, unsigned number);

  void handle_segment(const tcp::Segment& segment);

  // From now on the client's new connections fail at once, so that its flows can die out.
  void go_offline() { offline_ = true; }
  // Once it is idle. Its relay is not told.
  void quit();
  // A client that has never run opens one small stream.
  const Transfer& come_anew();
  [[nodiscard]] bool idle() const;
  void conclude();

 private:
  struct Port {
    std::unique_ptr<Socket> socket;
    Connection* connection = nullptr;
  };

  void connect(client::SocketId id, const Endpoint& decoy) override;
  bool send(client::SocketId id, ByteView bytes) override;
  void close(client::SocketId id, bool reset, const client::FlowReport& report) override;
  WallTime wall_time() override { return world_.wall_time(); }

  Port& open_port(const Endpoint& decoy, bool tagged);
  void retire(Port& port);
  void start();
  void vanish();
  void open(Transfer& transfer);
  void browse();
  void visit_ordinarily();
  void settle();

  World& world_;
  unsigned number_;
  IpAddress address_;
  crypto::Random random_;
  std::optional<tls::TrustStore> roots_;
  std::map<FlowKey, Port> ports_;
  uint16_t next_port_ = 32768;

  std::optional<client::Client> core_;
  std::optional<Habits> habits_;
  Alarm alarm_;
  std::map<client::SocketId, Port*> flows_;
  std::map<client::StreamId, Transfer*> streams_;
  client::SocketId reading_ = 0;
  bool offline_ = false;
};

}  // namespace refract::sim
