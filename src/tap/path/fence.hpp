#pragma once

// A tap that has started empty, or has lost its lease, may not know of a flow that was taken over.
// So it holds back what listed decoys send, but for the connections that it has *noted*: those
// whose SYN-ACK it passed, or any packet under its lease. None of them is taken over without its
// watch.

#include "tap/path/lease.hpp"
#include "tap/path/tables.hpp"

namespace refract::tap {

// After so long a connection has no packet in flight.
inline constexpr Duration kLongPause = 16s;

// Which of a note's two numbers a packet has. A closed socket's RST has only the decoy's own, and
// the quote in an ICMP error only the client's.
enum class Numbers : uint8_t { kBoth, kSent, kAcknowledged };

// Whether the packet's numbers could follow the note's, after any losses.
inline bool is_in_reach(const Note& noted, const Note& packet, Numbers numbers, bool fears_later) {
  constexpr uint32_t kBehind = 6 << 20, kAhead = 10 << 20;
  constexpr uint32_t kJustBehind = 256 << 10, kJustAhead = 64 << 10;
  const auto reaches = [](uint32_t step) { return step + kBehind < kBehind + kAhead; };
  const auto is_near = [](uint32_t step) { return step + kJustBehind < kJustBehind + kJustAhead; };
  const uint32_t sent = packet.began - noted.sent;
  const uint32_t acknowledged = packet.acknowledged - noted.acknowledged;
  const uint32_t one = numbers == Numbers::kAcknowledged ? acknowledged : sent;
  const uint32_t other = numbers == Numbers::kSent ? sent : acknowledged;
  // Both numbers of the next connection on its ports are over 64 KiB further on (RFC 6528, and
  // Linux's reuse of TIME-WAIT), while a transfer moves only one so far between two packets.
  return reaches(one) && reaches(other) && (!fears_later || is_near(one) || is_near(other));
}

// Whether it goes on at the very byte, is a keep-alive, or repeats the last data.
inline bool resumes(const Note& noted, const Note& packet, Numbers numbers) {
  return numbers == Numbers::kAcknowledged
             ? noted.acknowledged - packet.acknowledged <= 1
             : noted.sent - packet.began <= 1 || noted.began == packet.began;
}

// Whether the packet is of the noted connection. If the tap can be left out, a later one on its
// ports may have been taken over, and after a pause that one can have any numbers. But a connection
// that has paused has nothing in flight, so its own are known exactly. That leaves bug 652.
inline bool continues(const Note& noted, const Note& packet, Numbers numbers, bool fears_later) {
  const Duration pause((int64_t{packet.time} - noted.time) * (int64_t{1} << Note::kTimeBits));
  if (fears_later && pause > kLongPause &&
      (!resumes(noted, packet, numbers) ||
       (noted.has_ended != 0 && pause > backplane::kLongestBackoff + 2s))) {
    return false;
  }
  return is_in_reach(noted, packet, numbers, fears_later);
}

// Has the note follow the packet in scratch, if that is of its connection.
inline bool follow_note(Scratch& scratch, Note& noted, Numbers numbers, bool fears_later) {
  const Note& packet = scratch.note;
  if (!continues(noted, packet, numbers, fears_later)) {
    return false;
  }
  if (numbers == Numbers::kBoth && scratch.layout.has(Layout::kSyn)) {
    noted = packet;
  } else if (numbers == Numbers::kBoth) {
    const auto later = [](uint32_t a, uint32_t b) { return seq_before(a, b) ? b : a; };
    noted = {scratch.layout.payload_size() > 0 ? packet.began : noted.began,
             later(packet.sent, noted.sent), later(packet.acknowledged, noted.acknowledged),
             packet.time, packet.has_ended != 0 || noted.has_ended != 0};
  }
  return true;
}

REFRACT_VERIFIED_ONCE uint32_t try_note(Context context, uint32_t line, uint32_t way,
                                        uint32_t numbers) {
  return with_host(context, [&](Host& host) {
    Notes* found = host.notes(line);
    return found != nullptr &&
           follow_note(host.scratch, found->notes[raw::opaque(uint64_t{way}) % Notes::kWays],
                       static_cast<Numbers>(numbers),
                       host.shared.lease.is_needed || has_gap(host.shared));
  });
}

// Of the packet in scratch. A full line forgets the connection that has been silent for longest.
inline void add_note(Scratch& scratch, Notes& line, uint32_t mark) {
  // A time, with the way in its low bits. Among equals, the mark decides.
  raw::poke(scratch.tally, UINT64_MAX);
  const auto place = [&](uint64_t way) { return raw::opaque(mark / 2 + way) % Notes::kWays; };
#pragma GCC unroll 1
  for (uint64_t way = 0; way < Notes::kWays; ++way) {
    const uint64_t rank = uint64_t{line.notes[place(way)].time} * Notes::kWays + way;
    if (rank < raw::peek(scratch.tally)) {
      raw::poke(scratch.tally, rank);
    }
  }
  const uint64_t oldest = place(raw::peek(scratch.tally));
  raw::assign(line.notes[oldest], scratch.note);
  raw::poke(line.marks[oldest], mark);
}

inline bool stops_at_fence(Host& host, bool is_quote) {
  const Shared& shared = host.shared;
  const Layout& layout = host.scratch.layout;
  const Hash hash = hash_of(host, layout.flow);
  const uint32_t index = hash.among(shared.flow_buckets * Notes::kPerBucket);
  const auto mark = static_cast<uint32_t>(hash.value | 1);
  Notes* line = host.notes(index);
  if (line == nullptr) {
    return false;
  }
  const Numbers numbers = is_quote                   ? Numbers::kAcknowledged
                          : layout.has(Layout::kAck) ? Numbers::kBoth
                                                     : Numbers::kSent;
  const Instant now = host.now();
  // A way that was never used is older than any.
  host.scratch.note = {layout.seq, layout.seq_end(), is_quote ? layout.seq : layout.ack,
                       static_cast<uint32_t>(now.time_since_epoch().count() >> Note::kTimeBits) + 1,
                       layout.has(Layout::kFin | Layout::kRst)};
#pragma GCC unroll 1
  for (uint32_t way = 0; way < Notes::kWays; ++way) {
    if (raw::peek(line->marks[way]) == mark &&
        try_note(host, index, way, static_cast<uint32_t>(numbers)) != 0) {
      return false;
    }
  }
  if (!layout.has(Layout::kSyn) && (!shared.ready || is_fenced(shared, now))) {
    host.scratch.counters.add(shared.ready ? Count::kFenced : Count::kNotReady);
    return true;
  }
  if (numbers == Numbers::kBoth) {
    add_note(host.scratch, *line, mark);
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
