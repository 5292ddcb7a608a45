#pragma once

#include <optional>

#include "wire/bytes.hpp"

namespace refract::io {

// The IP packet inside a captured frame, under any VLAN tags, MPLS labels, PPPoE, and the tunnels
// of mirror ports: GRE, ERSPAN, VXLAN and IP in IP. Empty if the frame holds something else, and
// nothing if `link`, a LINKTYPE number, is not known.
std::optional<ByteView> innermost_packet(uint16_t link, ByteView frame);

}  // namespace refract::io
