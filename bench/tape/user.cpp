#include "tape/user.hpp"

#include "tape/driver.hpp"
#include "web/dice.hpp"

namespace refract::tape {

crowd::Memory memory_of(const sim::Station& station) {
  crowd::Memory memory{station.bundle};
  for (const sim::Station::Site& site : station.sites) {
    memory.add_profile(site.profile);
  }
  return memory;
}

User::User(const crowd::Memory& memory, sim::Timeline& timeline, uint64_t seed,
           const IpAddress& address, std::function<void(Packet)> to_taps)
    : PacketUser(memory, timeline, crypto::Random(seed << 32 | sim::number_of(address)), address,
                 0),
      to_taps_(std::move(to_taps)),
      up_(2 * sim::number_of(address)),
      down_(2 * sim::number_of(address) + 1) {
  // The link to the censor, and the censor's to a tap.
  web::Dice dice(seed << 32 | sim::number_of(address));
  linksim::LinkSpec link{.delay = kLeastDelay + dice.seconds(0, 0.03),
                         .jitter = 1500us,
                         .loss = dice.chance(0.5) ? dice.uniform(0.001, 0.01) : 0,
                         .bits_per_second = dice.uniform(5e6, 20e6),
                         .buffer = 100ms};
  up_.set(link);
  link.bits_per_second = dice.uniform(20e6, 100e6);
  down_.set(link);
}

void User::receive(Packet packet) {
  if (const auto arrives = down_.carry(packet.arrives, packet.bytes.size())) {
    timeline().at(*arrives, [this, bytes = std::move(packet.bytes)] {
      handle(tcp::parse_segment(bytes, tcp::Checksums::kIgnore).value());
    });
  }
}

void User::transmit(const tcp::Segment& segment) {
  Bytes bytes = to_packet(segment);
  if (const auto arrives = up_.carry(now(), bytes.size())) {
    to_taps_({*arrives, std::move(bytes)});
  }
}

WallTime User::wall_time() { return tape::wall_time(now()); }

}  // namespace refract::tape
