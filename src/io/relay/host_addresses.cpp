#include "io/relay/host_addresses.hpp"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

namespace refract::io {
namespace {

struct RouteMessage {
  nlmsghdr header;
  rtmsg route;
  rtattr attribute;
  ByteArray<16> address;
};

}  // namespace

HostAddresses::HostAddresses()
    : routing_(checked(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE),
                       "open a routing socket")) {}

// The kernel has answered by the time that send() returns.
bool HostAddresses::contains(const IpAddress& address) const {
  const ByteView raw = address.raw();
  RouteMessage message{
      .header = {.nlmsg_len = static_cast<uint32_t>(offsetof(RouteMessage, address) + raw.size()),
                 .nlmsg_type = RTM_GETROUTE,
                 .nlmsg_flags = NLM_F_REQUEST},
      .route = {.rtm_family = static_cast<uint8_t>(address.is_v4() ? AF_INET : AF_INET6),
                .rtm_dst_len = static_cast<uint8_t>(8 * raw.size())},
      .attribute = {.rta_len = static_cast<uint16_t>(RTA_LENGTH(raw.size())), .rta_type = RTA_DST}};
  std::ranges::copy(raw, message.address.begin());
  if (send(routing_.get(), &message, message.header.nlmsg_len, 0) < 0 ||
      recv(routing_.get(), &message, sizeof message, 0) < 0) {
    return true;
  }
  // An error means that there is no route at all.
  return message.header.nlmsg_type == RTM_NEWROUTE && message.route.rtm_type != RTN_UNICAST;
}

}  // namespace refract::io
