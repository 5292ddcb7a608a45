// A dead flow's reset on links whose MPLS labels differ by direction.

#include "known_bug.hpp"
#include "tap/fleet_fixture.hpp"

namespace refract::tap::test {
namespace {

using testing::ElementsAre;

constexpr std::string_view kToDecoy = "8847 00007140";
constexpr std::string_view kToClient = "8847 00009140";

class LabelledReset : public Fleet {
 protected:
  void frame(Side toward, ByteView frame) override {
    if (toward == Side::kClient) {
      sent.push_back(to_bytes(frame));
    }
  }

  // Tap 2 is its gate, whose daemon has yet to leave the header with the others.
  void take() {
    flow.shim = hex(kToClient);
    hand_off();
  }

  void release() { tell(kFirstRelay, {1, 2, 3}, Release{flow.id, 1}); }

  void accept_next_flow(uint16_t tap) {
    Connection next = behind(kToClient);
    ++next.id.key.client.port;
    taps[tap]->handle_frame(Side::kDecoy, next.frame(Side::kDecoy, next.syn_ack()), now);
    run(2s);
  }

  // What leaves any tap for the client, when it tries at this one and a relay answers.
  std::vector<Bytes> try_at(uint16_t tap, std::string_view shim = kToDecoy) {
    sent.clear();
    flow.shim = hex(shim);
    pass(tap, Side::kClient, flow.up(600, Bytes(10)));
    Port& port = relays[kFirstRelay]->port;
    port.send(*port.find(tap), Kind::kReset, reset_number(now), reset(), now);
    deliver();
    return sent;
  }

  [[nodiscard]] Connection behind(std::string_view shim) const { return {flow.id, hex(shim)}; }
  [[nodiscard]] Bytes reset() const { return flow.packet(Side::kDecoy, tcp::kRst, 0, 0); }
  [[nodiscard]] Bytes reset_behind(std::string_view shim) const {
    return behind(shim).frame(Side::kDecoy, reset());
  }

  std::vector<Bytes> sent;
};

TEST_F(LabelledReset, AGateThatRebootedLearnsTheLabelFromTheClientsNextFlow) {
  for (const Connection& each : {Connection(), Connection::ipv6()}) {
    flow = each;
    take();
    wipe(2);
    run(2 * kRollCall);
    accept_next_flow(2);
    EXPECT_THAT(try_at(2), ElementsAre(reset_behind(kToClient)));
    EXPECT_THAT(try_at(1), ElementsAre(reset_behind(kToClient))) << "on a split route";
  }
}

TEST_F(LabelledReset, ATapThatKnowsNoWayBackHandsItToTheGateWhoseEntryMayHaveExpired) {
  take();
  pass(2, Side::kDecoy, flow.down(0, 100));
  release();
  for (int tries = 0; tries < 3; ++tries) {
    now += kLinger - 1s;
    run(kRollCall);
    EXPECT_THAT(try_at(1), ElementsAre(reset_behind(kToClient)));
  }
}

TEST_F(LabelledReset, TheGatePassesItThoughTheDecoyHasAcceptedAForgedSyn) {
  take();
  tell(kFirstRelay, {1, 2, 3},
       Own{.flow = flow.id, .gate = 2, .next_seq = Connection::kDecoyIsn + 1});
  try_at(1);
  release();
  Connection forged = behind(kToDecoy);
  forged.id.client_isn += 300'000'000;
  pass(1, Side::kClient, forged.syn());
  flow.shim = hex(kToClient);
  pass(2, Side::kDecoy, forged.syn_ack());
  run(2s);
  EXPECT_THAT(try_at(1), ElementsAre(reset_behind(kToClient)));
}

TEST_F(LabelledReset, ItIsInTimeAtAGateWhoseClockIsAhead) {
  ahead[2] = 10min;
  wipe(2);
  run(2 * kRollCall);
  take();
  release();
  run(kRollCall);
  EXPECT_THAT(try_at(1), ElementsAre(reset_behind(kToClient)));
}

TEST_F(LabelledReset, TheGateDropsOneThatHasWaitedInAQueue) {
  take();
  release();
  run(2s);
  std::vector<MockRelay::Datagram> queue;
  arrives = [&](uint16_t from, const Endpoint& to, const Bytes& bytes) {
    const bool waits = from == 1 && static_cast<Kind>(bytes[1]) == Kind::kReset;
    if (waits) {
      queue.push_back({to, bytes});
    }
    return !waits;
  };
  try_at(1);
  ASSERT_EQ(queue.size(), 1);
  taps[2]->handle_datagram(queue[0].bytes, now + 2 * kLongestQueue);
  EXPECT_THAT(sent, IsEmpty());
}

TEST_F(LabelledReset, WithoutTheGateATapLearnsItOnceTheWayBackCrossesItsLink) {
  take();
  release();
  silent = {2};
  run(kGateSilence + 1s);
  try_at(1);
  accept_next_flow(1);
  EXPECT_THAT(try_at(1), ElementsAre(reset_behind(kToClient)));
}

TEST_F(LabelledReset, WithoutLabelsItGoesBackAsTheClientsFrameCame) {
  take();
  release();
  EXPECT_THAT(try_at(1, "8100 0007 0800"), ElementsAre(reset_behind("8100 0007 0800")));
}

TEST_F(LabelledReset, AGateWithoutALinkIsHandedNone) {
  take();
  release();
  run(2s);
  taps[2]->tables().shared->link_down_until = now + 1s;
  run(kRollCall);
  EXPECT_THAT(try_at(1), ElementsAre(reset_behind(kToDecoy))) << "right if one label serves both";
  run(1s);
  EXPECT_THAT(try_at(1), ElementsAre(reset_behind(kToClient)));
}

TEST_F(LabelledReset, AGateThatHasRebootedIsHandedOnlyEveryOther) {
  take();
  wipe(2);
  run(2 * kRollCall);
  try_at(1);
  EXPECT_THAT(try_at(1), ElementsAre(reset_behind(kToDecoy))) << "right if one label serves both";
  accept_next_flow(2);
  EXPECT_THAT(try_at(1), ElementsAre(reset_behind(kToClient)));
}

TEST_F(LabelledReset, OneThatRebootedBeforeTheFlowBeganIsHandedAll) {
  wipe(2);
  run(2 * kRollCall);
  take();
  release();
  run(2s);
  for (int tries = 0; tries < 2; ++tries) {
    EXPECT_THAT(try_at(1), ElementsAre(reset_behind(kToClient)));
  }
}

TEST_F(LabelledReset, ItArrivesThoughNoConnectionHasShownARebootedGateTheWay) {
  take();
  run(1ms);
  wipe(2);
  run(2 * kRollCall);
  for (const uint16_t tap : {2, 1, 1}) {
    EXPECT_THAT(try_at(tap), ElementsAre(reset_behind(kToClient)));
  }
  tell(kFirstRelay, {2}, Claim{flow.id});
  EXPECT_EQ(received(Kind::kClaimReply).at(0).as<ClaimReply>().status, Status::kUnknown)
      << "the flow stays dead";
}

TEST_F(LabelledReset, ItArrivesThoughTheGateIsAwayAndNoConnectionHasShownTheWay) {
  take();
  release();
  silent = {2};
  run(kGateSilence + 1s);
  KNOWN_BUG(294, { EXPECT_THAT(try_at(1), ElementsAre(reset_behind(kToClient))); });
}

}  // namespace
}  // namespace refract::tap::test
