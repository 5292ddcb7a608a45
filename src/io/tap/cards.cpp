#include "io/tap/cards.hpp"

namespace refract::io {
namespace {

// The first two join frames, and drivers refuse XDP with them. The others take a VLAN tag off
// before XDP sees the frame, which would leave without it.
constexpr std::array kHarmfulOffloads{"rx-lro", "rx-gro-hw", "rx-vlan-hw-parse",
                                      "rx-vlan-stag-hw-parse"};

// By their names in `ethtool -i`. Linux tells whether a driver has XDP only from 6.3 on.
constexpr std::array kDriversWithoutXdp{
    "802.1Q VLAN Support", "bridge", "dummy", "ipvlan", "macvlan", "openvswitch", "team"};
constexpr std::array kDriversWithXdp{
    "atlantic",  "bnxt_en", "bonding", "ena",   "gve",     "hv_netvsc", "i40e",
    "ice",       "igb",     "igc",     "ixgbe", "ixgbevf", "mana",      "mlx4_en",
    "mlx5_core", "nfp",     "qede",    "sfc",   "tun",     "veth",      "virtio_net"};

void check_driver(const Card& card, HostCheck& host) {
  if (std::ranges::count(kDriversWithoutXdp, card.driver) > 0) {
    host.lacks(
        fmt::format("{} ({}) has no native XDP: name a card's own port", card.name, card.driver));
  } else if (std::ranges::count(kDriversWithXdp, card.driver) == 0) {
    host.caution(fmt::format("{} has the driver {}, which is not known to have native XDP",
                             card.name, card.driver));
  } else if (card.driver == "bnxt_en") {
    host.caution(
        fmt::format("{} goes down briefly whenever the tap's daemon starts, since "
                    "bnxt_en closes a port to swap its program: route traffic off first",
                    card.name));
  }
}

bool is_link(size_t interface) {
  return static_cast<tap::Interface>(interface) != tap::Interface::kBackplane;
}

std::span<const char* const> harmful_on(size_t interface) {
  return std::span(kHarmfulOffloads).first(is_link(interface) ? kHarmfulOffloads.size() : 2);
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
    check_driver(card, host);
    if (is_link(i) && card.has_address) {
      host.caution(
          fmt::format("{} has an address, and this host will hear nothing at it: a tap forwards "
                      "all that comes to a link port",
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
    if (is_link(i)) {
      if (card.mtu < link_mtu(cards)) {
        device.set_mtu(link_mtu(cards));
      }
      device.take_every_frame();
    }
  }
}

}  // namespace refract::io
