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

struct RouteAnswer {
  nlmsghdr header;
  rtmsg route;
  ByteArray<512> attributes;

  // An error means that there is no route at all.
  [[nodiscard]] bool has_route() const { return header.nlmsg_type == RTM_NEWROUTE; }
};

// The kernel has answered by the time that send() returns.
std::optional<RouteAnswer> ask_for_route(int routing, const IpAddress& address) {
  const ByteView raw = address.raw();
  RouteMessage message{
      .header = {.nlmsg_len = static_cast<uint32_t>(offsetof(RouteMessage, address) + raw.size()),
                 .nlmsg_type = RTM_GETROUTE,
                 .nlmsg_flags = NLM_F_REQUEST},
      .route = {.rtm_family = static_cast<uint8_t>(address.is_v4() ? AF_INET : AF_INET6),
                .rtm_dst_len = static_cast<uint8_t>(8 * raw.size())},
      .attribute = {.rta_len = static_cast<uint16_t>(RTA_LENGTH(raw.size())), .rta_type = RTA_DST}};
  std::ranges::copy(raw, message.address.begin());
  RouteAnswer answer{};
  if (send(routing, &message, message.header.nlmsg_len, 0) < 0 ||
      recv(routing, &answer, sizeof answer, 0) < 0) {
    return std::nullopt;
  }
  return answer;
}

std::optional<IpAddress> address_in(std::optional<RouteAnswer> answer, uint16_t attribute) {
  if (!answer || !answer->has_route()) {
    return std::nullopt;
  }
  int left = sizeof answer->attributes;
  for (rtattr* each = RTM_RTA(&answer->route); RTA_OK(each, left); each = RTA_NEXT(each, left)) {
    if (each->rta_type == attribute) {
      return IpAddress::from_bytes({static_cast<uint8_t*>(RTA_DATA(each)), RTA_PAYLOAD(each)});
    }
  }
  return std::nullopt;
}

}  // namespace

HostAddresses::HostAddresses()
    : routing_(checked(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE),
                       "open a routing socket")) {}

bool HostAddresses::contains(const IpAddress& address) const {
  const auto answer = ask_for_route(routing_.get(), address);
  return !answer || (answer->has_route() && answer->route.rtm_type != RTN_UNICAST);
}

std::optional<IpAddress> HostAddresses::source_for(const IpAddress& address) const {
  return address_in(ask_for_route(routing_.get(), address), RTA_PREFSRC);
}

std::optional<IpAddress> HostAddresses::router_for(const IpAddress& address) const {
  return address_in(ask_for_route(routing_.get(), address), RTA_GATEWAY);
}

}  // namespace refract::io
