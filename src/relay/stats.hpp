#pragma once

#include <array>
#include <cstdint>
#include <set>
#include <string_view>
#include <utility>

#include "wire/time.hpp"

namespace refract::relay {

// What became of a tagged or orphaned flow.
enum class Outcome : uint8_t {
  kWon,
  kSucceeded,
  // Refused before any claim.
  kOverloaded,
  kSmallSeat,
  kStopped,
  kFlowLimit,
  kTunnelLimit,
  kMemoryLimit,
  kDescriptorLimit,
  kNoWayOut,
  kSourceLimit,
  kDecoyLimit,
  kTapSilent,
  kFleetDiffers,
  kNoGate,
  kManyGates,
  kWatchRefused,
  kWatchLate,
  kDecoySilent,
  kNoOffer,
  kUnfollowable,
  kTcpTerms,
  kOddSegments,
  kSynProxy,
  kMayFragment,
  kUnknownDistance,
  kUnknownProfile,
  kUnknownKey,
  kUnknownTunnel,
  kRepeatedTag,
  // Lost to the decoy, or to another relay.
  kDecoyAnswered,
  kGateRefused,
  kGateSilent,
  kNoWill,
};

struct OutcomeName {
  std::string_view outcome;
  std::string_view reason;
};

// In the order of Outcome.
inline constexpr auto kOutcomeNames = std::to_array<OutcomeName>({
    {"won", ""},
    {"succeeded", ""},
    {"refused", "overloaded"},
    {"refused", "small_seat"},
    {"refused", "stopped"},
    {"refused", "flow_limit"},
    {"refused", "tunnel_limit"},
    {"refused", "memory_limit"},
    {"refused", "descriptor_limit"},
    {"refused", "no_way_out"},
    {"refused", "source_limit"},
    {"refused", "decoy_limit"},
    {"refused", "tap_silent"},
    {"refused", "fleet_differs"},
    {"refused", "no_gate"},
    {"refused", "many_gates"},
    {"refused", "watch_refused"},
    {"refused", "watch_late"},
    {"refused", "decoy_silent"},
    {"refused", "no_offer"},
    {"refused", "unfollowable"},
    {"refused", "tcp_terms"},
    {"refused", "odd_segments"},
    {"refused", "syn_proxy"},
    {"refused", "may_fragment"},
    {"refused", "unknown_distance"},
    {"refused", "unknown_profile"},
    {"refused", "unknown_key"},
    {"refused", "unknown_tunnel"},
    {"refused", "repeated_tag"},
    {"lost", "decoy_answered"},
    {"lost", "gate_refused"},
    {"lost", "gate_silent"},
    {"lost", "no_will"},
});
static_assert(kOutcomeNames.size() == static_cast<size_t>(Outcome::kNoWill) + 1);

// In the order of tcp::Ending, and then a flow that a successor took from us.
inline constexpr auto kEndingNames =
    std::to_array<std::string_view>({"closed", "reset", "aborted", "timed_out", "hole", "deposed"});

// Why a shard cannot reach destinations for new users. The later outranks the earlier.
enum class Outage : uint8_t { kNone, kIpv6, kResolver, kIpv4, kUplink, kUnnamedNat };

struct Histogram {
  // In seconds.
  static constexpr auto kBounds =
      std::to_array({25e-6, 50e-6, 1e-4, 2e-4, 3e-4, 4e-4, 5e-4, 6e-4, 8e-4, 1e-3, 1.2e-3, 1.5e-3,
                     2e-3, 3e-3, 4e-3, 5e-3, 1e-2, 5e-2, 0.2});

  std::array<uint64_t, kBounds.size() + 1> counts{};
  double sum = 0;

  void add(Duration sample);
  Histogram& operator+=(const Histogram& other);
};

// One shard's figures, or their sum. None of them tells a user or a destination.
struct Stats {
  std::array<uint64_t, kOutcomeNames.size()> outcomes{};
  std::array<uint64_t, kEndingNames.size()> endings{};
  // From the offer passing the up tap to the gate closing.
  Histogram claim_time;
  // How long after it was due to leave each burst of packets was built.
  Histogram lateness;
  uint64_t sent_away = 0;
  uint64_t decoy_reactions = 0;
  uint64_t queue_readings = 0;
  // The bytes of all records in both directions, and the users' bytes in them.
  uint64_t cover_bytes = 0;
  uint64_t useful_bytes = 0;
  uint64_t bad_datagrams = 0;
  // Streams that failed for want of a port, a descriptor, a route or the resolver's answer.
  uint64_t own_failures = 0;

  // Flows that we follow or speak for, and all table entries, with those in TIME-WAIT.
  size_t flows = 0;
  size_t entries = 0;
  size_t tunnels = 0;
  // Those that have carried bytes and are in touch. An outage leaves each user several others.
  size_t users = 0;
  size_t streams = 0;
  // Shards that ration, their tunnels whose turn it is, and those that wait for one.
  size_t rationing = 0;
  size_t large_seats = 0;
  size_t in_line = 0;
  // Read from destinations and not yet acknowledged by clients, or promised to clients as credit.
  size_t buffered = 0;
  // The streams whose clients have gone for good, and the bytes that they have yet to deliver.
  size_t deserted_streams = 0;
  size_t deserted_bytes = 0;
  // Records that TCP holds until they are acknowledged.
  size_t in_flight = 0;
  // Of several shards, the least and the greatest.
  size_t taps_up = 0;
  double load = 0;
  double pressure = 0;
  // By id: the taps that some shard has for a while not heard, or heard too late for its claims.
  std::set<uint16_t> silent_taps;
  // Those with which only short datagrams pass.
  std::set<uint16_t> narrow_taps;
  // Some shard hears no tap in time, or none yet.
  bool is_cut_off = true;
  Outage outage = Outage::kNone;

  // What all of the above may take without asking again, in bytes.
  [[nodiscard]] size_t reserved() const;
  [[nodiscard]] size_t reserved_by_flows() const;
  // By so many streams, which buffer so many bytes.
  static size_t reserved_by_streams(size_t count, size_t bytes);

  void count(Outcome outcome) { ++outcomes[static_cast<size_t>(outcome)]; }
  [[nodiscard]] uint64_t operator[](Outcome outcome) const {
    return outcomes[static_cast<size_t>(outcome)];
  }
  Stats& operator+=(const Stats& other);
};

// Its owner's part of a gauge, for as long as it lives.
class Counted {
 public:
  explicit Counted(size_t& gauge, size_t part = 1) : gauge_(gauge) { set(part); }
  Counted(const Counted&) = delete;
  Counted& operator=(const Counted&) = delete;
  ~Counted() { set(0); }

  void set(size_t part) { gauge_ += part - std::exchange(part_, part); }

 private:
  size_t& gauge_;
  size_t part_ = 0;
};

}  // namespace refract::relay
