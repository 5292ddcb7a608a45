#include "io/client/program_socket.hpp"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <asio/ip/tcp.hpp>
#include <cstring>
#include <optional>
#include <utility>

namespace refract::io {
namespace {

// A close() looks like a half-close, until the program's kernel has forgotten the connection a
// minute later and answers a probe with a reset. Meanwhile the stream costs cover.
constexpr std::chrono::seconds kQuietAfterFin{10};
// The same in every network namespace. A lookup by it finds unbound sockets too.
constexpr uint32_t kLoopbackIndex = 1;

// Opened at the start, since programs' connections may take every descriptor.
const int kKernel = socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);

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

void put(const asio::ip::tcp::endpoint& endpoint, void* address, uint16_t& port) {
  port = htons(endpoint.port());
  if (endpoint.address().is_v4()) {
    std::memcpy(address, endpoint.address().to_v4().to_bytes().data(), sizeof(in_addr));
  } else {
    std::memcpy(address, endpoint.address().to_v6().to_bytes().data(), sizeof(in6_addr));
  }
}

// The socket at the other end of a connection, as sock_diag(7) describes it, if this kernel has it.
std::optional<inet_diag_msg> other_end_of(int fd) {
  const auto theirs = endpoint_of(fd, getpeername);
  NetlinkMessage<inet_diag_req_v2> question{
      {.nlmsg_len = sizeof question,
       .nlmsg_type = SOCK_DIAG_BY_FAMILY,
       .nlmsg_flags = NLM_F_REQUEST},
      {.sdiag_family = static_cast<uint8_t>(theirs.protocol().family()),
       .sdiag_protocol = IPPROTO_TCP,
       .id = {.idiag_if = kLoopbackIndex,
              .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  inet_diag_sockid& id = question.body.id;
  put(theirs, id.idiag_src, id.idiag_sport);
  put(endpoint_of(fd, getsockname), id.idiag_dst, id.idiag_dport);

  NetlinkMessage<inet_diag_msg> answer{};
  send(kKernel, &question, sizeof question, MSG_DONTWAIT);
  recv(kKernel, &answer, sizeof answer, MSG_DONTWAIT);
  // For want of the connection, the kernel describes a listener on its port.
  const bool found =
      answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY && answer.body.idiag_state != TCP_LISTEN;
  return found ? std::optional(answer.body) : std::nullopt;
}

}  // namespace

void ProgramSocket::refresh() {
  pollfd asked{.fd = fd(), .events = POLLIN | POLLPRI | POLLOUT | POLLRDHUP};
  poll(&asked, 1, 0);
  note_events(asked.revents);
  if (has_finished() && !std::exchange(probing_, true)) {
    probe_after(kQuietAfterFin);
  }
  flush();
}

tunnel::Connection::Insight ProgramSocket::insight() const {
  const auto program = other_end_of(fd());
  if (!program) {
    return {};
  }
  return {
      .unread = program->idiag_rqueue,
      .finished = program->idiag_state == TCP_FIN_WAIT1 || program->idiag_state == TCP_FIN_WAIT2};
}

void ProgramSocket::queue(ByteView bytes) {
  append(queue_, bytes);
  flush();
}

void ProgramSocket::finish() {
  finishing_ = true;
  flush();
}

void ProgramSocket::close() {
  closing_ = true;
  flush();
}

void ProgramSocket::flush() {
  if (has_queue()) {
    queue_.erase(queue_.begin(), queue_.begin() + static_cast<ptrdiff_t>(TcpStream::write(queue_)));
  }
  if (!has_queue() && std::exchange(finishing_, false)) {
    TcpStream::finish();
  }
  if (!has_queue() && std::exchange(closing_, false)) {
    TcpStream::close();
  }
}

}  // namespace refract::io
