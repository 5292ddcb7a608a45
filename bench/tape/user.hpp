#pragma once

#include "crowd/packet_user.hpp"
#include "linksim/link.hpp"
#include "sim/world/station.hpp"

namespace refract::tape {

struct Packet {
  Instant arrives;
  Bytes bytes;
};

crowd::Memory memory_of(const sim::Station& station);

// A client on the simulator's TCP, behind the standard lab's links to the taps.
class User : public crowd::PacketUser {
 public:
  static constexpr Duration kLeastDelay = 15ms;

  User(const crowd::Memory& memory, sim::Timeline& timeline, uint64_t seed,
       const IpAddress& address, std::function<void(Packet)> to_taps);

  // As it left a tap.
  void receive(Packet packet);

 private:
  void transmit(const tcp::Segment& segment) override;
  WallTime wall_time() override;

  std::function<void(Packet)> to_taps_;
  linksim::Link up_;
  linksim::Link down_;
};

}  // namespace refract::tape
