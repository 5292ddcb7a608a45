#include "crowd/kernel.hpp"

#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <thread>

#include "io/station/socket_address.hpp"
#include "io/system/clock.hpp"
#include "web/dice.hpp"

namespace refract::crowd {
namespace {

void switch_on(const io::Descriptor& socket, int level, int option) {
  const int on = 1;
  io::checked(setsockopt(socket.get(), level, option, &on, sizeof on), "set a socket's option");
}

io::Descriptor bound_socket(const Endpoint& local, int level, int option) {
  const io::SocketAddress address = io::SocketAddress::of(local);
  io::Descriptor made(
      io::checked(socket(address.any.sa_family, SOCK_STREAM | SOCK_NONBLOCK, 0), "open a socket"));
  switch_on(made, IPPROTO_TCP, TCP_NODELAY);
  switch_on(made, level, option);
  io::checked(bind(made.get(), &address.any, address.size()), "bind to " + local.to_string());
  return made;
}

struct Carrier : Kernel::Watcher {
  Carrier(Kernel& owner, io::Descriptor opened, std::shared_ptr<Talk> carried)
      : kernel(owner), socket(std::move(opened)), talk(std::move(carried)) {}

  void handle_ready() override {
    if (const std::string_view why = move_bytes(); !why.empty()) {
      kernel.forget(socket);
      socket = io::Descriptor();
      talk->fail(why);
    }
  }

  // Why the connection is over, if it is.
  std::string_view move_bytes() {
    ssize_t size = 0;
    const MutableBytes room = kernel.scratch();
    while ((size = read(socket.get(), room.data(), room.size())) > 0) {
      if (!talk->take(room.first(size))) {
        ++kernel.wrong_streams;
        return "wrong bytes";
      }
    }
    if (size == 0 || errno != EAGAIN || talk->hung_up()) {
      return "connection ended";
    }
    for (ByteView bytes; !(bytes = talk->output()).empty(); talk->sent(size)) {
      size = send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
      if (size < 0) {
        return errno == EAGAIN ? "" : "connection failed";
      }
    }
    return {};
  }

  Kernel& kernel;
  io::Descriptor socket;
  std::shared_ptr<Talk> talk;
};

struct Listener : Kernel::Watcher {
  Listener(Kernel& owner, uint16_t port)
      : kernel(owner), socket(bound_socket({{}, port}, SOL_SOCKET, SO_REUSEPORT)) {
    io::checked(listen(socket.get(), SOMAXCONN), "listen");
  }

  void handle_ready() override {
    for (int fd = 0; (fd = accept4(socket.get(), nullptr, nullptr, SOCK_NONBLOCK)) >= 0;) {
      kernel.carry(io::Descriptor(fd), std::make_shared<Talk>(Talk::Role::kOrigin));
    }
  }

  Kernel& kernel;
  io::Descriptor socket;
};

}  // namespace

Kernel::Kernel()
    : epoll_(io::checked(epoll_create1(0), "open an epoll")),
      started_(io::now()),
      started_calendar_(std::chrono::system_clock::now().time_since_epoch() / 1.0s) {}

Instant Kernel::at_calendar(double unix_seconds) const {
  return sim::Timeline::kStart + web::from_seconds(unix_seconds - started_calendar_);
}

double Kernel::calendar(Instant time) const {
  return started_calendar_ + (time - sim::Timeline::kStart) / 1.0s;
}

void Kernel::run(Duration tick, const std::function<bool()>& each_tick) {
  std::array<epoll_event, 256> events{};
  const auto follow_clock = [this] { timeline_.run_until(on_timeline(io::now())); };
  while (each_tick()) {
    const Instant next = io::now() + tick;
    const int count = std::max(0, epoll_wait(epoll_.get(), events.data(), events.size(), 0));
    for (const epoll_event& event : std::span(events).first(count)) {
      follow_clock();
      if (const std::shared_ptr<Watcher> watcher = watchers_[event.data.fd]) {
        watcher->handle_ready();
      }
    }
    follow_clock();
    std::this_thread::sleep_until(next);
  }
}

void Kernel::watch(const io::Descriptor& socket, std::shared_ptr<Watcher> watcher) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.fd = socket.get()}};
  io::checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket.get(), &event), "watch a socket");
  watchers_.resize(std::max<size_t>(watchers_.size(), socket.get() + 1));
  watchers_[socket.get()] = std::move(watcher);
}

void Kernel::forget(const io::Descriptor& socket) { watchers_[socket.get()] = nullptr; }

void Kernel::carry(io::Descriptor socket, std::shared_ptr<Talk> talk) {
  const auto carrier = std::make_shared<Carrier>(*this, std::move(socket), std::move(talk));
  carrier->talk->wake = [this, weak = std::weak_ptr(carrier)] {
    timeline_.after({}, [weak] {
      if (const auto alive = weak.lock()) {
        alive->handle_ready();
      }
    });
  };
  watch(carrier->socket, carrier);
}

void Kernel::serve(uint16_t port) {
  const auto listener = std::make_shared<Listener>(*this, port);
  watch(listener->socket, listener);
}

io::Descriptor connect_from(const IpAddress& local, const Endpoint& to) {
  io::Descriptor made = bound_socket({local, 0}, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT);
  const io::SocketAddress address = io::SocketAddress::of(to);
  if (connect(made.get(), &address.any, address.size()) < 0 && errno != EINPROGRESS) {
    io::checked(-1, "connect to " + to.to_string());
  }
  return made;
}

}  // namespace refract::crowd
