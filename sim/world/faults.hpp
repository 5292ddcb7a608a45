#pragma once

#include "sim/world/operator.hpp"
#include "wire/backplane/messages.hpp"

namespace refract::sim {

class Node;

// Strikes at random times. A claim lasts a millisecond and chance would seldom hit it, so half the
// faults wait for a drawn step of some handoff, and strike the tap or relay that takes it.
class Faults {
 public:
  explicit Faults(World& world);

  // The connection is the one that a censor strikes, and whose user's routes move.
  void strike(const Strike& what, Connection& connection);
  [[nodiscard]] bool goes_on() const {
    return world_.now() < std::max(fault_until_, outage_until_);
  }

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

  void draw();
  Ways ways_of(const Strike& what);
  void strike_for_long(const Strike& what, TapNode& tap);
  void strike_relay(const Strike& what, Duration lasting);
  void strike_warden(const Strike& what, Duration lasting);
  void cut_pair(const Strike& what);
  void follow_parting();
  void change_fleet(const Strike& what, Duration lasting);
  void note_cut(const Node& node);
  void note_no_offers(const TapNode& tap, Instant until);

  World& world_;
  Operator operator_{world_};
  Parting parting_;
  std::optional<std::pair<backplane::Kind, Fault>> ambush_;
  Instant fault_until_;
  Instant outage_until_;
  unsigned flows_to_alter_ = 0;
};

}  // namespace refract::sim
