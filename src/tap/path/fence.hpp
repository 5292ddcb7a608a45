#pragma once

// A tap that has started empty, or has lost its lease, may not know of a flow that was taken over.
// So it holds back what listed decoys send, but for the connections that it has *noted*: those
// whose SYN-ACK it passed, or any packet under its lease. None of them is taken over without its
// watch.

#include "tap/path/lease.hpp"
#include "tap/path/tables.hpp"

namespace refract::tap {

// One connection in one word, since a tap has minutes of a link's connections to keep.
struct Note {
  static constexpr int kByteBits = 12;  // 4 KiB
  static constexpr int kTimeBits = 34;  // 17 s, which wrap after 73 minutes
  static constexpr uint32_t kRounded = ~0U << kByteBits;

  uint16_t mark = 0;  // odd
  uint8_t time = 0;
  // How far the decoy has sent, and acknowledged, rounded down.
  uint32_t sent = 0;
  uint32_t acknowledged = 0;
  // The decoy has closed or aborted it.
  bool has_ended = false;

  static Note of(uint64_t word) {
    return {static_cast<uint16_t>(word | 1), static_cast<uint8_t>(word >> 16),
            static_cast<uint32_t>(word >> 12) & kRounded,
            static_cast<uint32_t>(word >> 32) & kRounded, (word & 1) == 0};
  }

  [[nodiscard]] uint64_t word() const {
    return (mark ^ static_cast<uint64_t>(has_ended)) | uint64_t{time} << 16 | uint64_t{sent} << 12 |
           uint64_t{acknowledged} << 32;
  }
};

// Which of a note's two numbers a packet has. A closed socket's RST has only the decoy's own, and
// the quote in an ICMP error only the client's.
enum class Numbers : uint8_t { kBoth, kSent, kAcknowledged };

// Whether the packet is of the noted connection. A later one on its ports may have been taken over,
// if the tap can be left out. Both numbers of that one are over 64 KiB further on (RFC 6528, and
// Linux's reuse of TIME-WAIT), while a transfer moves only one so far between two packets.
inline bool continues(Note noted, Note packet, Numbers numbers, bool fears_later) {
  constexpr uint32_t kBehind = 6 << 20, kAhead = 10 << 20;
  constexpr uint32_t kJustBehind = 256 << 10, kJustAhead = 64 << 10;
  const auto is_in_reach = [](uint32_t step) { return step + kBehind < kBehind + kAhead; };
  const auto is_near = [](uint32_t step) { return step + kJustBehind < kJustBehind + kJustAhead; };
  const uint32_t sent = packet.sent - noted.sent;
  const uint32_t acknowledged = packet.acknowledged - noted.acknowledged;
  const uint32_t one = numbers == Numbers::kAcknowledged ? acknowledged : sent;
  const uint32_t other = numbers == Numbers::kSent ? sent : acknowledged;
  return is_in_reach(one) && is_in_reach(other) && (!fears_later || is_near(one) || is_near(other));
}

// Initial sequence numbers come round, so a connection that has ended is known only for as long as
// its decoy may try again. That leaves bug 652 to those whose end the tap has not seen in time.
inline bool is_over(Note noted, uint8_t time) {
  constexpr uint8_t kLongestPause = (backplane::kLongestBackoff.count() >> Note::kTimeBits) + 1;
  return noted.has_ended && static_cast<uint8_t>(time - noted.time) > kLongestPause;
}

// Says whether the packet's connection is noted, and has the note follow it.
inline bool follow_note(Notes& line, Note packet, Numbers numbers, bool fears_later,
                        bool is_syn = false) {
#pragma GCC unroll 1
  for (uint64_t& word : line.words) {
    const uint64_t old = raw::peek(word);
    const Note noted = Note::of(old);
    if (noted.mark != packet.mark || old == 0 || !continues(noted, packet, numbers, fears_later) ||
        (fears_later && is_over(noted, packet.time))) {
      continue;
    }
    const auto later = [](uint32_t a, uint32_t b) { return seq_before(a, b) ? b : a; };
    packet.sent = later(packet.sent, noted.sent);
    packet.acknowledged = later(packet.acknowledged, noted.acknowledged);
    packet.has_ended |= noted.has_ended && !is_syn;
    if (numbers == Numbers::kBoth && packet.word() != old) {
      raw::poke(word, packet.word());
    }
    return true;
  }
  return false;
}

// A full line forgets the connection that has been silent for longest.
inline void add_note(Scratch& scratch, Notes& line, Note note) {
  constexpr uint64_t kNeverUsed = 256;
  // An age, with the way in its low bits. Among equals, the mark decides.
  raw::poke(scratch.tally, 0);
  const uint64_t first = note.mark >> 1;
  const auto word_at = [&](uint64_t way) -> uint64_t& {
    return line.words[raw::opaque(first + way) % Notes::kWays];
  };
#pragma GCC unroll 1
  for (uint64_t way = 0; way < Notes::kWays; ++way) {
    const uint64_t word = raw::peek(word_at(way));
    const uint64_t age =
        word == 0 ? kNeverUsed : static_cast<uint8_t>(note.time - Note::of(word).time);
    if (const uint64_t rank = age * Notes::kWays + way; rank > raw::peek(scratch.tally)) {
      raw::poke(scratch.tally, rank);
    }
  }
  raw::poke(word_at(raw::peek(scratch.tally)), note.word());
}

inline bool stops_at_fence(Host& host, bool is_quote) {
  const Shared& shared = host.shared;
  const Layout& layout = host.scratch.layout;
  const Hash hash = hash_of(host, layout.flow);
  Notes* line = host.notes(hash.among(shared.flow_buckets * Notes::kPerBucket));
  const Numbers numbers = is_quote                   ? Numbers::kAcknowledged
                          : layout.has(Layout::kAck) ? Numbers::kBoth
                                                     : Numbers::kSent;
  const Instant now = host.now();
  const Note packet{
      hash.mark(), static_cast<uint8_t>(now.time_since_epoch().count() >> Note::kTimeBits),
      layout.seq & Note::kRounded, (is_quote ? layout.seq : layout.ack) & Note::kRounded,
      layout.has(Layout::kFin | Layout::kRst)};
  if (line == nullptr ||
      follow_note(*line, packet, numbers, shared.lease.is_needed || has_gap(shared),
                  layout.has(Layout::kSyn))) {
    return false;
  }
  if (!layout.has(Layout::kSyn) && (!shared.ready || is_fenced(shared, now))) {
    host.scratch.counters.add(shared.ready ? Count::kFenced : Count::kNotReady);
    return true;
  }
  if (numbers == Numbers::kBoth) {
    add_note(host.scratch, *line, packet);
  }
  return false;
}

REFRACT_VERIFIED_ONCE uint32_t meet_fence(Context context, uint32_t is_quote) {
  return with_host(context, [&](Host& host) { return stops_at_fence(host, is_quote != 0); });
}

// Whether the decoy's side is not heard about this flow, since the tap may yet learn of an owner.
// The packet in scratch is the decoy's, or with `is_quote` the client's inside an error.
inline bool holds_back(Host& host, bool is_quote = false) {
  const Shared& shared = host.shared;
  return (!shared.ready || raw::peek(shared.lease.is_needed) || has_gap(shared)) &&
         shared.decoys_held.contains(host.scratch.layout.flow.key.decoy) &&
         meet_fence(host, is_quote) != 0;
}

}  // namespace refract::tap
