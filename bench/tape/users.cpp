#include "tape/users.hpp"

#include "sim/world/station.hpp"

namespace refract::tape {

Users::Users(const crowd::Memory& memory, uint64_t seed) : memory_(memory), seed_(seed) {}

void Users::add(unsigned number, Instant joins, Instant loads) {
  timeline_.at(joins, [this, number] {
    users_[number] =
        std::make_unique<User>(memory_, timeline_, seed_, sim::user_address(number, 0),
                               [this](Packet packet) { to_taps_.push_back(std::move(packet)); });
  });
  timeline_.at(loads, [this, number] {
    loads_.emplace_back(crowd::numbered_page(seed_, number),
                        std::bind_front(&User::dial, users_.at(number).get()),
                        crowd::Load::Names::kLookedUpByProxy,
                        [this](std::string_view error) { failed_ += error.empty() ? 0 : 1; });
  });
}

std::vector<Packet> Users::run_until(Instant end, std::vector<Packet> from_taps) {
  for (Packet& packet : from_taps) {
    const auto segment = tcp::parse_segment(packet.bytes, tcp::Checksums::kIgnore).value();
    users_.at(sim::number_of(segment.destination.address))->receive(std::move(packet));
  }
  timeline_.run_until(end);
  return std::exchange(to_taps_, {});
}

}  // namespace refract::tape
