// Untagged traffic, and the copies of hellos.

#include <rapidcheck.h>

#include "tap/path_fixture.hpp"

namespace refract::tap::test {

INSTANTIATE_TEST_SUITE_P(Both, Path, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

namespace {

const Bytes kHello = hello_with({crypto::Key{3}, crypto::Key{4}});

Bytes with(Bytes bytes, size_t offset, std::string_view replacement) {
  std::ranges::copy(hex(replacement), bytes.begin() + static_cast<ptrdiff_t>(offset));
  return bytes;
}

TEST_P(Path, WhatItDoesNotUnderstandPassesUnchanged) {
  own_at_gate();
  // Each would be silenced, if it were read as a packet of the owned flow.
  const Bytes owned = flow.frame(Side::kDecoy, flow.down(1000, 40));
  const std::vector<std::pair<const char*, Bytes>> cases{
      {"only an Ethernet header", Bytes(owned.begin(), owned.begin() + 14)},
      {"cut inside the IP header", Bytes(owned.begin(), owned.begin() + 30)},
      {"cut inside the payload", Bytes(owned.begin(), owned.end() - 1)},
      {"ARP", with(owned, 12, "0806")},
      {"LLDP", with(owned, 12, "88cc")},
      {"IPv4 under IPv6's EtherType", with(owned, 12, "86dd")},
      {"IP version 5", with(owned, 14, "55")},
      {"IP header of 16 bytes", with(owned, 14, "44")},
      {"IP length of 30", with(owned, 16, "001e")},
      {"a later fragment", with(owned, 20, "0001")},
      {"UDP", with(owned, 23, "11")},
      {"another client", with(owned, 33, "02")},
      {"another port", with(owned, 36, "9c41")},
      {"TCP header of 16 bytes", with(owned, 46, "40")},
      {"MPLS without a last label",
       Connection{flow.id, hex("8847 00001040 00001040 00001040 00001040")}.frame(
           Side::kDecoy, flow.down(1000, 40))},
  };
  for (const auto& [name, frame] : cases) {
    SCOPED_TRACE(name);
    const Effects down = send(Interface::kDecoy, frame);
    EXPECT_THAT(down.to_client, ElementsAre(frame));
    EXPECT_THAT(down.to_decoy, IsEmpty());
    EXPECT_THAT(down.to_backplane, IsEmpty());
    EXPECT_THAT(send(Interface::kClient, frame).to_decoy, ElementsAre(frame));
  }
}

TEST_P(Path, AnyDamageToAnUntaggedFramePassesUnchanged) {
  from_client(flow.syn());
  EXPECT_TRUE(rc::check([&] {
    const Connection sender = *rc::gen::element(flow, Connection::ipv6());
    Bytes frame = sender.frame(Side::kClient, sender.up(0, kHello));
    for (int edits = *rc::gen::inRange(0, 4); edits > 0; --edits) {
      frame[*rc::gen::resize(100, rc::gen::inRange(14, 110))] = *rc::gen::arbitrary<uint8_t>();
    }
    frame.resize(frame.size() - *rc::gen::element(0, 0, 1, 450, 520));
    const Effects effects = send(Interface::kClient, frame);
    RC_ASSERT(effects.to_decoy == std::vector<Bytes>{frame});
    RC_ASSERT(effects.to_client.empty() && effects.to_backplane.empty());
  }));
}

TEST_P(Path, CopiesAHelloWithItsSyn) {
  from_client(flow.syn());
  const Bytes packet = flow.up(0, kHello);
  const Effects effects = from_client(packet);
  EXPECT_THAT(effects.to_decoy, ElementsAre(flow.frame(Side::kClient, packet)));
  ASSERT_EQ(effects.hellos.size(), 1);
  const HelloCopy& copy = effects.hellos[0];
  EXPECT_EQ(copy.flow, flow.id);
  EXPECT_EQ(copy.part, HelloCopy::Part::kFirst);
  EXPECT_EQ(to_bytes(copy.view()), packet);
  EXPECT_EQ(to_bytes(copy.view().subspan(copy.payload)), kHello);
  EXPECT_EQ(to_bytes(copy.syn.view()), flow.syn());
  EXPECT_THAT(from_client(flow.up(517, kHello)).hellos, IsEmpty());
}

TEST_P(Path, AHelloWakesASleepingChecker) {
  if (GetParam() != "kernel") {
    GTEST_SKIP() << "only the kernel's rings have a sleeping reader";
  }
  from_client(flow.syn());
  EXPECT_TRUE(wakes_the_checker(flow.frame(Side::kClient, flow.up(0, kHello))));
  EXPECT_EQ(from_client(flow.up(517, kHello)).hellos.size(), 1);
}

TEST_P(Path, ThePortsTakeEveryFrameAsSoonAsTheProgramIsOnThem) {
  if (GetParam() != "kernel") {
    GTEST_SKIP() << "only the kernel has ports";
  }
  EXPECT_EQ(std::system("for port in west east; do ip link show $port | grep -q PROMISC || exit 1;"
                        " done"),
            0);
}

TEST(LinkPorts, AFrameThatTheKernelWillNotRedirectIsCounted) {
  const HeapTables memory(DataPath::kGeometry);
  memory.get().shared->longest_frame = 1618;
  SoftPath path(memory.get(), {}, [](Interface, ByteView) {});
  for (const size_t size : {1618, 1619}) {
    path.handle_frame(Interface::kDecoy, Bytes(size), {});
  }
  EXPECT_EQ(path.counters()[Count::kOverMtu], 1);
}

TEST(Rings, EachIsOneCheckersAndQueuesShareThemOnlyWhenTheyMust) {
  for (uint32_t checkers = 1; checkers <= config::kMaxCheckers; ++checkers) {
    std::set<uint32_t> used;
    for (uint32_t i = 0; i < 64 * checkers; ++i) {
      const uint32_t ring = ring_for(i / checkers, i % checkers, checkers);
      EXPECT_LT(ring, kRings);
      EXPECT_EQ(ring % checkers, i % checkers);
      EXPECT_EQ(used.insert(ring).second, i < kRings / checkers * checkers);
    }
  }
}

TEST_P(Path, CopiesEverySegmentOfALongHelloInAnyOrder) {
  const Bytes hello = hello_with({}, 3000);
  const auto part = [&](size_t from, size_t size) {
    return from_client(flow.up(static_cast<int64_t>(from), ByteView(hello).subspan(from, size)))
        .hellos.at(0)
        .part;
  };
  from_client(flow.syn());
  EXPECT_EQ(part(2896, 104), HelloCopy::Part::kEarly);
  EXPECT_EQ(part(0, 1448), HelloCopy::Part::kFirst);
  EXPECT_EQ(part(1448, 1448), HelloCopy::Part::kLater);
  EXPECT_EQ(part(1448, 1448), HelloCopy::Part::kLater);
  EXPECT_THAT(from_client(flow.up(3000, kHello)).hellos, IsEmpty());
}

TEST_P(Path, CopiesOnlyCandidates) {
  EXPECT_THAT(from_client(flow.up(0, kHello)).hellos, IsEmpty()) << "no SYN";
  from_client(flow.syn());
  for (const Bytes& payload : {with(kHello, 0, "17"), with(kHello, 5, "02"), with(kHello, 43, "00"),
                               with(Bytes(20), 0, "17")}) {
    EXPECT_THAT(from_client(flow.up(0, payload)).hellos, IsEmpty());
  }
  for (const char* unlisted : {"198.18.9.10:443", "198.18.9.9:8443"}) {
    flow.id.key.decoy = endpoint(unlisted);
    from_client(flow.syn());
    EXPECT_THAT(from_client(flow.up(0, kHello)).hellos, IsEmpty());
  }
}

TEST_P(Path, StopsCopyingForADecoyThatOptsOut) {
  own_at_gate();
  fleet.decoys.clear();
  reconfigure();
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(1000, 10))) << "its owned flows stay silenced";
  ++flow.id.key.client.port;
  from_client(flow.syn());
  EXPECT_THAT(from_client(flow.up(0, kHello)).hellos, IsEmpty());
}

TEST_P(Path, TheHandshakeCacheOverwritesItself) {
  const Connection first = flow;
  for (int i = 0; i < 600; ++i, ++flow.id.key.client.port) {
    from_client(flow.syn());
  }
  --flow.id.key.client.port;
  EXPECT_EQ(from_client(flow.up(0, kHello)).hellos.size(), 1);
  EXPECT_THAT(from_client(first.up(0, kHello)).hellos, IsEmpty());
}

TEST_P(Path, UntilReadyItHoldsBackOnlyListedDecoys) {
  shared().ready = false;
  EXPECT_TRUE(passes(Side::kClient, flow.syn()));
  EXPECT_THAT(from_decoy(flow.down(0, 10)).to_client, IsEmpty());
  flow.id.key.decoy = endpoint("198.18.9.10:443");
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 10)));
}

}  // namespace
}  // namespace refract::tap::test
