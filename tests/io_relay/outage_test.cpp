// A stream's socket through each kind of outage, with a real session and a real kernel. The
// namespace's settings shorten the kernel's timers.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <poll.h>
#include <sched.h>

#include <csignal>
#include <fstream>

#include "io/relay/kill_timer.hpp"
#include "io/relay/tcp_socket.hpp"
#include "io/relay/tcp_timers.hpp"
#include "io/system/clock.hpp"
#include "io_relay/loopback.hpp"
#include "known_bug.hpp"
#include "relay/station.hpp"
#include "relay/tunnels/session.hpp"
#include "tunnel/lane.hpp"

namespace refract::io {
namespace {

using tunnel::Ending;
using tunnel::Role;

enum class Outage : uint8_t { kNoRoute, kFirewall, kLossBeyond };

Descriptor own_namespace() { return Descriptor(open("/proc/thread-self/ns/net", O_RDONLY)); }

void shell(const std::string& commands) {
  ASSERT_EQ(std::system(("set -e\n" + commands).c_str()), 0) << commands;
}

// A relay and a site, each in a sealed namespace, and a client's tunnel with one stream.
class OutageTest : public testing::Test, relay::Egress, backplane::Sink {
 protected:
  void SetUp() override {
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    const Descriptor relays = own_namespace();
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    shell(fmt::format(R"(ip link add in up type veth peer name out netns /proc/self/fd/{}
      ip address add 198.18.0.1/24 dev in
      ip address add 198.18.4.1/32 dev in)",
                      relays.get()));
    listener_ = Descriptor(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
    const auto address = SocketAddress::of({relay::address("198.18.0.1"), 443});
    ASSERT_EQ(::bind(listener_.get(), &address.any, address.size()), 0);
    ASSERT_EQ(listen(listener_.get(), 1), 0);
    decoy_ = Descriptor(socket(AF_INET, SOCK_STREAM, 0));
    const auto decoys = SocketAddress::of({relay::address("198.18.4.1"), 443});
    ASSERT_EQ(::bind(decoy_.get(), &decoys.any, decoys.size()), 0);
    ASSERT_EQ(listen(decoy_.get(), SOMAXCONN), 0);
    ASSERT_EQ(setns(relays.get(), CLONE_NEWNET), 0);
    shell(R"(ip link set out up
      ip address add 198.18.0.2/32 dev out
      ip route add 198.18.4.1 dev out
      ip route add 198.18.0.1 dev out)");
    context_.sessions.add(session_);
    near_.attach(client_);
    far_.attach(session_->tunnel());
  }
  void TearDown() override {
    session_->end();
    ASSERT_EQ(setns(home_.get(), CLONE_NEWNET), 0);
  }

  static void set_sysctl(const std::string& name, int value) {
    std::ofstream("/proc/sys/net/ipv4/" + name) << value;
  }

  void open_stream() {
    id_ = client_->open({"198.18.0.1", 443}).value();
    ASSERT_TRUE(run_until([&] {
      site_ = Descriptor(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK));
      return site_.get() >= 0;
    }));
    ASSERT_TRUE(run_until([&] { return client_->has_confirmed_stream(); }));
  }

  void begin(Outage outage) { switch_outage(outage, true); }
  void end(Outage outage) { switch_outage(outage, false); }

  // False if that takes far longer than it should.
  template <typename Done>
  bool run_until(Done&& done, Duration limit = 60s) {
    for (const Instant deadline = boot_now() + limit; !done(); turn()) {
      if (boot_now() > deadline) {
        return false;
      }
    }
    return true;
  }
  void run_for(Duration span) {
    run_until([] { return false; }, span);
  }

  // What the site reads, until its stream ends or it has so much.
  std::string read_at_site(size_t most = SIZE_MAX, Duration limit = 60s) {
    std::string text;
    const auto reads_the_rest = [&] {
      std::array<char, 1 << 16> room{};
      const ssize_t count = recv(site_.get(), room.data(), room.size(), 0);
      const bool is_over = count == 0 || (count < 0 && errno != EAGAIN);
      text += count == 0 ? "<FIN>" : is_over ? "<RST>" : "";
      text.append(room.data(), std::max<ssize_t>(count, 0));
      return is_over || text.size() >= most;
    };
    run_until(reads_the_rest, limit);
    return text;
  }

  // The relay's socket, or -1.
  [[nodiscard]] static int relays_socket() {
    for (int fd = 0; fd < 1024; ++fd) {
      SocketAddress peer;
      socklen_t size = sizeof peer;
      if (getpeername(fd, &peer.any, &size) == 0 &&
          peer.endpoint() == Endpoint{relay::address("198.18.0.1"), 443}) {
        return fd;
      }
    }
    return -1;
  }
  [[nodiscard]] static tcp_info relays_tcp() { return read_tcp_info(relays_socket()); }

  void half_close_at_site() {
    shutdown(site_.get(), SHUT_WR);
    ASSERT_TRUE(run_until([&] { return client_->ending(id_) == Ending::kFinished; }));
    client_->give_receipt(id_);
  }

  // The site's TCP gets no segment that is this short.
  void drop_at_site(unsigned length) {
    std::array<sock_filter, 4> drop{
        {BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0), BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, length, 0, 1),
         BPF_STMT(BPF_RET | BPF_K, UINT32_MAX), BPF_STMT(BPF_RET | BPF_K, 0)}};
    const sock_fprog filter{drop.size(), drop.data()};
    ASSERT_EQ(setsockopt(site_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  }

  // Otherwise nothing shows that the way out works.
  bool reaches_decoy_ = false;
  Duration patience_ = kLongestSilenceOfADestination;
  const tunnel::Secret secret_{7};
  std::shared_ptr<tunnel::Tunnel> client_ =
      std::make_shared<tunnel::Tunnel>(Role::kClient, secret_, tunnel::Limits{});
  tunnel::StreamId id_ = 0;

 private:
  std::unique_ptr<relay::Lookup> resolve(std::string_view /*name*/,
                                         relay::Lookup::Listener& /*listener*/) override {
    return nullptr;
  }
  std::unique_ptr<relay::Socket> connect(const Endpoint& to, tunnel::ExitKey key,
                                         relay::Socket::Listener& listener) override {
    return connect_tcp(poller_, to, {}, key, ports_, random_, listener, {}, patience_).socket;
  }
  [[nodiscard]] bool can_probe(const IpAddress& address) const override {
    return reaches_decoy_ && address.is_v4();
  }
  MutableBytes datagram(const Endpoint& /*to*/, size_t /*size*/) override { return {}; }

  void switch_outage(Outage outage, bool is_on) {
    if (outage == Outage::kNoRoute) {
      shell(fmt::format("ip route {} 198.18.0.1 dev out", is_on ? "delete" : "add"));
    } else if (outage == Outage::kFirewall) {
      shell(is_on
                ? "nft 'table ip cut { chain out { type filter hook output priority 0; drop; }; }'"
                : "nft delete table ip cut");
    } else {
      sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
      const sock_fprog all{1, &drop};
      ASSERT_EQ(setsockopt(site_.get(), SOL_SOCKET, is_on ? SO_ATTACH_FILTER : SO_DETACH_FILTER,
                           &all, sizeof all),
                0);
    }
  }

  // One record each way, and all that the relay has to do.
  void turn() {
    poller_.wait(boot_now() + 2ms);
    const Instant now = boot_now();
    Bytes record(16'000);
    near_.seal(offset_, record, now);
    far_.open(offset_, record, now);
    session_->poke(now);
    context_.timers.run(now);
    while (context_.sessions.waiting_since() != kNever) {
      context_.sessions.serve_one(now);
    }
    far_.seal(offset_, record, now);
    near_.open(offset_, record, now);
    offset_ += record.size();
  }

  Descriptor home_ = own_namespace();
  Descriptor listener_;
  Descriptor decoy_;
  Descriptor site_;
  Poller poller_;
  crypto::Random random_ = system_random();
  SourcePorts ports_{random_};
  relay::Context context_{.settings = relay::settings_of(relay::small_fleet()),
                          .random = random_,
                          .egress = *this,
                          .port = {{}, relay::key_of, *this}};
  std::shared_ptr<relay::Session> session_ =
      std::make_shared<relay::Session>(context_, 1, secret_, boot_now());
  tunnel::Lane near_{Role::kClient, secret_};
  tunnel::Lane far_{Role::kRelay, secret_};
  uint64_t offset_ = 0;
};

struct EachOutage : OutageTest, testing::WithParamInterface<Outage> {};

INSTANTIATE_TEST_SUITE_P(Of, EachOutage,
                         testing::Values(Outage::kNoRoute, Outage::kFirewall, Outage::kLossBeyond));

// The kernel would give these bytes up at its first probe, since the count is used up.
TEST_P(EachOutage, BytesAndAFinArriveThoughKeepAlivesHadGoneUnanswered) {
  set_sysctl("tcp_retries2", 2);
  open_stream();
  const int second = 1;
  setsockopt(relays_socket(), IPPROTO_TCP, TCP_KEEPINTVL, &second, sizeof second);
  setsockopt(relays_socket(), IPPROTO_TCP, TCP_KEEPIDLE, &second, sizeof second);
  begin(GetParam());
  ASSERT_TRUE(run_until([] { return relays_tcp().tcpi_probes >= 2; }));
  client_->write(id_, as_bytes("line"));
  client_->finish(id_);
  run_for(3s);
  end(GetParam());
  EXPECT_EQ(read_at_site(), "line<FIN>");
}

TEST_F(OutageTest, ASiteThatAnswersNoKeepAliveGetsItsBytes) {
  constexpr unsigned kBareSegment = 32;
  reaches_decoy_ = true;
  open_stream();
  const int second = 1;
  setsockopt(relays_socket(), IPPROTO_TCP, TCP_KEEPIDLE, &second, sizeof second);
  drop_at_site(kBareSegment);
  ASSERT_TRUE(run_until([] { return relays_tcp().tcpi_probes > 0; }));
  run_for(1s);
  client_->write(id_, as_bytes("line"));
  EXPECT_EQ(read_at_site(4, 30s), "line");
}

TEST_F(OutageTest, AStreamThatWasResetLeavesItsPlaceThoughItsSiteHasVanished) {
  reaches_decoy_ = true;
  open_stream();
  begin(Outage::kLossBeyond);
  run_for(1500ms);
  client_->close(id_, Ending::kReset);
  EXPECT_TRUE(run_until([] { return relays_socket() < 0; }, 30s));
}

// The kernel would give a closed socket up within a second.
TEST_P(EachOutage, TheLastFinArrivesAndItsProgramDoesNotWaitForThat) {
  set_sysctl("tcp_orphan_retries", 1);
  open_stream();
  half_close_at_site();
  begin(GetParam());
  client_->finish(id_);
  ASSERT_TRUE(run_until([&] { return client_->has_receipt(id_); }));
  client_->close(id_, Ending::kFinished);
  EXPECT_TRUE(run_until([&] { return client_->settled(); }));
  run_for(2s);
  end(GetParam());
  EXPECT_EQ(read_at_site(), "<FIN>");
  EXPECT_TRUE(run_until([&] { return relays_socket() < 0; }));
}

TEST_P(EachOutage, AResetArrivesAfterIt) {
  open_stream();
  begin(GetParam());
  run_for(1500ms);
  client_->close(id_, Ending::kReset);
  run_for(1s);
  end(GetParam());
  EXPECT_EQ(read_at_site(), "<RST>");
}

// The kernel's last try is after 6 s, and it gives up after 13.
TEST_P(EachOutage, BytesArriveThoughItOutlastsTheKernelsLastTry) {
  set_sysctl("tcp_retries2", 5);
  open_stream();
  begin(GetParam());
  client_->write(id_, as_bytes("line"));
  ASSERT_TRUE(run_until([] { return relays_tcp().tcpi_backoff >= 5; }));
  end(GetParam());
  EXPECT_EQ(read_at_site(4), "line");
}

// The kernel doubles its wait after each lost try, so its next would come 25 s after this outage.
TEST_F(OutageTest, BytesAreSentAgainSoonAfterALongLoss) {
  set_sysctl("tcp_retries2", 5);
  open_stream();
  begin(Outage::kLossBeyond);
  client_->write(id_, as_bytes("line"));
  run_for(28s);
  end(Outage::kLossBeyond);
  EXPECT_EQ(read_at_site(4, 10s), "line");
}

// The kernel takes such a drop for a full queue, and spends its probes half a second apart. They
// would otherwise last for 100 s.
TEST_F(OutageTest, BytesOutlastAFirewallThatDropsThemAtTheDevice) {
  set_sysctl("tcp_retries2", 8);
  open_stream();
  shell(
      "nft 'table netdev cut { chain c { type filter hook egress device out priority 0; drop; }; "
      "}'");
  client_->write(id_, as_bytes("line"));
  const bool has_failed = run_until([&] { return client_->ending(id_).has_value(); }, 30s);
  KNOWN_BUG(6100, { EXPECT_FALSE(has_failed); });
}

TEST_F(OutageTest, ADestinationThatStaysSilentIsGivenUp) {
  patience_ = 2s;
  open_stream();
  begin(Outage::kLossBeyond);
  client_->write(id_, as_bytes("line"));
  EXPECT_TRUE(run_until([&] { return client_->ending(id_) == Ending::kReset; }));
}

// The window shuts straight after a loss, and both sides have finished.
TEST_F(OutageTest, AShutWindowIsNoSilence) {
  const std::string upload(200'000, 'u');
  patience_ = 6s;
  open_stream();
  half_close_at_site();
  const int room = 1 << 20;
  setsockopt(relays_socket(), SOL_SOCKET, SO_SNDBUFFORCE, &room, sizeof room);
  begin(Outage::kLossBeyond);
  client_->write(id_, as_bytes(upload));
  client_->finish(id_);
  run_for(1500ms);
  end(Outage::kLossBeyond);
  run_for(2 * patience_);
  EXPECT_FALSE(client_->has_receipt(id_));
  EXPECT_TRUE(read_at_site() == upload + "<FIN>");
}

TEST(KillTimer, EndsAProcessThatIsStopped) {
  const auto hang = [] {
    KillTimer timer;
    timer.set(boot_now() + 100ms);
    raise(SIGSTOP);
  };
  EXPECT_EXIT(hang(), testing::KilledBySignal(SIGKILL), "");
}

TEST(KillTimer, SparesOneThatHasCalledItOff) {
  const auto go_on = [] {
    KillTimer timer;
    timer.set(boot_now() + 2s);
    timer.set(kNever);
    sleep(3);
    _exit(0);
  };
  EXPECT_EXIT(go_on(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace refract::io
