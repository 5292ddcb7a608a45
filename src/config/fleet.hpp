#pragma once

// The fleet file: every node of a station, and the decoys. docs/reference/formats.md describes each
// field.

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "wire/address.hpp"

namespace refract::config {

inline constexpr unsigned kMaxNodeId = 4095;
inline constexpr unsigned kMaxShards = 64;
// Taps, wardens and relays' shards, in all.
inline constexpr unsigned kMaxPeers = 4096;
inline constexpr unsigned kMaxCheckers = 16;
inline constexpr unsigned kMaxWardensTaps = 32;

enum class Role : uint8_t { kTap, kRelay, kWarden };
// As the fleet file spells it.
const char* name_of(Role role);

// What taps, relays and wardens have in common. Names and ids are unique over all of them.
struct Node {
  std::string name;
  // From 1 up.
  uint16_t id = 0;
  // On the backplane, IPv4. Shard n of a relay listens on port + n.
  IpAddress address;
  uint16_t port = 7300;
  Endpoint metrics;
  // Takes no new tunnel (a relay), starts no new handoff (a tap) or closes no link (a warden).
  // It lets a node stop without cutting a stream; that gain is not measured. Off, since such a node
  // serves nobody new. `refractctl drain` turns it on before a restart. See
  // journal/bugs/fixed/0096-drain-ends-too-soon.md and journal/bugs/fixed/0102-tap-never-drains.md.
  bool draining = false;

  bool operator==(const Node&) const = default;
};

struct Tap : Node {
  std::string client_interface;
  std::string decoy_interface;
  std::string backplane_interface;
  // The client prefixes that this link can carry; empty for all. The taps that can carry a client
  // are its route group.
  std::vector<Prefix> clients;
  unsigned checkers = 1;
  unsigned max_flows = 1'250'000;
  // Counts tags and starts no handoff, so that a carrier can try a tap before any user depends on
  // it; that gain is not measured. Off, since flows that need this tap as their gate stay plain.
  // Turn it on for a new link's first days. See journal/bugs/fixed/0074-tap-put-in-service.md.
  bool observe_only = false;
  // Takes either link port down while the other has no carrier.
  bool pass_link_state = true;
  // The operator's word that the carrier lets no packet in a decoy's name in from the clients'
  // side. `refractctl tap add` writes false, and the tap then only observes.
  bool source_filter = true;
  // The operator's word that the backplane port has two independent ways, as a bond has. A warden
  // may then drain the link of this tap when it is cut off or slow, which ends that outage within
  // 3 s. Off, since the carrier may have to take such a link back, and decoys are then heard.
  // Turn it on with `refractctl tap confirm --second-way` once the port has both ways. See
  // journal/decisions/warden.md.
  bool second_way = false;

  [[nodiscard]] bool only_observes() const { return observe_only || !source_filter; }
  [[nodiscard]] bool carries(const IpAddress& client) const;
  bool operator==(const Tap&) const = default;
};

struct Relay : Node {
  unsigned shards = 1;
  // Over all shards.
  unsigned max_flows = 80'000;
  unsigned max_tunnels = 20'000;
  unsigned max_megabytes = 8192;
  // Source addresses towards destinations; empty leaves the choice to the kernel.
  std::vector<IpAddress> egress_addresses;
  // No test from a relay finds every NAT, so the operator states these two. Each is absent until
  // then, and empty for "none".
  // What a NAT holds for its host. No relay dials them, and one behind a NAT needs them to serve.
  std::optional<std::vector<Prefix>> public_addresses;
  // Of the NAT64s that it can reach. Every relay judges an address there as the IPv4 one within.
  std::optional<std::vector<Prefix>> nat64_prefixes;

  bool operator==(const Relay&) const = default;
};

struct Warden : Node {
  // The names of one route group's taps. One that is no longer listed is passed over.
  std::vector<std::string> taps;

  [[nodiscard]] bool looks_after(const Node& tap) const;
  bool operator==(const Warden&) const = default;
};

struct Decoy {
  // The site's host name.
  std::string name;
  std::vector<IpAddress> addresses;
  uint16_t port = 443;
  // Relative to the fleet file.
  std::string profile;
  // When that was listed, in seconds since 1970; 0 if nobody knows.
  unsigned learned = 0;
  // When its visits were recorded, if a count has listed them anew since; else 0.
  unsigned recorded = 0;
  // Those that it replaced, newest first. Relays still play them for clients that were away.
  std::vector<std::string> earlier_profiles;
  // Concurrent refracted flows on one relay.
  unsigned max_flows = 80'000;
  // The site asked not to be used: no bundle lists it and no tap checks its hellos.
  bool opted_out = false;
  // Out of use for now, as after a failed survey. It keeps its place, settings and profiles.
  bool unlisted = false;

  [[nodiscard]] unsigned visits_date() const { return recorded != 0 ? recorded : learned; }
  bool operator==(const Decoy&) const = default;
};

struct Egress {
  // Opens parts of the loopback, private and other special-purpose ranges.
  std::vector<Prefix> allow;
  std::vector<Prefix> deny;
  std::vector<uint16_t> closed_ports{25};
  // Empty for the system's.
  std::vector<Endpoint> resolvers;

  bool operator==(const Egress&) const = default;
};

struct Limits {
  // What a client in whole-device mode may open.
  unsigned streams_per_tunnel = 2560;
  unsigned kilobytes_per_tunnel = 16'384;
  unsigned kilobits_per_second_per_tunnel = 1'000'000;
  // Per IPv4 address or IPv6 /64 on one relay. A carrier's NAT puts thousands behind one.
  unsigned new_tunnels_per_minute_per_source = 600;

  bool operator==(const Limits&) const = default;
};

struct Fleet {
  // The live station keys, one or two. Bundles carry the last.
  std::vector<uint8_t> keys;
  // False stops new handoffs everywhere.
  bool handoffs = true;
  // The name of a built-in persona, or a file that `refractctl persona capture` wrote.
  std::string persona = "chromium";
  // A PEM file of the roots that clients trust for decoys; empty for each client's own.
  std::string roots;
  // The version of the profile format in which sites are learned. 0 keeps that of the last bundle.
  uint8_t profile_version = 0;
  Egress egress;
  Limits limits;
  std::vector<Tap> taps;
  std::vector<Relay> relays;
  // Those in use.
  std::vector<Decoy> decoys;
  std::vector<Decoy> opted_out;
  std::vector<Decoy> unlisted;
  std::vector<Warden> wardens;

  // Taps, relays, then wardens.
  [[nodiscard]] std::vector<Node> nodes() const;
  // One that is not listed counts as a tap.
  [[nodiscard]] Role role_of(const Node& node) const;
  [[nodiscard]] bool is_relay(const Node& node) const { return role_of(node) == Role::kRelay; }
  // Null if it has none.
  [[nodiscard]] const Warden* warden_of(const Node& tap) const;

  // In use or not, by its host_name(). Null if the file has no such table.
  [[nodiscard]] const Decoy* find_decoy(std::string_view name) const;

  // These throw Error for a name that is not listed.
  [[nodiscard]] Node node(std::string_view name) const;
  [[nodiscard]] const Tap& tap(std::string_view name) const;
  [[nodiscard]] const Relay& relay(std::string_view name) const;
  [[nodiscard]] const Warden& warden(std::string_view name) const;

  bool operator==(const Fleet&) const = default;
};

// Throws Error, naming `file`, the line and the cause.
Fleet parse_fleet(std::string_view text, std::string_view file);

}  // namespace refract::config
