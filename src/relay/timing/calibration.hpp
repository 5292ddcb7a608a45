#pragma once

#include <memory>

#include "cover/pace.hpp"
#include "cover/visit.hpp"
#include "relay/catalogue.hpp"
#include "relay/rate_limit.hpp"
#include "relay/timing/delays.hpp"
#include "relay/timing/distances.hpp"
#include "tcp/reaction_timer.hpp"
#include "wire/backplane/messages.hpp"

namespace refract::relay {

// Keeps a shard's timing like one decoy's. Taps time the decoy on untagged flows, the shard times
// itself in the same way, and each difference moves the part of the imitation that causes it.
class Calibration {
 public:
  // `round_trip` is what handshakes show of the reaction's route.
  void add_real(tcp::Reaction reaction, Duration round_trip);
  void add_own(tcp::Reaction reaction, Duration round_trip);
  // After new reactions of the real decoy. Without those, nothing moves.
  void correct(Instant now);

  // How busy the decoy is just now: the rank of its work on this flow's hello among the last ones.
  // Nothing unless its kernel acknowledged the hello first, so that no queue on the way counts.
  std::optional<uint16_t> load_in(const tcp::Trace& trace, bool resumed, uint16_t dice);

  // To be added to the round trip that handshakes show.
  [[nodiscard]] Duration offset() const { return duration_cast<Duration>(offset_us_ * 1us); }
  [[nodiscard]] tcp::Habits applied_to(tcp::Habits habits) const;
  // A queue drowns the time from a request to its answer. Behind one, answers are slowed as much as
  // the gaps between the server's own writes.
  [[nodiscard]] cover::Visit applied_to(cover::Visit visit, bool is_queued = false) const;

 private:
  using Kind = tcp::Reaction::Kind;

  // Our reactions of one kind, within a range of delays.
  struct Comparison {
    Kind kind{};
    Duration low;
    Duration high;
    // How many of them a correction rests on, once there have been that many.
    double memory = 0;
    double seen = 0;
    // Since the last correction.
    Delays own;
    Instant since = kNever;
  };

  Delays& real(Kind kind) { return real_.at(static_cast<size_t>(kind)); }
  // How far to go towards the real decoy now. Zero until there is enough that is new.
  double take_gain(Comparison& comparison, Instant now);
  // That share of the microseconds by which the real decoy is later on average.
  double take_lag(Comparison& comparison, Instant now);
  void follow(Comparison& comparison, Stretch& stretch, Instant now);

  std::array<Delays, tcp::Reaction::kKinds> real_;
  Instant faded_ = kNever;
  Comparison releases_{Kind::kRelease, -600us, 300us, 1500};
  Comparison prompt_acks_{Kind::kBareAck, -600us, 300us, 1500};
  Comparison delayed_acks_{Kind::kBareAck, 38400us, 52ms, 200};
  Comparison acks_{Kind::kBareAck, -600us, 38400us, 600};
  Comparison answers_{Kind::kAnswer, -600us, 76800us, 400};
  Comparison sequels_{Kind::kSequel, -600us, 4800us, 600};

  double offset_us_ = 0;
  // Added to the share in the profile.
  double late_timers_ = 0;
  Stretch reads_;
  Stretch gaps_after_peer_;
  Stretch gaps_after_own_;
  // Full ones, and resumed ones.
  std::array<cover::RecentTimes, 2> handshakes_;
};

// One for each site that the shard has spoken for. All its addresses share it.
class Calibrations {
 public:
  std::shared_ptr<Calibration> of(const std::string& host);
  // Returns how many of its reactions were of use.
  size_t handle_report(const backplane::Message& report, const Catalogue& catalogue,
                       const Distances& distances, Instant now);
  // Whether a new flow should time itself, which costs each of its packets a second parse.
  bool may_time_flow(Instant now);

 private:
  struct Site {
    std::shared_ptr<Calibration> calibration = std::make_shared<Calibration>();
    // Of the untagged flows.
    absl::flat_hash_map<Route, Median> handshakes;
  };

  absl::flat_hash_map<std::string, Site> sites_;
  RateLimit timed_;
};

}  // namespace refract::relay
