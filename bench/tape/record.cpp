#include <fmt/format.h>

#include <cstring>
#include <future>

#include "io/system/files.hpp"
#include "tap/soft_tap.hpp"
#include "tape/driver.hpp"
#include "tape/servers.hpp"
#include "tape/users.hpp"
#include "web/dice.hpp"

namespace refract::tape {
namespace {

using sim::Timeline;

// A full shard comes back to its sockets about this often.
constexpr Duration kTick = 50us;
constexpr Duration kBackplaneDelay = 300us;
constexpr Duration kDecoyDelay = 10ms;
constexpr Duration kStationStart = 1s;
// From the start of a user's client to the page.
constexpr Duration kHeadStart = 1s;
constexpr size_t kEthernetSize = 14;
constexpr size_t kShares = 4;

// Datagrams on their way out of a node.
struct Outbox {
  struct Datagram {
    Instant due;
    Endpoint to;
    Bytes bytes;
  };

  MutableBytes room(const Endpoint& to, size_t size) {
    return datagrams.emplace_back(due, to, Bytes(size)).bytes;
  }

  Instant due = backplane::kAtOnce;
  std::vector<Datagram> datagrams;
};

class Tap : private tap::SoftTap::Sink {
 public:
  using Forward = std::function<void(Side toward, Bytes packet)>;

  Tap(const sim::Station& station, size_t number, Timeline& timeline, Forward forward,
      std::function<void(Outbox&)> flush)
      : timeline_(timeline),
        forward_(std::move(forward)),
        flush_(std::move(flush)),
        core_(station.fleet, station.fleet.taps[number].name, station.tap_keys,
              crypto::Random(100 + number), *this, timeline.now(), sim::kWallStart),
        alarm_(timeline, [this] {
          core_.handle_timer(timeline_.now());
          settle();
        }) {
    alarm_.set(timeline.now());
  }

  void handle_packet(Side from, ByteView packet) {
    Writer frame;
    frame.number(6, 0x020000000001).number(6, 0x020000000002);
    frame.u16(packet[0] >> 4 == 4 ? 0x0800 : 0x86dd).bytes(packet);
    core_.handle_frame(from, frame.view(), timeline_.now());
    settle();
  }

  void handle_datagram(ByteView datagram) {
    core_.handle_datagram(datagram, timeline_.now());
    settle();
  }

 private:
  MutableBytes datagram(const Endpoint& to, size_t size) override { return outbox_.room(to, size); }
  void frame(Side toward, ByteView frame) override {
    forward_(toward, to_bytes(frame.subspan(kEthernetSize)));
  }
  void settle() {
    flush_(outbox_);
    alarm_.set(core_.next_timer());
  }

  Timeline& timeline_;
  Forward forward_;
  std::function<void(Outbox&)> flush_;
  Outbox outbox_;
  tap::SoftTap core_;
  sim::Alarm alarm_;
};

// All that lies beyond the users' links, on split routes.
class Recorder : private Driver::Outside {
 public:
  explicit Recorder(const sim::Station& station)
      : station_(station),
        decoys_(station, timeline_,
                [this](const tcp::Segment& segment) {
                  enter(Side::kDecoy, {timeline_.now() + kDecoyDelay, to_packet(segment)});
                }),
        driver_(station, *this) {
    for (size_t i = 0; i < station.fleet.taps.size(); ++i) {
      taps_.emplace_back(station, i, timeline_, std::bind_front(&Recorder::forward, this),
                         std::bind_front(&Recorder::flush, this));
    }
  }

  void enter(Side from, Packet packet) {
    const auto segment = tcp::parse_segment(packet.bytes, tcp::Checksums::kIgnore).value();
    const size_t up =
        sim::number_of(segment.source.address) + sim::number_of(segment.destination.address);
    Tap& tap = taps_[(up + (from == Side::kDecoy ? 1 : 0)) % taps_.size()];
    timeline_.at(packet.arrives,
                 [&tap, from, bytes = std::move(packet.bytes)] { tap.handle_packet(from, bytes); });
  }

  // Returns the packets for each share of the users.
  std::array<std::vector<Packet>, kShares> run_until(Instant end) {
    while (timeline_.now() < end) {
      timeline_.run_until(timeline_.now() + kTick);
      const Turn turn{timeline_.now(), inputs_.size()};
      if (turn.size > 0 || driver_.next_timer() <= turn.time) {
        append(tape_, backplane::bytes_of(turn));
        append(tape_, inputs_);
        driver_.turn(turn.time, std::exchange(inputs_, {}));
        flush(outbox_);
      }
    }
    return std::exchange(to_users_, {});
  }

  Bytes finish(Instant timed_from) {
    const Label label{driver_.totals(), timed_from};
    std::memcpy(tape_.data(), &label, sizeof label);
    return std::move(tape_);
  }

 private:
  void forward(Side toward, Bytes packet) {
    if (toward == Side::kDecoy) {
      return timeline_.after(kDecoyDelay, [this, packet = std::move(packet)] {
        decoys_.handle(tcp::parse_segment(packet, tcp::Checksums::kIgnore).value());
      });
    }
    const auto segment = tcp::parse_segment(packet, tcp::Checksums::kIgnore).value();
    to_users_[sim::number_of(segment.destination.address) % kShares].push_back(
        {timeline_.now(), std::move(packet)});
  }

  void flush(Outbox& outbox) {
    for (Outbox::Datagram& each : std::exchange(outbox.datagrams, {})) {
      timeline_.at(std::max(each.due, timeline_.now()) + kBackplaneDelay,
                   [this, to = each.to, bytes = std::move(each.bytes)] { deliver(to, bytes); });
    }
  }

  void deliver(const Endpoint& to, ByteView datagram) {
    const auto& listed = station_.fleet.taps;
    const auto tap = std::ranges::find(listed, to.address, &config::Tap::address);
    if (tap != listed.end()) {
      return taps_[tap - listed.begin()].handle_datagram(datagram);
    }
    tell({.kind = Input::Kind::kDatagram, .size = static_cast<uint32_t>(datagram.size())});
    append(inputs_, datagram);
  }

  void tell(const Input& input) { append(inputs_, backplane::bytes_of(input)); }

  MutableBytes datagram(const Endpoint& to, size_t size) override { return outbox_.room(to, size); }
  void hold_until(Instant due) override { outbox_.due = due; }
  void resolve(uint32_t number) override { origin_.resolve(number); }
  void connect(uint32_t number) override { origin_.connect(number); }
  void read(uint32_t number, MutableBytes room) override { origin_.read(number, room); }
  void write(uint32_t number, ByteView data) override { origin_.write(number, data); }
  void finish(uint32_t number) override { origin_.finish(number); }

  const sim::Station& station_;
  Timeline timeline_;
  std::deque<Tap> taps_;
  Decoys decoys_;
  Origin origin_{timeline_, std::bind_front(&Recorder::tell, this)};
  Outbox outbox_;
  Bytes inputs_;
  Bytes tape_ = Bytes(sizeof(Label));
  std::array<std::vector<Packet>, kShares> to_users_;
  Driver driver_;
};

}  // namespace

void list_decoys(sim::Station& station, const std::vector<std::string>& profiles) {
  for (const std::string& path : profiles) {
    const Bytes stored = to_bytes(as_bytes(io::read_file(path)));
    const cover::Profile profile = cover::Profile::parse(stored);
    const unsigned number = station.sites.size();
    const std::vector addresses{sim::decoy_address(number, true),
                                sim::decoy_address(number, false)};
    station.sites.push_back(
        {sim::Credentials::make(profile.host, sim::kWallStart), profile.protocol, 2, stored});
    station.fleet.decoys.push_back({profile.host, addresses});
    station.bundle.decoys.push_back(
        {.name = profile.host, .addresses = addresses, .profile = starter_profile(profile)});
    station.bundle.roots = station.sites.back().credentials.root;
  }
}

sim::Station make_station(const Recipe& recipe) {
  sim::Station station({.seed = recipe.seed, .taps = recipe.taps, .relays = 1, .decoys = 0});
  station.fleet.relays[0].max_tunnels = config::Relay().max_tunnels;
  for (config::Tap& tap : station.fleet.taps) {
    tap.max_flows = 100'000;
  }
  list_decoys(station, recipe.profiles);
  return station;
}

Bytes record(const Recipe& recipe, const sim::Station& station) {
  const crowd::Memory memory = memory_of(station);
  std::deque<Users> shares;
  while (shares.size() < kShares) {
    shares.emplace_back(memory, recipe.seed);
  }
  const Instant first = Timeline::kStart + kStationStart + kHeadStart;
  const Instant timed_from = first + web::from_seconds(recipe.filling_seconds);
  const Instant end = timed_from + web::from_seconds(recipe.timed_seconds);
  web::Dice dice(recipe.seed);
  unsigned user = 0;
  for (Instant at = first; at < end; at += dice.exponential(1 / recipe.pages_per_second), ++user) {
    shares[user % kShares].add(user, at - kHeadStart, at);
  }

  Recorder recorder(station);
  std::array<std::vector<Packet>, kShares> to_users;
  for (Instant until = Timeline::kStart; until < end;) {
    until += User::kLeastDelay;
    std::array<std::future<std::vector<Packet>>, kShares> running;
    for (size_t i = 0; i < kShares; ++i) {
      running[i] = std::async(std::launch::async, &Users::run_until, &shares[i], until,
                              std::move(to_users[i]));
    }
    to_users = recorder.run_until(until);
    for (auto& share : running) {
      for (Packet& packet : share.get()) {
        recorder.enter(Side::kClient, std::move(packet));
      }
    }
  }
  if (std::ranges::any_of(shares, &Users::failed)) {
    throw Error("a page failed while the tape was recorded");
  }
  return recorder.finish(timed_from);
}

}  // namespace refract::tape
