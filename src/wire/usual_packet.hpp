#pragma once

// A shortcut for the one layout that nearly every packet has.

#include "wire/frame.hpp"

namespace refract {

// The size of the IP header, if that has no options, is no fragment, gives just this length, and is
// followed by a TCP header of 32 bytes. Otherwise 0. Checksums are not looked at.
inline size_t usual_ip_header(ByteView packet) {
  constexpr size_t kWithTimestamps = 32;
  const uint8_t* ip = packet.data();
  const auto has_tcp_at = [&](size_t offset) {
    return packet.size() >= offset + kWithTimestamps && ip[offset + 12] >> 4 == kWithTimestamps / 4;
  };
  if (has_tcp_at(frame::kIpv4Size) && ip[0] == 0x45 && ip[9] == frame::kTcp &&
      raw::load_be16(ip + 2) == packet.size() && (raw::load_be16(ip + 6) & 0x3fff) == 0) {
    return frame::kIpv4Size;
  }
  return has_tcp_at(frame::kIpv6Size) && ip[0] >> 4 == 6 && ip[6] == frame::kTcp &&
                 raw::load_be16(ip + 4) + frame::kIpv6Size == packet.size()
             ? frame::kIpv6Size
             : 0;
}

inline void read_usual_ends(const uint8_t* ip, size_t ip_size, Endpoint& from, Endpoint& to) {
  if (ip_size == frame::kIpv4Size) {
    frame::store_ipv4(from, ip + 12);
    frame::store_ipv4(to, ip + 16);
  } else {
    raw::copy<16>(&from.address, ip + 8);
    raw::copy<16>(&to.address, ip + 24);
  }
  frame::read_ports(ip + ip_size, from, to);
}

}  // namespace refract
