#pragma once

// The memory that the data path and the daemon share, beside the tables. It outlives the daemon.

#include "tap/path/entry.hpp"
#include "tap/path/hole_tables.hpp"
#include "tap/path/recent.hpp"
#include "wire/backplane/warden.hpp"

namespace refract::tap {

// Raise it when the layout of anything in a pinned map changes.
inline constexpr uint32_t kLayoutVersion = 51;

// The kernel takes a lock to write to a ring, so as far as they go, each receive queue has a ring
// of its own for each checker. Ring i is read by checker i % checkers.
inline constexpr uint32_t kRings = 32;
// One more is for a census of servers.
inline constexpr uint32_t kCensusRing = kRings;

inline uint32_t ring_for(uint32_t queue, uint32_t checker, uint32_t checkers) {
  return queue % (kRings / checkers) * checkers + checker;
}

inline constexpr uint32_t kMaxPeers = 4096;
// One for each id that a node can have.
inline constexpr uint32_t kPairKeys = 4096;
inline constexpr uint32_t kShardsOfANode = 64;

struct alignas(64) Peer {
  // A relay whose kernel still answers for it keeps its flows for this long (liveness.hpp).
  static constexpr Duration kLongestStall = 1s;

  // The daemon writes these. A peer that has left keeps its place until that is needed.
  backplane::PeerId id;
  uint32_t address = 0;  // in network order
  uint16_t port = 0;
  bool listed = false;
  bool is_tap = false;
  bool is_warden = false;
  // A shard of the relays that are dealt to this tap's route group.
  bool is_dealt = false;
  // A tap that some of our clients can cross, and one that all of them can.
  bool overlaps = false;
  bool covers = false;
  // A tap that was listed while we ran, until the data path has heard it.
  bool is_newcomer = false;
  // The id of a tap's warden, or 0.
  uint16_t warden = 0;
  uint32_t roster_part = 0;
  // What `heard` was when Liveness found the relay gone.
  Instant gone_after;
  // How much of a shard's silence Liveness holds against it.
  Duration missed_for{};
  // When its kernel last answered a probe, and when it did if that was to accept.
  Instant kernel_answered;
  Instant listened;
  // When the daemon first found it unlisted, or zero.
  Instant unlisted_at;

  // The data path writes these, from pings and pongs.
  uint32_t round_trip_us = 0;
  uint32_t load = 0;
  bool accepting = false;
  bool lossy = false;
  bool ready = false;
  bool has_link = false;
  uint8_t memory = 0;
  uint8_t last_shard = 0;
  uint32_t roster = 0;
  uint32_t edition = 0;
  uint16_t relays = 0;
  uint16_t named_warden = 0;
  uint32_t generation = 0;
  // One more than the index of its Queue, or 0.
  uint32_t queue = 0;
  // The next hop's Ethernet address and then ours.
  alignas(8) ByteArray<16> ethernet{};
  Instant heard;
  Duration patience{};  // within which it meant to speak again
  uint64_t caught_up = 0;
  Instant vouched_through;
  // When a tap's last pong came, and when another tap last heard a shard.
  Instant answered;
  Instant heard_elsewhere;
  // Of a tap, less the time that its last pong took.
  Duration clock_ahead{};
  Duration pong_round_trip{};
  // The boot in that pong, and when one last came with another, or zero.
  uint64_t answering_boot = 0;
  Instant restarted;

  backplane::Channel channel;

  // A relay that is late with its pings lives on, unless it has been found gone.
  [[nodiscard]] bool is_live(Instant now) const {
    const Duration longest = is_tap ? patience : kLongestStall;
    return listed && heard != gone_after && now - heard < std::max(patience, longest);
  }
  // Live and not stalled, so fit for new work.
  [[nodiscard]] bool is_prompt(Instant now) const { return is_live(now) && now - heard < patience; }
  // A tap's. It changes whenever that tap must be told of all flows again.
  [[nodiscard]] uint64_t mark() const { return channel.boot + generation; }
  [[nodiscard]] bool has_roster(uint32_t ours) const { return raw::peek(roster) == ours; }
  [[nodiscard]] Endpoint endpoint() const {
    return {IpAddress::from_bytes(backplane::bytes_of(address)), port};
  }
};

// A Bloom filter. A false yes costs a lookup or a check; the relay has the exact list.
struct DecoyFilter {
  // Each listed address is also entered with this port, for packets that show none.
  static constexpr uint16_t kAnyPort = 0;

  std::array<uint64_t, 8192> words{};

  struct Probe {
    uint64_t word = 0;
    uint64_t bits = 0;
  };

  static Probe probe(const Endpoint& decoy) {
    constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
    uint64_t hash = (raw::word(&decoy, 0) ^ decoy.port) * kOdd;
    hash = (hash ^ hash >> 32 ^ raw::word(&decoy, 1)) * kOdd;
    hash = (hash ^ hash >> 32) * kOdd;
    const auto bit = [&](int from) { return uint64_t{1} << (hash >> from & 63); };
    return {hash >> 51, bit(45) | bit(39) | bit(33)};
  }

  [[nodiscard]] bool contains(const Endpoint& decoy) const {
    const Probe at = probe(decoy);
    return (raw::peek(words[at.word]) & at.bits) == at.bits;
  }

  void add(const Endpoint& decoy) {
    if (!contains(decoy)) {
      const Probe at = probe(decoy);
      __sync_fetch_and_or(&words[at.word], at.bits);
    }
  }
};

// Listed peers, as places in Shared::peers.
struct PeerList {
  uint32_t count = 0;
  std::array<uint16_t, kMaxPeers> places{};

  [[nodiscard]] std::span<const uint16_t> view() const { return {places.data(), raw::peek(count)}; }

  void assign(std::span<const uint16_t> listed) {
    std::ranges::copy(listed, places.begin());
    raw::poke(count, listed.size());
  }
};

// Which untagged flows have their headers copied. The daemon renews `left`, so it ends without one.
struct alignas(64) Sampling {
  static constexpr uint32_t kAll = 1 << 16;

  uint32_t share = 0;  // of kAll
  // Rises whenever copies have been left out.
  uint32_t round = 0;
  int32_t left = 0;
};

// The link header that last led to a network of clients, for which some flow has asked.
struct NextHop {
  uint64_t wanted = 0;
  uint64_t known = 0;
  Instant seen;
  LinkHeader link;
};

// The link header of the latest SYN on a way to a listed decoy (decoy_links.hpp).
struct DecoyLink {
  uint64_t way = 0;
  LinkHeader link;
};

struct Shared {
  static constexpr uint32_t kDecoyLinks = 16384;
  static constexpr uint32_t kNextHops = 8192;
  static constexpr uint32_t kUnwatched = 65536;
  static constexpr uint32_t kNoPeer = kMaxPeers;
  // This place stays blank, and stands for any peer that has none.
  static constexpr uint32_t kStranger = 0;

  // Fixed when the tap starts empty.
  uint32_t layout_version = 0;
  uint32_t flow_buckets = 0;
  // The first of those. The rest take the entries that find these full.
  uint32_t home_buckets = 0;
  uint32_t handshake_buckets = 0;
  uint32_t archive_size = 0;
  uint32_t queues = 0;
  // Secret, so that nobody can aim flows at one bucket.
  uint64_t hash_seed = 0;
  backplane::Identity self;
  // It may have forgotten a flow that began earlier.
  Instant started;

  // The same at every tap, so that each knows the others' resets.
  uint64_t reset_seed = 0;
  uint32_t address = 0;  // in network order
  uint16_t port = 0;
  // Until it has first caught up, the tap cannot know which decoy packets may pass.
  bool ready = false;
  // It has run before, or knows of another node that has: flows may be older than its memory.
  bool has_served = false;
  // False while it drains or only observes, and while the fleet has stopped handoffs.
  bool starts_handoffs = false;
  // The kernel drops a longer frame on its way to a link port, and tells nobody. 0 if unknown.
  uint16_t longest_frame = 0;
  // The fleet file has another id for this tap, so no peer tells it of any flow.
  bool is_renumbered = false;
  // Until an entry has left one, no packet looks for a remnant.
  bool has_remnants = false;
  // Handshakes with any server are copied to kCensusRing.
  bool takes_census = false;
  // In their place, all that listed decoys send.
  bool census_reads_records = false;
  // The client's port has no carrier (link_watch.hpp).
  Instant link_down_until;

  // config/route_groups.hpp
  uint32_t roster = 0;
  uint32_t roster_part = 0;
  uint16_t relays_digest = 0;
  // Rises when the tap is given other clients, or is recalled. It has caught up under the second.
  uint32_t generation = 0;
  uint32_t informed_generation = 0;
  // Our warden's id, or 0. The data path notes its latest recall, and the daemon the last that it
  // has obeyed.
  uint16_t warden = 0;
  uint64_t recall = 0;
  uint64_t recalled = 0;

  uint32_t checkers = 0;
  // A checker sets its flag before it sleeps. Whoever next copies it a hello clears it, and wakes
  // it.
  std::array<bool, kRings> checker_sleeps{};

  // The last ping from any shard that hears us, and since when such pings have come without a gap.
  alignas(64) Instant shards_heard;
  Instant steady_since;
  // By then the owners have told us of what we missed in the last gap.
  Instant informed_at;

  // How many packets have been archived. Every emitting processor writes it, so it lies apart.
  alignas(64) uint32_t archived = 0;

  uint32_t queues_given = 0;

  // How many packets of flights have been kept. The link's processors write it.
  alignas(64) uint32_t flight_packets = 0;

  // A live shard, to stand in for a dead one. The daemon picks a near one, and without a daemon any
  // that pings replaces one that has fallen silent.
  alignas(64) uint16_t spare_relay = 0;

  Sampling sampling;

  alignas(64) PeerList taps;
  PeerList relays;  // each shard
  DecoyFilter decoys;
  // Every decoy that has ever had an entry here, listed or not. Other servers' packets, which are
  // most of a link's, never touch the flow table.
  DecoyFilter decoys_used;
  // Every decoy that it has listed since it started empty, or lately before (record.hpp).
  DecoyFilter decoys_held;
  std::array<Peer, kMaxPeers> peers{};
  // By id, the place that each peer last had.
  std::array<uint16_t, size_t{kPairKeys} * kShardsOfANode> places{};
  HoleTables holes;
  // Packets whose first fragment was kept from the client, and the pairs of a listed decoy and a
  // client between which fragments have passed.
  Recent<1024> silenced_packets;
  Recent<16384> fragmented_paths;
  // Those that SYN-ACKs for the client's side have lately had.
  Recent<1024> link_headers;
  // By a flow's hash: more of that, and what its decoy's last data acknowledged (flights.hpp).
  std::array<uint64_t, kUnwatched> unwatched{};
  std::array<NextHop, kNextHops> next_hops{};
  std::array<DecoyLink, kDecoyLinks> decoy_links{};

  // Whether it knows every live flow that could cross it.
  [[nodiscard]] bool is_informed() const {
    return raw::peek(informed_generation) == raw::peek(generation);
  }

  [[nodiscard]] Peer& peer(uint32_t index) {
    return peers[raw::opaque(uint64_t{index}) % kMaxPeers];
  }

  [[nodiscard]] uint16_t& last_place_of(backplane::PeerId id) {
    return places[raw::opaque(uint64_t{id.node} * kShardsOfANode + id.shard) % places.size()];
  }

  // The peer's place, or kStranger.
  [[nodiscard]] uint32_t place_of(backplane::PeerId id) {
    const uint32_t place = last_place_of(id);
    const backplane::PeerId there = peer(place).id;
    return there.node == id.node && there.shard == id.shard ? place : kStranger;
  }

  // kNoPeer unless it is listed.
  [[nodiscard]] uint32_t find_peer(backplane::PeerId id) {
    const uint32_t index = place_of(id);
    return peer(index).listed ? index : kNoPeer;
  }
};

enum class Count : uint8_t {
  kPackets,
  kHellos,
  kRingFull,
  kNotReady,
  kMirrored,
  kDiverted,
  kHeld,
  kSilenced,
  kResets,
  kStrays,
  kEmitted,
  kDeposed,
  kRecalled,
  kWatches,
  kLateWatches,
  kTableFull,
  kClaimsWon,
  kClaimsRefused,
  kForged,
  kReplayed,
  kTooLong,
  kOverMtu,
  kReversed,
  kCounts,
};

// One processor's.
struct Counters {
  std::array<uint64_t, static_cast<size_t>(Count::kCounts)> values{};

  void add(Count count) { ++values[static_cast<size_t>(count)]; }
  uint64_t operator[](Count count) const { return values[static_cast<size_t>(count)]; }
};

// A datagram's body, with room for zeros up to the end of its last block.
struct alignas(8) BodyRoom
    : ByteArray<backplane::padded(backplane::kMaxBody) + backplane::kBlockSize> {
  void pad(uint64_t used) {
    used = raw::opaque(used);
    if (used <= backplane::kMaxBody) {
      raw::clear(*reinterpret_cast<ByteArray<backplane::kBlockSize>*>(data() + used));
    }
  }
};

// Watch, Own, Release and Restore all say the same thing: the flow has come at least this far.
struct Notice {
  FlowId flow;
  FlowState state;
  uint64_t owner_boot = 0;
  Duration lease{};
  // Of the SYN-ACK, if that passed here.
  LinkHeader link;
  backplane::Age age;
  backplane::DecoyPath path;
  uint32_t next_seq = 0;
  uint32_t client_end = 0;
  uint32_t syn_timestamp = 0;
  uint16_t gate = 0;
  uint16_t orphaned = 0;
  bool is_copy = false;
  bool time_wait = false;
  bool reused = false;
};

// Stands at the start of a frame that holds several for the client, and says where they lie. Like
// an Ethernet header it has a type, which no frame from the backplane to the client has.
struct alignas(8) Cuts {
  static constexpr uint16_t kType = 0xb588;  // for local experiments, in network order

  struct Part {
    uint16_t start = 0;
    uint16_t end = 0;
  };

  uint64_t nobody = 0;
  uint32_t serial = 0;
  uint16_t type = 0;
  uint16_t count = 0;
  std::array<Part, backplane::kMostJoined> parts{};
};

// How far a processor has come with a datagram of Emits.
struct Emits {
  Instant now;
  uint32_t next = 0;  // an offset into the frame
  // The sender of an Emit that was refused, or kNoPeer.
  uint32_t deposed = 0;
  uint32_t deposed_number = 0;
  // The serial of the frame whose copies are leaving, and which of them left last.
  uint32_t leaving = 0;
  uint32_t turn = 0;
  // The place in the archive that this processor fills next, or 0.
  uint32_t reserved = 0;
  Cuts cuts;
};

// The packets that wait for one shard to collect them.
struct alignas(64) Queue {
  static constexpr uint32_t kPages = 64;
  static constexpr uint32_t kMarks = 1024;

  struct Page {
    uint64_t size = 0;
    ByteArray<backplane::kMaxBody> bytes{};
  };

  uint64_t lock = 0;
  Instant holds_until;
  // Counts of pages. The last to be begun is still being filled.
  uint32_t begun = 0;
  uint32_t taken = 0;
  // By a flow's hash: `begun`, as it was when the flow last had a packet held.
  std::array<uint32_t, kMarks> last_page_of{};
  std::array<Page, kPages> pages{};
  // The verifier bounds a copy's start and its length apart.
  Page slack;
};

// One processor's working memory: XDP's stack is too small, and its verifier has an easier time
// with memory whose contents it does not track.
struct Scratch {
  Counters counters;
  Head head;
  Layout layout;
  backplane::Header header;
  alignas(8) ByteArray<64> outer{};
  BodyRoom request{};
  BodyRoom reply{};
  HelloCopy hello;
  Notice notice;
  Note note;
  Emits emits;
  int64_t oldest_way = 0;
  // What a loop has found so far.
  uint64_t tally = 0;
};

enum class Interface : uint8_t { kClient, kDecoy, kBackplane };
inline constexpr uint32_t kInterfaceCount = 3;

// Where a frame goes. What goes to the backplane is wrapped on its way out, by encapsulate().
enum class Verdict : uint8_t {
  kDrop,
  kToKernel,
  kToClient,
  kToDecoy,
  kToClientAndBackplane,
  kToDecoyAndBackplane,
  kToBackplane,
  kSplit,        // to the client, once for each of its Cuts
  kReply,        // back where it came from, complete
  kAsFromDecoy,  // a stray, unwrapped; only inside answer()
};

}  // namespace refract::tap
