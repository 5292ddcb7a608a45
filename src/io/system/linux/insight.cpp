#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <asio/ip/tcp.hpp>
#include <cstring>
#include <optional>

#include "io/system/os.hpp"

namespace refract::io::os {
namespace {

// The same in every network namespace. A lookup by it finds unbound sockets too.
constexpr uint32_t kLoopbackIndex = 1;

// Each thread has its own, so that none takes another's answer or waits for a lock.
int kernel() {
  struct Owned {
    ~Owned() {
      if (fd >= 0) {
        close(fd);
      }
    }
    int fd = -1;
  };
  thread_local Owned own;
  own.fd = own.fd >= 0 ? own.fd : socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  return own.fd;
}

template <typename Body>
struct NetlinkMessage {
  nlmsghdr header;
  Body body;
};

asio::ip::tcp::endpoint endpoint_of(int fd, decltype(getsockname) ask) {
  asio::ip::tcp::endpoint endpoint;
  auto size = static_cast<socklen_t>(endpoint.capacity());
  ask(fd, endpoint.data(), &size);
  return endpoint;
}

asio::ip::tcp::endpoint endpoint_of(const Endpoint& endpoint) {
  return {asio::ip::make_address(endpoint.address.to_string()), endpoint.port};
}

void put(const asio::ip::tcp::endpoint& endpoint, void* address, uint16_t& port) {
  port = htons(endpoint.port());
  if (endpoint.address().is_v4()) {
    std::memcpy(address, endpoint.address().to_v4().to_bytes().data(), sizeof(in_addr));
  } else {
    std::memcpy(address, endpoint.address().to_v6().to_bytes().data(), sizeof(in6_addr));
  }
}

// The socket at the other end of a connection, as sock_diag(7) describes it, if this kernel has it.
std::optional<inet_diag_msg> other_end_of(const asio::ip::tcp::endpoint& theirs,
                                          const asio::ip::tcp::endpoint& ours,
                                          uint8_t protocol = IPPROTO_TCP) {
  NetlinkMessage<inet_diag_req_v2> question{
      {.nlmsg_len = sizeof question,
       .nlmsg_type = SOCK_DIAG_BY_FAMILY,
       .nlmsg_flags = NLM_F_REQUEST},
      {.sdiag_family = static_cast<uint8_t>(theirs.protocol().family()),
       .sdiag_protocol = protocol,
       .id = {.idiag_if = kLoopbackIndex,
              .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  inet_diag_sockid& id = question.body.id;
  // For UDP the kernel takes the ends the other way round.
  put(protocol == IPPROTO_TCP ? theirs : ours, id.idiag_src, id.idiag_sport);
  put(protocol == IPPROTO_TCP ? ours : theirs, id.idiag_dst, id.idiag_dport);

  NetlinkMessage<inet_diag_msg> answer{};
  ::send(kernel(), &question, sizeof question, MSG_DONTWAIT);
  recv(kernel(), &answer, sizeof answer, MSG_DONTWAIT);
  // For want of the connection, the kernel describes a listener on its port.
  const bool found =
      answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY && answer.body.idiag_state != TCP_LISTEN;
  return found ? std::optional(answer.body) : std::nullopt;
}

tunnel::Connection::Insight insight_from(const std::optional<inet_diag_msg>& program) {
  if (!program) {
    return {};
  }
  const int state = program->idiag_state;
  return {.unread = program->idiag_rqueue,
          .finished = state == TCP_FIN_WAIT1 || state == TCP_FIN_WAIT2 || state == TCP_LAST_ACK,
          .closed = program->idiag_inode == 0};
}

}  // namespace

tunnel::Connection::Insight insight(int socket) {
  return insight_from(
      other_end_of(endpoint_of(socket, getpeername), endpoint_of(socket, getsockname)));
}

tunnel::Connection::Insight insight(const Endpoint& local, const Endpoint& remote) {
  return insight_from(other_end_of(endpoint_of(local), endpoint_of(remote)));
}

void prepare_insight() { kernel(); }

std::optional<uint32_t> account_of(Transport transport, const Endpoint& local,
                                   const Endpoint& remote) {
  const auto found = other_end_of(endpoint_of(local), endpoint_of(remote),
                                  transport == Transport::kTcp ? IPPROTO_TCP : IPPROTO_UDP);
  return found && found->idiag_inode != 0 ? std::optional(found->idiag_uid) : std::nullopt;
}

}  // namespace refract::io::os
