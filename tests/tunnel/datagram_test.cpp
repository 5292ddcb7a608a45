#include <gtest/gtest.h>

#include <map>

#include "tunnel/pair.hpp"

namespace refract::tunnel {
namespace {

struct DatagramTest : testing::Test, Pair {
  DatagramTest() {
    one->up.carry(200);
    events(*relay);
  }

  Datagram send(size_t size) {
    Datagram datagram{id, kSomewhere, Bytes(size)};
    random.fill(datagram.payload);
    client->send_datagram(id, datagram.peer, datagram.payload, now);
    return datagram;
  }

  std::vector<Datagram> arrivals() {
    std::vector<Datagram> all;
    while (auto datagram = relay->poll_datagram()) {
      all.push_back(std::move(*datagram));
    }
    return all;
  }

  StreamId id = client->open(Destination::association()).value();
  std::unique_ptr<TestFlow> one = flow();
  std::unique_ptr<TestFlow> two = flow();
  Instant now{1s};
};

TEST_F(DatagramTest, OfAnySizeItArrivesWholeThroughSmallRecords) {
  const std::vector sent{send(0), send(1), send(1200), send(kLongestDatagram)};
  while (client->datagrams_sent().pending > 0) {
    one->up.carry(60, now);
  }
  EXPECT_EQ(arrivals(), sent);
}

TEST_F(DatagramTest, ItGoesAheadOfLongAndShortStreams) {
  client->write(client->open(kSomewhere).value(), Bytes(30'000));
  for (int round = 0; round < 20; ++round) {
    client->write(client->open(kSomewhere).value(), Bytes(100));
    const std::vector sent{send(200)};
    one->up.carry(270, now);
    EXPECT_EQ(arrivals(), sent);
  }
}

TEST_F(DatagramTest, ACopyPassesAStalledFlowAndTheOriginalIsThenIgnored) {
  const std::vector sent{send(100)};
  one->up.seal(500, now);
  two->up.carry(500, now);
  EXPECT_EQ(arrivals(), sent);
  one->up.deliver(now);
  EXPECT_TRUE(arrivals().empty());
}

TEST_F(DatagramTest, AnOriginalIsIgnoredHoweverManyHaveOvertakenIt) {
  send(100);
  one->up.seal(500, now);
  two->up.carry(500, now);
  ASSERT_EQ(arrivals().size(), 1);
  for (int count = 0; count < 5000; ++count) {
    send(1);
  }
  two->up.carry(500, now);
  ASSERT_FALSE(arrivals().empty());
  one->up.deliver(now);
  EXPECT_TRUE(arrivals().empty());
}

TEST_F(DatagramTest, InACallThoseThatAreLateAreDropped) {
  std::vector<Datagram> sent;
  for (int count = 0; count < 100; ++count) {
    now += 20ms;
    sent.push_back(send(100));
  }
  one->up.carry(16'000, now);
  EXPECT_EQ(arrivals(), std::vector(sent.end() - DatagramSender::kLate / 20ms, sent.end()));
}

TEST_F(DatagramTest, ALoneOneWaitsForAFlowButNotForEver) {
  const std::vector sent{send(100)};
  one->up.carry(500, now += 2s);
  EXPECT_EQ(arrivals(), sent);
  send(100);
  one->up.carry(500, now += DatagramSender::kLongestWait);
  EXPECT_TRUE(arrivals().empty());
  EXPECT_EQ(client->datagrams_held(), 0);
}

TEST_F(DatagramTest, AFloodIsBoundedAndStopsNeitherItselfNorAStream) {
  const StreamId stream = client->open(kSomewhere).value();
  client->write(stream, Bytes(20'000));
  size_t arrived = 0;
  for (int round = 0; round < 300; ++round, now += 5ms) {
    for (int count = 0; count < 10; ++count) {
      send(1200);
    }
    one->up.carry(400, now);
    arrived += arrivals().size();
    ASSERT_LE(client->datagrams_held(), 256 << 10);
  }
  EXPECT_GT(arrived, 60);
  EXPECT_EQ(read_all(*relay, stream).size(), 20'000);
}

TEST_F(DatagramTest, OnlyAnOpenAssociationHasAny) {
  const StreamId stream = client->open(kSomewhere).value();
  one->up.carry(500, now);
  relay->close(id, Ending::kReset);
  for (const StreamId each : {id, stream, kControlStream, StreamId{99}}) {
    client->send_datagram(each, kSomewhere, {}, now);
  }
  one->up.carry(500, now);
  EXPECT_EQ(relay->datagrams_received().count, 4);
  EXPECT_TRUE(arrivals().empty());
  EXPECT_FALSE(relay->broken());
}

TEST_F(DatagramTest, NoneIsChangedOrRepeatedWhileFlowsLagAndDie) {
  std::array flows{flow(), flow(), flow()};
  std::map<Bytes, bool> has_arrived;
  for (int step = 0; step < 20'000; ++step, now += 100us) {
    auto& chosen = flows[random.below(flows.size())];
    if (const uint64_t draw = random.below(100); draw < 15) {
      has_arrived[send(16 + random.below(1500)).payload] = false;
    } else if (draw < 55) {
      chosen->up.seal(22 + random.below(1500), now);
    } else if (draw == 55) {
      chosen = flow();
    } else if (!chosen->up.empty()) {
      chosen->up.deliver(now);
      chosen->down.carry(100, now);
    }
    for (const Datagram& datagram : arrivals()) {
      ASSERT_FALSE(std::exchange(has_arrived.at(datagram.payload), true));
    }
  }
  const auto lost = std::ranges::count_if(has_arrived, [](auto& each) { return !each.second; });
  EXPECT_LT(lost, has_arrived.size() / 10);
}

TEST(DatagramReceiver, RefusesPiecesThatCannotBeOfOneDatagram) {
  const auto accepts = [](std::initializer_list<uint64_t> offsets) {
    DatagramReceiver receiver;
    return std::ranges::all_of(offsets, [&](uint64_t offset) {
      return receiver.receive({.type = Frame::Type::kDatagram, .offset = offset}, Bytes(10));
    });
  };
  EXPECT_TRUE(accepts({201, 100}));
  EXPECT_FALSE(accepts({101, 200})) << "beyond its end";
  EXPECT_FALSE(accepts({200, 101})) << "an end before other pieces";
  EXPECT_FALSE(accepts({4 * kLongestDatagram})) << "too long";
  EXPECT_FALSE(accepts({1})) << "no peer";
}

}  // namespace
}  // namespace refract::tunnel
