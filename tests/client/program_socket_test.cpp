#include "io/client/program_socket.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>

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
