#include "relay/taps/port.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "relay/station.hpp"
#include "tcp/segment.hpp"
#include "wire/backplane/packer.hpp"
#include "wire/backplane/unpack.hpp"

namespace refract::relay {
namespace {

using namespace backplane;

RouteGroup::Member listed(uint16_t id, const Endpoint& at = {}) {
  return {{{.id = id, .address = at.address, .port = at.port}}};
}

// A port, and a tap that answers by hand.
class Ports : public testing::Test, Sink {
 protected:
  Ports() { port.set_taps({listed(1)}); }

  MutableBytes datagram(const Endpoint&, size_t size) override { return sent.emplace_back(size); }

  Bytes from_tap(Kind kind, ByteView body, Instant time = {}) {
    Bytes datagram(kHeaderSize);
    append(datagram, body);
    seal_datagram({5, {1}}, key_of(1), channel, {.kind = kind, .to = {9, 2}, .time = time},
                  datagram);
    return datagram;
  }

  Bytes pong(Instant echo, Instant time) {
    return from_tap(Kind::kPong, bytes_of(Pong{.boot = 5, .echo = echo}), time);
  }

  Port port{{7, {9, 2}}, key_of, *this};
  Channel channel{.boot = 7};
  std::vector<Bytes> sent;
  const Instant start{1h};
};

TEST_F(Ports, OpenEachDatagramOnceAndOnlyWhole) {
  const Bytes datagram = from_tap(Kind::kOrphan, bytes_of(Orphan{{.epoch = 3}}));
  for (size_t i = 0; i < datagram.size(); ++i) {
    Bytes altered = datagram;
    altered[i] ^= 0x80;
    EXPECT_FALSE(port.open(altered, start));
    EXPECT_FALSE(port.open(ByteView(datagram).first(i), start));
  }
  EXPECT_EQ(port.open(datagram, start).value().as<Orphan>()->epoch, 3);
  EXPECT_FALSE(port.open(datagram, start));
}

TEST_F(Ports, RefuseWhatWasMeantForAnEarlierBoot) {
  channel.boot = 6;
  EXPECT_FALSE(port.open(from_tap(Kind::kOrphan, bytes_of(Orphan{})), start));
  EXPECT_FALSE(port.open(pong(start, start), start));
}

TEST_F(Ports, TakeTheClockOffsetFromTheQuickestPing) {
  const Tap& tap = *port.find(1);
  const Bytes quick = pong(start, start + 5s + 200us);
  ASSERT_TRUE(port.open(quick, start + 400us));
  ASSERT_TRUE(port.open(pong(start + 15ms, start + 5s + 18ms), start + 19ms));
  EXPECT_EQ(tap.round_trip, 400us);
  EXPECT_EQ(tap.to_local(start + 5s), start);
  EXPECT_TRUE(tap.is_live(start + kSilence));
  port.ping_due(0, true, start + 30ms);
  EXPECT_FALSE(port.open(quick, start + 1s)) << "a replayed pong is no sign of life";
  EXPECT_FALSE(tap.is_live(start + 1s));
}

TEST_F(Ports, KeepToATapsOldPortUntilItAnswersAtItsNewOne) {
  const Tap& tap = *port.find(1);
  const Endpoint old = tap.endpoint;
  const Endpoint moved{old.address, 7400};
  ASSERT_TRUE(port.open(pong(start, start), start));
  port.set_taps({listed(1, moved)});
  port.ping_due(0, true, start + kPingInterval);
  EXPECT_EQ(tap.endpoint, old);
  port.ping_due(0, true, start + 1s);
  EXPECT_EQ(tap.endpoint, moved);
  port.ping_due(0, true, start + 2s);
  EXPECT_EQ(tap.endpoint, old) << "it may only have stalled";
  port.ping_due(0, true, start + 3s);
  ASSERT_TRUE(port.open(pong(start + 3s, start + 3s), start + 3s));
  for (const Duration later : {4s, 5s, 6s}) {
    port.ping_due(0, true, start + later);
    EXPECT_EQ(tap.endpoint, moved);
  }
}

// The old machine's kernel may go on answering, though the new one carries the link.
TEST_F(Ports, LeaveATapsOldAddressAtOnce) {
  const Tap& tap = *port.find(1);
  const Endpoint moved{IpAddress::parse("198.19.128.99").value(), tap.endpoint.port};
  ASSERT_TRUE(port.open(pong(start, start), start));
  port.set_taps({listed(1, moved)});
  for (const Duration later : std::array<Duration, 3>{kPingInterval, 1s, 2s}) {
    port.ping_due(0, true, start + later);
    EXPECT_EQ(tap.endpoint, moved);
  }
}

TEST_F(Ports, DoNotFloodABackplaneThatIsSlow) {
  constexpr Duration kDelay = 500ms;
  std::vector<RouteGroup::Member> taps(24);
  std::ranges::generate(taps, [id = uint16_t{0}]() mutable { return listed(++id); });
  port.set_taps(taps, 150);
  std::deque<Header> on_their_way;
  for (Instant now = start; now < start + 5s; now += kPingInterval) {
    sent.clear();
    for (; !on_their_way.empty() && on_their_way[0].time + kDelay <= now;
         on_their_way.pop_front()) {
      const Header& ping = on_their_way[0];
      Bytes datagram(kHeaderSize);
      append(datagram, bytes_of(Pong{.boot = 5, .echo = ping.time, .ready = 1}));
      seal_datagram({5, ping.to}, key_of(ping.to.node), channel,
                    {.kind = Kind::kPong, .to = {9, 2}}, datagram);
      port.open(datagram, now);
    }
    port.ping_due(0, true, now);
    for (const Bytes& datagram : sent) {
      std::memcpy(&on_their_way.emplace_back(), datagram.data(), kHeaderSize);
    }
  }
  EXPECT_LE(std::ssize(on_their_way), 5 * kDelay / kPingInterval / 2);
}

TEST_F(Ports, SendTwiceOnlyWhileLossIsLight) {
  Tap& tap = *port.find(1);
  Instant now = start;
  const auto copies_after = [&](int lost, int one_in) {
    for (int i = 0; i < 5000; ++i, now += kPingInterval) {
      port.ping(tap, now);
      if (i % one_in >= lost) {
        port.open(pong(now, now), now + 1ms);
      }
    }
    sent.clear();
    port.send(tap, Watch{}, now);
    return sent.size();
  };
  EXPECT_EQ(copies_after(0, 1), 1);
  EXPECT_EQ(copies_after(30, 500), 1) << "outages";
  EXPECT_EQ(copies_after(1, 400), 1) << "too few to be worth it";
  EXPECT_EQ(copies_after(1, 50), 2);
  EXPECT_EQ(sent[0], sent[1]);
  port.send(tap, Kind::kEmit, 0, Bytes(40), now);
  EXPECT_EQ(sent.size(), 2 + 3);
  port.overlook_losses();
  EXPECT_FALSE(tap.is_lossy());
  EXPECT_TRUE(tap.may_be_lossy());
  EXPECT_EQ(copies_after(1, 4), 1) << "congestion";
}

TEST_F(Ports, GoOnRepeatingThroughAStallButNotIntoAQueue) {
  Tap& tap = *port.find(1);
  Instant now = start;
  const auto ping = [&](Duration trip, bool is_lost = false) {
    port.ping(tap, now += kPingInterval);
    if (!is_lost) {
      port.open(pong(now, now), now + trip);
    }
  };
  for (int i = 0; i < 2000; ++i) {
    ping(1ms, i % 50 == 0);
  }
  ping(10ms);
  EXPECT_TRUE(tap.is_lossy());
  for (int i = 0; i < 4; ++i) {
    ping(10ms);
  }
  EXPECT_FALSE(tap.is_lossy());
}

class HeldPackets : public testing::Test, protected Packer {
 protected:
  // Of two packets that were built a millisecond apart, and leave together so much later. They were
  // `overdue` when they were built.
  std::vector<uint32_t> timestamps_after(Duration stall, Duration overdue = 0s) {
    Port port{{7, {9, 2}}, key_of, *this};
    port.set_taps({listed(1)});
    Tap& gate = *port.find(1);
    gate.room = kMaxJoined;
    const Instant due{1h};
    for (const uint32_t stamp : {1000, 1001}) {
      const Bytes payload(100, 7);
      const Bytes packet = tcp::to_packet({{.flags = tcp::kAck, .timestamps = {{stamp, 5}}},
                                           Endpoint::parse("192.0.2.1:443").value(),
                                           Endpoint::parse("198.18.0.1:5000").value(),
                                           payload});
      const MutableBytes room = port.prepare(gate, packet.size(), due - overdue);
      std::ranges::copy(packet, room.begin());
      port.seal(gate, Kind::kEmit, 0, room, due);
    }
    port.redate_overdue(due + stall);
    port.redate_overdue(due + stall);
    flush(due + stall);
    return std::exchange(stamps_, {});
  }

 private:
  void send(std::span<const Datagram> datagrams) override {
    for (const Datagram& each : datagrams) {
      for_each_message(each.bytes, [&](const Message& emit) {
        EXPECT_TRUE(is_authentic({5, {1}}, key_of(1), emit.header, emit.body.data()));
        stamps_.push_back(tcp::parse_segment(emit.body).value().timestamps.value().value);
      });
    }
  }

  std::vector<uint32_t> stamps_;
};

TEST_F(HeldPackets, AreDatedAnewAfterALongStall) {
  EXPECT_EQ(timestamps_after(50ms), (std::vector<uint32_t>{1000, 1001}));
  EXPECT_EQ(timestamps_after(2505ms), (std::vector<uint32_t>{3500, 3501}));
}

TEST_F(HeldPackets, AreNotDatedAheadForAStallBeforeTheyWereBuilt) {
  EXPECT_EQ(timestamps_after(30ms, 600ms), (std::vector<uint32_t>{1000, 1001}));
  EXPECT_EQ(timestamps_after(505ms, 600ms), (std::vector<uint32_t>{1500, 1501}));
}

}  // namespace
}  // namespace refract::relay
