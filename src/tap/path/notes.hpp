#pragma once

// Until it has caught up, a tap that has started empty may not know of a flow that was taken over.
// So it holds back what listed decoys send, but for the connections that it has *noted*: those
// whose SYN-ACK it passed. None of them is taken over without its watch.

#include "tap/path/tables.hpp"

namespace refract::tap {

// Which of a note's two numbers a packet has. A closed socket's RST has only the decoy's own, and
// the quote in an ICMP error only the client's.
enum class Numbers : uint8_t { kBoth, kSent, kAcknowledged };

// Whether the packet's numbers could follow the note's, after any losses.
inline bool is_in_reach(const Note& noted, const Note& packet, Numbers numbers) {
  constexpr uint32_t kBehind = 6 << 20, kAhead = 10 << 20;
  const auto reaches = [](uint32_t step) { return step + kBehind < kBehind + kAhead; };
  return (numbers == Numbers::kAcknowledged || reaches(packet.sent - noted.sent)) &&
         (numbers == Numbers::kSent || reaches(packet.acknowledged - noted.acknowledged));
}

// Has the note follow the packet in scratch, if that is of its connection.
inline bool follow_note(Scratch& scratch, Note& noted, Numbers numbers) {
  const Note& packet = scratch.note;
  if (!is_in_reach(noted, packet, numbers)) {
    return false;
  }
  if (numbers == Numbers::kBoth && scratch.layout.has(Layout::kSyn)) {
    noted = packet;
  } else if (numbers == Numbers::kBoth) {
    const auto later = [](uint32_t a, uint32_t b) { return seq_before(a, b) ? b : a; };
    noted = {later(packet.sent, noted.sent), later(packet.acknowledged, noted.acknowledged),
             packet.time};
  }
  return true;
}

REFRACT_VERIFIED_ONCE uint32_t try_note(Context context, uint32_t line, uint32_t way,
                                        uint32_t numbers) {
  return with_host(context, [&](Host& host) {
    Notes* found = host.notes(line);
    return found != nullptr &&
           follow_note(host.scratch, found->notes[raw::opaque(uint64_t{way}) % Notes::kWays],
                       static_cast<Numbers>(numbers));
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
  line.notes[oldest] = scratch.note;
  raw::poke(line.marks[oldest], mark);
}

inline bool is_unnoted(Host& host, bool is_quote) {
  const Shared& shared = host.shared;
  const Layout& layout = host.scratch.layout;
  const Hash hash = hash_of(host, layout.flow);
  const uint32_t index = hash.among(shared.flow_buckets * Notes::kPerBucket);
  const auto mark = static_cast<uint32_t>(hash.value | 1);
  Notes* line = host.notes(index);
  // A closed port's answer to a SYN (RFC 9293, 3.10.7.1) is all that there is of its connection.
  const bool is_refusal =
      !is_quote && layout.flags == (Layout::kRst | Layout::kAck) && layout.seq == 0;
  if (line == nullptr || is_refusal) {
    return false;
  }
  const Numbers numbers = is_quote                   ? Numbers::kAcknowledged
                          : layout.has(Layout::kAck) ? Numbers::kBoth
                                                     : Numbers::kSent;
  const Instant now = host.now();
  // A way that was never used is older than any.
  host.scratch.note = {
      layout.seq_end(), is_quote ? layout.seq : layout.ack,
      static_cast<uint32_t>(now.time_since_epoch().count() >> Note::kTimeBits) + 1};
#pragma GCC unroll 1
  for (uint32_t way = 0; way < Notes::kWays; ++way) {
    if (raw::peek(line->marks[way]) == mark &&
        try_note(host, index, way, static_cast<uint32_t>(numbers)) != 0) {
      return false;
    }
  }
  if (!layout.has(Layout::kSyn)) {
    host.scratch.counters.add(Count::kNotReady);
    return true;
  }
  if (numbers == Numbers::kBoth) {
    add_note(host.scratch, *line, mark);
  }
  return false;
}

REFRACT_VERIFIED_ONCE uint32_t check_notes(Context context, uint32_t is_quote) {
  return with_host(context, [&](Host& host) { return is_unnoted(host, is_quote != 0); });
}

// Whether the decoy's side is not heard about this flow, since the tap may yet learn of an owner.
// The packet in scratch is the decoy's, or with `is_quote` the client's inside an error.
inline bool holds_back(Host& host, bool is_quote = false) {
  const Shared& shared = host.shared;
  return !shared.ready && shared.decoys_held.contains(host.scratch.layout.flow.key.decoy) &&
         check_notes(host, is_quote) != 0;
}

}  // namespace refract::tap
