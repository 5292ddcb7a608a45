// The link header behind which a tap's RST goes to the decoy.

#include "known_bug.hpp"
#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

class DecoyLinks : public Path {
 protected:
  // Of another client of the same decoy.
  void pass_syn(Connection of, std::string_view shim) {
    ++of.id.key.client.address.bytes.back();
    of.shim = hex(shim);
    send(Interface::kClient, of.frame(Side::kClient, of.syn()));
  }

  // The link header of the RST that answers an owned flow's frame.
  Bytes reset_behind(std::string_view shim) {
    flow.shim = hex(shim);
    ask(relay, Own{flow.id, 1, 2});
    const Bytes frame = from_decoy(flow.down(0, 100)).to_decoy.at(0);
    const uint32_t ip = frame::find_ip(Head::of(frame));
    EXPECT_EQ(tcp::parse_segment(ByteView(frame).subspan(ip)).value().flags, tcp::kRst);
    return to_bytes(ByteView(frame).first(ip));
  }

  Bytes upward(std::string_view shim) {
    return Connection{flow.id, hex(shim)}.frame(Side::kClient, {});
  }
};

INSTANTIATE_TEST_SUITE_P(Both, DecoyLinks, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(DecoyLinks, AResetHasTheLabelsThatLeadToTheDecoy) {
  constexpr std::string_view kFour = "8847 00001040 00002040 00003040 00004140";
  for (const Connection& each : {Connection(), Connection::ipv6()}) {
    flow = each;
    const std::string_view none = flow.id.key.client.address.is_v4() ? "0800" : "86dd";
    for (const auto& [up, down] : std::vector<std::pair<std::string_view, std::string_view>>{
             {"8847 00007140", "8847 00009140"},
             {none, kFour},
             {kFour, none},
             {"8100 0007 8847 00007140", "8100 a007 8847 00008040 00009140"}}) {
      pass_syn(flow, up);
      EXPECT_EQ(reset_behind(down), upward(up)) << up;
    }
  }
}

TEST_P(DecoyLinks, ASynWithALowTtlSpoilsNoReset) {
  pass_syn(flow, "8847 00006001 00007101");
  EXPECT_EQ(reset_behind("8847 00009140"), upward("8847 00006040 00007140"));
}

TEST_P(DecoyLinks, ThoseOfAnotherDecoyOrVlanAreNotTaken) {
  pass_syn(flow, "8100 0007 8847 00007140");
  pass_syn(flow, "8100 0008 8847 00008140");
  pass_syn(Connection::ipv6(), "8100 0007 8847 00006140");
  EXPECT_EQ(reset_behind("8100 0007 8847 00009140"), upward("8100 0007 8847 00007140"));
  EXPECT_EQ(reset_behind("8100 0009 0800"), upward("8100 0009 0800"));
}

TEST_P(DecoyLinks, NoResetHasTheClientsLabelThoughNoSynHasCrossedTheLink) {
  const Bytes link = reset_behind("8847 00009140");
  KNOWN_BUG(35, { EXPECT_NE(link, upward("8847 00009140")); });
}

}  // namespace
}  // namespace refract::tap::test
