#pragma once

#include "sim/world/link.hpp"
#include "sim/world/world.hpp"
#include "wire/backplane/sink.hpp"

namespace refract::sim {

// A tap or a relay, as the backplane sees it. Each has a clock of its own (rule 12).
class Node {
 public:
  explicit Node(World& world);

  virtual ~Node() = default;
  virtual void handle_datagram(ByteView datagram) = 0;

  // Until then, what it sends is lost, and what is sent to it.
  Instant mute_until;
  Instant deaf_until;
  // From the middle of the backplane.
  const Duration distance;
  // Of what it sends.
  const double loss;

 protected:
  [[nodiscard]] Instant local_now() const { return world_.now() + clock_ahead_; }
  [[nodiscard]] Instant to_global(Instant local) const {
    return local == kNever ? kNever : std::max(local, local_now()) - clock_ahead_;
  }
  void reset_clock() { clock_ahead_ = world_.dice.between(0s, 1000h); }
  // Room for a datagram, and the sending of all that were written.
  MutableBytes room(const Endpoint& to, size_t size);
  void flush();

  World& world_;
  // When the datagrams that are written next leave, on the node's own clock.
  Instant due_ = backplane::kAtOnce;

 private:
  std::vector<std::tuple<Instant, Endpoint, Bytes>> written_;
  Duration clock_ahead_{};
};

// Carries datagrams between nodes, and counts them.
class Backplane {
 public:
  explicit Backplane(World& world) : world_(world) {}

  void send(Node& from, const Endpoint& to, Bytes datagram);
  void conclude();

 private:
  struct Volume {
    uint64_t datagrams = 0;
    uint64_t bytes = 0;
  };

  World& world_;
  absl::flat_hash_map<std::pair<const Node*, const Node*>, Link> links_;
  std::map<backplane::Kind, Volume> volumes_;
};

backplane::Message message_in(ByteView datagram);
// At which the sender of an Emit speaks.
uint32_t epoch_of_emit(Judge& judge, const backplane::Message& message);
// The connection that a message is about, or null.
Connection* subject_of(Judge& judge, const backplane::Message& message);

}  // namespace refract::sim
