#include <cstdlib>

#include "tunnel/keys.hpp"
#include "tunnel/tunnel.hpp"

namespace {

using namespace refract;
using namespace refract::tunnel;

// Echoes every stream and datagram, as an owner that follows the rules.
void serve(Tunnel& tunnel, Instant now) {
  while (const auto datagram = tunnel.poll_datagram()) {
    if (!datagram->peer.valid() || datagram->payload.size() > kLongestDatagram) {
      std::abort();
    }
    tunnel.send_datagram(datagram->association, datagram->peer, datagram->payload, now);
  }
  while (const auto event = tunnel.poll_event()) {
    const StreamId id = event->stream;
    for (ByteView part = tunnel.peek(id); !part.empty(); part = tunnel.peek(id)) {
      const Bytes bytes = to_bytes(part);
      tunnel.consume(id, bytes.size());
      tunnel.write(id, ByteView(bytes).first(std::min(bytes.size(), tunnel.writable(id))));
    }
    if (const auto ending = tunnel.ending(id)) {
      tunnel.close(id, *ending);
    }
  }
  while (tunnel.poll_message()) {
  }
}

}  // namespace

// The input is a role, and then the contents of records, each behind a length.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  Reader in({data, size});
  Greeting::parse({data, size});
  Tunnel tunnel(in.u8() % 2 == 0 ? Role::kRelay : Role::kClient, {}, {.streams = 4});
  if (tunnel.role() == Role::kClient) {
    tunnel.open({"a", 1});
    tunnel.open(Destination::association());
  }
  const std::array flows{tunnel.add_flow(0), tunnel.add_flow(1)};
  for (uint64_t record = 1; !in.empty() && !tunnel.broken(); ++record) {
    const Instant now(record * 1s);
    const ByteView frames = in.prefixed(1);
    tunnel.unpack(*flows[record % 2], record, frames, now);
    serve(tunnel, now);
    Bytes room(frames.size());
    tunnel.pack(*flows[record % 2], record, room, now);
  }
  return 0;
}
