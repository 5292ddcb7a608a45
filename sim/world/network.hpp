#pragma once

#include <set>

#include "sim/world/link.hpp"
#include "sim/world/world.hpp"
#include "wire/frame.hpp"

namespace refract::sim {

// Who keeps a link closed: a warden's hook, or the operator or a router by itself.
enum class Closer : uint8_t { kHook, kOther };

// The links between users and decoys, the taps that each pair's packets cross, and the censor.
class Network {
 public:
  explicit Network(World& world);

  void from_client(tcp::Segment segment);
  void from_decoy(tcp::Segment segment);
  // `epoch` is the relay's, if the packet is a relay's and not the decoy's.
  void from_tap(unsigned tap, Side toward, ByteView packet, std::optional<uint32_t> epoch);

  // Moves some of one user's routes to other taps of its group, under live flows.
  void reroute(unsigned user);
  void reroute_everyone();
  void reroute_all(const Route& route) { std::ranges::fill(routes_, route); }
  // Moves every route that can be moved off a tap.
  void avoid(unsigned tap);
  // No route crosses this tap until it is opened, and its group must have another. If a hook
  // holds all of those, it takes them back.
  void close(unsigned tap, Closer by = Closer::kOther);
  void open(unsigned tap, Closer by = Closer::kOther);
  [[nodiscard]] bool is_closed(unsigned tap, Closer by) const {
    return closed_.contains({tap, by});
  }
  [[nodiscard]] bool is_closed(unsigned tap) const {
    return is_closed(tap, Closer::kHook) || is_closed(tap, Closer::kOther);
  }
  [[nodiscard]] bool may_route(unsigned user, unsigned tap) const {
    return tap % world_.scenario.groups == user % world_.scenario.groups && !is_closed(tap);
  }
  [[nodiscard]] Duration queue_back(unsigned decoy) const {
    return decoy_paths_[decoy].down.others.wait_at(world_.now());
  }

 private:
  struct Path {
    Link up;
    Link down;
  };

  Route draw_route(unsigned user, unsigned decoy);
  unsigned draw_tap(unsigned user);
  Route& route_of(const FlowKey& key);
  // Takes a packet to the tap at `hop` of its route, or on to its end if there is none.
  void advance(const FlowKey& key, Side toward, size_t hop, Bytes packet);
  // False if the censor drops it.
  bool censor(Connection& connection, tcp::Segment& segment, Bytes& scratch);
  bool is_frozen(const Connection& connection);
  void trace_loss(const FlowKey& key);
  void trace(const char* where, const FlowKey& key, const tcp::Segment& segment);

  World& world_;
  std::vector<Path> user_paths_;
  std::vector<Path> decoy_paths_;
  // By user, then decoy.
  std::vector<Route> routes_;
  std::set<std::pair<unsigned, Closer>> closed_;
};

}  // namespace refract::sim
