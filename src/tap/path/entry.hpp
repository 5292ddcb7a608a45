#pragma once

// What a tap knows of a tagged flow, and of a recent handshake.

#include "wire/backplane/messages.hpp"
#include "wire/frame.hpp"

namespace refract::tap {

enum class Phase : uint8_t {
  kWatched,   // Packets pass, and the relay gets copies.
  kReleased,  // Plain for good. The entry only stops a late Watch, or with an epoch a late owner.
  kOwned,     // The decoy is silenced and the client diverted.
  kClosed,    // The flow has ended, but for TIME-WAIT, and the decoy's socket may not have.
};

// Who is heard on a flow, in one word. Every packet in the decoy's name adds to the count and every
// claim swaps the word, so the processor puts them all in one order.
struct FlowState {
  static constexpr uint64_t kOnePacket = uint64_t{1} << 32;

  Phase phase = Phase::kWatched;
  uint16_t owner = 0;  // an index into Shared::peers
  uint16_t epoch = 0;
  uint32_t packets = 0;

  static FlowState of(uint64_t word) {
    return {static_cast<Phase>(word & 3), static_cast<uint16_t>(word >> 2 & 0x3fff),
            static_cast<uint16_t>(word >> 16), static_cast<uint32_t>(word >> 32)};
  }

  [[nodiscard]] uint64_t word() const {
    return static_cast<uint64_t>(phase) | uint64_t{owner} << 2 | uint64_t{epoch} << 16 |
           uint64_t{packets} << 32;
  }

  [[nodiscard]] bool silences() const { return phase >= Phase::kOwned; }
  [[nodiscard]] bool is(uint16_t peer, uint32_t at_epoch) const {
    return silences() && owner == peer && epoch == at_epoch;
  }
};

// The Ethernet header, VLAN tags and MPLS labels in front of a packet for the client.
struct alignas(8) LinkHeader {
  static constexpr size_t kMaxSize = 30;

  ByteArray<kMaxSize> bytes{};
  uint8_t ttl = 64;
  uint8_t size = 0;
};

// Pauses are counted in units of 2^28 nanoseconds, about a quarter of a second.
inline constexpr int kPauseUnitBits = 28;

// Only the data path writes entries. The daemon runs it for joined fragments, but takes no lock
// there, so a paused daemon can hold nothing up.
struct alignas(64) Entry {
  FlowId flow;
  // An expired entry does nothing, until an old socket of its flow speaks (old_socket.hpp).
  Instant expires;
  uint64_t state_word = 0;
  uint16_t gate = 0;  // a node, or 0 while unknown
  bool fin_sent = false;
  bool decoy_was_reset = false;
  uint32_t next_seq = 0;

  union {
    // The last `unkept` bytes before this go to the relay when they are silenced.
    uint32_t keep_to = 0;
    // Away from the gate, which alone keeps bytes: the watch has held up a packet of the decoy.
    uint32_t has_strayed;
  };
  uint16_t unkept = 0;
  // The server's timestamp that the client last echoed, if `client` has a timestamp (echo_of).
  uint16_t client_echo = 0;
  backplane::ClientProgress client;
  // Copies of the decoy's packets that have left for the relay. Never more than the state's count.
  uint32_t copies = 0;
  // The low halves of the owner's boot, and of the boot of the last tap that took a Restore.
  uint32_t owner_boot = 0;
  uint32_t restored_to = 0;
  // When the decoy was last silenced, and the longest it has paused: both in those units, which
  // wrap.
  uint16_t silenced_at = 0;
  uint16_t longest_pause = 0;
  // The serial of the owners' last packet in the archive, or 0.
  uint32_t archived = 0;
  uint32_t syn_timestamp = 0;  // the client's, or 0
  // Since when the tap has waited for the owner to show that it still serves the flow, or zero.
  Instant doubt;
  Instant born;
  // Someone has begun a new connection on these ports. Even once the entry has expired, no notice
  // brings the old one back.
  bool superseded : 1 = false;
  // Some tap has seen the decoy accept another connection on these ports (reuse.hpp).
  bool reused : 1 = false;
  // This tap has passed a SYN since the flow ended, and nothing has gone on from that.
  bool half_open : 1 = false;
  // This tap granted the claim, and its owner may still be heard through it.
  bool emits = false;
  // Of the last round of inquiries about a watch, how many taps did not know how it ended, and
  // whether one of them, or this one, may have forgotten.
  uint16_t blanks : 11 = 0;
  uint16_t one_forgot : 1 = 0;
  // The tap learned of the flow by its watch, or while it caught up.
  uint16_t came_in_order : 1 = 0;
  // offer_mark() of the last epoch at which this gate has asked for a successor, or 0.
  uint16_t offered : 2 = 0;
  // The client's last RST was handed to a gate that has restarted.
  bool gate_had_its_turn : 1 = false;
  union {
    uint32_t round = 0;
    // At the gate, which makes no inquiries: the IPv6 flow label before that of `last`, or 0.
    uint32_t left_label;
  };
  // By `last`, or 0.
  uint32_t acknowledged = 0;
  backplane::DecoyPath path;
  // The owner has acted on its grant, or some node has heard that it has.
  bool used = false;
  // An owner's bytes have followed the decoy's.
  bool continued = false;
  // The flow's age when it lost its relay, in the units of pauses, or 0.
  uint16_t orphaned = 0;
  // Past the client's FIN, if a closed flow's owner had that, or else 0.
  uint32_t client_end = 0;
  LinkHeader link;
  backplane::Passed last;
  backplane::Will will;

  // It differs from the next epoch's, so one offer allows one succession.
  static uint16_t offer_mark(uint16_t epoch) { return 1 + epoch % 2; }

  [[nodiscard]] FlowState state() const { return FlowState::of(raw::peek(state_word)); }
  [[nodiscard]] bool is_live(Instant now) const { return now < expires; }
  [[nodiscard]] bool has_other_client() const { return superseded && !half_open; }
  // A grant that has done nothing yet but drop packets, and so may still vanish with its gate.
  [[nodiscard]] bool is_tentative() const { return state().phase == Phase::kOwned && !used; }
  // Nothing confirms a RST, so the decoy of any flow that was taken over may still have its socket.
  [[nodiscard]] bool was_taken() const { return state().silences() && !is_tentative(); }
};

// What is kept of a decoy's first flight (flights.hpp), in one word: the serial of its newest
// packet, how many it has, and why it takes no more.
struct Flight {
  // A packet has passed that is not kept.
  static constexpr uint32_t kBroken = 1;
  // A watch has taken it over.
  static constexpr uint32_t kTaken = 2;
  static constexpr uint32_t kHasData = 4;
  // Packets in all, and bare acknowledgements ahead of the data.
  static constexpr uint32_t kMost = 20, kMostAhead = 4;

  uint32_t word = 0;

  [[nodiscard]] bool has(uint32_t flags) const { return (word & flags) != 0; }
  [[nodiscard]] uint32_t count() const { return word >> 3 & 31; }
  [[nodiscard]] uint32_t serial() const { return word >> 8; }
  [[nodiscard]] Flight with(uint32_t next_serial, bool is_data) const {
    return {next_serial << 8 | (count() + 1) << 3 | (word & kHasData) | (is_data ? kHasData : 0)};
  }
};

struct alignas(64) FlightPacket {
  Instant time;
  uint64_t hash = 0;  // of its flow
  // The flight with this packet, and without.
  uint32_t flight = 0;
  uint32_t before = 0;
  uint32_t seq_end = 0;
  uint16_t size = 0;
  alignas(8) ByteArray<backplane::kMaxPacket> packet;

  [[nodiscard]] bool is_newest_of(Flight whole, uint64_t of_flow) const {
    return raw::peek(flight) == whole.word && raw::peek(hash) == of_flow;
  }
};

// By default, room for 130 ms of a link's 25,000 handshakes a second, were they all with decoys.
inline uint32_t flight_ring_size(uint32_t archive_size) { return archive_size / 16 + 256; }

// A SYN or a SYN-ACK of a listed decoy's connection.
struct alignas(64) Handshake {
  FlowId flow;
  union {
    // With a SYN: where the hello ends in the client's bytes, or 0 before it has begun.
    uint16_t hello_size = 0;
    // With a SYN-ACK: the low half of what its flight's first data acknowledged.
    uint16_t hello_acknowledged;
  };
  Side side{};
  // With a SYN: what the client has sent since. In microseconds, the time from the SYN to its bare
  // ACK, and then from that to its first data.
  enum class Sent : uint8_t { kSyn, kAck, kData } sent{};
  union {
    uint32_t step_us = 0;
    // With a SYN-ACK.
    uint32_t flight;
  };
  backplane::Passed packet;
  LinkHeader link;
};

// A packet that the gate emitted for an owner. Those of a flow form a chain.
struct alignas(64) Archived {
  uint32_t serial = 0;
  uint32_t previous = 0;
  uint32_t seq = 0;
  uint16_t payload_size = 0;
  uint16_t size = 0;
  ByteArray<backplane::kMaxPacket> packet;
};

static_assert(sizeof(Entry) == 512 && sizeof(Handshake) == 192);

// One cache line of a table's index. A lookup that misses, as nearly all do, reads nothing else.
struct alignas(64) Bucket {
  static constexpr uint32_t kWays = 28;
  // In `turn`: a flow of this bucket has been put in a spare one.
  static constexpr uint64_t kHasSpilled = uint64_t{1} << 63;

  std::array<uint16_t, kWays> marks{};  // 0 for a way that was never used
  // Counts up to pick a handshake's way. For flows, its lowest bit is a lock on making entries.
  uint64_t turn = 0;

  [[nodiscard]] bool has_spilled() const { return (raw::peek(turn) & kHasSpilled) != 0; }
  [[nodiscard]] bool may_hold(uint16_t mark) const {
    constexpr uint64_t kOnes = 0x0001'0001'0001'0001;
    uint64_t zeros = 0;
#pragma GCC unroll 7
    for (size_t i = 0; i < kWays / 4; ++i) {
      const uint64_t difference = raw::word(&marks, i) ^ mark * kOnes;
      zeros |= (difference - kOnes) & ~difference;
    }
    return (zeros & kOnes << 15) != 0;
  }
};

// What is kept of a flow that was taken over, once its entry's place is needed: enough to know its
// decoy's old socket. It stays until the flow is kLongLinger old, and then until its turn comes.
struct Remnant {
  static constexpr uint32_t kByteUnit = 8;

  uint32_t client_isn = 0;
  uint32_t next_seq = 0;
  uint32_t syn_timestamp = 0;
  // From the client's SYN to its FIN, in those units, or else the most that fits: 512 KiB.
  uint16_t client_sent = 0;
  uint16_t check = 0;      // more of the hash than its mark has
  int32_t until : 31 = 0;  // in the units of pauses
  bool reused : 1 = false;

  static Remnant of(const Entry& entry) {
    Remnant remnant = of(entry, entry.born);
    remnant.reused |= entry.superseded;
    return remnant;
  }

  // Of an entry, or a notice.
  template <typename Known>
  static Remnant of(const Known& known, Instant born) {
    const uint32_t sent =
        known.client_end == 0 ? UINT32_MAX : known.client_end - known.flow.client_isn;
    return {.client_isn = known.flow.client_isn,
            .next_seq = known.next_seq,
            .syn_timestamp = known.syn_timestamp,
            .client_sent = static_cast<uint16_t>(std::min<uint32_t>(sent / kByteUnit, UINT16_MAX)),
            .until = units_of(born + backplane::kLongLinger),
            .reused = known.reused};
  }

  [[nodiscard]] bool is_needed(Instant now) const { return units_of(now) < until; }
  // Whether the old socket could acknowledge that. A tap that lacks the owner's notice lets it hear
  // an upload. A connection that takes the ports out of TIME-WAIT starts a window beyond the FIN.
  [[nodiscard]] bool may_have_heard(uint32_t number) const {
    return number - client_isn <= client_sent * kByteUnit + UINT16_MAX;
  }
  // Whether it could if it has read on through a long upload that it cannot decrypt.
  [[nodiscard]] bool may_have_read_on(uint32_t number) const {
    constexpr uint32_t kLongestUpload = 256 << 20;
    return !reused && client_sent == UINT16_MAX && number - client_isn < kLongestUpload;
  }

 private:
  static int32_t units_of(Instant time) {
    return static_cast<int32_t>(time.time_since_epoch().count() >> kPauseUnitBits);
  }
};

// Remnants, with their index. Its `turn` counts up to pick the next way.
struct Shelf {
  // For each bucket of flows. An entry lasts for kLinger at least, so flows that fit in `max_flows`
  // leave up to 27 times as many remnants. This makes room for 32 times.
  static constexpr uint32_t kPerBucket = 13;

  Bucket index;
  std::array<Remnant, Bucket::kWays> remnants{};
};

// The last that a tap has passed of a listed decoy's connection (notes.hpp).
struct Note {
  static constexpr int kTimeBits = 30;  // about a second

  // How far the decoy has sent and acknowledged.
  uint32_t sent = 0;
  uint32_t acknowledged = 0;
  uint32_t time = 0;
};

// A packet reads only the marks, and its own note.
struct alignas(64) Notes {
  static constexpr uint32_t kWays = 16;
  // For each bucket of flows.
  static constexpr uint32_t kPerBucket = Bucket::kWays / 2;

  std::array<uint32_t, kWays> marks{};  // 0 for a way that was never used
  std::array<Note, kWays> notes{};
};

// On its way to a checker: a segment of a candidate hello, an IP fragment for a decoy, a watched
// flow's packet whose first copy may be lost, the headers of a sampled flow, or news for the other
// taps.
struct HelloCopy {
  // kEarly overtook the first.
  // A sample has its headers in `syn`, its payload's size in `payload`, and its round in `number`.
  enum class Part : uint8_t {
    kFirst,
    kLater,
    kEarly,
    kFragment,
    kMirrored,
    kLateWatch,  // flights.hpp
    kReuse,      // reuse.hpp
    kReset,      // for a decoy to which no way is known
    kGateLink,   // gate_links.hpp
    kClientSample,
    kDecoySample,
  };

  FlowId flow;
  Instant time;
  backplane::Passed syn;
  uint16_t size = 0;
  uint16_t payload = 0;  // an offset into the packet
  Part part{};
  // With kMirrored: the watcher's place in Shared::peers, and the gate's count, or 0 for a
  // client's. With kLateWatch: the watcher, and the count before the flight.
  uint16_t watcher = 0;
  uint32_t number = 0;
  union {
    uint32_t hello_wait_us = 0;  // as in a Tagged
    uint32_t flight;             // with kLateWatch
  };
  alignas(8) ByteArray<backplane::kMaxPacket> packet;

  [[nodiscard]] ByteView view() const { return {packet.data(), size}; }
  [[nodiscard]] bool is_sample() const { return part >= Part::kClientSample; }
  // Nothing behind these bytes is copied, or may be read.
  [[nodiscard]] size_t bytes_used() const { return offsetof(HelloCopy, packet) + size; }
};

// Where the tag's fields lie in the client's first bytes.
inline constexpr uint32_t kHelloRandom = 11;
inline constexpr uint32_t kHelloSessionId = 44;
inline constexpr uint32_t kHelloTagEnd = 76;

inline bool seq_before(uint32_t a, uint32_t b) { return static_cast<int32_t>(a - b) < 0; }

}  // namespace refract::tap
