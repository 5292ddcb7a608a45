#pragma once

#include <absl/container/btree_map.h>

#include "client/flows/flow.hpp"
#include "client/planning/link_meter.hpp"
#include "client/planning/uplink_watch.hpp"

namespace refract::client {

// What a tunnel's flows under way will bring.
struct Supply {
  Forecast room;
  // For how much longer the relay will be heard with no long silence.
  Duration steady{};
  bool speaking = false;
};

// The open connections to decoys, and the limits on further ones.
class Flows {
 public:
  explicit Flows(Flow::Context context) : context_(context) {}

  void set_station(std::shared_ptr<const Station> station) { station_ = std::move(station); }
  [[nodiscard]] const Station& station() const { return *station_; }
  // Of the latest flow, already when it connects.
  [[nodiscard]] bool connects_as_browser() const { return connects_as_browser_; }

  // With no `session` the flow asks for a new tunnel, of the relay that `wanted` names, if any.
  void start(const std::shared_ptr<Decoy>& decoy, Card card, std::shared_ptr<Session> session,
             Instant now, const tunnel::Greeting& wanted = {});
  // Null if it has been closed.
  [[nodiscard]] Flow* find(SocketId socket) const;
  // Call after each call into a flow, which may be gone afterwards.
  void settle(SocketId socket);
  std::vector<SocketId> take_due(Instant now);
  // No flow's timer is earlier. It is asked for after every packet, too often to look at each flow.
  [[nodiscard]] Instant next_timer() const { return next_timer_; }
  // `patience` is how long a handshake may be silent.
  void report_breaks(Duration patience, Instant now);
  [[nodiscard]] std::vector<SocketId> sockets() const;
  // No flow starts while those under way will spend this much.
  void set_budget(uint64_t bytes) { budget_ = bytes; }

  [[nodiscard]] size_t size() const { return flows_.size(); }
  [[nodiscard]] Instant last_started() const { return last_started_; }
  [[nodiscard]] bool relay_speaks(Instant now) const;
  // A flow is undecided, and has had answers, but late ones.
  [[nodiscard]] bool gets_on_slowly() const;
  // A flow that asks for a new tunnel has connected, and its answer is not yet due.
  [[nodiscard]] bool expects_greeting(Instant now) const;
  // Flows that are undecided count less `plain_share` of their room. It is steady while the relay
  // keeps to `silence`.
  [[nodiscard]] Supply supply_of(const Session& session, float plain_share, Duration silence,
                                 Instant now) const;
  // The share of the link's next half second that they will fill.
  struct Shares {
    float up;
    float down;

    [[nodiscard]] float most() const { return std::max(up, down); }
  };
  [[nodiscard]] Shares load(Instant now) const;
  // A visit to it is an upload, and would begin behind another, which ordinary ones seldom do.
  [[nodiscard]] bool would_queue(const Decoy& decoy, Instant now) const;
  // Those under way bring all that the link can. Further ones would only make them all time out,
  // and then look useless, and be replaced by still more.
  [[nodiscard]] bool fill_link_down(Instant now) const;
  // Those of `decoys` that may get another flow now. If `desperate`, then the one whose rest ends
  // first may when all are resting.
  [[nodiscard]] Decoys playable(const Decoys& decoys, bool desperate, Instant now) const;
  // It has as many handshakes under way as it may. If it is playable all the same, one will soon
  // end, and it is worth the wait: the next best decoy may cost a hundred times as much.
  [[nodiscard]] bool is_busy(const Decoy& decoy) const;

  LinkMeters link;
  UplinkWatch uplink;

 private:
  // A visit to a decoy that is not counted on, and when the link will have carried it.
  struct Trial {
    SocketId socket;
    Instant until;
  };

  [[nodiscard]] Instant trials_until(cover::Side sender) const;
  [[nodiscard]] bool died_with_others(const Flow& flow, Instant now) const;
  crypto::Tag tag_for(const IpAddress& address, Session* session, crypto::Home home, Instant now);

  Flow::Context context_;
  std::shared_ptr<const Station> station_;
  absl::btree_map<SocketId, std::unique_ptr<Flow>> flows_;
  cover::PerSide<std::vector<Trial>> trials_;
  SocketId next_socket_ = 1;
  bool connects_as_browser_ = false;
  Instant next_timer_ = kNever;
  Instant last_started_{};
  uint64_t budget_ = UINT64_MAX;
};

}  // namespace refract::client
