// The link header behind which a tap's RST goes to the decoy.

#include "tap/fleet_fixture.hpp"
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
  flow.shim = hex("8847 00009140");
  ask(relay, Own{flow.id, 1, 2});
  const Effects effects = from_decoy(flow.down(0, 100));
  EXPECT_THAT(effects.to_client, IsEmpty());
  EXPECT_THAT(effects.to_decoy, IsEmpty());
  ASSERT_EQ(effects.hellos.size(), 1);
  EXPECT_EQ(tcp::parse_segment(effects.hellos[0].view()).value().flags, tcp::kRst);
}

TEST_P(DecoyLinks, TheFlowsOwnSynShowsTheWayByAnotherVlan) {
  flow.shim = hex("8100 0007 8847 00007140");
  from_client(flow.syn());
  EXPECT_EQ(reset_behind("8100 0008 8847 00009140"), upward("8100 0007 8847 00007140"));
}

TEST_P(DecoyLinks, TheClientsTapPassesAnotherTapsResetOnlyOnAFlowThatWasTakenOver) {
  for (const Connection& each : {Connection(), Connection::ipv6()}) {
    flow = each;
    flow.shim = hex("8847 00007140");
    const Bytes reset = flow.packet(Side::kClient, tcp::kRst, 600, 0);
    ask<WatchReply>(relay, Watch{flow.id});
    from_client(flow.up(0, Bytes(600)));
    EXPECT_THAT(tell(neighbour(), Kind::kReset, 0, reset).to_decoy, IsEmpty());
    ask(relay, Own{flow.id, 1, 3});
    EXPECT_THAT(tell(relay, Kind::kReset, 0, reset).to_decoy, IsEmpty());
    EXPECT_THAT(tell(tap3, Kind::kReset, 0, flow.up(600, Bytes(10))).to_decoy, IsEmpty());
    expect_reset(flow, tell(tap3, Kind::kReset, 0, reset));
  }
}

TEST_P(DecoyLinks, AGateDepositsItsHeaderOnlyIfThatHasLabels) {
  for (const std::string_view shim : {"0800", "8847 00009140"}) {
    ++flow.id.key.client.port;
    flow.shim = hex(shim);
    watch_at_gate();
    const Effects effects = tell(relay, Kind::kClaim, 0, bytes_of(Claim{flow.id}));
    EXPECT_EQ(effects.hellos.size(), shim == "0800" ? 0 : 1);
  }
}

class SplitLinks : public Fleet {
 protected:
  void frame(Side toward, ByteView frame) override {
    (toward == Side::kDecoy ? effects.to_decoy : effects.to_client).push_back(to_bytes(frame));
  }

  Effects effects;
};

TEST_F(SplitLinks, AGateThatKnowsNoLabelResetsTheDecoyThroughTheClientsTap) {
  const Bytes up = hex("8847 00007140"), down = hex("8847 00009140");
  tell(kFirstRelay, {1}, Watch{flow.id});
  flow.shim = up;
  pass(1, Side::kClient, flow.up(0, Bytes(600)));
  flow.shim = down;
  hand_off();
  effects = {};
  pass(2, Side::kDecoy, flow.down(0, 100));
  run(1ms);
  flow.shim = up;
  expect_reset(flow, effects);
}

}  // namespace
}  // namespace refract::tap::test
