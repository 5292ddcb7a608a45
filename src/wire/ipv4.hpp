#pragma once

// IPv4 headers and Internet checksums, for XDP too.

#include "wire/frame.hpp"

namespace refract {

template <size_t Size>
uint64_t sum_of(const uint8_t* bytes) {
  uint64_t sum = 0;
#pragma GCC unroll 16
  for (size_t i = 0; i < Size; i += 4) {
    sum += raw::load<uint32_t>(bytes + i);
  }
  return sum;
}

// RFC 1071: the sum may be taken in either byte order, if it is stored in the same.
inline void store_checksum(uint8_t* field, uint64_t sum) {
  sum = (sum & 0xffffffff) + (sum >> 32);
  sum = (sum & 0xffff) + (sum >> 16);
  sum = (sum & 0xffff) + (sum >> 16);
  raw::store(field, static_cast<uint16_t>(~(sum + (sum >> 16))));
}

// Over zeros. Addresses are in network order.
inline void write_ipv4(uint8_t* ip, uint8_t protocol, uint32_t size, uint32_t from, uint32_t to,
                       uint8_t ttl = 64) {
  constexpr uint16_t kDontFragment = 0x4000;
  ip[0] = 0x45;
  raw::store_be16(ip + 2, size);
  raw::store_be16(ip + 6, kDontFragment);
  ip[8] = ttl;
  ip[9] = protocol;
  raw::store(ip + 12, from);
  raw::store(ip + 16, to);
  store_checksum(ip + 10, sum_of<frame::kIpv4Size>(ip));
}

}  // namespace refract
