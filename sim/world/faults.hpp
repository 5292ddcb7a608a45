#pragma once

#include "sim/world/world.hpp"
#include "wire/backplane/messages.hpp"

namespace refract::sim {

class Node;

// Strikes at random times. A claim lasts a millisecond and chance would seldom hit it, so half the
// faults wait for a drawn step of some handoff, and strike the tap or relay that takes it.
class Faults {
 public:
  explicit Faults(World& world);

  void notice(const backplane::Message& message);
  void notice(Connection& connection);
  // Applies the clauses for a cut between one tap and one relay, if there is one.
  void note_parted(Connection& connection);

 private:
  struct Parting {
    const TapNode* tap = nullptr;
    const RelayNode* relay = nullptr;
    Outage outage;
  };

  struct Target {
    unsigned tap = 0;
    unsigned relay = 0;
    Connection* connection = nullptr;
  };

  void draw();
  void strike(Fault fault, const Target& target);
  void strike_for_long(Fault fault, TapNode& tap);
  void strike_relay(Fault fault, RelayNode& relay, Duration lasting);
  void cut_pair(TapNode& tap, RelayNode& relay);
  void follow_parting();
  void change_fleet(unsigned tap, Duration lasting);
  void deliver_fleet(unsigned tap);
  void open_when_ready(unsigned tap);
  void note_cut(const Node& node);
  void note_no_offers(const TapNode& tap, Instant until);

  World& world_;
  Parting parting_;
  std::optional<std::pair<backplane::Kind, Fault>> ambush_;
  Instant fault_until_;
  Instant outage_until_;
  unsigned flows_to_alter_ = 0;
};

}  // namespace refract::sim
