#pragma once

// What a tap asks of its three network cards.

#include "io/station/card.hpp"
#include "io/station/host_check.hpp"
#include "io/tap/device.hpp"

namespace refract::io {

// Linux counts MPLS labels, and every VLAN tag but one, against a port's MTU, and XDP drops what
// exceeds it. Routers do not count them, so a link port needs room above the link's 1,500.
inline constexpr size_t kLeastLinkMtu = 1600;

// What the link ports' MTU is raised to.
size_t link_mtu(const std::array<Card, tap::kInterfaceCount>& cards);

// One more than the highest number of any that is online.
size_t count_processors();

// Each names what setting a card up cannot put right. `interface` is the number of a
// tap::Interface, and the cards are in that order.
void check_card(const Card& card, size_t interface, size_t processors, HostCheck& host);
void check_cards(const std::array<Card, tap::kInterfaceCount>& cards, size_t processors,
                 HostCheck& host);

// Whether the far end would still see a link after this port has been taken down.
bool keeps_link_when_down(const Card& card);

// They make a card hand XDP every frame as it was on the wire, and touch none that does.
void set_up_card(const Device& device, const Card& card, size_t interface, size_t least_mtu);
void set_up_cards(const Devices& devices);

}  // namespace refract::io
