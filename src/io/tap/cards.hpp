#pragma once

// What a tap asks of its three network cards.

#include "io/station/card.hpp"
#include "io/station/host_check.hpp"
#include "io/tap/device.hpp"

namespace refract::io {

// Linux counts MPLS labels, and every VLAN tag but one, against a port's MTU, and XDP drops what
// exceeds it. Routers do not count them, so a link port needs room above the link's 1,500.
inline constexpr size_t kLeastLinkMtu = 1600;

// What the link ports' MTU is raised to. The kernel checks a datagram of Emits against it before
// that is split. Only the backplane's own driver is known to run XDP with frames of its length.
size_t link_mtu(const std::array<Card, tap::kInterfaceCount>& cards);

// Names what set_up_cards() cannot put right. The cards are in the order of tap::Interface.
// `processors` is one more than the highest number of any that is online.
void check_cards(const std::array<Card, tap::kInterfaceCount>& cards, size_t processors,
                 HostCheck& host);

// Whether the far end would still see a link after this port has been taken down.
bool keeps_link_when_down(const Card& card);

// Makes the cards hand XDP every frame as it was on the wire.
void set_up_cards(const Devices& devices);

}  // namespace refract::io
