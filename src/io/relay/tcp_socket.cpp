#include "io/relay/tcp_socket.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include "io/relay/descriptor_limit.hpp"
#include "io/relay/tcp_timers.hpp"
#include "io/relay/way_out.hpp"
#include "io/station/socket_address.hpp"
#include "io/system/os.hpp"
#include "io/system/tcp_stream.hpp"
#include "wire/error.hpp"

namespace refract::io {
namespace {

static_assert(EPOLLIN == POLLIN && EPOLLPRI == POLLPRI && EPOLLOUT == POLLOUT &&
              EPOLLERR == POLLERR && EPOLLRDHUP == POLLRDHUP);

// Each that has no port left takes about 0.1 ms to try.
constexpr size_t kMostSourcesTried = 3;
constexpr std::chrono::seconds kQuietInDoubt{10};
constexpr Duration kLeastTimeHeldBack = 250ms;
// Enough for 70 Mbit/s from a destination that is 15 ms away.
constexpr int kNarrowWindow = 128 << 10;

// Nothing before Linux 6.2. The field follows the last one that Debian 12's headers have.
std::optional<uint32_t> offered_window(int socket) {
  constexpr size_t kPlace = offsetof(tcp_info, tcpi_snd_wnd) / sizeof(uint32_t) + 1;
  std::array<uint32_t, kPlace + 1> info{};
  socklen_t size = sizeof info;
  return getsockopt(socket, IPPROTO_TCP, TCP_INFO, info.data(), &size) == 0 && size == sizeof info
             ? std::optional(info[kPlace])
             : std::nullopt;
}

// Finds a connection that a NAT has turned back. Its source is then our address, the dialled one,
// or that of the router which masquerades it.
bool host_has_other_end(const Endpoint& own, const Endpoint& to,
                        const std::optional<IpAddress>& router) {
  const auto arrived_from = [&](const IpAddress& source) {
    return os::insight({own.address, to.port}, {source, own.port}).unread.has_value();
  };
  // With equal ports a socket would find itself.
  return own.address != to.address &&
         (arrived_from(own.address) || (own.port != to.port && arrived_from(to.address)) ||
          (router && *router != to.address && arrived_from(*router)));
}

// The source that the kernel will choose, if it can be asked.
std::optional<IpAddress> default_source(const Endpoint& to) {
  try {
    const auto route = route_to(to);
    return route ? std::optional(route->source) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

class TcpSocket final : public relay::Socket, public TcpStream, private Poller::Watcher {
 public:
  TcpSocket(Poller& poller, Descriptor socket, const Endpoint& to,
            const std::optional<IpAddress>& router, Duration patience, Listener& listener)
      : TcpStream(socket.get()),
        poller_(poller),
        listener_(listener),
        socket_(std::move(socket)),
        to_(to),
        router_(router),
        timers_(fd(), kQuietBeforeProbes, patience) {
    // Only now that the SYN has left, whose window scale must allow for widening.
    set_option(SOL_SOCKET, SO_RCVBUF, kNarrowWindow);
  }
  ~TcpSocket() override { poller_.forget(fd()); }

  bool watch() {
    return poller_.watch(fd(), EPOLLIN | EPOLLPRI | EPOLLOUT | EPOLLRDHUP | EPOLLET, *this);
  }

  [[nodiscard]] State state() const override { return state_; }
  void widen_for(size_t rate) override {
    if (rate <= rate_) {
      return;
    }
    rate_ = rate;
    if (rate * read_tcp_info(fd()).tcpi_rtt / 1'000'000 >= kNarrowWindow / 2) {
      rate_ = SIZE_MAX;
      // The kernel's tuning takes over once it sees more arrive in a round trip than before.
      set_option(SOL_SOCKET, SO_RCVBUF, 4 * kNarrowWindow);
      set_option(IPPROTO_TCP, TCP_WINDOW_CLAMP, 4 * kNarrowWindow);
      set_option(SOL_SOCKET, SO_BUF_LOCK, 0);
    }
  }
  void tend(Instant now) override {
    timers_.review(now);
    if (owes_fin_) {
      finish();
    }
  }
  [[nodiscard]] Instant next_tending() const override {
    return broken() ? kNever : timers_.next_review();
  }
  [[nodiscard]] Instant waiting_since() const override { return timers_.asked(); }
  void stop_waiting() override {
    timers_.excuse();
    if (owes_fin_) {
      finish();
    }
  }
  size_t write(ByteView data) override { return timers_.may_send() ? TcpStream::write(data) : 0; }
  void finish() override {
    owes_fin_ = !timers_.may_send();
    if (!owes_fin_) {
      TcpStream::finish();
    }
  }
  [[nodiscard]] bool is_fin_under_way() const override {
    return !broken() && (owes_fin_ || os::unacknowledged(fd(), 1) > 0);
  }
  // A sender whose last byte just fills the window may reset as soon as that is acknowledged.
  [[nodiscard]] bool was_held_back() const override {
    return offered_window(fd()) == 0 &&
           read_tcp_info(fd()).tcpi_last_data_recv * 1ms >= kLeastTimeHeldBack;
  }
  bool would_hear_reset() override { return timers_.is_answering(); }
  // A segment with data may be a repeat, from a destination that no longer hears us.
  std::optional<Instant> ask_for_life(Instant now) override {
    timers_.set_quiet(kQuietInDoubt);
    const tcp_info info = read_tcp_info(fd());
    const bool any_came = std::exchange(segments_, info.tcpi_segs_in) != info.tcpi_segs_in;
    const bool data_came =
        std::exchange(data_segments_, info.tcpi_data_segs_in) != info.tcpi_data_segs_in;
    return any_came && !data_came ? std::optional(now - info.tcpi_last_ack_recv * 1ms)
                                  : std::nullopt;
  }

 private:
  void set_option(int level, int name, int value) {
    setsockopt(fd(), level, name, &value, sizeof value);
  }

  [[nodiscard]] bool has_looped() const {
    SocketAddress address;
    socklen_t size = sizeof address;
    getsockname(fd(), &address.any, &size);
    return host_has_other_end(address.endpoint(), to_, router_);
  }

  void handle_events(int /*fd*/, uint32_t events, Instant now) override {
    const int error = note_events(events);
    if (state_ == State::kConnecting) {
      const bool connected = error == 0 || error == ECONNRESET || error == EPIPE;
      state_ = connected               ? (has_looped() ? State::kLooped : State::kOpen)
               : error == ECONNREFUSED ? State::kRefused
                                       : State::kUnreachable;
    }
    listener_.handle_socket(now);
  }

  Poller& poller_;
  Listener& listener_;
  Descriptor socket_;
  Endpoint to_;
  std::optional<IpAddress> router_;
  TcpTimers timers_;
  State state_ = State::kConnecting;
  bool owes_fin_ = false;
  // The highest that widen_for() has weighed. SIZE_MAX once the window is wide.
  size_t rate_ = 0;
  // Received, as of the last ask_for_life().
  uint32_t segments_ = 0;
  uint32_t data_segments_ = 0;
};

// Returns the socket, or the error. Connections to different destinations may share a port.
std::pair<Descriptor, int> start_connecting(const Endpoint& from, const Endpoint& to) {
  const auto local = SocketAddress::of(from);
  const auto remote = SocketAddress::of(to);
  Descriptor fd(::socket(remote.any.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!is_for_users(fd.get())) {
    return {Descriptor(), EMFILE};
  }
  os::prepare_stream(fd.get());
  const int on = 1;
  setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (::bind(fd.get(), &local.any, local.size()) != 0) {
    return {Descriptor(), errno};
  }
  if (::connect(fd.get(), &remote.any, remote.size()) != 0 && errno != EINPROGRESS) {
    const int error = errno;
    // The kernel says the same if the host has no IPv6 address at all.
    const bool is_taken = error == EADDRNOTAVAIL && (to.address.is_v4() || route_to(to));
    return {Descriptor(), is_taken ? EADDRINUSE : error};
  }
  return {std::move(fd), 0};
}

}  // namespace

// Another address serves only if the chosen one has no port left for the destination.
TcpAttempt connect_tcp(Poller& poller, const Endpoint& to, std::span<const IpAddress> sources,
                       tunnel::ExitKey key, SourcePorts& ports, crypto::Random& random,
                       relay::Socket::Listener& listener, const std::optional<IpAddress>& router,
                       Duration patience) {
  const IpAddress any = to.address.is_v4() ? IpAddress::from_bytes(ByteArray<4>{}) : IpAddress{};
  sources = sources.empty() ? std::span(&any, 1) : sources;
  const size_t first = exit_index(sources, relay::way_to(to.address), key);
  size_t full = 0;
  for (size_t i = 0; i < sources.size() && full < kMostSourcesTried; ++i) {
    // After the first they are drawn, so that all of a long list come into use.
    const size_t index =
        first + i +
        (full > 0 && sources.size() > kMostSourcesTried ? random.below(sources.size()) : 0);
    const IpAddress& source = sources[index % sources.size()];
    if (source.is_v4() != to.address.is_v4()) {
      continue;
    }
    const IpAddress own = source == any ? default_source(to).value_or(any) : source;
    Descriptor fd;
    int error = 0;
    if (!ports.choose(to, random, [&](uint16_t port) {
          // An older connection within the host would pass for this one's other end.
          if (host_has_other_end({own, port}, to, router)) {
            return true;
          }
          std::tie(fd, error) = start_connecting({source, port}, to);
          return error == EADDRINUSE;
        })) {
      ++full;
    } else if (error == 0) {
      auto socket =
          std::make_unique<TcpSocket>(poller, std::move(fd), to, router, patience, listener);
      return {socket->watch() ? std::move(socket) : nullptr};
    } else if (error != EADDRNOTAVAIL) {
      // Only an address that the host has lost leaves hope for the next.
      return {};
    }
  }
  return {.lacks_ports = full > 0};
}

}  // namespace refract::io
