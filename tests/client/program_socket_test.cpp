#include "io/client/program_socket.hpp"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <thread>

#include "io/system/os.hpp"

namespace refract::io {
namespace {

using asio::ip::tcp;

struct ProgramSocketTest : testing::Test {
  ProgramSocketTest() {
    tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
    program.connect(acceptor.local_endpoint());
    acceptor.accept(accepted);
  }

  asio::io_context context;
  tcp::socket program{context};
  tcp::socket accepted{context};
};

TEST_F(ProgramSocketTest, SeesEachByteThatItsProgramReads) {
  ProgramSocket ours(accepted.native_handle());
  ours.refresh();
  ASSERT_EQ(ours.write(Bytes(1000)), 1000);
  ByteArray<1> byte;
  for (size_t left = 999; left > 995; --left) {
    asio::read(program, asio::buffer(byte));
    EXPECT_EQ(ours.insight().unread, left);
  }
}

// A direct site's reset is sent once. If it is lost, only a probe draws another.
TEST_F(ProgramSocketTest, ProbesASilentPeerTwiceWithinAMinute) {
  ProgramSocket ours(accepted.native_handle());
  ours.keep_alive(true);
  const auto seconds = [&](int option) {
    int value = 0;
    socklen_t size = sizeof value;
    EXPECT_EQ(getsockopt(accepted.native_handle(), IPPROTO_TCP, option, &value, &size), 0);
    return value;
  };
  EXPECT_LT(seconds(TCP_KEEPIDLE) + seconds(TCP_KEEPINTVL), 60);
}

TEST_F(ProgramSocketTest, SendsNothingBehindUnansweredProbes) {
  ProgramSocket ours(accepted.native_handle());
  ours.outlast_outages();
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_all};
  ASSERT_EQ(
      setsockopt(program.native_handle(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  const int one = 1;
  for (const int option : {TCP_KEEPINTVL, TCP_KEEPIDLE}) {
    setsockopt(accepted.native_handle(), IPPROTO_TCP, option, &one, sizeof one);
  }
  const auto await = [](const auto& condition) {
    for (int look = 0; look < 6000 && !condition(); ++look) {
      std::this_thread::sleep_for(10ms);
    }
  };
  await([&] { return os::unanswered_probes(accepted.native_handle()) > 1; });
  ours.refresh();
  EXPECT_EQ(ours.write(Bytes(10)), 0);
  setsockopt(program.native_handle(), SOL_SOCKET, SO_DETACH_FILTER, &one, sizeof one);
  await([&] { return os::unanswered_probes(accepted.native_handle()) == 0; });
  EXPECT_EQ(ours.write(Bytes(10)), 10);
}

TEST_F(ProgramSocketTest, SeesAFinThatWaitsBehindItsProgramsBytes) {
  ProgramSocket ours(accepted.native_handle());
  program.non_blocking(true);
  const Bytes block(1 << 16);
  for (std::error_code full; !full;) {
    program.write_some(asio::buffer(block), full);
  }
  EXPECT_FALSE(ours.insight().finished);
  program.shutdown(tcp::socket::shutdown_send);
  ours.refresh();
  EXPECT_FALSE(ours.has_finished());
  EXPECT_TRUE(ours.insight().finished);
  EXPECT_FALSE(ours.insight().closed);
  program.close();
  EXPECT_TRUE(ours.insight().closed);
}

TEST_F(ProgramSocketTest, LetsALittleInEveryFewMinutesFromAProgramThatItCannotSee) {
  ProgramSocket ours(accepted.native_handle());
  const Endpoint elsewhere{IpAddress::parse("192.0.2.1").value(), 1};
  ours.set_other_end(elsewhere, elsewhere);
  program.non_blocking(true);
  const auto window_is_shut = [&] {
    std::error_code full;
    program.write_some(asio::buffer(Bytes(1 << 16)), full);
    tcp_info info{};
    socklen_t size = sizeof info;
    getsockopt(program.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
    return full && info.tcpi_backoff > 1;
  };
  const auto comes_true = [](const auto& condition) {
    for (int look = 0; look < 10'000 && !condition(); ++look) {
      std::this_thread::sleep_for(1ms);
    }
    return condition();
  };
  ASSERT_TRUE(comes_true(window_is_shut));
  ours.refresh();
  const size_t before = ours.backlog();
  for (Instant at{}; at < Instant{2min}; at += 1s) {
    ours.rescue_if_closed(at);
  }
  EXPECT_TRUE(comes_true([&] { return ours.backlog() > before; }));
  ASSERT_TRUE(comes_true(window_is_shut));
  EXPECT_LT(ours.backlog(), before + 1'000'000);
}

TEST_F(ProgramSocketTest, SeesAProgramThatIsBoundToTheLoopbackDevice) {
  ASSERT_EQ(setsockopt(program.native_handle(), SOL_SOCKET, SO_BINDTODEVICE, "lo", 2), 0);
  program.shutdown(tcp::socket::shutdown_send);
  EXPECT_TRUE(ProgramSocket(accepted.native_handle()).insight().finished);
}

TEST_F(ProgramSocketTest, SeesItsProgramWithNoDescriptorToSpare) {
  program.shutdown(tcp::socket::shutdown_send);
  const ProgramSocket ours(accepted.native_handle());
  ASSERT_TRUE(ours.insight().finished);
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  const bool finished = ours.insight().finished;
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_TRUE(finished);
}

}  // namespace
}  // namespace refract::io
