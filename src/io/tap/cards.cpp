#include "io/tap/cards.hpp"

#include "io/system/files.hpp"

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
    "atlantic", "bnxt_en", "bonding",   "ena",  "hv_netvsc", "i40e", "ice",  "igb",       "igc",
    "ixgbe",    "mana",    "mlx5_core", "qede", "sfc",       "tun",  "veth", "virtio_net"};
// They run XDP, but have no ndo_xdp_xmit.
constexpr std::array kDriversWithoutRedirect{"ixgbevf", "mlx4_en", "nfp"};
// Their ndo_xdp_xmit sends by the queue with the processor's number, and fails if there is none.
constexpr std::array kDriversWithQueuePerProcessor{"i40e", "mlx5_core"};
// Of i40e and ice.
constexpr std::string_view kLinkDownOnClose = "link-down-on-close";

// Intel's drivers take less with XDP than they report.
size_t largest_xdp_mtu(const Card& card) {
  constexpr std::array kWithBuffersOf3K{"i40e", "ice", "igb", "ixgbe"};
  const size_t limit = card.driver == "igc"                                    ? 1500
                       : std::ranges::count(kWithBuffersOf3K, card.driver) > 0 ? 3046
                                                                               : SIZE_MAX;
  return std::min(card.largest_mtu, limit);
}

void check_driver(const Card& card, HostCheck& host) {
  if (std::ranges::count(kDriversWithoutXdp, card.driver) > 0) {
    host.lacks(
        fmt::format("{} ({}) has no native XDP: name a card's own port", card.name, card.driver));
  } else if (std::ranges::count(kDriversWithoutRedirect, card.driver) > 0) {
    host.lacks(
        fmt::format("{} ({}) cannot send frames that XDP redirects to it", card.name, card.driver));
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

void check_limits(const Card& card, size_t processors, HostCheck& host) {
  if (std::ranges::count(kDriversWithQueuePerProcessor, card.driver) > 0 &&
      card.queues < processors) {
    host.lacks(fmt::format(
        "{0} has {1} queues, and {2} drops the frames of any processor beyond them: run `ethtool "
        "-L {0} combined {3}`, or take processors {1} to {4} offline",
        card.name, card.queues, card.driver, processors, processors - 1));
  }
  if (card.mtu > largest_xdp_mtu(card)) {
    host.lacks(fmt::format("{} has MTU {}, and {} runs XDP with {} at most", card.name, card.mtu,
                           card.driver, largest_xdp_mtu(card)));
  }
}

bool is_link(size_t interface) {
  return static_cast<tap::Interface>(interface) != tap::Interface::kBackplane;
}

std::span<const char* const> harmful_on(size_t interface) {
  return std::span(kHarmfulOffloads).first(is_link(interface) ? kHarmfulOffloads.size() : 2);
}

// The kernel checks a datagram of Emits against a link port's MTU before that is split. Only the
// backplane's own driver is known to run XDP with frames of its length.
size_t useful_mtu(const Card& client, const Card& decoy, const Card& backplane) {
  const bool are_alike = client.driver == backplane.driver && decoy.driver == backplane.driver;
  const size_t of_use = (are_alike ? backplane::kMaxJoined : backplane::kMaxDatagram) + 28;
  return std::min({of_use, backplane.mtu, largest_xdp_mtu(client), largest_xdp_mtu(decoy)});
}

void check_mtus(const Card& client, const Card& decoy, const Card& backplane, HostCheck& host) {
  // A difference that the tap will level is none, and may be of its own making.
  const size_t raised = std::max(kLeastLinkMtu, useful_mtu(client, decoy, backplane));
  if (std::max(client.mtu, raised) != std::max(decoy.mtu, raised)) {
    host.lacks(fmt::format("{} has MTU {} and {} has {}: they must be equal", client.name,
                           client.mtu, decoy.name, decoy.mtu));
  }
  for (const Card* port : {&client, &decoy}) {
    if (largest_xdp_mtu(*port) < kLeastLinkMtu) {
      host.lacks(fmt::format("{} allows an MTU of {}, and full packets under MPLS labels need {}",
                             port->name, largest_xdp_mtu(*port), kLeastLinkMtu));
    }
  }
  if (const size_t least = std::max(backplane::kLeastMtu, client.mtu); backplane.mtu < least) {
    host.lacks(fmt::format("{} has MTU {}, and the backplane needs at least {}", backplane.name,
                           backplane.mtu, least));
  }
}

}  // namespace

// The list is like "0-7,12-15".
size_t count_processors() {
  const std::string online = read_file("/sys/devices/system/cpu/online");
  return std::stoul(online.substr(online.find_last_of(",-") + 1)) + 1;
}

void check_card(const Card& card, size_t interface, size_t processors, HostCheck& host) {
  for (const char* name : harmful_on(interface)) {
    if (const Card::Offload offload = card.offload(name); offload.on && offload.fixed) {
      host.lacks(fmt::format("{} cannot turn {} off, so XDP would not see frames as they came",
                             card.name, name));
    }
  }
  check_driver(card, host);
  check_limits(card, processors, host);
  if (is_link(interface) && card.has_address) {
    host.caution(
        fmt::format("{} has an address, and this host will hear nothing at it: a tap forwards "
                    "all that comes to a link port",
                    card.name));
  }
}

void check_cards(const std::array<Card, tap::kInterfaceCount>& cards, size_t processors,
                 HostCheck& host) {
  check_mtus(cards[0], cards[1], cards[2], host);
  for (size_t i = 0; i < cards.size(); ++i) {
    check_card(cards[i], i, processors, host);
  }
}

bool keeps_link_when_down(const Card& card) {
  const auto flag = card.private_flags.find(kLinkDownOnClose);
  return flag != card.private_flags.end() && !flag->second;
}

size_t link_mtu(const std::array<Card, tap::kInterfaceCount>& cards) {
  return std::max(cards[0].mtu, useful_mtu(cards[0], cards[1], cards[2]));
}

void set_up_card(const Device& device, const Card& card, size_t interface, size_t least_mtu) {
  for (const char* name : harmful_on(interface)) {
    if (card.offload(name).on) {
      turn_off(card.name, name);
    }
  }
  if (card.mtu < least_mtu) {
    device.set_mtu(least_mtu);
  }
  if (is_link(interface)) {
    if (keeps_link_when_down(card)) {
      set_private_flag(card.name, kLinkDownOnClose);
    }
    if (!device.takes_every_frame()) {
      device.take_every_frame();
    }
  }
}

void set_up_cards(const Devices& devices) {
  const std::array cards{Card::of(devices[0].name()), Card::of(devices[1].name()),
                         Card::of(devices[2].name())};
  for (size_t i = 0; i < devices.size(); ++i) {
    set_up_card(devices[i], cards[i], i, is_link(i) ? link_mtu(cards) : 0);
  }
}

}  // namespace refract::io
