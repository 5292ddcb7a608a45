#include "linksim/carrier.hpp"

#include <fcntl.h>
#include <linux/if_packet.h>
#include <poll.h>
#include <sched.h>

#include <future>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "io/station/socket_address.hpp"

namespace refract::linksim {
namespace {

constexpr size_t kFullDatagram = 48'000;
constexpr int kBufferBytes = 64 << 20;
// A wake-up for each frame would cost more than all else that a carrier does.
constexpr Duration kShortestSleep = 200us;

// On a thread of its own, so that no other changes its namespace.
io::Descriptor listen_outside(const Endpoint& listen, const std::string& outside) {
  const io::Descriptor space(io::checked(open(outside.c_str(), O_RDONLY), "open " + outside));
  io::checked(setns(space.get(), CLONE_NEWNET), "enter " + outside);
  const io::SocketAddress address = io::SocketAddress::of(listen);
  io::Descriptor udp(io::checked(socket(address.any.sa_family, SOCK_DGRAM, 0), "open a socket"));
  io::checked(bind(udp.get(), &address.any, address.size()), "listen on " + listen.to_string());
  for (const int option : {SO_RCVBUFFORCE, SO_SNDBUFFORCE}) {
    io::checked(setsockopt(udp.get(), SOL_SOCKET, option, &kBufferBytes, sizeof kBufferBytes),
                "size a buffer");
  }
  return udp;
}

// The calendar as it was at the start, whatever is done to it later.
const Duration kCalendarAhead = std::chrono::system_clock::now().time_since_epoch() -
                                std::chrono::steady_clock::now().time_since_epoch();

void print(const LossLog::Loss& loss, const Endpoint& sender) {
  const auto ns = [](Instant time) { return (time.time_since_epoch() + kCalendarAhead).count(); };
  const nlohmann::json line{{"from", sender.to_string()},
                            {"datagrams", loss.datagrams},
                            {"after_ns", ns(loss.after)},
                            {"before_ns", ns(loss.before)}};
  std::cout << line << '\n' << std::flush;
}

}  // namespace

Carrier::Carrier(const Endpoint& listen, const std::string& outside, Duration hold,
                 const std::string& control)
    : hold_(hold),
      socket_(std::async(std::launch::async, listen_outside, listen, outside).get()),
      programs_({}, std::bind_front(program_path, control)) {
  // One thread keeps frames in order. It ends with the program, as the carrier does.
  std::thread(&Carrier::receive, this).detach();
}

int Carrier::add_port(const std::string& name) {
  const size_t at = name.find('@');
  const std::optional<Endpoint> machine = Endpoint::parse(name.substr(at + 1));
  if (!machine) {
    throw Error("'{}' is not PORT@ADDRESS:UDP_PORT", name);
  }
  const std::scoped_lock lock(mutex_);
  const Remote wanted{name.substr(0, at), *machine};
  auto found = std::ranges::find(remotes_, wanted);
  if (found == remotes_.end()) {
    found = remotes_.insert(found, wanted);
  }
  return static_cast<int>(remotes_.begin() - found) - 1;
}

Carrier::Remote Carrier::remote(int port) {
  const std::scoped_lock lock(mutex_);
  return remotes_.at(-port - 1);
}

void Carrier::receive() {
  const io::Descriptor wire(io::checked(socket(AF_PACKET, SOCK_RAW, 0), "open a packet socket"));
  setsockopt(wire.get(), SOL_SOCKET, SO_SNDBUFFORCE, &kBufferBytes, sizeof kBufferBytes);
  for (;;) {
    const bool has_taken = take_datagram();
    const Instant now = std::chrono::steady_clock::now();
    while (const auto delivery = arrivals_.poll(now)) {
      const sockaddr_ll to{.sll_family = AF_PACKET, .sll_ifindex = delivery->port};
      received_ += sendto(wire.get(), delivery->frame.data(), delivery->frame.size(), MSG_DONTWAIT,
                          reinterpret_cast<const sockaddr*>(&to), sizeof to) >= 0;
      late_ += now - delivery->due > 1ms;
    }
    if (!has_taken) {
      const Duration idle =
          std::clamp<Duration>(arrivals_.next_timer() - now, kShortestSleep, 999ms);
      pollfd readable{.fd = socket_.get(), .events = POLLIN};
      const timespec timeout{0, idle.count()};
      ppoll(&readable, 1, &timeout, nullptr);
    }
  }
}

bool Carrier::take_datagram() {
  io::SocketAddress from{};
  socklen_t from_size = sizeof from;
  const ssize_t size = recvfrom(socket_.get(), datagram_.data(), datagram_.size(), MSG_DONTWAIT,
                                &from.any, &from_size);
  if (size < 0) {
    return false;
  }
  Reader in(ByteView(datagram_).first(size));
  const LossLog::Stamp stamp{in.u64(), in.u64(), Duration(in.u64())};
  const Instant now = std::chrono::steady_clock::now();
  arrivals_.note(stamp, now);
  if (const auto loss = losses_.note(stamp, now); loss.datagrams > 0) {
    print(loss, from.endpoint());
  }
  while (!in.empty()) {
    const std::string name(as_text(in.prefixed(1)));
    const Duration due(in.u64());
    const ByteView frame = in.prefixed(2);
    int& port = local_ports_[name];
    port = port != 0 ? port : local_port(name);
    if (port >= kFirstProgramPort) {
      programs_.add(port, frame, arrivals_.on_our_clock(stamp.series, due));
      ++received_;
    } else if (port != 0) {
      arrivals_.add(stamp.series, due, port, frame);
    }
  }
  programs_.flush();
  return true;
}

void Carrier::Outbox::add(int port, ByteView frame, Instant due, Instant now) {
  if (!ports_.contains(port)) {
    ports_[port] = carrier_.remote(port);
  }
  const Remote& remote = ports_[port];
  Writer& datagram = datagrams_[remote.machine];
  if (datagram.size() == 0) {
    datagram.u64(series_).u64(++numbers_[remote.machine]).u64(now.time_since_epoch().count());
  }
  datagram.prefixed(1, as_bytes(remote.port))
      .u64(due.time_since_epoch().count())
      .prefixed(2, frame);
  ++carrier_.sent_;
  due_ = std::min(due_, now + carrier_.hold_);
  if (datagram.size() > kFullDatagram) {
    flush(remote.machine, datagram);
  }
}

void Carrier::Outbox::handle_timer(Instant now) {
  if (now < due_) {
    return;
  }
  due_ = kNever;
  for (auto& [machine, datagram] : datagrams_) {
    if (datagram.size() > 0) {
      flush(machine, datagram);
    }
  }
}

void Carrier::Outbox::flush(const Endpoint& machine, Writer& datagram) const {
  const io::SocketAddress to = io::SocketAddress::of(machine);
  const Bytes bytes = std::exchange(datagram, {}).take();
  sendto(carrier_.socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT, &to.any, to.size());
}

}  // namespace refract::linksim
