#include "device/bench.hpp"
#include "tunnel/peer_table.hpp"

namespace refract::device {
namespace {

// So few that packets meet each other's connections.
Endpoint draw_endpoint(Reader& in, bool is_v4) {
  constexpr std::array<uint32_t, 4> kAddresses{kOwn, kPeer, kFirstForNames, 0xc0000207};
  constexpr std::array<uint16_t, 4> kPorts{1, 2, kDnsPort, 7000};
  const uint8_t choice = in.u8();
  Endpoint endpoint{address_from(kAddresses[choice % 4]), kPorts[choice / 4 % 4]};
  endpoint.address.bytes[0] = is_v4 ? 0 : 0x20;
  return endpoint;
}

void play(Reader in) {
  Bench bench;
  bench.rules.add("a");
  Device& device = bench.device;
  std::set<StreamId> ready;
  std::set<uint16_t> accepted;
  while (!in.empty()) {
    const uint8_t step = in.u8(), number = in.u8() % 8;
    const Endpoint from = draw_endpoint(in, step < 128), to = draw_endpoint(in, step < 128);
    const bool is_open = bench.streams.contains(number);
    switch (step % 8) {
      case 0:
        device.handle_packet(in.prefixed(1), bench.now);
        break;
      case 1:
        device.handle_packet(to_packet(tcp::Segment{{.seq = {number}, .flags = in.u8()}, from, to}),
                             bench.now);
        break;
      case 2: {
        const ByteView bytes = in.prefixed(1);
        const Bytes payload = number == 0 ? query_for(as_text(bytes)) : to_bytes(bytes);
        device.handle_packet(UdpPacket{from, to, payload}.encode(), bench.now);
        break;
      }
      case 3:
        if (is_open && ready.insert(number).second) {
          device.handle_ready(number, bench.now);
        } else if (is_open) {
          device.handle_datagram(number, {to.address.to_string(), to.port}, in.prefixed(1),
                                 bench.now);
        }
        break;
      case 4:
        if (is_open) {
          device.handle_ending(number, static_cast<tunnel::Ending>(in.u8() % 8), bench.now);
        }
        break;
      case 5:
        if (const auto connection = device.accept({address_from(kPeer), number})) {
          invariant(accepted.insert(number).second, "accepted twice");
          if (connection->stream) {
            invariant(ready.contains(*connection->stream), "connected before the relay had");
            bench.close(*connection->stream);
          }
        }
        break;
      case 6:
        if (accepted.erase(number) > 0) {
          device.release(number, bench.now);
        }
        break;
      default:
        bench.wait(number * 20s);
    }
  }
  for (const uint16_t port : accepted) {
    device.release(port, bench.now);
  }
  bench.wait(tunnel::PeerTable::kPeerLife + 30s);
  invariant(bench.streams.empty() && device.next_timer() == kNever, "something is left over");
}

}  // namespace
}  // namespace refract::device

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  refract::device::play(refract::Reader({data, size}));
  return 0;
}
