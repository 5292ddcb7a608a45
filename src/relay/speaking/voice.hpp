#pragma once

#include "cover/player.hpp"
#include "cover/profile.hpp"
#include "relay/speaking/expected.hpp"
#include "relay/speaking/inheritance.hpp"
#include "relay/speaking/played_path.hpp"
#include "relay/speaking/recall.hpp"
#include "relay/timing/own_timer.hpp"
#include "relay/timing/shortest_trip.hpp"
#include "tcp/connection.hpp"

namespace refract::relay {

// The records of a flow, whose lengths and times a Voice has already fixed.
class Records {
 public:
  // What the client's bytes amount to.
  struct Heard {
    enum class Kind : uint8_t { kNothing, kClose, kFatalAlert, kOddity };

    Kind kind = Kind::kNothing;
    // One more than the decoy ignores.
    cover::Oddity oddity{};
  };

  virtual ~Records() = default;

  // Takes the client's next bytes, and tells the player of its progress.
  virtual Heard read(ByteView bytes, cover::Player& player, Instant at) = 0;
  // In place of read(), for bytes that went to a dead relay.
  virtual void skip(size_t /*size*/, cover::Player& /*player*/, Instant /*at*/) {}
  // `offset` counts the bytes of the TCP stream before the record.
  virtual void seal(uint64_t offset, MutableBytes record, std::optional<tls::Alert> alert,
                    Instant now) = 0;

  // A segment of the real decoy's, which the gate kept from the client.
  virtual void handle_silenced(const tcp::Segment& /*segment*/) {}
  // The client's TCP has every byte before `offset`.
  virtual void handle_delivered(uint64_t /*offset*/, Instant /*at*/) {}
  // The flow has made no progress for several timeouts.
  virtual void handle_stall() {}
  // As Timed's.
  virtual bool prefetch(unsigned /*part*/, Expected /*expected*/) const { return false; }
};

// Speaks as the decoy on an owned flow: plays the server's side of a visit into a TCP connection.
class Voice final : private tcp::Host {
 public:
  struct Part {
    std::shared_ptr<const cover::Profile> profile;
    tcp::Habits habits;
    cover::Player player;
    std::unique_ptr<Records> records;
    // The bytes of the TCP stream that were sent before this voice's first.
    uint64_t offset = 0;
    // For a successor: the decoy's own among those, and when the flow's last bytes passed.
    uint64_t handoff_at = 0;
    Instant silent_since;
    // For the few flows that time themselves.
    std::unique_ptr<OwnTimer> timer;
    // For a first owner whose handshake may have met a queue.
    std::unique_ptr<ShortestTrip> shortest_trip;
  };

  // From the real decoy.
  Voice(Context& context, const Notices& notices, Part part, tcp::Follower&& follower,
        const tcp::Distance& distance);
  // From a dead relay.
  Voice(Context& context, const Notices& notices, Part part, const tcp::Legacy& legacy,
        const tcp::LastHeaders& last, const tcp::Distance& distance, Instant now);

  // The client's bytes that arrived before this voice began.
  void receive(ByteView bytes, Instant at) override;
  void handle_packet(ByteView packet, Instant at, Instant now);
  void handle_silenced(ByteView packet, Instant at);
  void handle_recalled(const backplane::Message& reply, Instant now);
  // What a tap has seen of the client.
  void handle_progress(const backplane::OwnReply& reply, const Tap& tap, Instant now);
  // Asks a tap that was cut off for the client's next bytes, if it has kept them.
  void fetch_missed(const backplane::ClientProgress& client, Tap& tap, Instant now);
  // The gate's link has lost its carrier, and perhaps what was sent just before.
  void handle_lost_link();
  // The gate is back, and our timer may have backed off beyond the client's patience.
  void try_again_soon(Instant now);
  // Cuts the visit short, and closes as the decoy closes an idle connection.
  void leave(Instant now);
  // Builds all that is due soon, and returns next_timer().
  Instant handle_timer(Instant now);
  // Asks the connection. So call it once after a run of packets, and not after each.
  Instant next_timer();
  // How long after it passed its tap a bare acknowledgement may be handed over, at no cost.
  [[nodiscard]] Duration ack_leeway() const {
    return connection_.distance().delay - Departures::kLongestLead;
  }
  // As Timed's, for a turn at `at`. It adds its own guess to `expected`.
  bool prefetch(unsigned part, Expected expected, Instant at) const;

  [[nodiscard]] backplane::Release::Remains remains_of_client() const;
  [[nodiscard]] std::optional<tcp::Seq> client_end() const { return connection_.client_end(); }
  [[nodiscard]] bool was_reset() const { return ending_ == tcp::Ending::kReset; }
  // In the past, unless the socket is in TIME-WAIT.
  [[nodiscard]] Instant time_wait_end() const { return connection_.time_wait_end(); }
  // When the last packet of the connection's close has left; kNever while it is open.
  [[nodiscard]] Instant closed_at() const { return closed_at_; }

 private:
  // It only moves forward.
  enum class Stage : uint8_t {
    kPlaying,
    kClosing,  // The visit was cut short, and the server has made its last call.
    kEnded,    // So has the connection, whose last packets may yet ask for their bytes.
    kBare,     // The player and the records are gone, so that TIME-WAIT costs little.
  };

  enum Timer : uint8_t {
    kBuild,       // The next packet or write, a lead before it can be due.
    kIdle,        // No later than the decoy's own timer would run out.
    kHeldPacket,  // A client's packet that the played path has delayed.
    kInquiry,     // A successor has heard nothing of the client.
    kTimers,
  };

  // Only a flow that has lost a relay, or its gate's link, has this.
  struct Trouble {
    std::optional<Inheritance> inheritance;
    std::optional<Recall> recall;
    // The first bytes after the handoff may have gone into a dead link.
    bool start_is_in_doubt = false;
    // Once for each loss of that link.
    bool may_hurry_start = false;
  };

  // What a packet of a sound flow does not need.
  struct Cold {
    const Notices& notices;
    std::shared_ptr<const cover::Profile> profile;
    tcp::Seq first_byte;
    uint64_t handoff_at = 0;
    // Only a first owner has this.
    std::optional<SegmentSizes::Offer> offer;
    std::unique_ptr<ShortestTrip> shortest_trip;
  };

  // A record that has been written to the connection and not yet filled.
  struct Slot {
    uint16_t size = 0;
    // What a dead relay had sent of it.
    uint16_t sent = 0;
    std::optional<tls::Alert> alert;
  };

  // `origin` is the connection's arguments before the habits.
  template <typename... Origin>
  Voice(Context& context, Cold cold, Part& part, const tcp::Distance& distance, Origin&&... origin);

  void receive_end(Instant at) override;
  void fill(MutableBytes write) override;
  tcp::Recalled recall(int64_t offset, MutableBytes bytes) override;
  MutableBytes reserve_packet(size_t size) override;
  void ended(tcp::Ending ending) override;

  // After every call that changes the player. Most packets do not, and so never touch its memory.
  void ask_player() { write_at_ = player_->next_timer(); }
  [[nodiscard]] bool is_playing() const { return stage_ == Stage::kPlaying; }
  [[nodiscard]] bool has_closed() const { return !is_playing() || player_->done(); }
  [[nodiscard]] bool has_ended() const { return stage_ >= Stage::kEnded; }
  void reach(Stage stage) { stage_ = std::max(stage_, stage); }
  Trouble& trouble();
  // Null unless it is a successor.
  [[nodiscard]] Inheritance* inheritance() const;
  void inquire(Instant now);
  [[nodiscard]] Instant next_departure() const;
  Instant wake_for(Instant departure);
  [[nodiscard]] bool is_stalled() const;
  void play(Instant until);
  void explain_slow_answer(Instant cause);
  void hang_up(const cover::Parting& parting, tls::Alert alert, Instant at);
  void take_packet(ByteView packet, Instant at);
  void release_held(Instant until);
  [[nodiscard]] const cover::Timeout& timeout() const;
  [[nodiscard]] Duration patience() const;
  void time_out(Instant now);
  void count(size_t bytes, Instant at);
  void count_in_flight();
  [[nodiscard]] bool may_lack_start() const;
  [[nodiscard]] bool is_waiting_for_start(ByteView packet) const;
  [[nodiscard]] bool would_show_gap(ByteView packet);
  void seal_packet();
  void settle();

  Cold cold_;
  // From here on all is fetched for each turn, as one run of memory.
  Context& context_;
  std::unique_ptr<cover::Player> player_;
  std::unique_ptr<Records> records_;
  std::unique_ptr<OwnTimer> own_timer_;
  std::unique_ptr<Trouble> trouble_;
  uint32_t emit_number_;
  uint16_t gate_id_;
  Stage stage_ = Stage::kPlaying;
  std::optional<tcp::Ending> ending_;
  bool continued_ = false;
  bool packet_is_lost_ = false;
  std::array<Instant, kTimers> timers_{kNever, kNever, kNever, kNever};
  Instant write_at_ = player_->next_timer();
  Instant active_at_;
  Instant closed_at_ = kNever;
  // The shorter of the decoy's timeouts.
  Duration least_patience_;
  std::vector<Slot> slots_;
  size_t next_slot_ = 0;
  uint64_t written_;
  uint64_t filled_ = written_;
  uint64_t first_offset_ = written_;
  uint64_t reported_ = 0;
  Counted in_flight_{context_.stats.in_flight, 0};
  PlayedPath path_;
  // Of the call in progress.
  Instant now_;
  Instant due_;
  Tap* gate_ = nullptr;
  // The packet that the connection is writing, which is sealed before anything else is sent.
  MutableBytes packet_;
  Instant packet_due_;
  tcp::Connection connection_;
};

}  // namespace refract::relay
