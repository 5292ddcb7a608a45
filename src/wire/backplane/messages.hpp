#pragma once

// Every message on the backplane is a Header and then one body. The structs are the format:
// little-endian, without hidden padding, so that XDP can use them where they lie.
// docs/reference/backplane.md tells the protocol.

#include <cstring>
#include <optional>

#include "wire/backplane/durations.hpp"
#include "wire/backplane/history.hpp"
#include "wire/flow.hpp"

namespace refract::backplane {

inline constexpr uint8_t kVersion = 5;

// The longest IP packet that is carried, and the longest datagram: the backplane's MTU must be at
// least kLeastMtu.
inline constexpr size_t kMaxPacket = 1500;
inline constexpr size_t kMaxDatagram = 1972;
inline constexpr size_t kLeastMtu = kMaxDatagram + 28;
// The longest body that XDP reads or writes.
inline constexpr size_t kMaxBody = 1536;
// Where the way to a tap allows it, a datagram holds so many Emits and so many bytes.
inline constexpr size_t kMostJoined = 4;
inline constexpr size_t kMaxJoined = 3372;

// A relay's shard, or a tap, which is its own shard 0. Node 0 is nobody.
struct PeerId {
  uint16_t node = 0;
  uint16_t shard = 0;

  auto operator<=>(const PeerId&) const = default;

  template <typename H>
  friend H AbslHashValue(H hash, const PeerId& id) {
    return H::combine(std::move(hash), id.node, id.shard);
  }
};

enum class Kind : uint8_t {
  // The body is one IP packet.
  kFromClient = 1,  // A copy; the original went on to the decoy.
  kFromDecoy,       // A copy; the original went on to the client. `number` counts it, from 1.
  kDiverted,  // From the client's side of an owned flow: any segment, SYN too, or an ICMP error.
              // `number` is a Doubt.
  kSilenced,  // Decoy data that the gate kept from the client, up to Claim::keep_bytes.
  kStray,     // A decoy packet that reached a tap other than the gate, and has not been forwarded.
              // A relay that gets one sends it on to the gate, and repeats its Watch with `gate`.
              // Its `number` is then reset_number() of that moment, or 0.
  kEmit,      // From the owner, for the client. `number` is emit_number().
  kRecall,  // From a successor: a blank segment, padded to kMaxPacket, for the gate to replace with
            // an emitted one that holds its first byte. `number` is 0, or where to go on.
            // With ClientProgress::kept there, any tap answers an owner with that, as kDiverted.
  kRecalled,   // That packet. Or the blank, and in `number` where to go on, unless it is gone.
  kStraggler,  // From the client of a closed flow, for any relay to answer. `number` is a
               // DecoyPath. That relay shows it to the other taps, so that the gate closes too.
  kReset,   // The answer of a relay that has no TCP for the flow, through the same tap. `number` is
            // reset_number(). From a tap it may also be a RST for the decoy.
  kDetour,  // A decoy's packet that its gate has neither passed nor counted: see
            // Watch::detour_from.
            // The relay may send it back. Both ways, `number` counts such packets, from 1.

  // The body is the struct of the same name. A tap answers in XDP, and the asker repeats.
  // In Own, Release, Restore and a ClaimReply that grants, `number` is Watch::syn_timestamp.
  kPing = 16,
  kPong,
  kWatch,
  kWatchReply,
  kClaim,
  kClaimReply,
  kOwn,
  kOwnReply,
  kRelease,
  kReleaseReply,  // Reply
  kRestore,
  kRestoreReply,  // Reply
  kDeposed,       // Reply, to an Emit that was dropped, with its `number`
  kInquiry,
  kInquiryReply,  // The Inquiry; but a tap that silences the flow answers with a Restore.
  kDisowned,      // It has no answer.

  // From a tap's daemon to a relay, with no answer.
  kTagged = 32,
  kOrphan,
  kPingRequest,
  kReactions,
  kQueues,  // QueueReadings, taken at Header::time
  kRoom,    // No body. A new tunnel would get a shard that has room, as the receiver has not.

  // From a shard, in a datagram that is padded with zeros. Nothing waits for the answer.
  kCollect = 48,
  kCollected,  // PageEntries, each followed by its packet. `number` counts the pages that are left.
  kMeasure,
  kMeasured,  // The Measure, and in `number` the longest datagram that the tap has shown to take.

  // From a tap's daemon to another tap, which answers in XDP.
  kHearsay,
  kHearsayReply,  // Hearsay
  kGateLink,      // `number` is the gate's id. It has no answer.

  // To and from a warden (warden.hpp).
  kReport = 56,
  kBriefing,
  kStandIn,
  kStandInReply,  // StandIn
  kWardenPing,
  kWardenPong,
};

// Whether a tap doubts that an owned flow lives. Own reassures it.
enum Doubt : uint8_t { kNoDoubt, kInDoubt, kOfAnotherConnection };

constexpr bool carries_packet(Kind kind) { return kind < Kind::kPing; }
constexpr bool is_from_client(Kind kind) {
  return kind == Kind::kFromClient || kind == Kind::kDiverted || kind == Kind::kStraggler;
}

// An Emit names the connection too, since a later one on the same ports has the same epochs.
constexpr uint32_t emit_number(const FlowId& flow, uint16_t epoch) {
  return flow.client_isn + epoch;
}

// Added to that for a packet that the owner plays as lost. The gate records and archives it, since
// a successor may have to send its bytes, and then drops it.
inline constexpr uint32_t kPlayedLoss = 1U << 31;

// When a Reset is due, on the tap's clock, in about milliseconds.
constexpr uint32_t reset_number(Instant due) { return due.time_since_epoch().count() >> 20; }

struct Header {
  uint8_t version = kVersion;
  Kind kind{};
  uint16_t size = 0;  // of the body
  uint32_t number = 0;
  PeerId from;
  PeerId to;
  // The receiver's boot and a counter that it accepts once: together they stop replays.
  uint64_t to_boot = 0;
  uint64_t counter = 0;
  // When the packet passed or the answer was given, on the sender's clock.
  Instant time;
  uint64_t mac = 0;
};

inline constexpr size_t kHeaderSize = 48;
static_assert(sizeof(Header) == kHeaderSize);

// The IP and TCP headers of a packet that passed a tap. The lengths and checksums in them are
// still those of the whole packet.
struct Passed {
  static constexpr size_t kMaxSize = 102;

  Instant time;
  ByteArray<kMaxSize> bytes{};
  uint8_t size = 0;  // 0 if there was none
  // How many times a SYN or SYN-ACK has passed. The last one is kept.
  uint8_t copies = 0;

  [[nodiscard]] ByteView view() const { return {bytes.data(), std::min<size_t>(size, kMaxSize)}; }
};

// All that it takes to answer as a decoy that has no socket: its TTL at the gate, and its distance.
struct DecoyPath {
  static constexpr Duration kUnit = 16us;

  uint16_t round_trip = 0;  // the least, in units
  uint8_t jitter = 0;       // each way, in 256ths of that
  uint8_t ttl = 64;
};

enum class Status : uint8_t {
  kOk,
  kUnknown,   // No entry for this connection, or it has been released, or this is not its gate.
  kTaken,     // Another relay watches the flow, or holds this epoch or a later one.
  kFull,      // No room for an entry now.
  kMoved,     // The count of decoy packets differs.
  kOwned,     // A Release at epoch 0 came after the claim had won. The decoy stays silenced.
  kOutdated,  // The relay and the tap have different rosters, so the flow may lack a tap's watch.
};

// Every shard and every tap's daemon pings every tap, most of them only in turn.
struct Ping {
  static constexpr Kind kKind = Kind::kPing;
  // In `memory`. No flow that the sender has lost, or has yet to learn of, can still be alive.
  static constexpr uint8_t kWhole = 1;
  // The sender knows that this is not the first start of the receiver's region.
  static constexpr uint8_t kHasServed = 2;

  uint64_t boot = 0;
  uint64_t floor = 0;  // the highest counter that the sender has accepted from the receiver
  // The receiver's boot plus its generation, once it has acknowledged every flow that the sender
  // knows.
  uint64_t caught_up = 0;
  uint32_t round_trip_us = 0;
  uint32_t load = 0;      // only compared with other shards'
  uint8_t accepting = 0;  // new tunnels
  uint8_t lossy = 0;      // so the tap's daemon should send what a handoff needs a second time
  uint8_t unheard = 0;    // the receiver is silent, and so is sent no notices
  uint8_t memory : 2 = 0;
  // Of the sender's relay, which keeps its shards until it restarts.
  uint8_t last_shard : 6 = 0;
  uint16_t roster = 0;  // its low half (config/route_groups.hpp)
  // The sender is dead if it is not heard again within this.
  uint16_t patience_ms = 0;
  // From a shard: until the receiver's clock read this, no warden had answered in its place without
  // recalling it since. Zero if the shard cannot tell.
  Instant vouched_through;
  // From a tap: its warden's id, or 0.
  uint16_t warden = 0;
  uint16_t unused = 0;
  // From a shard: when the newest of its relay's bundle and batches was made, in seconds since
  // 1970, or 0.
  uint32_t edition = 0;
  uint32_t unused_too = 0;
  uint16_t roster_high = 0;
  // From a shard: a digest of the relays that it lists.
  uint16_t relays = 0;

  void set_roster(uint32_t whole) {
    roster = whole;
    roster_high = whole >> 16;
  }
  [[nodiscard]] uint32_t whole_roster() const { return uint32_t{roster_high} << 16 | roster; }
};

struct Pong {
  static constexpr Kind kKind = Kind::kPong;

  uint64_t boot = 0;
  uint64_t floor = 0;
  Instant echo;            // the ping's time
  uint8_t ready = 0;       // knows every live flow that could cross it
  uint8_t has_served = 0;  // as Ping::kHasServed
  uint8_t link_is_down = 0;
  uint8_t unused = 0;
  // Rises when its clients change, and asks to be told of all flows again.
  uint32_t generation = 0;
  ByteArray<16> unused_too{};
};

// How long ago a connection began. Of two on the same ports, a tap keeps the younger.
struct Age {
  uint32_t milliseconds = 0;

  static Age of(Instant born, Instant now) {
    return {static_cast<uint32_t>(static_cast<uint64_t>((now - born).count()) / 1'000'000)};
  }
  [[nodiscard]] Instant born(Instant now) const { return now - milliseconds * 1ms; }
};

struct Watch {
  static constexpr Kind kKind = Kind::kWatch;

  FlowId flow;
  uint16_t gate = 0;  // 0 until it is known
  // Unless 0, this only asks the gate of a stored watch for a detour, from the first packet that
  // acknowledges so many of the client's bytes. It needs no answer.
  uint16_t detour_from = 0;
  Age age;
  // The TCP timestamp of the client's SYN, or 0. It tells the decoy's old socket from a later one.
  uint32_t syn_timestamp = 0;
  // Some drivers leave XDP only 88 bytes by which the reply can be longer.
  ByteArray<20> room{};
};

// What the path from a decoy to a gate does to the segments of its flows.
struct Roughness {
  static constexpr uint32_t kWhole = 1 << 20;

  // Shares of kWhole. A run of lost segments counts once.
  uint16_t loss = 0;
  uint16_t reordering = 0;
  uint16_t hold_us = 0;  // of the last reordered one
};

struct WatchReply {
  static constexpr Kind kKind = Kind::kWatchReply;
  static constexpr uint32_t kEveryLoss = 128;

  FlowId flow;
  Status status{};
  uint8_t is_gate : 1 = 0;  // it saw the SYN-ACK
  // The lost segments that directly follow another, as a share of kEveryLoss.
  uint8_t bursts : 7 = 0;
  Roughness roughness;
  Passed syn_ack;
};

// A gate's notes on the packets that it sends round by the relay (tap/path/detour.hpp).
struct Detour {
  uint16_t from = 0;   // as in a Watch
  uint16_t began = 0;  // in about milliseconds, which wrap
  // The numbers of the last packet that left, and of the last that came back.
  uint8_t sent = 0;
  uint8_t returned = 0;
};

// The relay seals the bytes, and a tap does not look inside. The gate adds the history.
struct alignas(8) Will {
  static constexpr size_t kMaxSize = 120;

  ByteArray<kMaxSize> bytes{};
  History history;
  uint16_t size = 0;
  // Zeros in a message, so the claim that wins ends the detour.
  Detour detour;

  [[nodiscard]] ByteView view() const { return {bytes.data(), std::min<size_t>(size, kMaxSize)}; }
};

// Epoch 1 takes the flow from the decoy, if exactly `passed` kFromDecoy packets have gone by. A
// later epoch takes it from the owner of the epoch before. An empty will leaves the old one.
struct Claim {
  static constexpr Kind kKind = Kind::kClaim;

  FlowId flow;
  uint32_t passed = 0;
  uint16_t epoch = 1;
  // So much of the decoy's further data comes as kSilenced. Whatever else it sends draws a RST.
  uint16_t keep_bytes = 0;
  Will will;
  DecoyPath path;
  // Past the decoy's last byte, or 0. It guards the count against a copy that came twice.
  uint32_t next_seq = 0;
  // The decoy's answer is long overdue, so the claim only asks whether an earlier copy has won.
  uint8_t is_late = 0;
  ByteArray<23> room{};  // as in a Watch
};

struct ClaimReply {
  static constexpr Kind kKind = Kind::kClaimReply;

  FlowId flow;
  Status status{};
  uint8_t fin_sent = 0;
  uint16_t epoch = 0;     // the gate's, now
  uint32_t passed = 0;    // with kMoved
  uint32_t next_seq = 0;  // past the highest sequence number sent in the decoy's name
  Age age;
  Passed last;  // the last packet sent in the decoy's name
  Will will;
};

// The owner notice, to every tap of the route group after a won claim. It makes the entry if the
// tap has none: a closed one, if that tap is the gate that it names.
struct Own {
  static constexpr Kind kKind = Kind::kOwn;

  FlowId flow;
  uint16_t epoch = 1;
  uint16_t gate = 0;
  Age age;
  DecoyPath path;
  // From the ClaimReply. It tells the flow's packets from those of a replayed SYN's connection.
  uint32_t next_seq = 0;
};

// At epoch 0 it ends a watch whose claim cannot have won. At the owner's epoch it ends the flow:
// taps keep the decoy's old socket silent, have the client reset if it goes on, and let a new
// connection through.
struct Release {
  static constexpr Kind kKind = Kind::kRelease;

  FlowId flow;
  uint16_t epoch = 0;
  // What is left that may yet speak, and so for how many tens of seconds the entry stays.
  enum class Remains : uint8_t {
    kNothing = 1,
    kLastAck = 6,  // The client may have missed our last ACK, or its reset may not be its own.
    kSocket = 30,  // The client or the decoy may have missed a RST, and may be silent for minutes.
  } remains = Remains::kNothing;
  // The owner's TCP still answers, so the gate goes on passing its packets.
  uint8_t time_wait = 0;
  Age age;
  DecoyPath path;
  // Past the client's FIN, or 0. It tells the flow's packets from those of the next on its ports.
  uint32_t client_end = 0;
};

// A copy of an entry: for a tap that has started empty or may have missed it.
struct Restore {
  static constexpr Kind kKind = Kind::kRestore;
  // In `closed`: and the decoy has since accepted another connection on its ports.
  static constexpr uint8_t kReused = 2;

  FlowId flow;
  uint32_t owner_boot = 0;  // its low half
  uint32_t client_end = 0;
  Duration lease{};
  PeerId owner;
  uint16_t epoch = 0;  // 0 for a watched flow
  uint16_t gate = 0;
  uint8_t closed = 0;
  uint8_t is_unused = 0;  // in an Orphan: the gate has not heard that anybody acted on its grant
  uint16_t orphaned = 0;  // the flow's age when it lost its relay, in 2^28 ns, or 0
  Age age;
  DecoyPath path;
  uint32_t next_seq = 0;
};

// The relay has no flow on those ports. It says so when it forgets a claim, and in answer to a
// stray or a segment in doubt.
struct Disowned {
  static constexpr Kind kKind = Kind::kDisowned;

  FlowId flow;  // only its key counts
};

// From a tap whose watch nobody has ended, to the others: did a claim win?
struct Inquiry {
  static constexpr Kind kKind = Kind::kInquiry;

  FlowId flow;
  // The asker counts the answers to one round, unless `asked` is 0.
  uint32_t round = 0;
  uint16_t asked = 0;
  enum class Answer : uint16_t {
    kNothing,
    kPlain,   // No claim has won, or can.
    kForgot,  // Nothing, but it may have started empty since the flow began.
    kReused,  // Unasked: the decoy has accepted another connection on the flow's ports.
  } answer{};
};

struct Reply {
  FlowId flow;
  Status status{};
  uint8_t unused = 0;
  uint16_t epoch = 0;  // the tap's, now
  uint32_t unused_too = 0;
};

// How far the client has come, by the segments that one tap has seen.
struct ClientProgress {
  // In `known`: the last segment was a RST, which passed at `advanced`.
  static constexpr uint8_t kReset = 2;

  Instant advanced;      // when `seq_end` or `ack` last moved
  uint32_t seq_end = 0;  // past its highest byte or FIN
  uint32_t ack = 0;
  uint32_t timestamp = 0;
  uint8_t known = 0;  // this tap has seen a segment
  uint8_t fin = 0;
  uint16_t window = 0;
  // The first byte behind the last gap in what it has sent, or 0.
  uint32_t run_start = 0;
  // For a kRecall: its last try that found the owner silent, or 0.
  uint32_t kept = 0;
};

// A successor learns here what the client sent while the old owner lay dead.
struct OwnReply : Reply {
  static constexpr Kind kKind = Kind::kOwnReply;

  ClientProgress client;
  Stamp heard;  // as in History
  uint32_t spare = 0;
};

// A verified tag. The hello's other segments follow as kFromClient, and may overtake it.
struct Tagged {
  static constexpr Kind kKind = Kind::kTagged;

  FlowId flow;
  Passed syn;
  ByteArray<72> secret{};  // crypto::Envelope
  uint8_t from_token = 0;
  // The shard that the tag named. If that is gone, the flow is a probe: only a greeting can tell
  // its client that the tunnel is lost.
  enum class Home : uint8_t { kNone, kHere, kGone } home{};
  ByteArray<2> unused{};
  // From the bare ACK that ended the TCP handshake to the hello, or 0 if none passed this tap.
  uint32_t hello_wait_us = 0;
  // Followed by the IP packet that starts the hello. It passed at Header::time.
};

// The owner at `epoch` is silent or has restarted. The receiver claims the next epoch with an
// empty will, and gets the will and the last headers in the reply. Repeated until someone has.
// With `closed` the flow has had no owner for too long, and the winner only releases it.
struct Orphan : Restore {
  static constexpr Kind kKind = Kind::kOrphan;

  // A relay that lacks its visit leaves the flow to another. Empty once none has taken it for long.
  Will will;

  [[nodiscard]] bool is_left_over() const { return will.bytes == Will().bytes; }
};

// Asks for a ping to a tap before its turn: the sender has started empty, or misses a neighbour.
// The receiver believes only the pong or its absence, so a PingRequest need not be fresh.
struct PingRequest {
  static constexpr Kind kKind = Kind::kPingRequest;

  uint16_t tap = 0;
  ByteArray<6> unused{};
};

// How long a decoy lately took to react on untagged flows that pass the sender both ways.
struct Reactions {
  static constexpr Kind kKind = Kind::kReactions;
  static constexpr size_t kMost = 256;

  Endpoint decoy;
  // By tcp::Reaction::Kind. As many delays follow, in microseconds and big-endian, 4 bytes each.
  std::array<uint16_t, 5> counts{};
};

// How long other people's queues make packets wait between the sender and a decoy.
struct QueueReading {
  // A tap takes a reading this often, if a sampled flow has a packet.
  static constexpr Duration kStep = kPingInterval;
  static constexpr Duration kUnit = 16us;
  static constexpr uint16_t kUnknown = UINT16_MAX;
  // A path without a queue shows up to this much.
  static constexpr Duration kNoise = 1500us;

  IpAddress decoy;
  uint16_t up = kUnknown;
  uint16_t back = kUnknown;

  static std::optional<Duration> wait(uint16_t units) {
    return units == kUnknown ? std::nullopt : std::optional(units * kUnit);
  }
};

// Asks for the oldest page of the packets that the tap holds for this shard, if there is one. The
// datagram must be as long as the reply may be.
struct Collect {
  static constexpr Kind kKind = Kind::kCollect;

  uint8_t goes_on = 0;  // The tap may hold more, for kHoldLease.
  uint8_t is_last = 0;  // of those that were sent together, so its reply tells what is left
  ByteArray<6> unused{};
};

struct PageEntry {
  uint32_t time = 0;  // the low bits, in nanoseconds
  uint16_t size = 0;
  uint16_t doubt = 0;

  [[nodiscard]] Instant passed(Instant before) const {
    return before - Duration(static_cast<uint32_t>(before.time_since_epoch().count()) - time);
  }
};

// Tries whether a datagram of this length reaches the tap. A switch on the way may carry less than
// both ends' ports.
struct Measure {
  static constexpr Kind kKind = Kind::kMeasure;

  Instant round;
};

// Asks when another tap last heard a shard that the sender misses.
struct Hearsay {
  static constexpr Kind kKind = Kind::kHearsay;

  PeerId shard;
  uint32_t unused = 0;
  Duration silence{};
};

// A gate's link header for a flow's client, if it has MPLS labels. The gate leaves it with the
// other taps, and they return it if the gate has started empty.
struct GateLink {
  static constexpr Kind kKind = Kind::kGateLink;

  FlowId flow;
  ByteArray<32> link{};  // up to 30 bytes of header, the decoy's TTL, and the header's size
};

static_assert(sizeof(PageEntry) + kMaxPacket <= kMaxBody);
static_assert(kHeaderSize + sizeof(Tagged) + kMaxPacket <= kMaxDatagram);

// These replies may end early, and the rest then counts as zeros.
template <typename Body>
inline constexpr size_t kLeastSize = sizeof(Body);
template <>
inline constexpr size_t kLeastSize<WatchReply> = offsetof(WatchReply, syn_ack);
template <>
inline constexpr size_t kLeastSize<ClaimReply> = offsetof(ClaimReply, will);
template <>
inline constexpr size_t kLeastSize<OwnReply> = sizeof(Reply) + offsetof(ClientProgress, run_start);

// An authentic, fresh datagram. The body is borrowed.
struct Message {
  Header header;
  ByteView body;

  template <typename Body>
  [[nodiscard]] std::optional<Body> as() const {
    static_assert(std::has_unique_object_representations_v<Body>);
    if (body.size() < kLeastSize<Body>) {
      return std::nullopt;
    }
    Body value{};
    std::memcpy(&value, body.data(), std::min(body.size(), sizeof value));
    return value;
  }
};

template <typename Body>
ByteView bytes_of(const Body& body) {
  static_assert(std::has_unique_object_representations_v<Body>);
  return {reinterpret_cast<const uint8_t*>(&body), sizeof body};
}

}  // namespace refract::backplane
