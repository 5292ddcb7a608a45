// Plays every shard of a fleet against its warden: each reports, and asks in place of the first
// tap. Usage: bench-warden-load FLEET WATCHES_PER_SECOND SECONDS

#include <sys/epoll.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "io/station/boot_clock.hpp"
#include "io/station/descriptor.hpp"
#include "io/station/fleet_files.hpp"
#include "io/station/socket_address.hpp"
#include "wire/backplane/unpack.hpp"
#include "wire/backplane/warden.hpp"

using namespace refract;
using namespace refract::backplane;

namespace {

struct Shard : Sink {
  MutableBytes datagram(const Endpoint& /*to*/, size_t size) override { return sent = Bytes(size); }

  template <typename Body>
  void send(const Body& body, Instant now) {
    warden.send(self, *this, body, now);
    const auto to = io::SocketAddress::of(warden.endpoint);
    sendto(socket.get(), sent.data(), sent.size(), 0, &to.any, to.size());
  }

  Identity self;
  Correspondent warden;
  io::Descriptor socket{::socket(AF_INET, SOCK_DGRAM, 0)};
  Instant briefed;
  Bytes sent;
};

std::deque<Shard> open_shards(const io::FleetFiles& files, int poller) {
  const config::Fleet fleet = files.fleet();
  const config::Warden& warden = fleet.wardens.at(0);
  const config::NodeKeys keys = files.keys_of(fleet, warden);
  std::deque<Shard> shards;
  for (const config::Relay& relay : fleet.relays) {
    for (uint16_t index = 0; index < static_cast<uint16_t>(relay.shards); ++index) {
      Shard& shard = shards.emplace_back();
      shard.self = {static_cast<uint64_t>(io::boot_now().time_since_epoch().count()),
                    {relay.id, index}};
      shard.warden = {
          {warden.id}, {warden.address, warden.port}, keys.pair_key(warden.id, relay.id)};
      const auto own =
          io::SocketAddress::of({relay.address, static_cast<uint16_t>(relay.port + index)});
      io::checked(bind(shard.socket.get(), &own.any, own.size()), "bind a shard's socket");
      epoll_event event{.events = EPOLLIN, .data = {.ptr = &shard}};
      io::checked(epoll_ctl(poller, EPOLL_CTL_ADD, shard.socket.get(), &event), "watch a socket");
    }
  }
  return shards;
}

void run(const io::FleetFiles& files, int64_t rate, Duration span) {
  constexpr Duration kSettling = 1s;
  const io::Descriptor poller(epoll_create1(0));
  std::deque<Shard> shards = open_shards(files, poller.get());
  const uint16_t lost = files.fleet().taps.at(0).id;
  std::vector<Instant> asked;
  std::vector<double> waits;
  const Instant start = io::boot_now();
  int64_t reports = 0;
  for (Instant now = start; now < start + 2 * kSettling + span; now = io::boot_now()) {
    for (; start + reports * kReportInterval / std::ssize(shards) < now; ++reports) {
      Shard& shard = shards[reports % shards.size()];
      shard.send(Report{shard.self.boot, shard.warden.channel.floor(), shard.briefed, {}, {{lost}}},
                 now);
    }
    while (std::ssize(asked) * 1ms * 1000 < rate * std::min(now - start - kSettling, span)) {
      shards[asked.size() % shards.size()].send(StandIn{static_cast<uint32_t>(asked.size()), lost},
                                                now);
      asked.push_back(now);
    }
    std::array<epoll_event, 256> events{};
    const int count = epoll_wait(poller.get(), events.data(), events.size(), 0);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      Shard& shard = *static_cast<Shard*>(event.data.ptr);
      ByteArray<kMaxDatagram> room{};
      const size_t size = recv(shard.socket.get(), room.data(), room.size(), 0);
      const Message message = only_message(ByteView(room).first(size)).value();
      if (!is_authentic(shard.self, shard.warden.key, message.header, message.body.data())) {
        throw Error("an answer is not authentic");
      }
      if (message.header.kind == Kind::kBriefing) {
        shard.warden.accept_answer(shard.self, message.header, message.as<Briefing>().value());
        shard.briefed = message.header.time;
      } else {
        waits.push_back((io::boot_now() - asked.at(message.as<StandIn>().value().serial)) / 1.0ms);
      }
    }
  }
  std::ranges::sort(waits);
  fmt::print("{}\n", nlohmann::json{{"asked", asked.size()},
                                    {"answered", waits.size()},
                                    {"median", waits.at(waits.size() / 2)},
                                    {"p99", waits.at(waits.size() * 99 / 100)}}
                         .dump());
}

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<std::string> words(argv + 1, argv + argc);
  run(io::FleetFiles(words.at(0)), std::stol(words.at(1)), 1s * std::stol(words.at(2)));
} catch (const std::exception& error) {
  fmt::print(stderr, "bench-warden-load: {}\n", error.what());
  return 1;
}
