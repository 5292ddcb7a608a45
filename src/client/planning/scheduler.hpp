#pragma once

// Chooses which visit to start, and when. It never changes a visit.

#include <optional>

#include "client/decoys/decoy.hpp"
#include "client/planning/demand.hpp"

namespace refract::client {

// A flow costs the station as much as this many bytes more.
inline constexpr float kFlowBytes = 36e3;

struct Pick {
  std::shared_ptr<Decoy> decoy;
  // In its deck.
  size_t stratum = 0;
};

struct Scheduler {
  enum class Kind : uint8_t {
    // Starts the visit that saves the most waiting for its bytes, if it saves enough.
    kForecast,
    // Keeps the room of the coming second above a level.
    // It gains nothing: in the model a page took 3.3 s at 3.04 wire bytes for each useful one,
    // against 2.8 s at 2.53. Choose it only to measure that again. See
    // journal/decisions/scheduler.md.
    kLevel,
  };

  Kind kind = Kind::kForecast;
  // The seconds of waiting that a megabyte of cover must save. Higher is slower and leaner.
  float thrift = 0.7F;
  // A tunnel's flows start at least this far apart, so that one handshake's work never delays
  // another's.
  // More hides bursts: at 400 ms the classifier scored 62.5% against 64.9%, barely beyond chance.
  // It is not the default, since pages then took 29% longer. Raise it where the censor is known to
  // look at bursts. See journal/decisions/signal-by-source.md.
  Duration spacing = 3ms;
  // Flows that start together meet each other's queue, which ordinary ones seldom do. So one waits,
  // for a while, as long as the others will fill more than this share of the link either way.
  // Unset, only an upload waits for another, since pages would take longer. Set it for people at
  // high risk. See journal/decisions/busy-link.md.
  std::optional<float> most_busy;
  // The bytes an hour that listening and small talk may cost.
  float idle_budget = 100e6;

  // `supply` is the room in the flows that are under way.
  [[nodiscard]] std::optional<Pick> choose(const Demand& demand, const Forecast& supply,
                                           const Decoys& decoys) const;
};

// The fewest bytes on the wire that a byte upward costs by any of `decoys` that is counted on. 0 if
// none has room.
float price_upward(const Decoys& decoys);

// An idle tunnel hears from its relay at least this often, if the decoys' visits allow.
inline constexpr Duration kLongestSilence = 2050ms;

// The decoy that keeps a tunnel listening for the fewest bytes a second.
std::optional<Pick> choose_listener(const Decoys& decoys);

// Visits of up to this many bytes are light.
inline constexpr float kLightVisit = 50e3;
// A line of a chat, with what TLS and the tunnel add to it.
inline constexpr float kLineBytes = 110;

// A light visit that would now bring room for a line into a gap between the times in `coming`.
std::optional<Pick> choose_talker(const Decoys& decoys, std::span<const Duration> coming);

// The decoy that most cheaply brings room in that time for so many bytes each way. None unless
// one of the two is above zero.
std::optional<Pick> choose_cheapest(const Decoys& decoys, float up, float down, Duration within);

// The decoy whose visits bring the most room each way soon, for a tunnel that has no flow yet.
std::optional<Pick> choose_opener(const Decoys& decoys);

// The same after a crash, when streams wait: the visit to a working decoy that soonest brings the
// greeting, and then room for a question and its answer.
std::optional<Pick> choose_quick_opener(const Decoys& decoys);

}  // namespace refract::client
