#pragma once

#include "sim/world/bottleneck.hpp"
#include "sim/world/link.hpp"
#include "sim/world/world.hpp"
#include "wire/backplane/packer.hpp"

namespace refract::sim {

// A tap, a relay or a warden, as the backplane sees it. Each has a clock of its own (rule 12).
class Node {
 public:
  explicit Node(World& world, const linksim::Stalls& stalls = {}, unsigned number = 0);

  virtual ~Node() = default;
  virtual void handle_datagram(ByteView datagram) = 0;
  [[nodiscard]] Instant local_now() const { return to_local(world_.now()); }
  // Now, or the end of the stall in which the whole machine stands still.
  [[nodiscard]] Instant resumes() const { return stalls_.resumes(world_.now()); }
  [[nodiscard]] Duration stood_within(Duration running) const {
    return stalls_.stood_within(running, world_.now());
  }
  template <typename Action>
  void when_running(const Action& action) {
    resumes() > world_.now() ? world_.timeline.at(resumes(), action) : action();
  }

  // Until then, what it sends is lost, and what is sent to it.
  Instant mute_until;
  Instant deaf_until;
  // Until then it has no way to some one node, or from it.
  Instant parted_until;
  // Until then, what it sends is late.
  Instant slow_until;
  // From the middle of the backplane.
  const Duration distance;
  // Of what it sends.
  const double loss;
  // The longest datagram that its port carries.
  const size_t room;

 protected:
  [[nodiscard]] Instant to_global(Instant local) const;
  void reset_clock() { clock_ahead_ = world_.dice.between(0s, 1000h); }
  void stop_clock(Duration lasting);
  // A cut that lasts longer goes on.
  void cut_until(Instant until, Ways ways);
  // Sends what is due, and the rest in its time.
  void flush();

  // It counts in the world's time.
  class Outlet final : public backplane::Packer {
   public:
    explicit Outlet(Node& node) : node_(node) {}

   private:
    void send(std::span<const backplane::Datagram> datagrams) override;

    Node& node_;
  };

  World& world_;
  Outlet outlet_{*this};

 private:
  [[nodiscard]] Instant to_local(Instant global) const;

  linksim::Stalls stalls_;
  Alarm departure_{world_.timeline, [this] { flush(); }};
  Duration clock_ahead_{};
  double drift_ = 0;
  // Its last stop.
  Instant stopped_at_;
  Duration stopped_for_{};
};

// Carries datagrams between nodes, and counts them.
class Backplane {
 public:
  explicit Backplane(World& world) : world_(world) {}

  void send(Node& from, const Endpoint& to, Bytes datagram);
  // Loses what one node sends to another until then.
  void sever(const Node& from, const Node& to, Instant until) { severed_[{&from, &to}] = until; }
  [[nodiscard]] bool is_severed(const Node& from, const Node& to) const;
  // Through the link that all taps share, if it has a limit. False if it is dropped there.
  bool squeeze(bool to_tap, size_t bytes, bool is_urgent, const Timeline::Action& onward);
  void conclude();

 private:
  void note_lost(std::span<Connection* const> connections, size_t number);
  void note_sent(const backplane::Message& message);

  struct Volume {
    uint64_t datagrams = 0;
    uint64_t bytes = 0;
  };

  World& world_;
  absl::flat_hash_map<std::pair<const Node*, const Node*>, Link> links_;
  absl::flat_hash_map<std::pair<const Node*, const Node*>, Instant> severed_;
  std::map<backplane::Kind, Volume> volumes_;
  Bottleneck to_taps_{world_.timeline, world_.scenario.capacity.backplane_megabits};
  Bottleneck to_relays_{world_.timeline, world_.scenario.capacity.backplane_megabits};
};

std::string name_of(backplane::Kind kind);
// The first, and all of them, with a page's packets in place of the page.
backplane::Message message_in(ByteView datagram);
std::vector<backplane::Message> messages_in(ByteView datagram);
// At which the sender of an Emit speaks.
uint32_t epoch_of_emit(Judge& judge, const backplane::Message& message);
// The connection that a message is about, or null.
Connection* subject_of(Judge& judge, const backplane::Message& message);

}  // namespace refract::sim
