#include <gmock/gmock.h>

#include "device/bench.hpp"

namespace refract::device {
namespace {

using tcp::kAck, tcp::kRst, tcp::kSyn;
using testing::ElementsAre, testing::IsEmpty, testing::Pair, testing::SizeIs;
using tunnel::Ending;

Endpoint at(std::string_view text) { return Endpoint::parse(text).value(); }

struct DeviceTest : testing::Test, Bench {
  void send(const Endpoint& from, const Endpoint& to, uint8_t flags, uint32_t seq = 100,
            std::string_view text = "") {
    written.clear();
    device.handle_packet(
        to_packet(
            tcp::Segment{{.seq = {seq}, .ack = {500}, .flags = flags}, from, to, as_bytes(text)}),
        now);
  }
  void send_udp(const Endpoint& to, ByteView payload = as_bytes("hello")) {
    written.clear();
    device.handle_packet(UdpPacket{program, to, payload}.encode(), now);
  }
  tcp::Segment segment() { return tcp::parse_segment(written.at(0)).value(); }
  // Type and code of an ICMP message in IPv4.
  std::pair<int, int> icmp() {
    EXPECT_EQ(written.at(0).at(9), 1);
    return {written[0].at(20), written[0].at(21)};
  }
  // Returns the peer that the listener sees.
  Endpoint connect(uint32_t seq = 100) {
    send(program, site, kSyn, seq);
    device.handle_ready(last, now);
    const Endpoint peer = segment().source;
    send(program, site, kAck, seq + 1);
    EXPECT_EQ(device.accept(peer).value().stream, last);
    return peer;
  }

  Endpoint program = at("240.0.0.1:40000");
  Endpoint site = at("192.0.2.7:443");
};

TEST_F(DeviceTest, HoldsASynUntilTheRelayHasConnectedToItsName) {
  site.address = *names.assign("news.example");
  send(program, site, kSyn);
  send(program, site, kSyn);
  EXPECT_THAT(written, IsEmpty());
  EXPECT_THAT(streams, ElementsAre(Pair(1, tunnel::Destination{"news.examplE", 443})));
  device.handle_ready(1, now);
  EXPECT_EQ(segment().flags, kSyn);
  EXPECT_EQ(segment().destination, listener);
}

TEST_F(DeviceTest, TurnsIpv6RoundBothWays) {
  program = at("[fd72:6566:7261::1]:40000");
  site = at("[2001:db8::7]:443");
  const Endpoint peer = connect();
  send(program, site, kAck, 101, "up");
  EXPECT_EQ(std::tuple(segment().source, as_text(segment().payload)), std::tuple(peer, "up"));
  send(listener, peer, kAck, 500, "down");
  EXPECT_EQ(std::tuple(segment().source, segment().destination, as_text(segment().payload)),
            std::tuple(site, program, "down"));
}

TEST_F(DeviceTest, TellsWhyADialFailed) {
  send(program, site, kSyn);
  device.handle_ending(1, Ending::kRefused, now);
  EXPECT_EQ(segment().flags, kRst | kAck);
  EXPECT_EQ(segment().ack.value, 101);
  send(program, site, kSyn, 900);
  device.handle_ending(2, Ending::kUnknownHost, now);
  EXPECT_THAT(icmp(), Pair(3, 1));
  EXPECT_THAT(streams, IsEmpty());
}

TEST_F(DeviceTest, AStreamThatEndsDuringTheHandshakeIsStillHandedOver) {
  send(program, site, kSyn);
  device.handle_ready(1, now);
  const Endpoint peer = segment().source;
  device.handle_ending(1, Ending::kFinished, now);
  send(program, site, kAck, 101, "last words");
  send(program, site, kRst | kAck, 111);
  EXPECT_THAT(streams, SizeIs(1));
  EXPECT_FALSE(device.accept({program.address, peer.port}));
  EXPECT_TRUE(device.accept(peer));
  EXPECT_FALSE(device.accept(peer));
}

TEST_F(DeviceTest, ClosesTheStreamOfAProgramThatGaveUp) {
  send(program, site, kSyn);
  device.handle_ready(1, now);
  send(program, site, kRst, 101);
  EXPECT_THAT(streams, IsEmpty());
  send(program, site, kSyn, 900);
  device.handle_ready(2, now);
  wait(Connections::kLongestHandshake + 6s);
  EXPECT_THAT(streams, IsEmpty());
}

TEST_F(DeviceTest, AConnectionThatIsNeverAcceptedGetsAResetThatItsProgramHeeds) {
  send(program, site, kSyn);
  device.handle_ready(1, now);
  send(program, site, kAck, 101);
  written.clear();
  wait(Connections::kLongestHandshake + 6s);
  EXPECT_EQ(std::tuple(segment().destination, segment().flags, segment().seq.value),
            std::tuple(program, kRst, 500U));
}

TEST_F(DeviceTest, AnOldConnectionCannotSpeakOnReusedPorts) {
  const Endpoint old = connect(), fresh = connect(9000);
  send(listener, old, kAck, 500, "stale");
  EXPECT_EQ(std::tuple(segment().flags, segment().destination), std::tuple(kRst, listener));
  device.release(old.port, now);
  wait(1h);
  send(program, site, kAck, 9001);
  EXPECT_EQ(segment().source, fresh);
}

TEST_F(DeviceTest, AClosedConnectionLastsWhileItsKernelDelivers) {
  const Endpoint peer = connect();
  device.release(peer.port, now);
  for (int probe = 0; probe < 5; ++probe) {
    wait(120s);
    send(listener, peer, kAck);
    EXPECT_EQ(segment().destination, program);
  }
  wait(140s);
  EXPECT_EQ(device.next_timer(), kNever);
  send(program, site, kAck);
  EXPECT_EQ(std::tuple(segment().flags, segment().seq.value), std::tuple(kRst, 500U));
}

TEST_F(DeviceTest, RefusesConnectionsBeyondItsBoundAtOnce) {
  Endpoint peer;
  for (size_t count = 0; count < kMostConnections; ++count, ++program.port) {
    peer = connect();
  }
  send(program, site, kSyn);
  EXPECT_TRUE(segment().has(kRst));
  device.release(peer.port, now);
  connect();
}

TEST_F(DeviceTest, NoRelayHearsOfLocalUnknownOrGroupAddresses) {
  for (const char* text : {"192.168.1.1:80", "240.0.0.2:80", "241.2.3.4:443", "192.0.2.7:0"}) {
    send(program, at(text), kSyn);
    EXPECT_THAT(written, SizeIs(1)) << text;
    send_udp(at(text));
    EXPECT_THAT(icmp(), Pair(3, 3)) << text;
  }
  send_udp(at("224.0.0.251:5353"));
  EXPECT_THAT(written, IsEmpty());
  EXPECT_EQ(last, 0);
}

TEST_F(DeviceTest, AnswersForEveryNameServerEvenADirectOne) {
  rules.add("192.168.0.0/16");
  for (const char* text : {"192.168.1.1:53", "192.0.2.53:53"}) {
    send_udp(at(text), query_for("news.example"));
    const UdpPacket answer = UdpPacket::parse(written.at(0)).value();
    EXPECT_EQ(answer.source, at(text));
    EXPECT_EQ(names.name_at(IpAddress::from_bytes(answer.payload.last(4))), "news.example");
    send(program, at(text), kSyn);
    EXPECT_EQ(segment().destination, listener);
  }
  EXPECT_EQ(last, 0);
}

TEST_F(DeviceTest, ASocketHasOneAssociationAndHearsFromTheAddressItUsed) {
  rules.add("10.0.0.0/8");
  const Endpoint named{*names.assign("call.example"), 3478};
  for (const Endpoint& peer : {site, named, at("10.1.1.1:9")}) {
    send_udp(peer);
  }
  EXPECT_THAT(sent, ElementsAre(Pair(1, "192.0.2.7"), Pair(1, "call.examplE")));
  EXPECT_THAT(icmp(), Pair(3, 3)) << "a direct address is not served here";
  written.clear();
  wait(100s);
  device.handle_datagram(1, {"call.examplE", 3478}, as_bytes("yes"), now);
  const UdpPacket answer = UdpPacket::parse(written.at(0)).value();
  EXPECT_EQ(std::tuple(answer.source, answer.destination, as_text(answer.payload)),
            std::tuple(named, program, "yes"));
  wait(299s);
  EXPECT_THAT(streams, ElementsAre(testing::Key(1)));
  wait(2s);
  EXPECT_THAT(streams, IsEmpty());
}

TEST_F(DeviceTest, ANameThatIsLookedUpAgainIsSpelledAnewOnlyForThoseWhoAsked) {
  const auto look_up = [&] {
    send_udp(at("192.0.2.53:53"), query_for("vpn.example"));
    return Endpoint{IpAddress::from_bytes(ByteView(written.at(0)).last(4)), 500};
  };
  const auto spelling_of = [&](const Endpoint& peer) {
    send_udp(peer);
    std::string spelling = sent.back().second;
    device.handle_datagram(sent.back().first, {spelling, peer.port}, as_bytes("yes"), now);
    EXPECT_EQ(UdpPacket::parse(written.at(0)).value().source, peer);
    return spelling;
  };
  const Endpoint first = look_up();
  wait(1s);
  EXPECT_EQ(look_up(), first) << "it has had no datagram";
  EXPECT_EQ(spelling_of(first), "vpn.examplE");
  const Endpoint second = look_up();
  EXPECT_EQ(spelling_of(second), "Vpn.examplE");
  EXPECT_EQ(look_up(), second) << "the last answer is still current";
  EXPECT_EQ(spelling_of(first), "vpn.examplE");
  wait(1s);
  EXPECT_EQ(spelling_of(look_up()), "vPn.examplE");
  send(program, second, kSyn);
  EXPECT_EQ(streams.at(last).host, "Vpn.examplE");
  EXPECT_EQ(names.name_at(second.address), "vpn.example");
}

// A relay keeps its old address with its server, so only a new one follows a name that has moved.
TEST_F(DeviceTest, SoIsOneThatHasHadAStreamOnceAMinute) {
  const auto look_up = [&] {
    send_udp(at("192.0.2.53:53"), query_for("ftp.example"));
    return Endpoint{IpAddress::from_bytes(ByteView(written.at(0)).last(4)), 21};
  };
  const Endpoint first = look_up();
  send(program, first, kSyn);
  wait(Names::kLifeWithStreams - 1s);
  EXPECT_EQ(look_up(), first);
  wait(1s);
  const Endpoint second = look_up();
  send(program, second, kSyn);
  EXPECT_EQ(streams.at(last).host, "Ftp.examplE");
}

TEST_F(DeviceTest, AnAnswerComesFromTheAddressThatItsRequestWentTo) {
  std::vector<std::pair<Endpoint, std::string>> asked;
  for (const uint16_t port : {3478, 5004, 5004}) {
    wait(1s);
    send_udp(at("192.0.2.53:53"), query_for("call.example"));
    const Endpoint peer{IpAddress::from_bytes(ByteView(written.at(0)).last(4)), port};
    send_udp(peer);
    asked.emplace_back(peer, sent.back().second);
  }
  for (const auto& [peer, spelling] : asked) {
    written.clear();
    device.handle_datagram(sent.back().first, {spelling, peer.port}, as_bytes("yes"), now);
    EXPECT_EQ(UdpPacket::parse(written.at(0)).value().source, peer);
  }
}

TEST_F(DeviceTest, RefusesTheClientsOwnQuerySoThatItsServiceTriesTheNextServer) {
  send_udp(at("192.0.2.53:53"), query_for("own.example"));
  EXPECT_EQ(UdpPacket::parse(written.at(0)).value().payload[3] % 16, 5);
}

TEST_F(DeviceTest, NoRelayHearsOfALease) {
  send_udp(at("192.0.2.7:67"));
  EXPECT_THAT(icmp(), Pair(3, 3));
  program = at("[fd72:6566:7261::1]:546");
  send_udp(at("[2001:db8::7]:547"));
  EXPECT_EQ(last, 0);
}

TEST_F(DeviceTest, NoRelayAsksATimeServerByAddress) {
  send_udp(at("192.0.2.7:123"));
  EXPECT_THAT(written, SizeIs(1));
  send_udp({*names.assign("time.example"), 123});
  program = at("[fd72:6566:7261::1]:123");
  send_udp(at("[2001:db8::7]:123"));
  EXPECT_THAT(sent, ElementsAre(Pair(1, "time.examplE")));
}

TEST_F(DeviceTest, RefusesQuicWithoutAnAssociation) {
  Bytes initial{0xc3, 0, 0, 0, 1};
  initial.resize(1200);
  send_udp(site, initial);
  EXPECT_THAT(icmp(), Pair(3, 3));
  EXPECT_EQ(last, 0);
}

TEST_F(DeviceTest, ACallOutlastsAnyNumberOfPassingSockets) {
  for (uint16_t other = 1; other < 200; ++other) {
    for (const uint16_t port : {uint16_t{40000}, other}) {
      program.port = port;
      send_udp(site);
      wait(1ms);
    }
  }
  EXPECT_THAT(streams, SizeIs(Device::kMostAssociations));
  EXPECT_TRUE(streams.contains(1));
}

TEST_F(DeviceTest, ALostAssociationIsReplacedAfterASecondAndNotForEveryDatagram) {
  send_udp(site);
  device.handle_ending(1, Ending::kTunnelLost, now);
  send_udp(site);
  EXPECT_THAT(streams, IsEmpty());
  wait(1s);
  send_udp(site);
  EXPECT_EQ(sent.back().first, 2);
}

TEST_F(DeviceTest, ASweepDoesNotPutOffTheReplacementOfALostAssociation) {
  send_udp(site);
  wait(4500ms);
  device.handle_ending(1, Ending::kTunnelLost, now);
  wait(1s);
  send_udp(site);
  EXPECT_EQ(sent.back().first, 2);
}

struct UnansweredPortTest : DeviceTest {
  // Returns the stream of the last datagram. Each new stream is ready at once.
  StreamId send_for(int seconds) {
    for (; seconds > 0; --seconds, wait(1s)) {
      const StreamId before = last;
      send_udp(site);
      if (last != before) {
        device.handle_ready(last, now);
      }
    }
    return sent.back().first;
  }
};

TEST_F(UnansweredPortTest, ItMovesOnlyWhenNewStreamsGoElsewhere) {
  EXPECT_EQ(send_for(20), 1);
  EXPECT_THAT(streams, ElementsAre(testing::Key(1)));
  EXPECT_EQ(send_for(40), 3);
  EXPECT_THAT(streams, ElementsAre(testing::Key(3)));
}

TEST_F(UnansweredPortTest, ItStaysIfItsPeerAnswersAsTheOutageEnds) {
  first_elsewhere = 2;
  EXPECT_EQ(send_for(12), 1);
  ASSERT_THAT(streams, SizeIs(2));
  device.handle_datagram(1, {"192.0.2.7", site.port}, as_bytes("yes"), now);
  EXPECT_EQ(send_for(9), 1);
  EXPECT_THAT(streams, ElementsAre(testing::Key(1)));
}

TEST_F(DeviceTest, AStopResetsEachProgramAtTheNumberThatItExpects) {
  const Endpoint peer = connect();
  written.clear();
  device.take_leave();
  EXPECT_EQ(std::tuple(segment().destination, segment().flags, segment().seq.value),
            std::tuple(program, kRst, 500U));
  send(program, site, kAck, 101);
  EXPECT_EQ(std::tuple(segment().destination, segment().flags), std::tuple(program, kRst));
  device.release(peer.port, now);
  send(program, site, kSyn, 900);
  send_udp(site);
  EXPECT_EQ(last, 1);
}

TEST_F(DeviceTest, ItChallengesOnlyASocketThatItDoesNotKnow) {
  connect();
  written.clear();
  device.challenge({program, site});
  EXPECT_THAT(written, IsEmpty());
  ++program.port;
  device.challenge({program, site});
  EXPECT_EQ(std::tuple(segment().source, segment().destination, segment().flags),
            std::tuple(site, program, kSyn));
}

}  // namespace
}  // namespace refract::device
