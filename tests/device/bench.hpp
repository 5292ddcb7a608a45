#pragma once

#include <set>

#include "device/device.hpp"
#include "wire/invariant.hpp"

namespace refract::device {

inline Bytes query_for(std::string_view name, uint16_t type = 1) {
  Writer out;
  out.u16(0x1234).u16(0x100).u16(1).u16(0).u32(0);
  while (!name.empty()) {
    const std::string_view label = name.substr(0, name.find('.'));
    out.prefixed(1, as_bytes(label));
    name.remove_prefix(std::min(name.size(), label.size() + 1));
  }
  return out.u8(0).u16(type).u16(1).take();
}

// A device whose host records all that it is asked.
struct Bench : Host {
  static constexpr size_t kMostConnections = 4;

  void write(ByteView packet) override { written.push_back(to_bytes(packet)); }
  StreamId open(const tunnel::Destination& destination) override {
    invariant(destination.valid() && destination.port != kDnsPort, "a bad destination");
    streams[++last] = destination;
    return last;
  }
  void send_datagram(StreamId id, const tunnel::Destination& peer, ByteView) override {
    invariant(streams.contains(id) && peer.port != kDnsPort, "a stray datagram");
    sent.emplace_back(id, peer.host);
  }
  void close(StreamId id) override { invariant(streams.erase(id) == 1, "closed twice"); }
  bool are_apart(StreamId one, StreamId other) override {
    return (one < first_elsewhere) != (other < first_elsewhere);
  }
  bool note_query(ByteView query, const IpAddress&, const IpAddress&) override {
    asked = asked_name(query);
    return asked == "own.example";
  }
  const SearchList& search_list() override { return search; }

  void wait(Duration time) {
    for (const Instant end = now + time; (now = std::min(end, device.next_timer())) < end;) {
      device.handle_timer(now);
    }
  }

  std::vector<Bytes> written;
  std::map<StreamId, tunnel::Destination> streams;
  std::vector<std::pair<StreamId, std::string>> sent;
  std::optional<std::string> asked;
  StreamId last = 0;
  // Streams from this one on get another tunnel.
  StreamId first_elsewhere = 3;
  Instant now;
  const Endpoint listener{address_from(kOwn), 7000};
  DirectRules rules;
  SearchList search;
  Names names{kFirstForNames, [](uint32_t) { return true; }};
  Device device{*this, names, rules, listener.port, kMostConnections};
};

}  // namespace refract::device
