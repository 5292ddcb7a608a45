// What crosses the backplane joined: Emits that the gate splits, and ACKs that a tap holds.

#include "known_bug.hpp"
#include "tap/path_fixture.hpp"
#include "wire/backplane/unpack.hpp"

namespace refract::tap::test {
namespace {

// The sealed Emits, back to back, as a datagram.
Bytes join(MockRelay& from, const std::vector<std::pair<uint32_t, Bytes>>& emits, Instant now) {
  Bytes joined;
  for (const auto& [number, packet] : emits) {
    from.port.send(*from.port.find(1), Kind::kEmit, number, packet, now);
    append(joined, std::exchange(from.outbox, {}).at(0).bytes);
  }
  return joined;
}

Bytes frame_of(ByteView datagram) {
  return backplane_frame({small_fleet().taps[0].address, small_fleet().taps[0].port}, datagram);
}

TEST_P(Path, EachEmitOfADatagramLeavesWholeAndInOrderBehindItsOwnLinkHeader) {
  own_at_gate();
  const Connection first = flow;
  flow = Connection::ipv6();
  flow.shim = hex("8100 0007 86dd");
  own_at_gate();
  const uint32_t number = emit_number(flow.id, 1);
  int64_t sent = 1000;
  for (const auto& sizes : std::vector<std::vector<size_t>>{
           {1428, 1428}, {1, 1428, 0}, {700, 700, 700, 700}, {0, 0}, {1428, 1428}}) {
    std::vector<std::pair<uint32_t, Bytes>> emits;
    std::vector<Bytes> frames;
    for (const size_t size : sizes) {
      const Connection& of = emits.size() % 2 == 0 ? flow : first;
      // Without PSH, the far end would hold a packet back to merge it.
      emits.emplace_back(
          number, of.packet(Side::kDecoy, tcp::kAck | tcp::kPsh, sent, 600, Bytes(size, sent)));
      frames.push_back(of.frame(Side::kDecoy, emits.back().second));
    }
    EXPECT_EQ(send(Interface::kBackplane, frame_of(join(relay, emits, path->now()))).to_client,
              frames);
    sent += 1;
  }
}

TEST_P(Path, EachEmitOfADatagramIsJudgedAlone) {
  own_at_gate();
  const uint32_t ours = emit_number(flow.id, 1);
  const Bytes packet = flow.down(1000, 100);
  const Bytes frame = flow.frame(Side::kDecoy, packet);
  const auto pass = [&](ByteView datagram) {
    return send(Interface::kBackplane, frame_of(datagram)).to_client;
  };
  const Bytes deposed = join(relay, {{ours + 1, packet}, {ours, packet}, {ours, packet}}, {});
  EXPECT_THAT(pass(deposed), ElementsAre(frame, frame));
  relay.inbox.clear();
  EXPECT_THAT(pass(deposed), IsEmpty()) << "a replay";

  Bytes forged = join(relay, {{ours, packet}, {ours, packet}}, {});
  forged.back() ^= 1;
  EXPECT_THAT(pass(forged), ElementsAre(frame));
  forged = join(relay, {{ours, packet}, {ours, packet}}, {});
  forged.pop_back();
  EXPECT_THAT(pass(forged), ElementsAre(frame));

  EXPECT_THAT(pass(join(relay, {{ours + 1, packet}, {ours + 1, packet}}, {})), IsEmpty());
  EXPECT_EQ(take(relay).header.kind, Kind::kDeposed);
}

TEST_P(Path, ALinkFrameThatLooksLikeOneToSplitPassesUnchanged) {
  const Cuts cuts{.type = Cuts::kType, .count = 2, .parts = {{{40, 100}, {100, 160}}}};
  Bytes frame(160);
  std::memcpy(frame.data(), &cuts, sizeof cuts);
  EXPECT_THAT(send(Interface::kDecoy, frame).to_client, ElementsAre(frame));
}

TEST_P(Path, ATapSaysHowLongADatagramHasReachedItAndFitsItsClientPort) {
  shared().longest_frame = 3018;
  for (const auto& [size, room] : {std::pair{1972, 1972}, {3372, 2976}}) {
    relay.port.send_padded(*relay.port.find(1), Measure{}, size, path->now());
    relay.inbox.clear();
    send(Interface::kBackplane, next_frame(relay));
    EXPECT_EQ(take(relay).header.number, room);
  }
}

TEST_P(Path, TheAnswerToALongDatagramTriesTheWayBack) {
  const Measure sent{path->now()};
  relay.port.send_padded(*relay.port.find(1), sent, kMaxDatagram, path->now());
  relay.inbox.clear();
  send(Interface::kBackplane, next_frame(relay));
  const auto answer = take(relay);
  EXPECT_GE(answer.body.size(), kMaxPacket);
  EXPECT_EQ((Message{answer.header, answer.body}.as<Measure>().value().round), sent.round);
}

TEST_P(Path, ItTriesItForATagWithAFullSegmentToo) {
  relay.port.send_padded(*relay.port.find(1), Measure{path->now()}, kMaxDatagram, path->now());
  relay.inbox.clear();
  send(Interface::kBackplane, next_frame(relay));
  const size_t tried = take(relay).body.size();
  KNOWN_BUG(1472, { EXPECT_GE(tried, sizeof(Tagged) + kMaxPacket); });
}

class Holding : public Path {
 protected:
  Holding() { own(20ms); }

  void own(Duration decoy_trip) {
    const DecoyPath far{.round_trip = static_cast<uint16_t>(decoy_trip / DecoyPath::kUnit)};
    ask(relay, Own{.flow = flow.id, .gate = 2, .path = far});
    from_client(flow.up(0, {}));
    relay.inbox.clear();
  }

  [[nodiscard]] Bytes ack(int64_t acked) const {
    return flow.packet(Side::kClient, tcp::kAck, 0, acked);
  }

  // The packets of the oldest page.
  std::vector<Bytes> collect(bool goes_on = true, size_t size = kHeaderSize + kMaxBody) {
    relay.port.send_padded(*relay.port.find(1), Collect{goes_on, 1}, size, path->now());
    send(Interface::kBackplane, next_frame(relay));
    // However slow the test is.
    path->tables().queues[0].holds_until += goes_on ? 1h : 0h;
    std::vector<Bytes> packets;
    for (const MockRelay::Received& page : std::exchange(relay.inbox, {})) {
      pages_left = page.header.number;
      for_each_collected({page.header, page.body}, [&](const Message& diverted) {
        packets.push_back(to_bytes(diverted.body));
        times.push_back(diverted.header.time);
      });
    }
    return packets;
  }

  bool is_held(ByteView packet) {
    const Effects effects = from_client(packet);
    EXPECT_THAT(effects.to_decoy, IsEmpty());
    relay.inbox.clear();
    return effects.to_backplane.empty();
  }

  uint32_t pages_left = 0;
  std::vector<Instant> times;
};

INSTANTIATE_TEST_SUITE_P(Both, Holding, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(Holding, AcksWaitOnlyWhileTheShardAsksAndKeepTheirTimes) {
  EXPECT_FALSE(is_held(ack(1)));
  EXPECT_THAT(collect(), IsEmpty());
  const Instant before = path->now();
  EXPECT_TRUE(is_held(ack(2)));
  const Instant between = path->now();
  EXPECT_TRUE(is_held(ack(3)));
  EXPECT_THAT(collect(false), ElementsAre(ack(2), ack(3)));
  EXPECT_TRUE(before <= times.at(0) && times[0] <= between && between <= times.at(1));
  EXPECT_FALSE(is_held(ack(4)));

  collect();
  path->tables().queues[0].holds_until = path->now();
  EXPECT_FALSE(is_held(ack(5))) << "the shard has stopped asking";
}

TEST_P(Holding, LongDataWaitsOnlyBehindItsOwnFlowsAcks) {
  collect();
  EXPECT_FALSE(is_held(flow.up(0, Bytes(500))));
  const Bytes bare = flow.packet(Side::kClient, tcp::kAck, 500, 5);
  const Bytes full = flow.up(500, Bytes(1448));
  EXPECT_TRUE(is_held(bare));
  EXPECT_TRUE(is_held(full));
  EXPECT_THAT(collect(), ElementsAre(bare));
  EXPECT_EQ(pages_left, 1);
  EXPECT_THAT(collect(), ElementsAre(full));
  EXPECT_FALSE(is_held(flow.up(1948, Bytes(500))));
}

TEST_P(Holding, ShortDataWaitsUnlessItIsASecondTry) {
  collect();
  const Bytes request = flow.packet(Side::kClient, tcp::kAck | tcp::kPsh, 0, 5, Bytes(400));
  EXPECT_TRUE(is_held(request));
  EXPECT_THAT(collect(), ElementsAre(request));
  EXPECT_FALSE(is_held(request));
}

TEST_P(Holding, ANearDecoysAcksNeverWait) {
  ++flow.id.key.client.port;
  own(1ms);
  collect();
  EXPECT_FALSE(is_held(ack(1)));
}

TEST_P(Holding, AFullQueueLosesNothing) {
  collect();
  std::vector<Bytes> held;
  while (is_held(ack(std::ssize(held)))) {
    held.push_back(ack(std::ssize(held)));
  }
  EXPECT_THAT(collect(true, 100), IsEmpty()) << "it brought no room for a page";
  std::vector<Bytes> collected;
  for (size_t page = 0; page < Queue::kPages; ++page) {
    std::ranges::copy(collect(), std::back_inserter(collected));
  }
  EXPECT_EQ(collected, held);
}

}  // namespace
}  // namespace refract::tap::test
