#pragma once

#include <absl/container/btree_map.h>

#include <set>

#include "client/decoys/decoy.hpp"
#include "client/planning/call.hpp"
#include "client/planning/demand.hpp"
#include "client/planning/upload_meter.hpp"
#include "client/tunnels/seat.hpp"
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

// One tunnel, and what the client knows of the relay at its far end.
struct Session {
  Session(const tunnel::Greeting& heard, const tunnel::Secret& secret, Instant now)
      : greeting(heard),
        tunnel(std::make_shared<tunnel::Tunnel>(tunnel::Role::kClient, secret, kLimits)),
        greeted(now),
        last_unsettled(now) {}

  [[nodiscard]] crypto::Home home() const {
    return {greeting.relay, static_cast<uint8_t>(greeting.shard)};
  }
  [[nodiscard]] Instant last_heard() const { return std::max(greeted, tunnel->last_heard()); }
  // A relay can speak only in a flow, so the client's own pause is no silence of the relay's.
  [[nodiscard]] Instant silent_since() const {
    const Instant heard = last_heard();
    const Instant asked = first_asked > heard ? first_asked : kNever;
    return std::max(std::min(asked, heard + kLongestDeafness), in_use_since);
  }
  // Only confirmed streams wait for a relay that has been silent for so long.
  [[nodiscard]] bool is_in_outage(Instant now) const {
    return !tunnel->settled() && silent_since() < now - kLongestStall;
  }

  // Its greeting is believed once a record has opened under its key, which only a relay can have.
  // A tunnel that was not needed has been dropped by then, and only its flow still hears that.
  void confirm_greeting() {
    if (const auto old = replaces.lock(); old && tunnel->last_heard() >= greeted) {
      old->is_gone = true;
      replaces.reset();
    }
  }
  // A short answer has room for a byte of a few dozen held streams, so many need more visits.
  [[nodiscard]] Duration longest_saving() const {
    constexpr int64_t kFew = 64;
    return kLongestDeafness * kFew / std::max<int64_t>(kFew, tunnel->streams_aside());
  }
  [[nodiscard]] bool seems_dead() const { return doubted != kNever || is_gone; }
  [[nodiscard]] bool takes_streams() const {
    return !seems_dead() && !draining && !lost && !avoided_until;
  }

  // Its relay may allow fewer streams.
  static constexpr size_t kMostStreams = 2560;
  static constexpr tunnel::Limits kLimits{.send_budget = 8 << 20, .receive_budget = 16 << 20};

  tunnel::Greeting greeting;
  std::shared_ptr<tunnel::Tunnel> tunnel;
  Instant greeted;
  // When it last had a stream, or its relay had yet to hear how one ended.
  Instant last_unsettled;
  // It replaces a dead relay's tunnel, and until then makes up for the time that was lost.
  Instant hurries_until{};
  // Since then the relay has seemed dead. It may only be paused, so its streams are kept a while.
  Instant doubted = kNever;
  // It was a refused flow that raised that doubt.
  bool refused_into_doubt = false;
  // When filler last showed that successors had taken its flows.
  Instant deposed{};
  // The last flow that was started for it.
  Instant last_started{};
  // The first flow that was started after its last word, if that is later than the word.
  Instant first_asked{};
  UploadMeter upload_meter;
  // Since then it has had bytes to send, and has sent no more than `sent_before`.
  Instant mute_since = kNever;
  uint64_t sent_before = 0;
  // Since then it has had no streams, and has got no further in telling its relay how they ended.
  Instant unsettled_since = kNever;
  bool draining = false;
  // Its relay lacks something. Until then a tunnel to another is sought, to take its new streams.
  std::optional<Instant> avoided_until;
  // The most streams that the client allows, if the relay says that it does too.
  size_t places = kMostStreams;
  // The last kWantPlaces.
  struct {
    Instant sent = Instant::min();
    // The newest stream that a place has been asked for.
    StreamId newest = 0;
    size_t waiting = 0;
  } places_asked;
  // A relay has said so: its own, which has restarted, or another, to which taps turn only once
  // its own is dead or has been removed.
  bool is_gone = false;
  bool lost = false;
  // When it was lost.
  Instant lost_at{};
  // The tunnel that its greeting said was gone.
  std::weak_ptr<Session> replaces;

  absl::btree_map<tunnel::StreamId, StreamId> streams;
  DemandModel demand{nullptr};
  CallPlanner calls;
  Seat seat;
  // Since then it has had streams.
  Instant in_use_since{};
  std::vector<crypto::Token> tokens;
  // A public-key tag has been passed over, as happens in a flood of hellos.
  bool flooded = false;
  bool tokens_asked = false;
  // The relay has answered its first requests, that for a newer bundle among them.
  bool errands_answered = false;
  Instant next_refresh{};
  // Of the shares that it has brought, but for each decoy's first.
  uint64_t share_bytes = 0;
  // Since the last refresh.
  std::set<std::weak_ptr<Decoy>, std::owner_less<>> profiles_asked;
};

}  // namespace refract::client
