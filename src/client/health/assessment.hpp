#pragma once

// Who is to blame for failed flows: a decoy, the user's network, or the station.
//
// A failure counts against a decoy only if others went on working meanwhile. If one that was
// working failed too, and none worked for a while, that was an outage and counts against nobody.
// The rule holds at two levels: for handshakes that fail, "working" is to answer at all; for flows
// that the decoy answers, it is to be taken over. Until the next success shows which case it was,
// a decoy rests as if it were at fault, so that others get their turn.
//
// For example, A has worked, and then A, B and C fail for 5 s until B works. All three start
// afresh. If A now fails again while B works, that counts.

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "client/health/outcome_log.hpp"

namespace refract::client {

// What counts against one decoy since it was last taken over.
struct Standing {
  // Flows that it answered itself, and handshakes that failed. Those that were under way together
  // fail for one cause, and count once.
  unsigned plain_flows = 0;
  unsigned failed_handshakes = 0;
  // Nothing has worked since some of them, so they may yet turn out to be an outage's.
  bool is_provisional = false;
  Instant last_failure = Instant::min();
  Instant rests_until = Instant::min();

  // Of its latest flows. One that lies near its gate often answers before a relay can claim.
  float win_rate = 1;
  static constexpr float kPoorRate = 0.66F;
  // That leaves out this share of them, which stayed plain by chance.
  float chance_share = 0;
  // The cause of its losses may be over, or not its own, so that rate must not keep it from being
  // chosen.
  bool has_another_chance = false;
  Instant last_takeover = Instant::min();
  // Since then, and counted likewise.
  unsigned rounds_by_chance = 0;
  // Since it last answered a flow itself, whoever was to blame.
  unsigned takeovers_in_a_row = kNeverPlain;
  static constexpr unsigned kNeverPlain = OutcomeLog::kMostEntries;

  [[nodiscard]] bool has_failed() const { return plain_flows + failed_handshakes > 0; }
};

struct Assessment {
  absl::flat_hash_map<DecoyId, Standing> decoys;

  // What to tell the user: kTakenOver, or how far flows get now that they have kept failing. Empty
  // if too little is known.
  std::optional<Progress> reach;
  // Since the last takeover, and with no other hope.
  unsigned failures_in_a_row = 0;
  Instant last_takeover = Instant::min();
  Instant last_refusal = Instant::min();

  // Of tunnels' latest flows, while their relays were heard and had room. Some paths leave a steady
  // share plain, as stalling machines do, or a bundle of links of which one has no tap. It is 0
  // while the station is refusing.
  float plain_share = 0;
  // Since the last takeover. Flows that were under way together count once.
  unsigned plain_rounds = 0;
  Instant round_ended = Instant::min();
  // More flows stay plain than any such share may explain.
  bool is_refusing = false;

  // No decoy has been heard since a handshake failed.
  bool awaits_answer = false;
  // And it was not only decoys that had been blocked before.
  bool network_seems_down = false;
  // The newest entry has ended an outage.
  bool network_is_back = false;
  bool station_is_back = false;

  // A handshake that has been silent for this long most likely gets no answer.
  Duration patience = kLeastPatience;
  static constexpr Duration kLeastPatience = 2500ms;

  // Of the pause between flows, and when they were last kept from falling.
  float doublings = 0;
  Instant held{};

  [[nodiscard]] Standing standing_of(DecoyId decoy) const;
  // Whether plain_share would explain one more plain flow to that decoy, begun at `started`. Such a
  // flow says nothing of the decoy or of its relay's life.
  [[nodiscard]] bool may_be_chance(DecoyId decoy, Instant started) const;
  // The least time between flows. A station that refuses flows is short of something, and each one
  // that is replaced adds to its load. So while its relay is crowded or is_refusing holds, each
  // plain flow doubles the pause, until the client starts fewer flows than a user who is served
  // does. Takeovers bring it down again, and it does not outlast the refusals.
  [[nodiscard]] Duration pause(Instant now) const;
  // That pause leaves a tunnel few flows.
  [[nodiscard]] bool backs_off(Instant now) const { return pause(now) >= 100ms; }
};

Assessment assess(const OutcomeLog& log);

}  // namespace refract::client
