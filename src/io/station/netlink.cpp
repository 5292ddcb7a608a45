#include "io/station/netlink.hpp"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include "io/station/descriptor.hpp"
#include "wire/raw.hpp"

namespace refract::io {

std::map<uint16_t, Bytes> ask_rtnetlink(uint16_t type, ByteView request, size_t header_size) {
  nlmsghdr header{.nlmsg_len = static_cast<uint32_t>(sizeof header + request.size()),
                  .nlmsg_type = type,
                  .nlmsg_flags = NLM_F_REQUEST};
  Bytes message(sizeof header);
  raw::store(message.data(), header);
  append(message, request);
  const Descriptor route(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  send(route.get(), message.data(), message.size(), 0);
  // The kernel has answered by the time that send() returns.
  message.resize(
      std::max<ssize_t>(recv(route.get(), nullptr, 0, MSG_PEEK | MSG_TRUNC | MSG_DONTWAIT), 0));
  recv(route.get(), message.data(), message.size(), MSG_DONTWAIT);

  std::map<uint16_t, Bytes> attributes;
  if (message.size() < sizeof header ||
      raw::load<nlmsghdr>(message.data()).nlmsg_type == NLMSG_ERROR) {
    return attributes;
  }
  attributes[0] = to_bytes(ByteView(message).subspan(sizeof header, header_size));
  for (size_t at = sizeof header + header_size; at + sizeof(rtattr) <= message.size();) {
    const auto field = raw::load<rtattr>(&message[at]);
    attributes[field.rta_type] =
        to_bytes(ByteView(message).subspan(at + sizeof field, field.rta_len - sizeof field));
    at += RTA_ALIGN(field.rta_len);
  }
  return attributes;
}

}  // namespace refract::io
