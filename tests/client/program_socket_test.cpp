#include "io/client/program_socket.hpp"

#include <gtest/gtest.h>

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
}

}  // namespace
}  // namespace refract::io
