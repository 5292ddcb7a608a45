#include "replay/listener.hpp"

#include <poll.h>

#include "io/station/boot_clock.hpp"
#include "io/station/socket_address.hpp"
#include "io/system/clock.hpp"

namespace refract::replay {

using namespace backplane;

Listener::Listener(const config::Fleet& fleet, const config::NodeKeys& keys)
    : socket_(io::checked(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0), "open a socket")),
      port_(
          {io::system_random().u64() | 1, PeerId{fleet.relays.at(0).id}},
          [keys, self = fleet.relays.at(0).id](uint16_t tap) { return keys.pair_key(self, tap); },
          sink_) {
  const auto address = io::SocketAddress::of({fleet.relays[0].address, fleet.relays[0].port});
  io::checked(bind(socket_.get(), &address.any, address.size()), "bind the relay's address");
  const int buffer = 64 << 20;
  io::checked(setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer, sizeof buffer),
              "size a buffer");
  const config::Tap& tap = fleet.taps.at(0);
  port_.set_taps(relay::RouteGroup::Member::of({&tap, 1}));
  tap_ = port_.find(tap.id);
}

void Listener::step() {
  if (io::boot_now() >= next_ping_) {
    next_ping_ = io::boot_now() + kPingInterval;
    relay::RouteGroup::note_caught_up(*tap_);
    port_.ping_due(0, true, io::boot_now());
  }
  sink_.flush();
  pollfd readable{socket_.get(), POLLIN};
  poll(&readable, 1, 1);
  ByteArray<kMaxDatagram> datagram;
  for (ssize_t size = 0; (size = recv(socket_.get(), datagram.data(), datagram.size(), 0)) > 0;) {
    const auto message = port_.open(ByteView(datagram).first(size), io::boot_now());
    if (message && message->header.kind == Kind::kTagged) {
      tagged_.insert(message->as<Tagged>()->flow);
    } else if (message && message->header.kind == Kind::kOwnReply) {
      ++answered_;
      taken_ += message->as<Reply>()->status == Status::kOk ? 1 : 0;
    }
  }
}

void Listener::run_until(Instant end) {
  while (io::boot_now() < end) {
    step();
  }
}

uint64_t Listener::fill(uint32_t count) {
  run_until(io::boot_now() + kSilence);
  // At another tap's gate, so that the flows are nobody's orphans when this program ends.
  const auto own_of = [](std::string_view client, std::string_view decoy) {
    return Own{.flow = {{*Endpoint::parse(client), *Endpoint::parse(decoy)}}, .gate = UINT16_MAX};
  };
  std::array owns{own_of("198.19.0.0:0", "198.19.255.1:443"),
                  own_of("[2001:db8:2::]:0", "[2001:db8:ff::1]:443")};
  for (uint32_t i = 0; i < count; ++i) {
    Own& own = owns[i % 2];
    own.flow.key.client.address.bytes[15] = i >> 16;
    own.flow.key.client.port = i;
    port_.send(*tap_, own, io::boot_now());
    for (int waits = 0; i >= answered_ + 128 && waits < 1000; ++waits) {
      step();
    }
    if (i >= answered_ + 128) {
      throw Error("the tap stopped answering after {} owner notices", answered_);
    }
  }
  run_until(io::boot_now() + kSilence);
  return taken_;
}

}  // namespace refract::replay
