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
  rtmsg question{.rtm_family = AF_INET, .rtm_dst_len = 32};
  auto route = ask_about(RTM_GETROUTE, question, address.raw());
  question.rtm_flags = RTM_F_FIB_MATCH;
  auto match = ask_about(RTM_GETROUTE, question, address.raw());
  if (!route.contains(RTA_OIF) || match.empty()) {
    return last;
  }
  NextHop hop{.interface = raw::load<int>(route[RTA_OIF].data()),
              .prefix_length = raw::load<rtmsg>(match[0].data()).rtm_dst_len};
  if (last && hop.prefix_length < last->prefix_length) {
    if (hop.interface != last->interface) {
      return last;
    }
    hop.prefix_length = last->prefix_length;
  }
  const ifinfomsg port{.ifi_index = hop.interface};
  auto link = ask_rtnetlink(RTM_GETLINK, backplane::bytes_of(port), sizeof port);
  if (!link.contains(IFLA_MTU)) {
    return last;
  }
  hop.mtu = raw::load<uint32_t>(link[IFLA_MTU].data());
  if (link[IFLA_ADDRESS].size() == hop.own_ethernet.size()) {
    std::ranges::copy(link[IFLA_ADDRESS], hop.own_ethernet.begin());
  }
  auto neighbour =
      ask_about(RTM_GETNEIGH, ndmsg{.ndm_family = AF_INET, .ndm_ifindex = hop.interface},
                route.contains(RTA_GATEWAY) ? route[RTA_GATEWAY] : address.raw());
  const Bytes& ethernet = neighbour[NDA_LLADDR];
  const ByteArray<6> loopbacks{};
  if (ethernet.empty() && last && last->interface == hop.interface) {
    hop.ethernet = last->ethernet;
    hop.is_from_memory = true;
  } else if (ethernet.size() == loopbacks.size() && !std::ranges::equal(ethernet, loopbacks)) {
    std::ranges::copy(ethernet, hop.ethernet.emplace().begin());
  }
  return hop;
}

}  // namespace refract::io
