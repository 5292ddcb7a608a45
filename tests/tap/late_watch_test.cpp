// A watch that reaches the gate after the decoy's flight.

#include "tap/late_watch.hpp"

#include "tap/fleet_fixture.hpp"
#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

class LateWatch : public Path, backplane::Sink {
 protected:
  LateWatch() {
    from_client(flow.syn());
    from_decoy(flow.syn_ack());
  }

  // Returns what the gate has for its daemon.
  std::vector<HelloCopy> watch(MockRelay& from) {
    const Effects effects = tell(from, Kind::kWatch, 0, bytes_of(Watch{flow.id}));
    from.inbox.clear();
    return effects.hellos;
  }

  // The packets that the daemon then sends the relay.
  std::vector<Bytes> copies(const std::vector<HelloCopy>& news) {
    Courier courier(path->tables(), *this);
    for (const HelloCopy& each : news) {
      send_flight(path->tables(), courier, each);
    }
    for (const Bytes& datagram : std::exchange(sent_, {})) {
      relay.receive(datagram, path->now());
    }
    std::vector<Bytes> packets;
    for (const MockRelay::Received& message : std::exchange(relay.inbox, {})) {
      packets.push_back(message.body);
      EXPECT_EQ(message.header.kind, Kind::kFromDecoy);
      EXPECT_EQ(message.header.number, packets.size());
    }
    return packets;
  }

  // Not even if the decoy sends some of it again.
  void expect_no_takeover() {
    EXPECT_THAT(watch(relay), IsEmpty());
    from_decoy(flow.down(0, 1000));
    expect_carried(relay, Kind::kFromDecoy, flow.down(0, 1000), 2);
    EXPECT_EQ(claim(relay, 1), Status::kMoved);
  }

  void fill_ring() {
    const Connection ours = flow;
    for (size_t i = 0; i < path->tables().flight_ring.size(); ++i) {
      flow.id.key.client.port = ours.id.key.client.port + 1 + i / Flight::kMost;
      if (i % Flight::kMost == 0) {
        from_decoy(flow.syn_ack());
      }
      from_decoy(flow.down(0, 100));
    }
    flow = ours;
  }

 private:
  MutableBytes datagram(const Endpoint&, size_t size) override { return sent_.emplace_back(size); }

  std::vector<Bytes> sent_;
};

INSTANTIATE_TEST_SUITE_P(Both, LateWatch, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(LateWatch, GetsTheFlightAndTheGateCountsIt) {
  const std::vector flight{flow.packet(Side::kDecoy, tcp::kAck, 0, 300), flow.down(0, 1400),
                           flow.down(2800, 300), flow.down(1400, 1400)};
  for (const Bytes& packet : flight) {
    EXPECT_TRUE(passes(Side::kDecoy, packet));
  }
  EXPECT_THAT(relay.inbox, IsEmpty());
  EXPECT_EQ(copies(watch(relay)), flight);
  EXPECT_THAT(watch(relay), IsEmpty()) << "a repeat counts nothing twice";
  EXPECT_EQ(claim(relay, 3), Status::kMoved);
  const uint32_t end = Connection::kDecoyIsn + 1 + 3100;
  const auto won = ask<ClaimReply>(relay, Claim{.flow = flow.id, .passed = 4, .next_seq = end});
  EXPECT_EQ(won.status, Status::kOk);
  EXPECT_EQ(won.next_seq, end);
  EXPECT_EQ(to_bytes(won.last.view()),
            to_bytes(ByteView(flight[3]).first(flight[3].size() - 1400)));
}

TEST_P(LateWatch, TheCountGoesOnInMidFlight) {
  from_decoy(flow.down(0, 1400));
  const auto news = watch(relay);
  from_decoy(flow.down(1400, 300));
  expect_carried(relay, Kind::kFromDecoy, flow.down(1400, 300), 2);
  EXPECT_THAT(copies(news), ElementsAre(flow.down(0, 1400)));
  EXPECT_EQ(claim(relay, 2), Status::kOk);
}

TEST_P(LateWatch, OneThatIsInTimeNeedsNoDaemon) {
  for (uint32_t i = 0; i <= Flight::kMost; ++i) {
    from_decoy(flow.packet(Side::kDecoy, tcp::kAck, 0, i));
  }
  EXPECT_THAT(watch(relay), IsEmpty());
  from_decoy(flow.down(0, 1000));
  EXPECT_THAT(watch(relay), IsEmpty());
  EXPECT_EQ(claim(relay, 1), Status::kOk);
  EXPECT_EQ(shared().flight_packets, Flight::kMostAhead);
}

TEST_P(LateWatch, OneThatIsRefusedGetsNothing) {
  from_decoy(flow.down(0, 1000));
  ask(relay, Release{flow.id});
  EXPECT_THAT(watch(relay), IsEmpty());
  EXPECT_THAT(watch(other), IsEmpty());
}

TEST_P(LateWatch, NothingIsKeptOnceTheDecoyHasHeardMore) {
  from_decoy(flow.down(0, 1000));
  EXPECT_TRUE(passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kAck, 1000, 680, Bytes(100))));
  from_decoy(flow.down(1100, 100));
  EXPECT_EQ(shared().flight_packets, 1);
  expect_no_takeover();
}

TEST_P(LateWatch, GetsNoPartOfAFlightThatIsTooLong) {
  for (int64_t i = 0; i <= Flight::kMost; ++i) {
    EXPECT_TRUE(passes(Side::kDecoy, flow.down(100 * i, 100)));
  }
  expect_no_takeover();
}

TEST_P(LateWatch, GetsNoPartOfOneWithAPacketThatCannotBeCarried) {
  from_decoy(flow.down(0, 1000));
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(1000, kMaxPacket - 30)));
  expect_no_takeover();
}

TEST_P(LateWatch, GetsNothingOfAnEarlierConnectionOnItsPorts) {
  from_decoy(flow.down(0, 1000));
  flow.id.client_isn += 100'000;
  from_decoy(flow.syn_ack());
  from_decoy(flow.down(0, 500));
  EXPECT_THAT(copies(watch(relay)), ElementsAre(flow.down(0, 500)));
}

TEST_P(LateWatch, GetsNothingOnceOtherFlightsHaveTakenThePlace) {
  from_decoy(flow.down(0, 1000));
  fill_ring();
  expect_no_takeover();
}

TEST_P(LateWatch, ASlowDaemonSendsNoOtherFlowsPackets) {
  from_decoy(flow.down(0, 1000));
  const auto news = watch(relay);
  ASSERT_EQ(news.size(), 1);
  fill_ring();
  EXPECT_THAT(copies(news), IsEmpty());
  EXPECT_EQ(claim(relay, 0), Status::kMoved);
}

TEST_F(Fleet, TheGatesDaemonSendsALateWatchTheFlightWithItsTime) {
  pass(2, Side::kDecoy, flow.syn_ack());
  const Instant passed = now;
  pass(2, Side::kDecoy, flow.down(0, 1000));
  run(50ms);
  tell(kFirstRelay, {1, 2, 3}, Watch{flow.id});
  run(1ms);
  const Received copies = received(Kind::kFromDecoy);
  ASSERT_EQ(copies.size(), 1);
  EXPECT_EQ(copies[0].header.to.node, kFirstRelay);
  EXPECT_EQ(copies[0].header.time, passed);
  EXPECT_EQ(copies[0].body, flow.down(0, 1000));
}

// The client need not wait for those bytes, so it might send its offer without acknowledging them.
TEST_F(Fleet, ATapThatHasPassedTheEndOfAFlightRefusesItsWatch) {
  const auto watch = [&](uint16_t tap) {
    tell(kFirstRelay, {tap}, Watch{flow.id});
    return received(Kind::kWatchReply).at(0).as<WatchReply>().status;
  };
  pass(2, Side::kDecoy, flow.syn_ack());
  pass(2, Side::kDecoy, flow.down(0, 1000));
  EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(1000, 100)));
  pass(1, Side::kDecoy, flow.down(1100, 0));
  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_EQ(watch(1), Status::kOk);
    EXPECT_EQ(watch(2), Status::kOk);
    EXPECT_EQ(watch(3), Status::kUnknown);
    pass(1, Side::kDecoy, flow.down(1100, 100));
  }
  tell(kFirstRelay, {1, 2, 3}, Release{flow.id});
  run(kGateTombstone + 1s);
  flow.id.client_isn += 100'000;
  EXPECT_EQ(watch(3), Status::kOk) << "of a later connection";
}

TEST_F(Fleet, ATagThatWaitedThroughAStallOfTheDaemonIsHandedOn) {
  say_hello(tag());
  now += 50ms;
  run(1ms);
  EXPECT_EQ(received(Kind::kTagged).size(), 1);
}

}  // namespace
}  // namespace refract::tap::test
