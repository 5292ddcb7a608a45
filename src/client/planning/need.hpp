#pragma once

// Why a visit is wanted. Whatever wants one states a Need; the Dispatcher has the chooser pick a
// visit for it, and then starts that and pays for it.

#include <variant>

#include "client/decoys/decoy.hpp"
#include "client/planning/demand.hpp"

namespace refract::client {

// A tunnel in light use hears from its relay at least this often, if the decoys' visits allow.
inline constexpr Duration kLongestSilence = 2050ms;
// Visits of up to this many bytes are light.
inline constexpr float kLightVisit = 50e3;
// A line of a chat, with what TLS and the tunnel add to it.
inline constexpr float kLineBytes = 110;
// The most that a usual datagram has.
inline constexpr float kDatagramBytes = 1500;

// What a visit should achieve. A `supply` is the room in the flows that are under way.
namespace goal {

// Shorten the wait of a page or a transfer, by enough to be worth its bytes.
struct Carry {
  Demand demand;
  Forecast supply;
};

// The same for a steady run of datagrams, of so many bytes a second.
struct Call {
  float up = 0;
  float down = 0;
  // The bytes that wait to go up.
  float backlog = 0;
  Forecast supply;
};

// Bring room for so many bytes each way in that time, as cheaply as can be. No visit does unless
// one of the two is above zero.
struct Room {
  float up = 0;
  float down = 0;
  Duration within{};
  // As in Demand.
  float flow_surcharge = 0;
};

// Let the relay be heard with no longer `silence`, for the fewest bytes a second. If that takes
// visits of more than `most_bytes`, the lightest will do.
struct Listen {
  float most_bytes = INFINITY;
  Duration silence = kLongestSilence;
};

// Bring the most room each way soon, as for a tunnel that has no flow yet.
struct Open {};

// The same after a crash, when streams wait: soonest bring the greeting, and then room for a
// question and its answer.
struct Reopen {};

// Show what a decoy does by now. The one that has gone longest without a flow is next.
struct Try {};

}  // namespace goal

using Goal = std::variant<goal::Carry, goal::Call, goal::Room, goal::Listen, goal::Open,
                          goal::Reopen, goal::Try>;

// Which budget pays for a visit, and what happens when that is short.
enum class Payment : uint8_t {
  // None does, since the user waits for it.
  kFree,
  // The idle budget. Decoys that it cannot afford are passed over.
  kIdle,
  // The idle budget. The best visit waits until it can be afforded.
  kIdleOrWait,
  // The idle budget, even if that goes into debt.
  kIdleOnCredit,
  // The budget of a client that has met no station. The best visit waits until it can be afforded,
  // and is paid for only if it stays plain.
  kSearch,
  // The budget of ports, for a download's goal::Carry. The more of it is used, the more a visit's
  // size counts.
  kPorts,
};

struct Need {
  Goal goal;
  // Those that it may go to.
  Decoys decoys;
  Payment payment = Payment::kFree;
};

// A visit that has been chosen, and not yet started.
struct Pick {
  std::shared_ptr<Decoy> decoy;
  // In its deck.
  size_t stratum = 0;
  Payment payment = Payment::kFree;

  // What it costs a budget. A decoy whose handshakes fail plays no visit.
  [[nodiscard]] float bytes() const {
    return decoy->is_down() ? 0 : decoy->deck().strata()[stratum].card.timeline.wire_bytes();
  }
};

}  // namespace refract::client
