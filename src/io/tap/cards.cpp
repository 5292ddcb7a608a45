#include "io/tap/cards.hpp"

namespace refract::io {
namespace {

// The first two join frames, and drivers refuse XDP with them. The others take a VLAN tag off
// before XDP sees the frame, which would leave without it.
constexpr std::array kHarmfulOffloads{"rx-lro", "rx-gro-hw", "rx-vlan-hw-parse",
                                      "rx-vlan-stag-hw-parse"};

std::span<const char* const> harmful_on(size_t interface) {
  const bool is_link = static_cast<tap::Interface>(interface) != tap::Interface::kBackplane;
  return std::span(kHarmfulOffloads).first(is_link ? kHarmfulOffloads.size() : 2);
}

void check_mtus(const Card& client, const Card& decoy, const Card& backplane, HostCheck& host) {
  if (std::max(client.mtu, kLeastLinkMtu) != std::max(decoy.mtu, kLeastLinkMtu)) {
    host.lacks(fmt::format("{} has MTU {} and {} has {}: they must be equal", client.name,
                           client.mtu, decoy.name, decoy.mtu));
  }
  for (const Card* port : {&client, &decoy}) {
    if (port->largest_mtu < kLeastLinkMtu) {
      host.lacks(fmt::format("{} allows an MTU of {}, and full packets under MPLS labels need {}",
                             port->name, port->largest_mtu, kLeastLinkMtu));
    }
  }
  if (const size_t least = std::max(backplane::kLeastMtu, client.mtu); backplane.mtu < least) {
    host.lacks(fmt::format("{} has MTU {}, and the backplane needs at least {}", backplane.name,
                           backplane.mtu, least));
  }
}

}  // namespace

void check_cards(const std::array<Card, tap::kInterfaceCount>& cards, HostCheck& host) {
  check_mtus(cards[0], cards[1], cards[2], host);
  for (size_t i = 0; i < cards.size(); ++i) {
    const Card& card = cards[i];
    for (const char* name : harmful_on(i)) {
      if (const Card::Offload offload = card.offload(name); offload.on && offload.fixed) {
        host.lacks(fmt::format("{} cannot turn {} off, so XDP would not see frames as they came",
                               card.name, name));
      }
    }
    if (card.driver == "bnxt_en") {
      host.caution(
          fmt::format("{} goes down briefly whenever the tap's daemon starts, since "
                      "bnxt_en closes a port to swap its program: route traffic off first",
                      card.name));
    }
  }
}

size_t link_mtu(const std::array<Card, tap::kInterfaceCount>& cards) {
  const auto& [client, decoy, backplane] = cards;
  const bool are_alike = client.driver == backplane.driver && decoy.driver == backplane.driver;
  const size_t of_use = (are_alike ? backplane::kMaxJoined : backplane::kMaxDatagram) + 28;
  return std::max(client.mtu,
                  std::min({of_use, backplane.mtu, client.largest_mtu, decoy.largest_mtu}));
}

void set_up_cards(const Devices& devices) {
  const std::array cards{Card::of(devices[0].name()), Card::of(devices[1].name()),
                         Card::of(devices[2].name())};
  for (size_t i = 0; i < devices.size(); ++i) {
    const Device& device = devices[i];
    const Card& card = cards[i];
    for (const char* name : harmful_on(i)) {
      if (card.offload(name).on) {
        turn_off(card.name, name);
      }
    }
    if (static_cast<tap::Interface>(i) != tap::Interface::kBackplane) {
      if (card.mtu < link_mtu(cards)) {
        device.set_mtu(link_mtu(cards));
      }
      device.take_every_frame();
    }
  }
}

}  // namespace refract::io
