#pragma once

#include <absl/container/flat_hash_set.h>

#include "sim/world/backplane.hpp"
#include "tap/link_watch.hpp"
#include "tap/soft_tap.hpp"

namespace refract::sim {

// A machine that runs the real tap: the function that XDP runs, and the daemon's core.
class TapNode : public Node, private tap::SoftTap::Sink {
 public:
  TapNode(World& world, unsigned number);

  void handle_packet(Side from, ByteView packet);
  // For a packet that goes no farther. A link that is down withholds nothing.
  bool lets_through(Side from, ByteView packet);
  void handle_datagram(ByteView datagram) override;

  void reload();
  [[nodiscard]] bool has_caught_up() const;
  [[nodiscard]] bool is_ready() const { return core_ && core_->ready(); }
  [[nodiscard]] bool has_link() const;
  [[nodiscard]] const tap::Tables& tables() const { return core_->tables(); }

  // The daemon's faults. Forwarding goes on.
  void kill(Duration lasting);
  void pause(Duration lasting);
  void cut(Duration lasting, Ways ways);
  void wipe();
  void lose_power(Duration lasting);
  void stop(Duration lasting);
  void unplug(Duration lasting);
  // Called often. A tap is settled once it is ready, or has been convicted for not being.
  void judge_readiness();
  [[nodiscard]] bool is_settled() const { return is_ready() || overdue_; }
  // Whether or not a route comes to show it, a tap that a flow may cross must know of its handoff.
  void judge_entries() const;

  void list_silenced(absl::flat_hash_set<const Connection*>& connections) const;
  // It has been on the backplane for a while.
  [[nodiscard]] bool is_connected() const;

 private:
  MutableBytes datagram(const Endpoint& to, size_t size) override {
    return outlet_.datagram(to, size);
  }
  void frame(Side toward, ByteView frame) override;
  void probe(uint16_t relay, const Endpoint& control_port) override;
  [[nodiscard]] const RelayNode* sender(const backplane::Message& message) const;
  // By its tables alone, whatever the routes.
  [[nodiscard]] bool would_pass(const Connection& connection) const;
  // Clause untapped-route.
  [[nodiscard]] bool was_taken_back_under(const Connection& connection) const;
  void note_client(Connection& connection, const tcp::Segment& segment);
  void note_held(const Connection& connection);
  void note_arrival(const backplane::Message& message);
  void note_win(Connection& connection, const RelayNode* winner, uint16_t epoch) const;
  void note_lost_on_link(const Bytes& packet);
  void note_unreachable();
  void note_grants_taken_back() const;
  // Whether they do so at this fault.
  bool routes_leave();
  void forget_claims();
  void boot();
  void settle();

  unsigned number_;
  std::optional<tap::SoftTap> core_;
  // Its disk, as of when it last lost its memory.
  std::optional<std::string> record_;
  std::optional<tap::LinkWatch> link_watch_;
  Alarm alarm_;
  // They then stay down while it catches up. A wipe leaves them up.
  bool ports_went_down_ = true;
  Instant unplugged_since_;
  Instant unplugged_until_;
  // When it was last found not to be ready, and last found ready. A boot sets both.
  Instant ready_since_;
  Instant unready_since_;
  bool overdue_ = false;
  // Those that it owes passage whatever befalls it: it has passed a packet of their decoy's while
  // it caught up.
  absl::flat_hash_set<const Connection*> seen_;
  Instant paused_until_;

  // During a call to the core: what it has forwarded, and the epoch of the packet it was given.
  std::vector<std::pair<Side, Bytes>> forwarded_;
  // The packets that relays have just asked for, and at which epochs.
  std::map<Bytes, uint32_t> emitting_;
};

}  // namespace refract::sim
