#include "io/relay/next_hop.hpp"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include "io/station/netlink.hpp"
#include "wire/backplane/messages.hpp"
#include "wire/raw.hpp"

namespace refract::io {
namespace {

template <typename Header>
std::map<uint16_t, Bytes> ask_about(uint16_t type, const Header& header, ByteView address) {
  static_assert(int{RTA_DST} == int{NDA_DST});
  Bytes request = to_bytes(backplane::bytes_of(header));
  append(request, backplane::bytes_of(rtattr{RTA_LENGTH(4), RTA_DST}));
  append(request, address);
  return ask_rtnetlink(type, request, sizeof header);
}

}  // namespace

std::optional<NextHop> NextHop::to(const IpAddress& address, const std::optional<NextHop>& last) {
  auto route =
      ask_about(RTM_GETROUTE, rtmsg{.rtm_family = AF_INET, .rtm_dst_len = 32}, address.raw());
  if (!route.contains(RTA_OIF)) {
    return std::nullopt;
  }
  NextHop hop{.interface = raw::load<int>(route[RTA_OIF].data())};
  auto neighbour =
      ask_about(RTM_GETNEIGH, ndmsg{.ndm_family = AF_INET, .ndm_ifindex = hop.interface},
                route.contains(RTA_GATEWAY) ? route[RTA_GATEWAY] : address.raw());
  const Bytes& ethernet = neighbour[NDA_LLADDR];
  if (ethernet.empty() && last && last->interface == hop.interface) {
    return NextHop{hop.interface, last->ethernet, true};
  }
  // Loopback's is all zeros.
  if (ethernet.size() != hop.ethernet.size() || std::ranges::equal(ethernet, hop.ethernet)) {
    return std::nullopt;
  }
  std::ranges::copy(ethernet, hop.ethernet.begin());
  return hop;
}

}  // namespace refract::io
