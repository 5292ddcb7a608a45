#include "tap/fragment_path.hpp"

#include "tcp/segment.hpp"

namespace refract::tap {
namespace {

// Takes out the extension headers that come before a fragment header or a payload.
Bytes without_extensions(ByteView packet) {
  if (packet.size() < frame::kIpv6Size || packet[0] >> 4 != 6) {
    return to_bytes(packet);
  }
  Bytes bare = to_bytes(packet.first(frame::kIpv6Size));
  Reader in(packet.subspan(frame::kIpv6Size));
  while (in.ok() && frame::is_extension(bare[6])) {
    bare[6] = in.u8();
    in.bytes(in.u8() * 8 + 6);
  }
  append(bare, in.rest());
  raw::store_be16(&bare[4], bare.size() - frame::kIpv6Size);
  return bare;
}

// A daemon that is paused must hold no lock of the data path's.
Tables without_queues(Tables tables) {
  tables.queues = {};
  return tables;
}

}  // namespace

// Only what is for the backplane goes out: the link has had the fragments.
FragmentPath::FragmentPath(const Tables& tables, backplane::Sink& sink)
    : path_(
          without_queues(tables), [](uint32_t, const HelloCopy&) { return false; },
          [&sink](Interface to, ByteView frame) {
            if (to == Interface::kBackplane) {
              send_datagram_in(frame, sink);
            }
          }) {}

void FragmentPath::handle_copy(const HelloCopy& copy) {
  Bytes packet = without_extensions(copy.view());
  const bool was_whole = packet.size() < copy.size && packet[6] != frame::kFragment;
  if (!was_whole) {
    const auto joined = defragmenter_.add(packet, copy.time);
    if (!joined) {
      return;
    }
    packet = without_extensions(*joined);
  }
  if (packet.size() <= backplane::kMaxPacket) {
    return pass(packet, copy.time);
  }
  // No datagram holds so long a segment, so it goes in pieces.
  const auto whole = tcp::parse_segment(packet);
  for (Reader rest(whole ? whole->payload : ByteView()); whole && !rest.empty();) {
    const size_t room = backplane::kMaxPacket - (packet_size(*whole) - whole->payload.size());
    tcp::Segment piece = *whole;
    piece.seq = whole->seq + (whole->payload.size() - rest.remaining());
    piece.payload = rest.bytes(std::min(room, rest.remaining()));
    piece.flags &= rest.empty() ? UINT8_MAX : ~(tcp::kFin | tcp::kPsh);
    pass(to_packet(piece), copy.time);
  }
}

void FragmentPath::pass(ByteView packet, Instant time) {
  Bytes frame(frame::kEthernetSize);
  raw::store_be16(&frame[12], packet[0] >> 4 == 4 ? frame::kIpv4Type : frame::kIpv6Type);
  append(frame, packet);
  path_.handle_frame(Interface::kClient, frame, time);
}

}  // namespace refract::tap
