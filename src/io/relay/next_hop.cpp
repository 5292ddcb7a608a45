#include "io/relay/next_hop.hpp"

#include <linux/rtnetlink.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "io/station/netlink.hpp"
#include "wire/backplane/messages.hpp"
#include "wire/raw.hpp"

namespace refract::io {
namespace {

template <typename Header>
std::map<uint16_t, Bytes> ask_about(uint16_t type, const Header& header, ByteView address,
                                    ByteView source = {}) {
  static_assert(int{RTA_DST} == int{NDA_DST});
  Bytes request = to_bytes(backplane::bytes_of(header));
  append(request,
         backplane::bytes_of(rtattr{static_cast<uint16_t>(RTA_LENGTH(address.size())), RTA_DST}));
  append(request, address);
  if (!source.empty()) {
    append(request, backplane::bytes_of(rtattr{RTA_LENGTH(4), RTA_SRC}));
    append(request, source);
  }
  return ask_rtnetlink(type, request, sizeof header);
}

}  // namespace

std::optional<NextHop> NextHop::to(const IpAddress& address, const IpAddress& source,
                                   const std::optional<NextHop>& last) {
  rtmsg question{.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32};
  auto route = ask_about(RTM_GETROUTE, question, address.raw(), source.raw());
  question.rtm_flags = RTM_F_FIB_MATCH | RTM_F_LOOKUP_TABLE;
  auto match = ask_about(RTM_GETROUTE, question, address.raw(), source.raw());
  if (!route.contains(RTA_OIF) || !match.contains(RTA_TABLE)) {
    return last;
  }
  const auto table = raw::load<uint32_t>(match[RTA_TABLE].data());
  NextHop hop{.interface = raw::load<int>(route[RTA_OIF].data()),
              .prefix_length = raw::load<rtmsg>(match[0].data()).rtm_dst_len,
              .table = table == RT_TABLE_MAIN ? 0 : table};
  if (last && hop.interface == last->interface) {
    hop.prefix_length = std::max(hop.prefix_length, last->prefix_length);
    hop.table = hop.table != 0 ? hop.table : last->table;
  } else if (last && (hop.prefix_length < last->prefix_length ||
                      (last->table != 0 && hop.table != last->table))) {
    return last;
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
  // An IPv4 route may name its router by an IPv6 address (RFC 8950).
  const ByteView router = route.contains(RTA_VIA) ? ByteView(route[RTA_VIA]).subspan(sizeof(rtvia))
                          : route.contains(RTA_GATEWAY) ? ByteView(route[RTA_GATEWAY])
                                                        : address.raw();
  const uint8_t family = router.size() == sizeof(in_addr) ? AF_INET : AF_INET6;
  auto neighbour =
      ask_about(RTM_GETNEIGH, ndmsg{.ndm_family = family, .ndm_ifindex = hop.interface}, router);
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
