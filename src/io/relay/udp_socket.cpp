#include "io/relay/udp_socket.hpp"

#include <sys/socket.h>

#include "io/relay/descriptor_limit.hpp"
#include "io/relay/way_out.hpp"
#include "io/station/socket_address.hpp"

namespace refract::io {
namespace {

// The host's defaults may have been raised for the backplane.
constexpr int kBufferBytes = 128 << 10;

class UdpSocket final : public relay::DatagramSocket, private Poller::Watcher {
 public:
  UdpSocket(Poller& poller, Descriptor socket, relay::Socket::Listener& listener)
      : poller_(poller), listener_(listener), socket_(std::move(socket)) {}
  ~UdpSocket() override { poller_.forget(socket_.get()); }

  bool watch() { return poller_.watch(socket_.get(), EPOLLIN | EPOLLET, *this); }

  bool send(const Endpoint& to, ByteView payload) override {
    const auto peer = SocketAddress::of(to);
    return sendto(socket_.get(), payload.data(), payload.size(), 0, &peer.any, peer.size()) >= 0 ||
           errno == EAGAIN || errno == ENOBUFS;
  }

  std::optional<Arrival> receive(MutableBytes room) override {
    SocketAddress from;
    socklen_t length = sizeof from;
    const ssize_t size =
        recvfrom(socket_.get(), room.data(), room.size(), MSG_TRUNC, &from.any, &length);
    if (size < 0) {
      return std::nullopt;
    }
    return Arrival{from.endpoint(), static_cast<size_t>(size)};
  }

 private:
  void handle_events(int /*fd*/, uint32_t /*events*/, Instant now) override {
    listener_.handle_socket(now);
  }

  Poller& poller_;
  relay::Socket::Listener& listener_;
  Descriptor socket_;
};

}  // namespace

// The source is the one that TCP would take, since a call's server may compare them.
std::unique_ptr<relay::DatagramSocket> bind_udp(Poller& poller, const IpAddress& peer,
                                                std::span<const IpAddress> sources,
                                                tunnel::ExitKey key,
                                                relay::Socket::Listener& listener) {
  Descriptor fd(
      ::socket(peer.is_v4() ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!is_for_users(fd.get())) {
    return nullptr;
  }
  for (const int option : {SO_RCVBUF, SO_SNDBUF}) {
    setsockopt(fd.get(), SOL_SOCKET, option, &kBufferBytes, sizeof kBufferBytes);
  }
  const IpAddress any = peer.is_v4() ? IpAddress::from_bytes(ByteArray<4>{}) : IpAddress{};
  sources = sources.empty() ? std::span(&any, 1) : sources;
  const size_t first = exit_index(sources, relay::way_to(peer), key);
  for (size_t i = 0; i < sources.size(); ++i) {
    const IpAddress& source = sources[(first + i) % sources.size()];
    const auto local = SocketAddress::of({source, 0});
    if (source.is_v4() == peer.is_v4() && ::bind(fd.get(), &local.any, local.size()) == 0) {
      auto socket = std::make_unique<UdpSocket>(poller, std::move(fd), listener);
      return socket->watch() ? std::move(socket) : nullptr;
    }
  }
  return nullptr;
}

}  // namespace refract::io
