#include "io/survey/tls_link.hpp"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <poll.h>

#include "io/station/socket_address.hpp"
#include "io/system/clock.hpp"

namespace refract::io {
namespace {

constexpr std::chrono::seconds kPatience = 5s;

Descriptor connect_to(const Site& site) {
  site.before_contact();
  const Endpoint& endpoint = site.address;
  const auto address = SocketAddress::of(endpoint);
  Descriptor link(
      checked(socket(address.any.sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket"));
  const timeval patience{.tv_sec = kPatience.count()};
  checked(setsockopt(link.get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience),
          "set a timeout");
  if (connect(link.get(), &address.any, address.size()) != 0) {
    const int cause = errno == EINPROGRESS ? ETIMEDOUT : errno;
    throw Error("cannot connect to {}: {}", endpoint.to_string(),
                std::generic_category().message(cause));
  }
  return link;
}

tcp_info info_of(const Descriptor& link) {
  tcp_info info{};
  socklen_t size = sizeof info;
  checked(getsockopt(link.get(), IPPROTO_TCP, TCP_INFO, &info, &size), "read TCP's state");
  return info;
}

}  // namespace

TlsLink::TlsLink(const Site& site)
    : random_(system_random()),
      socket_(connect_to(site)),
      info_(info_of(socket_)),
      tls_(site.persona, site.roots,
           {site.host, random_.key(), random_.key(), {}, wall_now(), site.for_socket}, random_,
           now()) {}

void TlsLink::keep_alive() {
  const auto set = [&](int level, int option, int value) {
    checked(setsockopt(socket_.get(), level, option, &value, sizeof value), "set a keepalive");
  };
  set(IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set(IPPROTO_TCP, TCP_KEEPCNT, 3);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
}

void TlsLink::lose_segments_over(uint32_t size) {
  constexpr uint32_t kDataOffset = 12;
  // It sees a segment from its TCP header on.
  std::array<sock_filter, 9> code{
      {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kDataOffset), BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 4),
       BPF_STMT(BPF_ALU | BPF_LSH | BPF_K, 2), BPF_STMT(BPF_MISC | BPF_TAX, 0),
       BPF_STMT(BPF_LD | BPF_LEN, 0), BPF_STMT(BPF_ALU | BPF_SUB | BPF_X, 0),
       BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, size, 0, 1), BPF_STMT(BPF_RET | BPF_K, 0),
       BPF_STMT(BPF_RET | BPF_K, UINT32_MAX)}};
  const sock_fprog filter{code.size(), code.data()};
  checked(setsockopt(socket_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter),
          "filter a socket");
  // After a FIN the server would go on repeating, and count the connection against us.
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  checked(setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once),
          "set a socket's ending");
}

uint32_t TlsLink::segments_lost() const {
  std::array<uint32_t, SK_MEMINFO_VARS> counts{};
  socklen_t size = sizeof counts;
  checked(getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, counts.data(), &size),
          "read a socket's drops");
  return counts[SK_MEMINFO_DROPS];
}

tcp_info TlsLink::present_info() const { return info_of(socket_); }

Duration TlsLink::unheard_for() const { return present_info().tcpi_last_ack_recv * 1ms; }

std::optional<std::string> TlsLink::shake_hands() { return shake_hands_until(now() + kPatience); }

std::optional<std::string> TlsLink::shake_hands_until(Instant deadline) {
  for (flush(); tls_.state() == tls::Client::State::kHandshaking; flush()) {
    const auto record = next_record(deadline);
    if (!record) {
      return "the server did not finish a TLS handshake";
    }
    tls_.handle_record(*record, now());
  }
  if (tls_.state() == tls::Client::State::kFailed) {
    return std::string(tls_.failure().reason);
  }
  return std::nullopt;
}

std::optional<ByteView> TlsLink::next_record(Instant deadline) {
  while (end_ == End::kNone) {
    if (const auto record = splitter_.next(input_)) {
      return record;
    }
    pollfd readable{.fd = socket_.get(), .events = POLLIN};
    if (now() >= deadline || poll(&readable, 1, static_cast<int>((deadline - now()) / 1ms)) <= 0) {
      break;
    }
    const ssize_t size = recv(socket_.get(), buffer_.data(), buffer_.size(), 0);
    if (size < 0 && errno != ECONNRESET && errno != EPIPE) {
      throw Error("lost the way to the server: {}", std::generic_category().message(errno));
    }
    end_ = size > 0 ? End::kNone : size == 0 ? End::kFin : End::kReset;
    input_ = ByteView(buffer_).first(std::max<ssize_t>(size, 0));
    received_ += input_.size();
  }
  return std::nullopt;
}

void TlsLink::send(ByteView bytes) {
  ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

}  // namespace refract::io
