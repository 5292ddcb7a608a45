// A link that fails beyond the tap's port, between routers that run BFD. No daemon runs.

#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

struct Bfd {
  uint8_t state = 3;  // up
  Duration interval = 300ms;
  uint8_t ttl = 255;
};

class LinkHealth : public Path {
 protected:
  void pass(Bfd bfd, Side from = Side::kClient) {
    Writer out;
    if (flow.id.key.client.address.is_v4()) {
      out.bytes(hex("45c00034 00000000")).u8(bfd.ttl).bytes(hex("11 0000 c6120001 c6120002"));
    } else {
      out.bytes(hex("6c000000 0020 11")).u8(bfd.ttl).bytes(Bytes(32, 0xfd));
    }
    out.bytes(hex("c000 0ec8 0020 0000 20")).u8(bfd.state << 6).u8(3).u8(24).u32(1).u32(2);
    out.u32(bfd.interval / 1us).u32(bfd.interval / 1us).u32(0);
    EXPECT_TRUE(passes(from, out.view()));
  }

  bool is_down_after(Duration silence) {
    shared().router_due -= shared().router_due == Instant{} ? 0s : silence;
    return says_down();
  }
};

INSTANTIATE_TEST_SUITE_P(Both, LinkHealth, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(LinkHealth, ItIsDownWhileTheClientsRouterIsSilent) {
  Connection tagged;
  tagged.shim = hex("8100 0007 0800");
  for (const Connection& each : {Connection(), Connection::ipv6(), tagged}) {
    flow = each;
    pass({});
    EXPECT_TRUE(is_down_after(3100ms));
    pass({}, Side::kDecoy);
    EXPECT_TRUE(says_down());
    pass({.state = 1, .interval = 1min});
    EXPECT_FALSE(is_down_after(2min));
  }
}

TEST_P(LinkHealth, SilenceProvesNothingWithoutBfd) {
  EXPECT_FALSE(is_down_after(10s));
  pass({.ttl = 254});
  EXPECT_FALSE(is_down_after(10s)) << "it came from beyond the router";
  pass({});
  pass({.state = 0});
  EXPECT_FALSE(is_down_after(10s)) << "the session was ended";
}

TEST_P(LinkHealth, NorWhileRoutesUseTheLink) {
  for (const Side side : {Side::kClient, Side::kDecoy}) {
    pass({});
    ASSERT_TRUE(is_down_after(10s));
    EXPECT_TRUE(passes(side, side == Side::kClient ? flow.syn() : flow.syn_ack()));
    EXPECT_FALSE(is_down_after(10s));
  }
}

}  // namespace
}  // namespace refract::tap::test
