#include "relay/egress/association.hpp"

#include "known_bug.hpp"
#include "relay/session_fixture.hpp"
#include "wire/absence.hpp"

namespace refract::relay {
namespace {

struct AssociationTest : SessionTest {
  AssociationTest() { id = associate(); }

  tunnel::StreamId associate() {
    const auto opened = client->open(tunnel::Destination::association()).value();
    exchange();
    for (FakeEgress::Peer* probe : probes()) {
      probe->become(Socket::State::kOpen, now);
      go_on(50ms);
    }
    return opened;
  }

  void send(const std::string& host, uint16_t port = 3478, size_t size = 10) {
    client->send_datagram(id, {host, port}, Bytes(size), now);
    exchange(1);
  }

  // Whom the client hears from when `from` sends to the first socket.
  std::optional<tunnel::Destination> answer(std::string_view from, size_t size = 10) {
    egress.ports.at(0).arrive(Endpoint::parse(from).value(), Bytes(size), now);
    exchange(1);
    const auto datagram = client->poll_datagram();
    return datagram ? std::optional(datagram->peer) : std::nullopt;
  }

  std::vector<std::string> reached(size_t port) {
    std::vector<std::string> all;
    std::ranges::transform(egress.ports.at(port).sent, std::back_inserter(all),
                           [](const auto& each) { return each.first.to_string(); });
    return all;
  }
};

using Texts = std::vector<std::string>;

TEST_F(AssociationTest, OneThatCouldGetNoPortIsRefusedAndAGreedyUserLeavesPortsToOthers) {
  egress.spare_sockets().set_port_limit(8);
  const auto takes_all = [&] {
    size_t granted = 0;
    for (; !client->ending(id = associate()); ++granted) {
      send("198.18.0.1");
    }
    EXPECT_EQ(client->ending(id), tunnel::Ending::kOverLimit);
    return granted;
  };
  EXPECT_EQ(takes_all(), 3) << "beside its first";
  const auto first_user = session;
  for (const size_t granted : {2, 1, 1, 0}) {
    come_back();
    EXPECT_EQ(takes_all(), granted);
  }
  EXPECT_EQ(egress.ports.size(), 7);
  first_user->end();
  EXPECT_EQ(takes_all(), 2);
}

TEST_F(AssociationTest, AHostThatNeverAnswersCannotBeFlooded) {
  for (int count = 0; count < 20'000; ++count) {
    send("198.18.0.1", 3478, 1200);
  }
  KNOWN_BUG(1475, { EXPECT_LT(egress.ports.at(0).sent.size(), 10'000); });
}

TEST_F(AssociationTest, AllPeersOfAFamilyShareOneSocket) {
  send("198.18.0.1");
  send("2600::1");
  send("198.18.0.2", 53);
  ASSERT_EQ(egress.ports.size(), 2);
  EXPECT_EQ(reached(0), (Texts{"198.18.0.1:3478", "198.18.0.2:53"}));
  EXPECT_EQ(reached(1), Texts{"[2600::1]:3478"});
}

TEST_F(AssociationTest, OnlyAPeerThatWasLatelySentToCanAnswer) {
  send("198.18.0.1");
  EXPECT_FALSE(answer("198.18.0.2:3478"));
  EXPECT_FALSE(answer("198.18.0.1:3479"));
  EXPECT_FALSE(answer("198.18.0.1:3478", tunnel::kLongestDatagram + 1));
  EXPECT_EQ(answer("198.18.0.1:3478"), (tunnel::Destination{"198.18.0.1", 3478}));
  for (const Instant end = now + tunnel::PeerTable::kPeerLife; now < end; now += 1s) {
    exchange(1);
  }
  EXPECT_FALSE(answer("198.18.0.1:3478"));
  send("198.18.0.1");
  EXPECT_TRUE(answer("198.18.0.1:3478"));
}

TEST_F(AssociationTest, ThePolicyHoldsForAddressesAndForNames) {
  egress.own = address("198.18.0.9");
  for (const char* host : {"127.0.0.1", "::1", "::ffff:127.0.0.1", "192.168.0.1", "224.0.0.1",
                           "255.255.255.255", "198.18.0.9"}) {
    send(host);
  }
  send("198.18.0.1", 0);
  send("198.18.0.1", 25);
  send("inside.example");
  egress.queries.at(0).answer({"192.168.0.1", "198.18.0.9", "fe80::1"}, now);
  send("inside.example");
  egress.has_unnamed_nat = true;
  send("198.18.0.1");
  EXPECT_TRUE(egress.ports.empty());
  EXPECT_EQ(egress.queries.size(), 1);
}

TEST_F(AssociationTest, ANameIsLookedUpOnceAndItsAnswersBearIt) {
  send("turn.example");
  send("turn.example", 443);
  egress.queries.at(0).answer({"2600::1", "192.168.0.1", "198.18.0.1"}, now);
  send("turn.example");
  EXPECT_EQ(egress.queries.size(), 1);
  EXPECT_EQ(reached(0), (Texts{"198.18.0.1:3478", "198.18.0.1:443", "198.18.0.1:3478"}));
  EXPECT_EQ(answer("198.18.0.1:443"), (tunnel::Destination{"turn.example", 443}));
  egress.own = address("198.18.0.1");
  send("turn.example");
  EXPECT_EQ(reached(0).size(), 3);
  EXPECT_EQ(reached(1), Texts{"[2600::1]:3478"});
}

TEST_F(AssociationTest, EachNameOfOneAddressGetsItsOwnAnswers) {
  const Texts hosts{"a.example", "b.example", "198.18.0.1"};
  for (size_t index = 0; index < hosts.size(); ++index) {
    send(hosts[index], 3478, index);
  }
  egress.queries.at(0).answer({"198.18.0.1"}, now);
  egress.queries.at(1).answer({"198.18.0.1"}, now);
  Texts heard(hosts.size());
  for (FakeEgress::Port& port : egress.ports) {
    for (const auto& [peer, payload] : port.sent) {
      port.arrive(peer, payload, now);
      exchange(1);
      heard.at(payload.size()) = client->poll_datagram().value().peer.host;
    }
  }
  EXPECT_EQ(heard, hosts);
}

TEST_F(AssociationTest, LookupsPeersAndAssociationsAreBounded) {
  for (size_t count = 0; count <= tunnel::PeerTable::kMostPeers; ++count) {
    send(std::to_string(count) + ".example");
    send("198.18.0.1", 1000 + count);
  }
  EXPECT_EQ(egress.queries.size(), tunnel::PeerTable::kMostNames);
  EXPECT_FALSE(answer("198.18.0.1:1000"));
  EXPECT_TRUE(answer("198.18.0.1:1001"));
  for (int count = 1; count < 64; ++count) {
    EXPECT_FALSE(client->ending(associate()));
  }
  EXPECT_EQ(client->ending(associate()), tunnel::Ending::kOverLimit);
}

TEST_F(AssociationTest, AFloodIsReadNoFasterThanTheTunnelsRate) {
  constexpr size_t kSize = 8000;
  send("198.18.0.1");
  const size_t a_second = context.settings->fleet().limits.kilobits_per_second_per_tunnel / 64;
  FakeEgress::Port& port = egress.ports.at(0);
  for (size_t count = 0; count < 2 * a_second; ++count) {
    port.arrive(port.sent.at(0).first, Bytes(kSize), now);
  }
  for (const Instant end = now + 1s; now < end; now += 1ms) {
    serve();
  }
  EXPECT_GT(port.unread.size(), a_second);
  EXPECT_LT(port.unread.size(), a_second * 3 / 2);
}

TEST_F(AssociationTest, AFloodEitherWayLeavesTheOtherItsShare) {
  config::Fleet fleet = small_fleet();
  fleet.limits.kilobits_per_second_per_tunnel = 1000;
  context.settings = settings_of(fleet);
  send("198.18.0.1");
  FakeEgress::Port& port = egress.ports.at(0);
  const Endpoint peer = port.sent.at(0).first;
  size_t down = 0;
  for (const Instant end = now + 10s; now < end; now += 4ms) {
    port.arrive(peer, Bytes(1000), now);
    send("198.18.0.1", 3478, 1000);
    for (; client->poll_datagram(); ++down) {
    }
  }
  // Three quarters of the rate are 937 of them.
  EXPECT_NEAR(port.sent.size(), 500, 50);
  EXPECT_NEAR(down, 500, 50);
}

TEST_F(AssociationTest, ItsSocketClosesWithIt) {
  send("198.18.0.1");
  client->close(id, tunnel::Ending::kReset);
  exchange();
  EXPECT_EQ(egress.ports.at(0).listener, nullptr);
  EXPECT_TRUE(client->settled());
}

TEST_F(AssociationTest, ItsSocketClosesWhenItsClientIsGone) {
  send("198.18.0.1");
  wait(kLongestDesertion - 8s);
  EXPECT_NE(egress.ports.at(0).listener, nullptr);
  wait(10s);
  EXPECT_EQ(egress.ports.at(0).listener, nullptr);
}

// Each lookup of the name lists its servers anew.
struct OneServerTest : AssociationTest {
  using Listed = std::initializer_list<std::string_view>;

  std::string by_tcp(const std::string& spelling, Listed listed) {
    id = client->open({spelling, 443}).value();
    exchange();
    EXPECT_EQ(egress.queries.back().name, "call.example");
    egress.queries.back().answer(listed, now);
    go_on(lag);
    egress.peers.back().become(Socket::State::kOpen, now);
    exchange();
    return egress.peers.back().endpoint.address.to_string();
  }
  std::string by_udp(const std::string& spelling, Listed listed) {
    id = associate();
    send(spelling);
    egress.queries.back().answer(listed, now);
    return egress.ports.back().sent.back().first.address.to_string();
  }

  const std::string one = "198.18.0.1", two = "198.18.0.2";
  Duration lag{};
};

TEST_F(OneServerTest, ASpellingsSocketsJoinTheServerThatItsFirstHasReached) {
  ASSERT_EQ(by_tcp("call.example", {one, two}), one);
  ASSERT_EQ(by_udp("Call.example", {two, one}), two);
  EXPECT_EQ(by_udp("call.example", {two, one}), one);
  EXPECT_EQ(by_udp("Call.example", {one, two}), two);
  lag = 1100ms;
  EXPECT_EQ(by_tcp("call.example", {two, one}), one) << "though its first SYN is lost";
  EXPECT_EQ(by_tcp("Call.example", {one, two}), two);
}

TEST_F(OneServerTest, NoClosedStreamOtherUserOrSilentServerHoldsADialBack) {
  by_tcp("call.example", {one, two});
  client->close(id, tunnel::Ending::kReset);
  exchange();
  EXPECT_EQ(by_tcp("call.example", {two, one}), two);
  come_back();
  EXPECT_EQ(by_tcp("call.example", {one, two}), one);
  lag = 1600ms;
  EXPECT_EQ(by_tcp("call.example", {one, two}), two);
}

TEST_F(OneServerTest, AKeptSpellingsDoSoThoughEachLookupListsAnotherServerAlone) {
  ASSERT_EQ(by_udp("call.examplE", {one}), one);
  EXPECT_EQ(by_udp("call.examplE", {two}), one);
  EXPECT_EQ(by_tcp("call.examplE", {two}), one);
  EXPECT_EQ(by_tcp("Call.examplE", {two}), two);
  lag = 1600ms;
  EXPECT_EQ(by_tcp("call.examplE", {two}), two) << "since its server is silent";
}

TEST_F(OneServerTest, AProxyUsersNameFollowsDns) {
  for (const char* spelling : {"call.example", "Call.Example", "CALL.EXAMPLE"}) {
    ASSERT_EQ(by_tcp(spelling, {one}), one);
    EXPECT_EQ(by_tcp(spelling, {two}), two);
    EXPECT_EQ(by_udp(spelling, {two}), two);
  }
}

TEST_F(OneServerTest, AKeptSpellingsServerOutlastsItsConnectionForAWhile) {
  const auto after = [&](Duration pause) {
    client->close(id, tunnel::Ending::kReset);
    for (const Instant end = now + pause; now < end; now += 1s) {
      exchange(1);
    }
    return by_tcp("call.examplE", {two});
  };
  ASSERT_EQ(by_tcp("call.examplE", {one}), one);
  EXPECT_EQ(after(ServersInUse::kLinger - 10s), one);
  EXPECT_EQ(after(ServersInUse::kLinger), two);
}

TEST_F(OneServerTest, AndItsTunnel) {
  ASSERT_EQ(by_tcp("call.examplE", {one}), one);
  come_back();
  const std::string reached = by_tcp("call.examplE", {two});
  KNOWN_BUG(6240, { EXPECT_EQ(reached, one); });
}

}  // namespace
}  // namespace refract::relay
