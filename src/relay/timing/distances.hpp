#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "tcp/connection.hpp"
#include "tcp/follower.hpp"
#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::relay {

// The median of the last few samples.
class Median {
 public:
  explicit Median(size_t capacity) : capacity_(capacity) {}

  void add(Duration sample);
  // Zero before the first sample.
  [[nodiscard]] Duration value() const { return sorted_.empty() ? 0s : sorted_[size() / 2]; }
  [[nodiscard]] Duration least() const { return sorted_.empty() ? 0s : sorted_.front(); }
  [[nodiscard]] std::span<const Duration> sorted() const { return sorted_; }
  // How far the lower half lies below it on average. No stall reaches that half.
  [[nodiscard]] Duration shortfall() const;
  [[nodiscard]] size_t size() const { return sorted_.size(); }

 private:
  size_t capacity_;
  size_t oldest_ = 0;
  // One handoff asks for it many times.
  mutable std::optional<Duration> shortfall_;
  std::vector<Duration> ring_;
  std::vector<Duration> sorted_;
};

// From one tap to a decoy, and back through another.
struct Route {
  IpAddress decoy;
  uint16_t up_tap = 0;
  uint16_t gate = 0;

  bool operator==(const Route&) const = default;

  template <typename H>
  friend H AbslHashValue(H hash, const Route& route) {
    return H::combine(std::move(hash), route.decoy, route.up_tap, route.gate);
  }
};

// Two round trips to the decoy, from one connection. Loss and queues only lengthen them, so the
// second can show that the first, or a route's distance, is too long.
struct FirstTrips {
  // A SYN meets cold caches all along its way, and a flow's later packets do not.
  static constexpr Duration kColdStart = 20us;

  Duration syn{};
  // To the decoy's first acknowledgement of the hello, which may wait for the server.
  Duration hello{};
  // Whether the SYN-ACK answers the SYN that was seen, if timestamps tell. One that the decoy's
  // timer repeats for an earlier SYN can pass any time after this one, and both ends wait equally
  // long.
  std::optional<bool> is_pair;
  // Whether that acknowledgement is the kernel's own, of just that one segment. Linux
  // does not delay its first, so `hello` is then a true round trip.
  bool is_hello_prompt = false;
  // When it passed the gate.
  Instant hello_answered;

  // Nothing before the decoy has acknowledged some of the hello.
  static std::optional<FirstTrips> of(const tcp::Trace& trace);
  [[nodiscard]] bool allow(Duration round_trip) const;
  // A SYN-ACK that answers another SYN shows no trip.
  [[nodiscard]] Duration quicker() const { return is_pair == false ? hello : std::min(syn, hello); }
  // This flow's distance, from that of the known path nearest to it. Where its trips contradict
  // that path, they decide. Nothing if they are too long or too short to be played.
  [[nodiscard]] std::optional<tcp::Distance> fit(tcp::Distance distance) const;
};

// Learns each route's round trip and each decoy's jitter from many handshakes. A flow that took its
// delay from its own handshake would repeat that one sample's error in every packet. A route may
// have several paths, so that handshake only chooses among the route's samples.
class Distances {
 public:
  // Adds the handshake's round trip, unless that may be too short.
  void add(const Route& route, const FirstTrips& trips);
  // `round_trip` runs from the SYN at the up tap to the SYN-ACK at the gate.
  void add(const Route& route, Duration round_trip);
  // For a flow that has shown `trip`. Nothing for a route without a sample. `to_gate` is our own
  // delay to the gate, and `step` how much that typically changes from one packet to the next.
  // `offset` is how much longer than a handshake's the round trips of later packets are.
  [[nodiscard]] std::optional<tcp::Distance> of(const Route& route, Duration trip, Duration to_gate,
                                                Duration step = {}, Duration offset = {}) const;
  // Of a path to the decoy that has shown these samples, which are sorted.
  [[nodiscard]] Duration round_trip(const IpAddress& decoy, std::span<const Duration> own) const;

 private:
  static constexpr size_t kSamples = 255;

  struct RoundTrips {
    Median median{kSamples};
    Duration last{};
    // The last handshake that was not added, since nothing bore it out.
    Duration doubted = Duration::max();
    // Samples in a row that the median cannot explain.
    unsigned strays = 0;
  };

  RoundTrips& round_trips_of(const Route& route);
  [[nodiscard]] std::span<const Duration> path_of(const IpAddress& decoy, const Median& all,
                                                  Duration trip) const;
  [[nodiscard]] bool spans_several_paths(const IpAddress& decoy,
                                         std::span<const Duration> samples) const;
  [[nodiscard]] Duration reach(const IpAddress& decoy) const;
  [[nodiscard]] Duration jitter(const IpAddress& decoy) const;
  [[nodiscard]] Duration jitter_between_flows(const IpAddress& decoy) const;

  absl::flat_hash_map<Route, RoundTrips> routes_;
  absl::flat_hash_map<IpAddress, Median> pooled_;
  // How far each sample lay from its route's median.
  absl::flat_hash_map<IpAddress, Median> errors_;
  // How far each sample lay from the one before it on its route.
  absl::flat_hash_map<IpAddress, Median> steps_;
  // How much longer each flow's hello took than its SYN.
  absl::flat_hash_map<IpAddress, Median> within_flows_;
};

}  // namespace refract::relay
