#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>

#include "crypto/random.hpp"
#include "relay/handoff/lag.hpp"
#include "relay/handoff/lost_races.hpp"
#include "relay/rate_limit.hpp"
#include "relay/settings.hpp"
#include "relay/stats.hpp"

namespace refract::relay {

// When a tunnel counts against `max_tunnels`.
enum class Place : uint8_t {
  kHeld,
  // Its greeting says that another tunnel is gone, and most clients have found a new one by then.
  kAtFirstUse,
  // A surplus tunnel: there was no room, so it takes no stream and sends its client away.
  kNone,
};

// Decides what a shard takes on. Its pressure sets the number of Seats, which should keep it from
// filling. If it does fill, it turns new users away, then large seats' further flows, and only then
// anyone's. What it refuses stays a plain connection.
class Admission {
 public:
  // Enough to chat and to browse slowly.
  static constexpr size_t kStreamsOfALightUser = 12;

  // Which memory and descriptors count: all, or only those of the streams that cannot give way.
  enum class Held : uint8_t { kNow, kFirmly };

  Admission(const Stats& stats, crypto::Random& random) : stats_(stats), key_(random.key()) {}

  // The share of its time that the shard's thread has lately been working.
  void set_busy(double busy) { busy_ = busy; }
  // How many the whole relay has for streams.
  void set_descriptors(size_t count) { descriptors_ = count; }
  // How long its packets wait on the backplane.
  void set_queue(Duration queue) { queue_ = queue; }
  // The pressure has lasted though next to no large seat is left.
  void set_full_of_chats(bool is_full) { is_full_of_chats_ = is_full; }
  Lag& lag() { return lag_; }
  LostRaces& races() { return races_; }

  // Call it many times a second.
  void review(const Settings& settings, Instant now);

  // From 0 to 1: the scarcest of time, flows, entries, tunnels, memory and descriptors.
  [[nodiscard]] double load(const Settings& settings) const;
  // The worst of what fewer turns would relieve: its own lag, flows, entries, memory, races lost in
  // a queue, and the backplane's queue. It is 0 while there is ample room, and 1 where users begin
  // to suffer.
  [[nodiscard]] double pressure(const Settings& settings) const;
  // Whether the pressure would be over 1 with no lag.
  [[nodiscard]] bool lacks_room(const Settings& settings) const;
  // Its host has been stopping it for much of the last seconds.
  [[nodiscard]] bool is_stalled() const;
  // It is stalled, or rations for a shortage of its own, so another shard may do better.
  [[nodiscard]] bool is_worth_leaving() const;
  // Taps give a new tunnel to a shard of low rank.
  [[nodiscard]] uint32_t rank(const Settings& settings) const;

  // Each gives the reason to refuse, or nothing.
  [[nodiscard]] std::optional<Outcome> check_flow(const Settings& settings, const Endpoint& decoy,
                                                  bool is_spare = false);
  // For a flow that a small seat would have no room for.
  [[nodiscard]] std::optional<Outcome> check_large_seat(const Settings& settings) const;
  // For a further flow of a surplus tunnel.
  [[nodiscard]] std::optional<Outcome> check_shortage(const Settings& settings) const;
  // A shard that is draining still greets a client whose tunnel it has forgotten, who cannot
  // otherwise know.
  [[nodiscard]] std::optional<Outcome> check_tunnel(const Settings& settings,
                                                    bool replaces_one = false) const;
  // False if a new user would be refused even after all had given way that can.
  [[nodiscard]] bool could_take_tunnel(const Settings& settings) const;
  // What taps are told. It leaves out a full backplane: taps would send the users to idle shards,
  // whose pings would fill it further.
  [[nodiscard]] bool is_accepting(const Settings& settings) const {
    return !check_own_room(settings, false);
  }
  // A shard with no room greets such a client too, with a surplus tunnel that takes no stream.
  [[nodiscard]] std::optional<Outcome> check_surplus(const Settings& settings,
                                                     bool on_spare_flow = false) const;
  [[nodiscard]] std::optional<Outcome> check_source(const Settings& settings,
                                                    const IpAddress& client, Instant now);
  // Counts a new tunnel against its source, unless that is over its limit.
  [[nodiscard]] std::optional<Outcome> charge_source(const Settings& settings,
                                                     const IpAddress& client, Instant now);
  // An orphan has no plain connection to fall back to, so only a late shard or a full table refuses
  // it. Its gate then offers it to another. A stalled shard takes only one that is `left_over`.
  [[nodiscard]] bool has_room_for_orphan(const Settings& settings, bool left_over = false) const;

  // Streams wait for minutes if no flow reaches their relay, or none is greeted after its death. So
  // there are spare flows beyond `max_flows`: one for each of our tunnels, and more for a dead
  // relay's users. Those take them first, so that forged probes take no other flow.
  [[nodiscard]] bool takes_as_spare(const Settings& settings, bool home_is_gone) const;
  // Whether to go on following a handshake that is slow. Anyone can make one at the cost of a
  // hello, so they get only a small part of the flows.
  [[nodiscard]] bool has_room_for_slow_handshake(const Settings& settings, const Endpoint& decoy);
  [[nodiscard]] bool has_free_place(const Settings& settings) const;

  [[nodiscard]] bool has_room_for_stream(const Settings& settings, size_t streams_of_tunnel,
                                         Held held = Held::kNow) const;
  // Memory or descriptors are so short that new users are refused.
  [[nodiscard]] bool is_short(const Settings& settings) const;
  // What tunnels may still take for buffers that only make them faster, in bytes.
  [[nodiscard]] size_t spare_memory(const Settings& settings) const;
  // Streams that wait for their turns may have more of it.
  [[nodiscard]] bool has_idle_memory(const Settings& settings) const;

  // The gauge of a decoy's flows.
  size_t& flows_to(const Settings& settings, const Endpoint& decoy);
  // The gauge of flows that are spare ones.
  size_t& spare_flows() { return spare_flows_; }
  // The gauge of dead relays' flows. They soon end, and no seat makes them fewer, so `max_flows`
  // leaves them out.
  size_t& inherited_flows() { return inherited_flows_; }
  // The gauge of handshakes that are followed for longer than kOfferTimeout.
  size_t& slow_handshakes() { return slow_handshakes_; }
  // The gauge of tunnels that are admitted, and exist only once their first claim has won.
  size_t& promised_tunnels() { return promised_tunnels_; }
  // The gauge of surplus tunnels, from when they are admitted.
  size_t& surplus_tunnels() { return surplus_tunnels_; }
  // The gauge of tunnels that exist, and hold none of the places of `max_tunnels`.
  size_t& placeless_tunnels() { return placeless_tunnels_; }
  // The gauge of the others whose clients were sent away. They are served as before, but a new
  // tunnel may have their place.
  size_t& leaving_tunnels() { return leaving_tunnels_; }
  // The gauge of those that are kept for an absent user's streams.
  size_t& absent_tunnels() { return absent_tunnels_; }
  // The gauge of streams that cannot give way. It may miss some.
  size_t& firm_streams() { return firm_streams_; }

 private:
  [[nodiscard]] std::optional<Outcome> check_own_room(const Settings& settings, bool replaces_one,
                                                      Held held = Held::kNow) const;
  // The pressure but for the backplane's, and its cause.
  [[nodiscard]] std::pair<double, Outcome> worst(const Settings& settings,
                                                 Held held = Held::kNow) const;
  // A shortage of memory or time alone.
  [[nodiscard]] std::optional<Outcome> check_strain(const Settings& settings) const;
  [[nodiscard]] bool is_hopelessly_late() const;
  [[nodiscard]] size_t most_entries(const Settings& settings) const;
  [[nodiscard]] bool has_entry_for_dead_relay(const Settings& settings) const;
  [[nodiscard]] size_t flows_held() const { return stats_.flows - spare_flows_ - inherited_flows_; }
  [[nodiscard]] size_t places_held() const { return stats_.tunnels - placeless_tunnels_; }
  [[nodiscard]] size_t places_taken() const { return places_held() - leaving_tunnels_; }
  // Each is a share of the shard's limit.
  [[nodiscard]] double flows(const Settings& settings) const;
  [[nodiscard]] double table(const Settings& settings) const;
  [[nodiscard]] double memory(const Settings& settings, Held held = Held::kNow) const;
  [[nodiscard]] double descriptors(const Settings& settings, Held held = Held::kNow) const;
  RateLimit& bucket_of(const IpAddress& client);

  const Stats& stats_;
  size_t spare_flows_ = 0;
  size_t inherited_flows_ = 0;
  size_t slow_handshakes_ = 0;
  size_t promised_tunnels_ = 0;
  size_t surplus_tunnels_ = 0;
  size_t placeless_tunnels_ = 0;
  size_t leaving_tunnels_ = 0;
  size_t absent_tunnels_ = 0;
  size_t firm_streams_ = 0;
  Instant reviewed_at_;
  Instant strained_at_ = Instant::min();
  // Counts of flows since the shard started.
  uint64_t unknown_decoys_ = 0;
  uint64_t misses_added_ = 0;
  double busy_ = 0;
  size_t descriptors_ = INT32_MAX;
  bool is_full_of_chats_ = false;
  Lag lag_;
  Duration queue_{};
  LostRaces races_;
  absl::node_hash_map<std::string, size_t> decoy_flows_;
  // Sources share buckets by a secret hash, so the table is bounded and holds no address.
  crypto::Key key_;
  std::vector<RateLimit> sources_;
};

}  // namespace refract::relay
