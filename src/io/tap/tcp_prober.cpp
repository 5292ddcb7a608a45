#include "io/tap/tcp_prober.hpp"

#include <netinet/tcp.h>
#include <poll.h>

#include "io/station/boot_clock.hpp"
#include "io/station/refusal.hpp"
#include "io/station/socket_address.hpp"

namespace refract::io {
// A probe that cannot be sent is lost, as it might be on the wire.
void TcpProber::probe(uint16_t relay, const Endpoint& control_port) {
  Descriptor link(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // The handshake's last ACK is held back, and closing sends a RST in its place.
  constexpr int kOff = 0;
  constexpr int kOn = 1;
  constexpr linger kReset{.l_onoff = 1};
  constexpr int kService = backplane::kUrgentService;
  setsockopt(link.get(), SOL_IP, IP_TOS, &kService, sizeof kService);
  setsockopt(link.get(), SOL_IP, IP_RECVERR, &kOn, sizeof kOn);
  setsockopt(link.get(), SOL_TCP, TCP_QUICKACK, &kOff, sizeof kOff);
  setsockopt(link.get(), SOL_SOCKET, SO_LINGER, &kReset, sizeof kReset);
  const SocketAddress to = SocketAddress::of(control_port);
  if (connect(link.get(), &to.any, to.size()) == 0 || errno == EINPROGRESS) {
    probes_.push_back({std::move(link), relay, boot_now()});
  }
}

std::vector<TcpProber::Answer> TcpProber::await(Instant deadline) {
  const Instant start = boot_now();
  std::erase_if(probes_, [&](const Probe& probe) {
    return probe.socket.get() < 0 || probe.sent + tap::Peer::kLongestStall < start;
  });
  std::vector<pollfd> polled(probes_.size());
  std::ranges::transform(probes_, polled.begin(), [](const Probe& probe) {
    return pollfd{.fd = probe.socket.get(), .events = POLLOUT};
  });
  const timespec timeout{.tv_nsec = (std::clamp(deadline, start, start + 999ms) - start).count()};
  ppoll(polled.data(), polled.size(), &timeout, nullptr);

  std::vector<Answer> answers;
  for (size_t i = 0; i < polled.size(); ++i) {
    if (polled[i].revents != 0) {
      const Descriptor link = std::move(probes_[i].socket);
      int error = 0;
      socklen_t size = sizeof error;
      getsockopt(link.get(), SOL_SOCKET, SO_ERROR, &error, &size);
      if (error == 0 || (error == ECONNREFUSED && !has_icmp_error(link.get()))) {
        // The kernel's own measure leaves out any stall of this thread.
        tcp_info info{};
        size = sizeof info;
        getsockopt(link.get(), SOL_TCP, TCP_INFO, &info, &size);
        answers.push_back({probes_[i].relay, error == 0, 1us * info.tcpi_rtt});
      }
    }
  }
  return answers;
}

}  // namespace refract::io
