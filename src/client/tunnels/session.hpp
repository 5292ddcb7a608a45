#pragma once

#include <absl/container/btree_map.h>

#include <set>

#include "client/decoys/decoy.hpp"
#include "client/planning/call.hpp"
#include "client/planning/demand.hpp"
#include "client/planning/upload_meter.hpp"
#include "client/tunnels/hello_window.hpp"
#include "client/tunnels/seat.hpp"
#include "client/tunnels/session_state.hpp"
#include "crypto/tag.hpp"
#include "tunnel/keys.hpp"
#include "tunnel/tunnel.hpp"
#include "wire/absence.hpp"

namespace refract::client {

// Names an application's stream, whichever tunnel carries it. Never used twice.
using StreamId = uint64_t;

// A stream that no relay has confirmed has lost nothing, and fails after this long. A relay tries
// less long to reach a destination.
inline constexpr Duration kLongestStall = 45s;

// One tunnel, and what the client knows of the relay at its far end. Its state and its times change
// only by the events that are reported to it. Each of its other parts has one owner.
class Session {
 public:
  // Its relay may allow fewer streams.
  static constexpr size_t kMostStreams = 2560;
  static constexpr tunnel::Limits kLimits{.send_budget = 8 << 20, .receive_budget = 16 << 20};

  struct Times {
    Instant greeted;
    // When it last had a stream, or its relay had yet to hear how one ended.
    Instant last_in_use;
    // Since then it has had streams.
    Instant in_use_since{};
    // When a flow was last started for it.
    Instant last_flow{};
    // The first flow that was started after its last word, if that is later than the word.
    Instant first_asked{};
    // When filler last showed that successors had taken its flows.
    Instant deposed{};
    // Since then it has had bytes to send, and has sent none.
    Instant stuck_since = kNever;
    // Since then it has had no streams, and has got no further in telling its relay how they ended.
    Instant unsettled_since = kNever;
    // It replaces a dead relay's tunnel, and until then makes up for the time that was lost.
    Instant hurries_until{};
  };

  Session(const tunnel::Greeting& heard, const tunnel::Secret& secret, Instant now);

  // Events.
  void note_flow(Instant now) { times_.last_flow = now; }
  // Before the stream is added to `streams`.
  void note_stream(Instant now);
  void note_use(Instant now);
  void note_progress(Instant now);
  // Filler came on a flow that began at `started`. False if that is no news.
  bool note_filler(Instant started, Instant now);
  void note_haste(Instant now);
  // Its greeting came on a flow of `old`, and so says that `old` is gone.
  void replace(const std::shared_ptr<Session>& old) { replaces_ = old; }
  // That is believed once a record has opened under its key, which only a relay can have.
  void confirm_greeting();

  [[nodiscard]] const Times& times() const { return times_; }
  [[nodiscard]] crypto::Home home() const {
    return {greeting.relay, static_cast<uint8_t>(greeting.shard)};
  }
  [[nodiscard]] Instant last_heard() const {
    return std::max(times_.greeted, tunnel->last_heard());
  }
  [[nodiscard]] bool seems_dead() const { return state.seems_dead(); }
  [[nodiscard]] bool takes_streams() const { return state.takes_streams(); }
  // It is in doubt, but a relay that rations refuses flows whenever it is late. To try other decoys
  // and tunnels at once would keep it so.
  [[nodiscard]] bool may_be_only_crowded(Instant now) const;
  // Only confirmed streams wait for a relay that has been silent for so long.
  [[nodiscard]] bool is_in_outage(Instant now) const;
  // It is time to give it up.
  [[nodiscard]] bool has_timed_out(Instant now) const;

  const tunnel::Greeting greeting;
  std::shared_ptr<tunnel::Tunnel> tunnel;
  SessionState state;
  Seat seat;
  DemandModel demand{nullptr};
  CallPlanner calls;
  UploadMeter upload_meter;

  // Kept by Streams.
  absl::btree_map<tunnel::StreamId, StreamId> streams;
  HelloWindow hellos;
  // The last kWantPlaces.
  struct {
    Instant sent = Instant::min();
    // The newest stream that a place has been asked for.
    StreamId newest = 0;
    size_t waiting = 0;
  } places_asked;

  // ControlRequests fetches them, and Flows spends them.
  std::vector<crypto::Token> tokens;
  // A public-key tag has been passed over, as happens in a flood of hellos. Kept by Sessions.
  bool flooded = false;

  // Kept by ControlRequests.
  struct {
    // The most streams that the client allows, if the relay says that it does too.
    size_t places = kMostStreams;
    bool tokens_asked = false;
    // The relay has answered its first requests, that for a newer bundle among them.
    bool answered = false;
    Instant next_refresh{};
    // Of the shares that it has brought, but for each decoy's first.
    uint64_t share_bytes = 0;
    // Since the last refresh.
    std::set<std::weak_ptr<Decoy>, std::owner_less<>> profiles_asked;
  } requests;

 private:
  [[nodiscard]] Instant silent_since() const;

  Times times_;
  // All that it had sent at the last note_progress().
  uint64_t sent_ = 0;
  std::weak_ptr<Session> replaces_;
};

}  // namespace refract::client
