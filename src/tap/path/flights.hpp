#pragma once

// A relay needs the decoy's first flight, and its watch may reach the gate after that has passed.
// So the tap that passed a listed decoy's SYN-ACK keeps copies of the flight for a moment. A watch
// takes them over: the entry counts them, and the daemon sends them (late_watch.hpp). None of this
// can change where a packet goes.
//
// The count must miss no packet, though a packet and a watch may come on two processors at once.
// So a packet joins the flight before it looks for an entry, and a watch closes the flight after it
// has made one. A packet may then count twice, which is harmless. model/late_watch.pml checks this.

#include "tap/path/handshakes.hpp"

namespace refract::tap {

inline FlightPacket* place_of_packet(Host& host, Flight flight) {
  return host.flight_packet(flight.serial() % flight_ring_size(host.shared.archive_size));
}

// The newest packet of a flight, unless the ring has gone round.
inline const FlightPacket* newest_of(Host& host, Flight flight, Hash hash) {
  const FlightPacket* packet = place_of_packet(host, flight);
  return packet != nullptr && packet->is_newest_of(flight, hash.value) ? packet : nullptr;
}

// Returns the flight as it was.
inline Flight close_flight(Handshake& syn_ack, uint32_t why) {
  return {__sync_fetch_and_or(&syn_ack.flight, why)};
}

// For the packet in scratch. False if it has not joined the flight.
inline bool add_to_flight(Host& host, Handshake& syn_ack, Flight before, Hash hash) {
  const Layout& layout = host.scratch.layout;
  const auto acknowledged = static_cast<uint16_t>(layout.ack);
  if (!before.has(Flight::kHasData)) {
    syn_ack.hello_acknowledged = acknowledged;
  }
  // Once the client's Finished has passed, a watch is too late anyway (rule 1).
  const bool is_over = static_cast<int16_t>(acknowledged - syn_ack.hello_acknowledged) > 0;
  if (is_over || before.count() == Flight::kMost || !host.shared.starts_handoffs) {
    return false;
  }
  const Flight after =
      before.with(raw::fetch_add(host.shared.flight_packets, 1), layout.payload_size() != 0);
  FlightPacket* copy = place_of_packet(host, after);
  if (copy == nullptr) {
    return false;
  }
  // First, so that a reader of the old packet notices.
  raw::poke(copy->flight, after.word);
  raw::fence();
  const uint32_t size = layout.end - layout.ip;
  copy->before = before.word;
  copy->hash = hash.value;
  copy->time = host.now();
  copy->seq_end = layout.seq_end();
  copy->size = size;
  return host.load<backplane::kMaxPacket>(layout.ip, &copy->packet, size) &&
         raw::swap_if(syn_ack.flight, before.word, after.word);
}

// For any packet of a listed decoy but a SYN-ACK. Acknowledgements of the hello tell the relay the
// decoy's distance, but it can do without them.
REFRACT_VERIFIED_ONCE uint32_t keep_flight(Context context, uint64_t hash) {
  return with_host(context, [&](Host& host) {
    const Layout& layout = host.scratch.layout;
    if (Handshake* syn_ack = find_handshake(host, layout.flow, Hash{hash}, Side::kDecoy)) {
      const Flight flight{raw::peek(syn_ack->flight)};
      const bool is_needless = !flight.has(Flight::kHasData) && layout.payload_size() == 0 &&
                               flight.count() == Flight::kMostAhead;
      if (!flight.has(Flight::kBroken | Flight::kTaken) && !is_needless &&
          !add_to_flight(host, *syn_ack, flight, Hash{hash})) {
        close_flight(*syn_ack, Flight::kBroken);
      }
      raw::fence();
    }
    return 0;
  });
}

// A route may move within a flight, and the gate then lacks its last packets without knowing it.
// So every tap notes whose data it has lately passed with no watch. Other flows overwrite that.
inline uint64_t& unwatched_note(Shared& shared, Hash hash) {
  return shared.unwatched[raw::opaque(hash.value >> 32) % Shared::kUnwatched];
}

inline void note_unwatched(Host& host, Hash hash) {
  raw::poke(unwatched_note(host.shared, hash), hash.value << 32 | host.scratch.layout.ack);
}

inline bool has_passed_unwatched(Shared& shared, const FlowId& flow, Hash hash) {
  const uint64_t note = raw::peek(unwatched_note(shared, hash));
  return (note ^ hash.value << 32) >> 32 == 0 &&
         static_cast<uint32_t>(note) - flow.client_isn <= UINT16_MAX;
}

// Leaves the newest packet in scratch, and where the flight ends in its `tally`. False unless all
// of the flight is still there.
inline bool read_flight(Host& host, Flight flight, Hash hash) {
  Scratch& scratch = host.scratch;
  const FlightPacket* packet = newest_of(host, flight, hash);
  if (packet == nullptr) {
    return false;
  }
  raw::copy<Head::kSize>(&scratch.head.bytes, &packet->packet);
  scratch.head.size = packet->size;
  scratch.hello.time = packet->time;
  raw::poke(scratch.tally, packet->seq_end);
#pragma GCC unroll 1
  for (uint32_t step = 0; step < Flight::kMost; ++step) {
    packet = newest_of(host, flight, hash);
    if (packet == nullptr) {
      return false;
    }
    if (seq_before(raw::peek(scratch.tally), packet->seq_end)) {
      raw::poke(scratch.tally, packet->seq_end);
    }
    flight = {packet->before};
    if (flight.count() == 0) {
      break;
    }
  }
  return true;
}

REFRACT_VERIFIED_ONCE uint32_t recall_flight(Context context, uint32_t flight, uint64_t hash) {
  return with_host(context, [&](Host& host) { return read_flight(host, {flight}, Hash{hash}); });
}

REFRACT_VERIFIED_ONCE uint32_t locate_recalled(Context context) {
  return with_host(context, [](Host& host) {
    return locate_packet(host.scratch.head, 0, Side::kDecoy, host.scratch.layout);
  });
}

}  // namespace refract::tap
