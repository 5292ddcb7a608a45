#pragma once

#include "client/decoys/decoy_rates.hpp"
#include "client/health/shortage.hpp"
#include "client/planning/attention.hpp"
#include "client/planning/dispatcher.hpp"
#include "client/tunnels/sessions.hpp"

namespace refract::client {

// While bytes wait, plans are made this often.
inline constexpr Duration kBusyTick = 20ms;

// What planning reads and acts on.
struct PlanningParts {
  WorkingSet& decoys;
  Flows& flows;
  const Sessions& sessions;
  const Streams& streams;
  Shortage& shortage;
  DecoyRates& rates;
  crypto::Random& random;
};

// States what one tunnel needs of new flows, and paces them.
//
// Each purpose is a function that states a Need. A relay in doubt is only probed. Otherwise the
// first purpose for which a visit is chosen has the turn: a small seat's long backlog, datagrams,
// streams' bytes, a chat's next line, and last listening.
//
// The functions that return an instant say when to call them again.
class TunnelPlanner {
 public:
  TunnelPlanner(PlanningParts parts, Dispatcher& dispatcher, std::shared_ptr<Session> session)
      : parts_(parts), dispatcher_(dispatcher), session_(std::move(session)) {}

  [[nodiscard]] Instant serve(Instant now);
  // A visit that shows whether `decoy` has room by now, if the tunnel can spare one.
  void try_decoy(const std::shared_ptr<Decoy>& decoy, Instant now);
  // Tells the relay that the tunnel was given up.
  void take_leave(Instant now);
  // The same now and then for a relay that is silent, since it may only be cut off.
  [[nodiscard]] Instant remind(Instant station_heard, Instant now);
  // Listens, ever more seldom, for the relay to say that it has ended that tunnel's streams.
  void await_ends(Instant now);
  // Its first probe starts at once.
  void handle_doubt() { last_started_ = {}; }

  [[nodiscard]] Instant last_started() const { return last_started_; }
  // Its small talk, or its listening, waits for the idle budget.
  [[nodiscard]] bool saves_data() const { return saves_data_; }
  // Nothing else holds its session any more.
  [[nodiscard]] bool is_over() const { return session_.use_count() == 1; }

 private:
  // What the tunnel lacks, if anything.
  struct Wants {
    // Bytes are waiting or expected.
    bool room = false;
    // The relay must be able to speak.
    bool contact = false;
    // The relay has yet to say whether there is a newer bundle. A user who misses one is locked
    // out.
    bool answer = false;
  };
  // What every purpose goes by in one turn.
  struct Turn {
    Instant now;
    Wants wants;
    Supply supply;
    // Those that may get a flow.
    Decoys decoys;
    // Nobody waits for what the tunnel carries, so the idle budget pays.
    bool can_wait = false;
    // The seat is small, and what has not been sent or heard is held back on purpose.
    bool only_pages_wait = false;

    [[nodiscard]] Payment payment() const { return can_wait ? Payment::kIdle : Payment::kFree; }
  };

  [[nodiscard]] Wants wants(Instant now) const;
  [[nodiscard]] Duration pause(Instant now) const;
  std::optional<Pick> take_turn(Wants wants, Instant now);
  std::optional<float> start(const Pick& pick, Instant now);

  std::optional<Pick> probe(const Turn& turn);
  std::optional<Pick> relieve_seat(const Turn& turn);
  std::optional<Pick> carry_datagrams(const Turn& turn);
  std::optional<Pick> carry_streams(const Turn& turn);
  std::optional<Pick> choose_carrier(const Turn& turn);
  std::optional<Pick> listen(const Turn& turn);
  bool say_farewell(Need need, Instant now);

  [[nodiscard]] bool is_current() const { return parts_.sessions.current() == session_; }
  [[nodiscard]] Duration longest_silence(Instant now) const;
  // Its turn is far off, and nothing else needs the relay, so it does not listen.
  [[nodiscard]] bool is_away(Instant now) const;
  [[nodiscard]] bool is_talking() const;
  [[nodiscard]] goal::Room lack_of_small_talk(const Forecast& supply) const;
  [[nodiscard]] bool keeps_to_known(Instant now) const;
  [[nodiscard]] bool would_spare_relay(const std::shared_ptr<Decoy>& decoy) const;
  [[nodiscard]] uint64_t requests_in_shortage(Instant now) const;
  [[nodiscard]] Decoys playable_if_rested(Decoys decoys, Instant now) const;
  [[nodiscard]] Decoys fit_for_seat(Decoys decoys, Instant now) const;
  [[nodiscard]] Decoys due_for_probe(Instant now) const;
  [[nodiscard]] Decoys fit_for_farewell(Instant now) const;
  Demand demand(const Supply& supply, Instant now);
  [[nodiscard]] float upward_price() const;
  // With what the decoys, the seat and recent faults make it worth.
  [[nodiscard]] Demand priced(Demand demand, Instant now) const;

  PlanningParts parts_;
  Dispatcher& dispatcher_;
  std::shared_ptr<Session> session_;
  Attention attention_;

  Instant last_started_{};
  // Of the last visit that serve() started: its bytes if the seat was small, and whether a censor
  // breaks flows to its decoy.
  std::optional<float> last_bytes_;
  bool last_may_break_ = false;
  // The last flow's decoy has worked. Another tunnel's flows must not take this one's turns at such
  // decoys.
  bool last_went_to_known_ = false;
  Instant tried_unknown_ = Instant::min();
  // Since then it has had frames without data to send, or a probe to answer.
  Instant owing_ = kNever;
  // When a decoy was last tried because the tunnel is stuck.
  Instant tried_while_stuck_{};
  Instant next_listener_{};
  // The last listening flow went to a decoy whose visits are not light.
  bool listens_dearly_ = false;
  bool saves_data_ = false;
  // In this turn a download has been refused a port.
  bool waits_for_port_ = false;
  unsigned farewells_ = 0;
  Instant next_reminder_{};
};

}  // namespace refract::client
