#include "tcp/oracle.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/sock_diag.h>
#include <net/if.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cstring>
#include <deque>
#include <future>
#include <map>

#include "tcp/recording_host.hpp"
#include "wire/error.hpp"

namespace refract::tcp::test {
namespace {

using Kind = Transcript::Kind;

Instant now() { return std::chrono::steady_clock::now(); }

int check(int result, const char* what) {
  if (result < 0) {
    throw Error("{}: {}", what, std::strerror(errno));
  }
  return result;
}

void shell(const std::string& command) {
  if (std::system(command.c_str()) != 0) {
    throw Error("failed: {}", command);
  }
}

void set(int socket, int level, int option, int value) {
  check(setsockopt(socket, level, option, &value, sizeof value), "setsockopt");
}

void close_socket(int& socket, bool abort) {
  const linger at_once{abort, 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  close(std::exchange(socket, -1));
}

std::string kernel_state(int socket) {
  tcp_info info{};
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  size = sizeof memory;
  getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return fmt::format(
      " [phase {} cwnd {}/{} out {} sacked {} lost {} resent {} rtt {} snd {}/{} rcv {}/{} earned "
      "{} flight {} in {}]",
      info.tcpi_ca_state, info.tcpi_snd_cwnd, std::min(info.tcpi_snd_ssthresh, 9999U),
      info.tcpi_unacked, info.tcpi_sacked, info.tcpi_lost, info.tcpi_retrans, info.tcpi_rtt,
      memory[SK_MEMINFO_WMEM_QUEUED], memory[SK_MEMINFO_SNDBUF], memory[SK_MEMINFO_RMEM_ALLOC],
      memory[SK_MEMINFO_RCVBUF], info.tcpi_rcv_ssthresh, info.tcpi_rcv_space, info.tcpi_rcv_rtt);
}

// One host. Making it moves the calling thread into a new namespace, which holds only its tun.
struct Machine {
  Machine(const Scenario& scenario, int number, std::span<const std::string> settings = {}) {
    check(unshare(CLONE_NEWNET), "unshare");
    tun = check(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "open tun");
    ifreq request{};
    std::strcpy(request.ifr_name, "wire");
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    check(ioctl(tun, TUNSETIFF, &request), "make tun");
    const std::string setup = fmt::format(
        "echo {} > /proc/sys/net/ipv4/tcp_timestamps && ip link set wire up txqueuelen 8000 && "
        "ip address add {} dev wire",
        int{scenario.timestamps},
        scenario.ipv6 ? fmt::format("2001:db8::{}/64", number)
                      : fmt::format("198.18.0.{}/24", number));
    shell(setup);
    for (const std::string& setting : settings) {
      shell("sysctl -q net.ipv4." + setting);
    }
    socket = check(
        ::socket(scenario.ipv6 ? AF_INET6 : AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
        "socket");
    check(setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, "cubic", 5), "choose CUBIC");
    set(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  }
  Machine(const Machine&) = delete;
  ~Machine() {
    close_socket(socket, true);
    close(tun);
  }

  // Reads all there is.
  void read() {
    ByteArray<65536> buffer;
    ssize_t count = 0;
    while (socket >= 0 && (count = ::read(socket, buffer.data(), buffer.size())) > 0) {
      received += count;
    }
    saw_end |= count == 0 || errno != EAGAIN;
  }

  // True when nothing is left to write.
  bool write() {
    pollfd ready{socket, POLLOUT, 0};
    if (!unwritten.empty() && (!blocked || poll(&ready, 1, 0) > 0)) {
      const ssize_t count = send(socket, unwritten.data(), unwritten.size(), MSG_NOSIGNAL);
      unwritten.erase(unwritten.begin(), unwritten.begin() + std::max<ssize_t>(count, 0));
      blocked = !unwritten.empty();
    }
    return unwritten.empty();
  }

  void queue(size_t length) {
    unwritten = stream_bytes(std::exchange(written, written + length), length);
  }

  int tun = -1;
  int socket = -1;
  size_t received = 0;
  size_t written = 0;
  Bytes unwritten;
  bool blocked = false;
  bool saw_end = false;
  // Where its program is in the scenario.
  size_t turn = 0;
  size_t awaited = 0;
  Instant wake = kNever;
  Instant wire_free;
};

class Run {
 public:
  explicit Run(const Scenario& scenario)
      : scenario_(scenario),
        client_(scenario, 2, scenario.client_settings),
        server_(scenario, 1, scenario.server_settings) {
    scenario_.turns.insert(scenario_.turns.begin(), {0ms, 517, 1ms, {2600}});
    addrinfo* address = nullptr;
    const addrinfo numeric{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV};
    check(getaddrinfo(scenario.ipv6 ? "2001:db8::1" : "198.18.0.1", "443", &numeric, &address),
          "getaddrinfo");
    listener_ = std::exchange(server_.socket, -1);
    configure_server();
    if (const auto seconds = static_cast<int>(scenario.habits.keepalive.count()); seconds > 0) {
      set(listener_, SOL_SOCKET, SO_KEEPALIVE, 1);
      set(listener_, IPPROTO_TCP, TCP_KEEPIDLE, seconds);
      set(listener_, IPPROTO_TCP, TCP_KEEPINTVL, seconds);
    }
    if (scenario.client_buffer > 0) {
      set(client_.socket, SOL_SOCKET, SO_RCVBUF, scenario.client_buffer);
    }
    // An IPv6 address takes a moment to become usable.
    while (bind(listener_, address->ai_addr, address->ai_addrlen) < 0 && errno == EADDRNOTAVAIL) {
      usleep(1000);
    }
    usleep(20'000);
    check(listen(listener_, 1), "listen");
    while (connect(client_.socket, address->ai_addr, address->ai_addrlen) < 0 &&
           errno == EADDRNOTAVAIL) {
      usleep(1000);
    }
    freeaddrinfo(address);
    prctl(PR_SET_TIMERSLACK, 1);
  }
  ~Run() { close(listener_); }

  Transcript play(Duration limit) {
    const Instant deadline = now() + limit;
    while (now() < deadline &&
           !(is_over() && now() > last_packet_ + 3 * scenario_.one_way + scenario_.linger)) {
      collect();
      deliver();
      run_server();
      collect();
      run_client();
      wait();
    }
    collect();
    return std::move(transcript_);
  }

 private:
  struct InFlight {
    Machine* to;
    Bytes packet;
  };

  // The thread is in the server's namespace, since that was made last.
  void configure_server() const {
    const std::string control = scenario_.habits.control == Control::kCubic ? "cubic" : "bbr";
    if (scenario_.habits.control == Control::kBbrBehindFq) {
      shell("tc qdisc replace dev wire root fq");
    }
    check(setsockopt(listener_, IPPROTO_TCP, TCP_CONGESTION, control.data(), control.size()),
          "choose congestion control");
    shell(fmt::format(
        "echo {} > /proc/sys/net/ipv4/tcp_slow_start_after_idle && ip route add {} dev wire "
        "initcwnd {}",
        int{scenario_.habits.slow_start_after_idle}, scenario_.ipv6 ? "2001:db8::2" : "198.18.0.2",
        scenario_.habits.initial_window));
  }

  [[nodiscard]] bool is_over() const {
    return client_.socket < 0 && server_.socket < 0 && wire_.empty();
  }

  void note(Kind kind, Bytes packet = {}, size_t length = 0) {
    transcript_.events.push_back({now(), kind, std::move(packet), length});
  }

  void collect(Machine& from, Machine& to, Duration spacing, const Scenario::Tamper& tamper) {
    ByteArray<2048> buffer;
    for (ssize_t size = 0; (size = read(from.tun, buffer.data(), buffer.size())) > 0;) {
      const Bytes packet(buffer.begin(), buffer.begin() + size);
      const auto segment = parse_segment(packet);
      if (!segment) {
        continue;
      }
      last_packet_ = now();
      if (&from == &server_) {
        note(Kind::kOut, packet);
      }
      from.wire_free = std::max(from.wire_free, now()) + spacing * size / 1500;
      for (auto& fate : tamper && (claimed_ || scenario_.tamper_before_claim)
                            ? tamper(*segment, packet)
                            : std::vector<Scenario::Delivery>{{packet}}) {
        wire_.emplace(from.wire_free + scenario_.one_way + fate.late,
                      InFlight{fate.turn_around ? &from : &to, std::move(fate.packet)});
      }
    }
  }

  void collect() {
    collect(server_, client_, scenario_.down_spacing, scenario_.down);
    collect(client_, server_, scenario_.up_spacing, scenario_.up);
  }

  void deliver() {
    if (wire_.empty() || wire_.begin()->first > now()) {
      return;
    }
    const auto [to, packet] = std::move(wire_.extract(wire_.begin()).mapped());
    if (to == &server_) {
      note(Kind::kIn, packet);
    }
    check(static_cast<int>(write(to->tun, packet.data(), packet.size())), "write to tun");
    if (to == &server_) {
      transcript_.events.back().state = kernel_state(server_.socket);
    }
    collect();
    last_packet_ = now();
  }

  void run_server() {
    if (!accepted_) {
      server_.socket = accept4(listener_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      accepted_ = server_.socket >= 0;
    }
    if (server_.socket < 0) {
      return;
    }
    if (int unread = 0;
        scenario_.server_polls && ioctl(server_.socket, FIONREAD, &unread) == 0 && unread > 0) {
      pollfd readable{server_.socket, POLLIN, 0};
      poll(&readable, 1, 0);
    }
    server_.read();
    while (server_.write() && !writes_.empty()) {
      server_.queue(writes_.front());
      note(Kind::kWrite, {}, writes_.front());
      writes_.pop_front();
      collect();
    }
    if (!server_.unwritten.empty() && !server_.saw_end) {
      return;
    }
    if (server_.turn == scenario_.turns.size() || server_.saw_end) {
      return end_server();
    }
    const auto& turn = scenario_.turns[server_.turn];
    if (server_.received >= server_.awaited + turn.request && is_due(server_, turn.server_wait)) {
      server_.awaited += turn.request;
      writes_.assign(turn.writes.begin(), turn.writes.end());
      ++server_.turn;
    }
  }

  void end_server() {
    using End = Scenario::End;
    const End end = scenario_.end;
    const bool first = end != End::kClientCloses && end != End::kClientAborts && !shut_down_;
    if (!(first || server_.saw_end) || !is_due(server_, scenario_.end_wait)) {
      return;
    }
    if (end == End::kServerShutsDown && first) {
      note(Kind::kShutdown);
      shut_down_ = shutdown(server_.socket, SHUT_WR) == 0;
    } else {
      note(end == End::kServerAborts ? Kind::kAbort : Kind::kClose);
      close_socket(server_.socket, end == End::kServerAborts);
    }
  }

  [[nodiscard]] bool is_pipelining() const {
    return client_.turn > 0 && scenario_.turns[client_.turn - 1].pipelined;
  }

  void run_client() {
    if (client_.socket < 0) {
      return;
    }
    if (now() >= stall_until_) {
      client_.read();
    }
    const bool over = client_.turn == scenario_.turns.size();
    const bool answered =
        client_.write() && (client_.received >= client_.awaited || is_pipelining());
    const bool aborts = scenario_.end == Scenario::End::kClientAborts;
    if (client_.saw_end ||
        (over && answered && (aborts || scenario_.end == Scenario::End::kClientCloses))) {
      if (is_due(client_, scenario_.end_wait)) {
        close_socket(client_.socket, aborts);
      }
    } else if (!over && answered && is_due(client_, scenario_.turns[client_.turn].client_wait)) {
      if (client_.turn == 1) {
        note(Kind::kClaim);
        claimed_ = true;
        stall_until_ = now() + scenario_.client_stall;
      }
      const auto& turn = scenario_.turns[client_.turn++];
      constexpr size_t kSmall = 40;
      for (int i = 0; i < turn.preamble; ++i) {
        client_.queue(kSmall);
        client_.write();
      }
      client_.queue(turn.request - turn.preamble * kSmall);
      client_.write();
      for (const size_t length : turn.writes) {
        client_.awaited += length;
      }
    }
  }

  // Starts the machine's wait if it is not running. True once, when it has passed.
  static bool is_due(Machine& machine, Duration wait) {
    machine.wake = std::min(machine.wake, now() + wait);
    return machine.wake <= now() && std::exchange(machine.wake, kNever) != kNever;
  }

  void wait() {
    const Instant next = std::min(
        {wire_.empty() ? kNever : wire_.begin()->first, client_.wake, server_.wake, now() + 5ms});
    const bool busy = !writes_.empty() && !server_.blocked;
    const timespec timeout{0, busy ? 0 : std::max(next - now(), 0ns).count()};
    std::array<pollfd, 2> tuns{{{client_.tun, POLLIN, 0}, {server_.tun, POLLIN, 0}}};
    ppoll(tuns.data(), tuns.size(), &timeout, nullptr);
  }

  Scenario scenario_;
  Machine client_;
  Machine server_;
  int listener_ = -1;
  std::multimap<Instant, InFlight> wire_;
  std::deque<size_t> writes_;
  Transcript transcript_;
  Instant last_packet_;
  Instant stall_until_;
  bool accepted_ = false;
  bool claimed_ = false;
  bool shut_down_ = false;
};

}  // namespace

Transcript record(const Scenario& scenario, Duration limit) {
  // A thread of its own, because it ends up in the server's namespace.
  return std::async(std::launch::async, [&] { return Run(scenario).play(limit); }).get();
}

Habits oracle_habits(const Scenario& scenario) {
  Habits habits = scenario.habits;
  habits.read_delays = {};
  habits.late_timers = 64;
  habits.polls = scenario.server_polls;
  return habits;
}

}  // namespace refract::tcp::test
