#include "io/relay/tcp_socket.hpp"

#include <gtest/gtest.h>
#include <netinet/tcp.h>
#include <sys/utsname.h>

#include "io/system/clock.hpp"
#include "io_relay/loopback.hpp"

namespace refract::io {
namespace {

using State = relay::Socket::State;

struct TcpSocketTest : testing::Test, relay::Socket::Listener {
  void handle_socket(Instant /*now*/) override {}

  void dial() {
    ours = connect_tcp(poller, local_endpoint(server.get()), {&kAnyLoopbackPort.address, 1}, {},
                       ports, random, *this)
               .socket;
    ASSERT_TRUE(poll_until(poller, [&] { return ours->state() != State::kConnecting; }));
  }
  void establish() {
    listen(server.get(), 1);
    dial();
    theirs = Descriptor(accept(server.get(), nullptr, nullptr));
  }
  std::string read_to_the_end() {
    std::string text;
    EXPECT_TRUE(poll_until(poller, [&] {
      ByteArray<4> room;
      text += as_text(ByteView(room).first(ours->readable() ? ours->read(room) : 0));
      return ours->ended() || (ours->broken() && !ours->readable());
    }));
    return text;
  }
  // What the destination's next read gives: bytes, 0 for a clean end, or minus the error.
  [[nodiscard]] ssize_t their_read() const {
    ByteArray<64> room;
    const ssize_t count = recv(theirs.get(), room.data(), room.size(), 0);
    return count < 0 ? -errno : count;
  }
  // Or -1.
  [[nodiscard]] int our_descriptor() const {
    for (int fd = 0; fd < 1024; ++fd) {
      sockaddr_in6 peer{};
      socklen_t size = sizeof peer;
      getpeername(fd, reinterpret_cast<sockaddr*>(&peer), &size);
      if (ntohs(peer.sin6_port) == local_endpoint(server.get()).port) {
        return fd;
      }
    }
    return -1;
  }
  void reset_theirs() {
    const linger at_once{.l_onoff = 1};
    setsockopt(theirs.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
    theirs = Descriptor();
  }

  Poller poller;
  crypto::Random random = system_random();
  SourcePorts ports{random};
  Descriptor server = bound_socket(SOCK_STREAM);
  Descriptor theirs;
  std::unique_ptr<relay::Socket> ours;
};

TEST_F(TcpSocketTest, ReportsARefusal) {
  dial();
  EXPECT_EQ(ours->state(), State::kRefused);
}

TEST_F(TcpSocketTest, AQuietDestinationGivesASignOfLifeWhenAsked) {
  establish();
  ours->ask_for_life(now());
  send(theirs.get(), "x", 1, 0);
  ASSERT_TRUE(poll_until(poller, [&] { return ours->readable(); }));
  EXPECT_EQ(ours->ask_for_life(now()), std::nullopt) << "data may be a repeat";
  std::optional<Instant> heard;
  // The usual keep-alive would come after 60 s.
  for (const Instant end = now() + 50s; !heard && now() < end; heard = ours->ask_for_life(now())) {
    poller.wait(boot_now() + 100ms);
  }
  EXPECT_TRUE(heard);
}

TEST_F(TcpSocketTest, ReadsOnAfterItsOwnFin) {
  establish();
  EXPECT_EQ(ours->write(as_bytes("ask")), 3);
  ours->finish();
  EXPECT_EQ(their_read(), 3);
  EXPECT_EQ(their_read(), 0);
  send(theirs.get(), "an answer", 9, 0);
  theirs = Descriptor();
  EXPECT_EQ(read_to_the_end(), "an answer");
  EXPECT_FALSE(ours->broken());
}

TEST_F(TcpSocketTest, CountsWhatWaitsToBeRead) {
  establish();
  send(theirs.get(), "a backlog", 9, 0);
  ASSERT_TRUE(poll_until(poller, [&] { return ours->readable(); }));
  ByteArray<2> room;
  ours->read(room);
  EXPECT_EQ(ours->backlog(), 7);
}

TEST_F(TcpSocketTest, ItsProbesOutlastTheLongestOutage) {
  establish();
  const int fd = our_descriptor();
  const auto patience = [&] {
    const auto option = [&](int name) {
      int value = 0;
      socklen_t size = sizeof value;
      getsockopt(fd, IPPROTO_TCP, name, &value, &size);
      return value;
    };
    return 1s * option(TCP_KEEPCNT) * option(TCP_KEEPINTVL);
  };
  EXPECT_GE(patience(), 15min);
  ours->ask_for_life(Instant());
  EXPECT_GE(patience(), 15min);
}

TEST_F(TcpSocketTest, ItsWindowStaysNarrowUntilItsReadersRateNeedsMore) {
  establish();
  Bytes room(1 << 20);
  const auto held_after_a_burst = [&] {
    for (size_t taken = 0; taken < 20 << 20; poller.drain()) {
      send(theirs.get(), room.data(), room.size(), MSG_DONTWAIT);
      taken += ours->read(room);
    }
    while (send(theirs.get(), room.data(), room.size(), MSG_DONTWAIT) > 0) {
    }
    EXPECT_TRUE(poll_until(poller, [&] {
      tcp_info info{};
      socklen_t size = sizeof info;
      getsockopt(theirs.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
      return info.tcpi_backoff > 0;
    }));
    return ours->backlog();
  };
  ours->widen_for(1000);
  const size_t narrow = held_after_a_burst();
  EXPECT_LT(narrow, 330'000);
  ours->widen_for(size_t{1} << 36);
  EXPECT_GT(held_after_a_burst(), narrow);
}

TEST_F(TcpSocketTest, ResetsUnlessClosed) {
  establish();
  ours.reset();
  EXPECT_EQ(their_read(), -ECONNRESET);
  establish();
  ours->close();
  ours.reset();
  EXPECT_EQ(their_read(), 0);
}

TEST_F(TcpSocketTest, AResetThatAWriteFoundIsNoCleanEnd) {
  establish();
  send(theirs.get(), "a prefix", 8, 0);
  reset_theirs();
  while (ours->write(as_bytes("x")) > 0) {
  }
  EXPECT_EQ(read_to_the_end(), "a prefix");
  EXPECT_FALSE(ours->ended());
}

TEST_F(TcpSocketTest, KnowsWhetherADestinationThatResetHadMoreToSend) {
  if (utsname system{}; uname(&system) == 0 && strverscmp(system.release, "6.2") < 0) {
    GTEST_SKIP() << "this kernel does not tell its window";
  }
  for (const bool has_more : {false, true}) {
    establish();
    const Bytes bytes(10'000);
    while (send(theirs.get(), bytes.data(), bytes.size(), MSG_DONTWAIT) > 0 && has_more) {
    }
    ASSERT_TRUE(poll_until(poller, [&] {
      tcp_info info{};
      socklen_t size = sizeof info;
      getsockopt(our_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
      return info.tcpi_last_data_recv > 500;
    }));
    reset_theirs();
    ASSERT_TRUE(poll_until(poller, [&] { return ours->broken(); }));
    EXPECT_EQ(ours->was_held_back(), has_more);
  }
}

TEST_F(TcpSocketTest, NoticesAResetAfterTheDestinationsFin) {
  establish();
  shutdown(theirs.get(), SHUT_WR);
  read_to_the_end();
  reset_theirs();
  EXPECT_TRUE(poll_until(poller, [&] { return ours->broken(); }));
}

TEST_F(TcpSocketTest, AFinCountsThoughAResetFollowsBeforeEitherIsSeen) {
  establish();
  send(theirs.get(), "whole", 5, 0);
  shutdown(theirs.get(), SHUT_WR);
  reset_theirs();
  ASSERT_TRUE(poll_until(poller, [&] { return ours->broken(); }));
  EXPECT_EQ(read_to_the_end(), "whole");
  EXPECT_TRUE(ours->ended());
}

TEST_F(TcpSocketTest, ReadsWhatIsBehindAnUrgentByte) {
  establish();
  const int on = 1;
  setsockopt(theirs.get(), IPPROTO_TCP, TCP_CORK, &on, sizeof on);
  send(theirs.get(), "output!", 7, MSG_OOB);
  send(theirs.get(), "prompt", 6, 0);
  setsockopt(theirs.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  std::string text;
  poll_until(poller, [&] {
    ByteArray<64> room;
    text += as_text(ByteView(room).first(ours->readable() ? ours->read(room) : 0));
    return text.ends_with("prompt");
  });
  EXPECT_EQ(text, "outputprompt");
}

TEST_F(TcpSocketTest, CountsWhatItsDestinationHasNotTakenButNoFin) {
  establish();
  while (ours->write(Bytes(1 << 16)) > 0) {
  }
  ours->finish();
  EXPECT_GT(ours->undelivered(), 0);
  while (their_read() > 0) {
  }
  EXPECT_TRUE(poll_until(poller, [&] { return ours->undelivered() == 0; }));
}

}  // namespace
}  // namespace refract::io
