#include "tap/late_watch.hpp"

#include <ranges>

#include "tap/path/tables.hpp"

namespace refract::tap {

void send_flight(const Tables& tables, Courier& courier, const HelloCopy& late_watch) {
  const uint64_t hash = Hash::of(late_watch.flow.key, tables.shared->hash_seed).value;
  std::vector<FlightPacket> newest_first;
  Flight flight{late_watch.flight};
  for (uint32_t left = flight.count(); left > 0; --left) {
    const FlightPacket& kept = tables.flight_ring[flight.serial() % tables.flight_ring.size()];
    newest_first.push_back(kept);
    raw::fence();
    if (!kept.is_newest_of(flight, hash)) {
      return;
    }
    flight = {newest_first.back().before};
  }
  Peer& relay = tables.shared->peer(late_watch.watcher);
  backplane::Header header{.kind = backplane::Kind::kFromDecoy, .number = late_watch.number};
  for (const FlightPacket& copy : newest_first | std::views::reverse) {
    ++header.number;
    header.time = copy.time;
    for (int left = relay.lossy ? 2 : 1; left > 0; --left) {
      courier.send(relay, header, ByteView(copy.packet).first(copy.size));
    }
  }
}

}  // namespace refract::tap
