// A gate whose link fails, or comes to lead to another next hop.

#include "known_bug.hpp"
#include "tap/link_watch.hpp"
#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

class ChangingLink : public Path {
 protected:
  void own_behind(const Connection& connection) {
    flow = connection;
    own_at_gate();
    emit(relay, 1, data());
  }

  [[nodiscard]] Bytes data() const { return flow.down(1000, 100); }

  // The frame in which the owner's next try leaves.
  Bytes try_again() {
    for (Entry& entry : path->tables().flows) {
      entry.last.time -= 200ms;
    }
    return emit(relay, 1, data()).to_client.at(0);
  }

  // An unlisted server's, for the client's neighbour.
  void pass_syn_ack(Connection other) {
    ++other.id.key.client.address.bytes.back();
    ++other.id.key.decoy.address.bytes.back();
    send(Interface::kDecoy, other.frame(Side::kDecoy, other.syn_ack()));
  }

  void let_old_headers_lapse() { shared().link_headers = {}; }
};

INSTANTIATE_TEST_SUITE_P(Both, ChangingLink, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(ChangingLink, AStalledFlowTakesTheHeaderThatNowLeadsToItsNetwork) {
  for (Connection moved : {Connection(), Connection::ipv6()}) {
    const std::string type = moved.id.key.client.address.is_v4() ? "0800" : "86dd";
    own_behind(moved);
    for (const std::string& shim : {"8100 0007" + type, "8100 0008" + type,
                                    std::string("8847 00001040 00002040 00003040 00004140")}) {
      try_again();
      moved.shim = hex(shim);
      let_old_headers_lapse();
      pass_syn_ack(moved);
      EXPECT_EQ(try_again(), moved.frame(Side::kDecoy, data())) << shim;
    }
  }
}

TEST_P(ChangingLink, NoSegmentIsLostBeforeThat) {
  own_behind(flow);
  flow.shim = hex("8100 0007 0800");
  let_old_headers_lapse();
  pass_syn_ack(flow);
  const Bytes frame = emit(relay, 1, flow.down(1100, 100)).to_client.at(0);
  KNOWN_BUG(1408, { EXPECT_TRUE(frame == flow.frame(Side::kDecoy, flow.down(1100, 100))); });
}

TEST_P(ChangingLink, SoDoesTheResetOfAClosedFlow) {
  own_behind(flow);
  ask(relay, Release{flow.id, 1});
  const Bytes reset = flow.packet(Side::kDecoy, tcp::kRst, 0, 0);
  send_reset(reset);
  flow.shim = hex("8100 0007 0800");
  let_old_headers_lapse();
  pass_syn_ack(flow);
  EXPECT_THAT(send_reset(reset).to_client, ElementsAre(flow.frame(Side::kDecoy, reset)));
}

TEST_P(ChangingLink, AFlowKeepsAHeaderThatIsStillInUse) {
  const Instant start = path->now();
  own_behind(flow);
  const Bytes usual = try_again();
  Connection other = flow;
  other.shim = hex("8100 0007 0800");
  pass_syn_ack(other);
  const Entry& entry = *std::ranges::find(path->tables().flows, flow.id, &Entry::flow);
  const uint64_t header = hash_of_link(shared(), entry.link);
  EXPECT_TRUE(shared().link_headers.has(header, start)) << "its own SYN-ACK had it";
  // The kernel's clock goes on.
  shared().link_headers.keep(header, kNever);
  EXPECT_EQ(try_again(), usual);
}

TEST_P(ChangingLink, AnotherNetworksHeaderIsNotTaken) {
  own_behind(flow);
  const Bytes usual = try_again();
  Connection other = flow;
  other.shim = hex("8100 0007 0800");
  ++other.id.key.client.address.bytes[14];
  let_old_headers_lapse();
  pass_syn_ack(other);
  EXPECT_EQ(try_again(), usual);
}

TEST_P(ChangingLink, NoHandoffBeginsOnALinkThatIsDown) {
  LinkWatch link(shared());
  // Far from the data path's clock, which goes on in the kernel.
  const Instant now = path->now() + 1h;
  own_at_gate();
  link.update(false, path->now() - 500ms);
  link.update(false, now);
  emit(relay, 1, data());
  link.update(true, now);
  EXPECT_THAT(emit(relay, 1, flow.down(1100, 100)).to_client, IsEmpty()) << "it would show a gap";
  EXPECT_EQ(emit(relay, 1, data()).to_client.size(), 1);

  ++flow.id.key.client.port;
  watch_at_gate();
  link.update(false, now);
  EXPECT_EQ(claim(relay, 0), Status::kUnknown);
}

TEST_P(ChangingLink, APongSaysThatTheLinkIsDownUntilTheDaemonsWordLapses) {
  const auto says_down = [&] {
    const Effects answer = tell(relay, Kind::kPing, 0, bytes_of(Ping{}));
    return answer.to_backplane.at(0).at(kBodyOffset + offsetof(Pong, link_is_down)) != 0;
  };
  LinkWatch link(shared());
  link.update(false, path->now() - 500ms);
  link.update(false, path->now() + 1h);
  EXPECT_TRUE(says_down());
  link.update(true, path->now());
  EXPECT_FALSE(says_down());
  link.update(false, path->now() - 2 * LinkWatch::kLease);
  EXPECT_FALSE(says_down());
}

TEST_P(ChangingLink, ABriefFailureIsToldUntilEveryShardHasPinged) {
  constexpr size_t kTaps = 24, kShards = 600;
  shared().taps.count = kTaps - 1;
  shared().relays.count = kShards;
  LinkWatch link(shared());
  const Instant failed = path->now();
  link.update(false, failed);
  link.update(true, failed + 5ms);
  link.update(true, failed + 10ms);
  EXPECT_TRUE(is_link_down(shared(), failed + turn_interval(kTaps, kShards) + kPingInterval));
  EXPECT_FALSE(is_link_down(shared(), failed + LinkWatch::kLease));
}

}  // namespace
}  // namespace refract::tap::test
