#pragma once

// A small fleet, and the frames of one connection through it.

#include "config/fleet.hpp"
#include "config/keys.hpp"
#include "crypto/tag.hpp"
#include "tap/path/entry.hpp"
#include "tcp/segment.hpp"

namespace refract::tap::test {

inline constexpr uint16_t kFirstRelay = 11;

inline Endpoint endpoint(std::string_view text) { return *Endpoint::parse(text); }
inline Bytes hex(std::string_view text) { return *from_hex(text); }

// tap1 to tap3 and relay11 to relay13, each with its number as its id.
inline config::Fleet small_fleet() {
  config::Fleet fleet;
  const auto fill = [](config::Node& node, const std::string& kind, uint16_t id) {
    node.name = kind + std::to_string(id);
    node.id = id;
    node.address = *IpAddress::parse("198.19.0." + std::to_string(id));
  };
  for (uint16_t i = 0; i < 3; ++i) {
    fill(fleet.taps.emplace_back(), "tap", 1 + i);
    fleet.taps.back().max_flows = 100;
    fill(fleet.relays.emplace_back(), "relay", kFirstRelay + i);
  }
  fleet.decoys.push_back(
      {"decoy.example", {*IpAddress::parse("198.18.9.9"), *IpAddress::parse("2001:db8:9::9")}});
  return fleet;
}

// All nodes have the same private key, so they need no public ones.
inline config::NodeKeys tap_keys() { return {crypto::Key{1}, {{1, crypto::Key{0, 2}}}}; }

// The start of a ClientHello of `size` bytes.
inline Bytes hello_with(const crypto::Tag& tag, size_t size = 517) {
  Writer out;
  out.u8(22).u16(0x0301).u16(size - 5).u8(1).u24(size - 9).u16(0x0303);
  out.bytes(tag.random).prefixed(1, tag.session_id);
  out.reserve(size - out.size());
  return out.take();
}

struct Connection {
  static constexpr uint32_t kDecoyIsn = 0xffff'ff00;  // so that its numbers wrap

  FlowId id{{endpoint("198.18.1.1:40000"), endpoint("198.18.9.9:443")}, 1000};
  // VLAN tags or MPLS labels, with the last EtherType; empty for none.
  Bytes shim;
  bool has_timestamps = true;

  static Connection ipv6() {
    return {{{endpoint("[2001:db8:1::1]:40000"), endpoint("[2001:db8:9::9]:443")}, 1000}};
  }

  // `sent` and `acked` count each side's bytes, and are -1 at its SYN.
  [[nodiscard]] Bytes packet(Side from, uint8_t flags, int64_t sent, int64_t acked,
                             ByteView payload = {}) const {
    const bool client = from == Side::kClient;
    tcp::Segment segment;
    segment.source = client ? id.key.client : id.key.decoy;
    segment.destination = client ? id.key.decoy : id.key.client;
    segment.seq = tcp::Seq{client ? id.client_isn : kDecoyIsn} + 1 + sent;
    segment.ack = tcp::Seq{client ? kDecoyIsn : id.client_isn} + 1 + acked;
    segment.flags = flags;
    if (has_timestamps) {
      segment.timestamps = {7, 8};
    }
    segment.payload = payload;
    return tcp::to_packet(segment);
  }

  [[nodiscard]] Bytes frame(Side from, ByteView packet) const {
    const Bytes west = hex("02 00 00 00 00 01");
    const Bytes east = hex("02 00 00 00 00 02");
    Writer out;
    out.bytes(from == Side::kClient ? east : west).bytes(from == Side::kClient ? west : east);
    if (shim.empty()) {
      out.u16(id.key.client.address.is_v4() ? frame::kIpv4Type : frame::kIpv6Type);
    }
    return out.bytes(shim).bytes(packet).take();
  }

  [[nodiscard]] Bytes syn() const { return packet(Side::kClient, tcp::kSyn, -1, 0); }
  [[nodiscard]] Bytes syn_ack() const { return packet(Side::kDecoy, tcp::kSyn | tcp::kAck, -1, 0); }
  // A closed port's answer to the SYN.
  [[nodiscard]] Bytes refusal() const {
    return packet(Side::kDecoy, tcp::kRst | tcp::kAck, -1 - int64_t{kDecoyIsn}, 0);
  }
  [[nodiscard]] Bytes up(int64_t sent, ByteView payload) const {
    return packet(Side::kClient, tcp::kAck, sent, 0, payload);
  }
  [[nodiscard]] Bytes down(int64_t sent, size_t size) const {
    return packet(Side::kDecoy, tcp::kAck, sent, 600, Bytes(size, 'd'));
  }
};

}  // namespace refract::tap::test
