#include "relay/tunnels/datagram_pump.hpp"

#include "relay/tunnels/session.hpp"

namespace refract::relay {
namespace {

using enum DatagramRate::Way;

// So that no claim or packet waits long behind them.
constexpr size_t kReadsPerTurn = 16;

}  // namespace

DatagramPump::DatagramPump(Context& context, Session& session, tunnel::StreamId id,
                           SpareSockets::Claim& claim, Uplink::Dependant& way_out)
    : Timed(context.timers),
      session_(session),
      id_(id),
      uplink_(context.uplink),
      way_out_(way_out),
      association_(context.egress, context.policy, claim, *this) {}

void DatagramPump::send(const tunnel::Datagram& datagram, Instant now) {
  if (session_.next_datagram(kUp) <= now) {
    session_.charge_datagram(kUp, datagram.payload.size(), now);
    association_.send(datagram.peer, datagram.payload, now);
    way_out_.set_family(association_.way());
  }
  // This association waits for the resolver, but its program's next need not.
  if (association_.take_failed_lookup() && uplink_.should_move(session_.started(), now)) {
    session_.send_away();
  }
}

// Beyond the rate limit nothing is read, so it is the kernel that drops a flood.
void DatagramPump::handle_socket(Instant now) {
  ByteArray<tunnel::kLongestDatagram> room;
  for (size_t reads = 0; reads < kReadsPerTurn && session_.next_datagram(kDown) <= now; ++reads) {
    const auto answer = association_.receive(room, now);
    if (!answer) {
      return;
    }
    const bool passes = answer->peer != nullptr && answer->size <= room.size();
    session_.charge_datagram(kDown, passes ? answer->size : 0, now);
    if (passes) {
      way_out_.note_life(answer->way, now);
      session_.tunnel()->send_datagram(id_, *answer->peer, ByteView(room).first(answer->size), now);
      session_.poke(now);
    }
  }
  wake_at(std::max(session_.next_datagram(kDown), now + 1us));
}

}  // namespace refract::relay
