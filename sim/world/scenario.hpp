#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "lab/linksim/stalls.hpp"
#include "wire/time.hpp"

namespace refract::sim {

enum class Fault : uint8_t {
  kKillRelay,
  kPauseRelay,
  kCutRelay,
  kKillTap,
  kPauseTap,
  kCutTap,
  kWipeTap,
  // For seconds, with its routes moved after one. It comes back empty.
  kTapPowerLoss,
  kLongCutTap,
  kReroute,
  // The censor's, against one flow.
  kFreeze,
  kReset,
  kAlter,
  // Between one tap and one relay, for up to 12 s.
  kCutPair,
  // A tap only observes, or is given other clients, and is then put back in service.
  kChangeFleet,
  // A tap's link loses its carrier for up to 12 s. Half the time its routes move after 300 ms.
  kUnplugTap,
  // All that a tap sends on the backplane is 250 ms late, for up to 12 s.
  kSlowTap,
  // The whole machine is paused, and its clock with it. A tap's link is dark meanwhile.
  kStopRelay,
  kStopTap,
  // These strike the warden of the tap's route group, if there is one.
  kKillWarden,
  kPauseWarden,
  kCutWarden,
  kKillHook,
  // The carrier opens every link that the warden holds closed.
  kTakeBack,
  // The operator drains the tap, and resumes it.
  kDrainTap,
  // Nothing passes between the warden and its hook, not even a hanging up.
  kStallHook,
};

inline constexpr auto kFaultNames = std::to_array<std::string_view>(
    {"kill-relay", "pause-relay", "cut-relay",    "kill-tap",   "pause-tap", "cut-tap",
     "wipe-tap",   "power-tap",   "long-cut-tap", "reroute",    "freeze",    "reset",
     "alter",      "cut-pair",    "change-fleet", "unplug-tap", "slow-tap",  "stop-relay",
     "stop-tap",   "kill-warden", "pause-warden", "cut-warden", "kill-hook", "take-back",
     "drain-tap",  "stall-hook"});

// What a cut loses: all that a node sends, all that is sent to it, or both. Of a pair, the tap's.
enum class Ways : uint8_t { kInward, kOutward, kBoth };

// One fault. It uses the tap, the relay or both, as its kind has it. What is left open is drawn.
struct Strike {
  Fault fault{};
  unsigned tap = 0;
  unsigned relay = 0;
  std::optional<Duration> lasting;
  std::optional<Ways> ways;
  // Of a change of the fleet: the tap only observes. Otherwise it is given other clients.
  std::optional<bool> observes;
};

// The taps in order from client to decoy, and from decoy to client.
struct Route {
  std::vector<unsigned> up;
  std::vector<unsigned> down;
};

// The arrival of a packet at a tap, or of a message about its flow at any node.
struct Step {
  size_t flow = 0;
  Instant time;
  // Such as "Claim from relay0 at tap1", or "client's data at tap0".
  std::string name;
  // The relay that sent or got the message.
  std::optional<unsigned> relay;
};

// Faults in a fixed order, which begin just before one step. Until then the run is the same as
// without them. No link's failure moves a route: the script must, or a tap's loss of power.
struct Script {
  // The step's own packet or datagram is lost.
  struct Loss {};
  struct Act {
    // A route is taken by all flows.
    std::variant<Strike, Route, Loss> what;
    Duration after{};
  };

  // Of all flows, at first.
  Route route;
  // From the taps to every decoy, one way.
  Duration to_decoy = 5ms;
  // A place in Report::steps of a run with no acts.
  size_t step = 0;
  std::vector<Act> acts;
};

// A bug put between the real cores, to show that the judge would notice it.
enum class Plant : uint8_t {
  kNone,
  kLeakyTap,
  kLossyTap,
  // No byte of a decoy passes.
  kHoldingTap,
  kRepeatedUpload,
  kCleanCrash,
  // A relay that was paused takes no new user again.
  kLastingRefusal,
  // No closed entry of a tap expires.
  kLastingEntry,
  // The router confirms an order before it has obeyed it.
  kHastyRouter,
  // It opens every link when it restarts.
  kForgetfulRouter,
  // The hook repeats an order to open seconds later.
  kDisorderlyHook,
  // It takes a link back, and goes on calling it closed.
  kSilentTakeBack,
  // It takes a link back at once, though its last `closed` still counts.
  kImpatientHook,
  // While it stalls, its last answers are repeated to the warden.
  kOutdatedHook,
  // It does not look for other routes over a link before it closes it.
  kTrustingHook,
  // It calls a link that it has taken back open.
  kCoyHook,
  // It tells a warden that has restarted that every link is open.
  kForgetfulHook,
  // The warden recalls no tap, or does so while it still answers in its place.
  kNoRecall,
  kEarlyRecall,
  // It vouches for a tap whose link is closed.
  kFalseVouch,
  // It does not tell the relays to doubt that tap.
  kUntoldRelays,
};

// Taps start empty, and take this long to find their peers.
inline constexpr Duration kFleetStart = 400ms;

// What the station can carry. Zero is no limit.
struct Capacity {
  // Of one link that all taps share, each way.
  unsigned backplane_megabits = 0;
  // Whether that link puts urgent messages first.
  bool has_priority = true;
  // How many times longer than on a real core a relay's work takes.
  double relay_slowness = 0;
  // A second, for each decoy.
  unsigned decoy_handshakes = 0;
};

// By default the carrier's router obeys at once, and never restarts.
struct RouterFaults {
  // The longest that an order takes to have its effect.
  Duration latest{};
  // The mean time from the end of one restart to the next. Zero is never.
  Duration restart_gap{};
};

// Users who each wait for one page after another, in place of starting streams at random.
struct Crowd {
  // They come evenly over this time, but for the newcomers, who come evenly after it.
  Duration gathers = 10s;
  unsigned newcomers = 0;
  // Each also says a line every 5 s, and waits for its echo.
  bool chats = false;
  // Pages and lines that end sooner after the start are not counted.
  Duration counts_from = 20s;
};

inline constexpr unsigned kMostGroups = 100;
inline constexpr Duration kOutageStart = 4s;

// One run. The same scenario gives the same run.
struct Scenario {
  [[nodiscard]] bool has_faults() const {
    return !faults.empty() || outage || router.restart_gap > 0s ||
           (script && !script->acts.empty());
  }

  uint64_t seed = 1;
  unsigned taps = 3;
  unsigned relays = 3;
  unsigned users = 4;
  unsigned decoys = 4;
  // The taps are split into this many route groups, each with its own client prefix.
  unsigned groups = 1;
  // Each group has a warden that may drain links.
  bool wardens = false;
  // The most by which a node's clock runs fast or slow, as a share.
  double drift = 0;
  // For how long users start streams and faults strike, and how long everything then has to end.
  Duration busy = 10s;
  Duration quiet = 100s;

  // Ordinary handshakes a second over all links, beside the users' own.
  unsigned handshakes = 0;
  // Users only open their tunnels and vanish a second later, so that many more fit.
  bool idle = false;
  // Users come throughout the run and browse once. Their visits are small, and outlast the run.
  bool lingering = false;
  // The first decoy's visits are WebSockets.
  bool sockets = false;
  std::optional<Crowd> crowd;
  Capacity capacity;
  // Every relay has the taps hold ACKs, however few come.
  bool always_collects = false;

  // Empty for none. The mean gap is between the starts of two faults.
  std::vector<Fault> faults;
  Duration fault_gap = 400ms;
  // It strikes the first tap at kOutageStart, and lasts for as long as users are busy.
  std::optional<Fault> outage;
  RouterFaults router;
  // No fault begins until the fleet has got over the last.
  bool lone = false;
  // When all has ended, the run goes on until the fleet must have recovered (recovery.hpp).
  bool recovers = false;
  // The most that a client's link, a decoy's, and the backplane lose.
  double loss = 0.02;
  // What other people's traffic adds on average to a round trip between a tap and a decoy.
  unsigned queue_ms = 0;
  // The backplane's round trip. With zero each node draws its distance, of under 0.25 ms.
  unsigned backplane_ms = 0;
  // While users are busy, each machine draws stalls of this length and share. They are no fault, so
  // they excuse nothing.
  linksim::Stalls tap_stalls;
  linksim::Stalls relay_stalls;
  Plant plant = Plant::kNone;
  std::optional<Script> script;
  // Prints the faults, and every packet and message on the ports of the flow with this number.
  std::optional<size_t> trace;
};

struct Report {
  // Counts by name, which add up over runs.
  std::map<std::string, uint64_t> counts;
  // The first few of each kind.
  std::vector<std::string> violations;
  // Likewise. Under lone faults they are among the violations.
  std::vector<std::string> flaws;
  // With a script: those of all tagged flows, until its acts began.
  std::vector<Step> steps;
  // Of every packet that reached a client.
  uint64_t digest = 0;
};

Report simulate(const Scenario& scenario);

}  // namespace refract::sim
