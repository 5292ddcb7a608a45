#include "tcp/usual_segment.hpp"

#include "tcp/checksum.hpp"
#include "wire/usual_packet.hpp"

namespace refract::tcp {
namespace {

using frame::kIpv4Size;
using frame::kIpv6Size;
using frame::kTcp;

constexpr size_t kHeader = frame::kTcpSize + 12;
constexpr uint16_t kDontFragment = 0x4000;

// Stores words, and sums them as they pass: reading back what was just stored would stall.
struct SummingCursor {
  void put(uint32_t word) {
    raw::store(std::exchange(at, at + 4), word);
    sum += word;
  }
  void put_number(uint32_t number) { put(__builtin_bswap32(number)); }
  template <size_t Size>
  void put_address(const IpAddress& address) {
    for (size_t from = address.bytes.size() - Size; from < address.bytes.size(); from += 4) {
      put(raw::load<uint32_t>(&address.bytes[from]));
    }
  }

  uint8_t* at;
  uint64_t sum = 0;
};

uint64_t sum_beyond_header(ByteView payload) {
  return sum_of_extent(kTcp, kHeader + payload.size()) + (payload.empty() ? 0 : sum_words(payload));
}

}  // namespace

bool parse_usual(ByteView packet, Segment& into) {
  const size_t ip_size = usual_ip_header(packet);
  if (ip_size == 0) {
    return false;
  }
  const bool v4 = ip_size == kIpv4Size;
  const uint8_t* ip = packet.data();
  const uint8_t* tcp = ip + ip_size;
  const ByteView payload = packet.subspan(ip_size + kHeader);
  const uint64_t addresses = v4 ? sum_words<8>(ip + 12) : sum_words<32>(ip + 8);
  // An IPv6 address that starts with zero may be a mapped one, which no packet may have.
  const bool is_sound_ip =
      v4 ? fold(sum_words<kIpv4Size>(ip)) == UINT16_MAX : ip[8] != 0 && ip[24] != 0;
  if (!is_sound_ip || raw::load_be32(tcp + frame::kTcpSize) != kTimestampsFirst ||
      fold(addresses + sum_words<kHeader>(tcp) + sum_beyond_header(payload)) != UINT16_MAX) {
    return false;
  }
  if (v4) {
    into.traffic_class = ip[1];
    into.ip_id = raw::load_be16(ip + 4);
    into.dont_fragment = (raw::load_be16(ip + 6) & kDontFragment) != 0;
    into.ttl = ip[8];
  } else {
    into.traffic_class = static_cast<uint8_t>(raw::load_be32(ip) >> 20);
    into.flow_label = raw::load_be32(ip) & 0xfffff;
    into.ttl = ip[7];
  }
  read_usual_ends(ip, ip_size, into.source, into.destination);
  into.seq = {raw::load_be32(tcp + 4)};
  into.ack = {raw::load_be32(tcp + 8)};
  into.flags = tcp[13];
  into.window = raw::load_be16(tcp + 14);
  into.urgent = raw::load_be16(tcp + 18);
  into.timestamps = {raw::load_be32(tcp + 24), raw::load_be32(tcp + 28)};
  into.payload = payload;
  return true;
}

void write_usual(const Header& header, const Endpoint& from, const Endpoint& to,
                 uint64_t payload_sum, MutableBytes packet) {
  SummingCursor out{packet.data()};
  if (from.address.is_v4()) {
    out.put_number(0x45U << 24 | header.traffic_class << 16 | packet.size());
    out.put_number(uint32_t{header.ip_id} << 16 | (header.dont_fragment ? kDontFragment : 0));
    out.put_number(uint32_t{header.ttl} << 24 | kTcp << 16);
    const uint64_t only_in_ip = std::exchange(out.sum, 0);
    out.put_address<4>(from.address);
    out.put_address<4>(to.address);
    raw::store<uint16_t>(&packet[10], ~fold(only_in_ip + out.sum));
  } else {
    out.put_number(6U << 28 | uint32_t{header.traffic_class} << 20 | header.flow_label);
    out.put_number((packet.size() - kIpv6Size) << 16 | kTcp << 8 | header.ttl);
    out.sum = 0;
    out.put_address<16>(from.address);
    out.put_address<16>(to.address);
  }
  uint8_t* const checksum = out.at + 16;
  out.put_number(uint32_t{from.port} << 16 | to.port);
  out.put_number(header.seq.value);
  out.put_number(header.ack.value);
  out.put_number(kHeader / 4 << 28 | header.flags << 16 | header.window);
  out.put_number(header.urgent);
  out.put_number(kTimestampsFirst);
  out.put_number(header.timestamps->value);
  out.put_number(header.timestamps->echo);
  const size_t tcp_size = kHeader + packet.size() - (out.at - packet.data());
  raw::store<uint16_t>(checksum, ~fold(out.sum + sum_of_extent(kTcp, tcp_size) + payload_sum));
}

}  // namespace refract::tcp
