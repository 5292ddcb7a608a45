#include "tunnel/peer_table.hpp"

#include <gtest/gtest.h>

namespace refract::tunnel {
namespace {

struct PeerTableTest : testing::Test, PeerTable::Network {
  using Way = std::pair<size_t, Endpoint>;

  void look_up(const std::string& /*name*/) override { ++lookups; }
  bool send_from(size_t socket, const Endpoint& to, ByteView /*payload*/) override {
    sent.emplace_back(socket, to);
    return true;
  }
  void close_socket(size_t socket) override { closed.push_back(socket); }

  void send(const std::string& host, uint16_t port = 3478) {
    table.send({host, port}, Bytes(1200), now += 1ms);
  }
  void resolve(const std::string& name, std::initializer_list<const char*> texts) {
    std::vector<IpAddress> found;
    std::ranges::transform(texts, std::back_inserter(found),
                           [](const char* text) { return *IpAddress::parse(text); });
    table.handle_lookup(name, found, now);
  }
  Way reach(const std::string& name) {
    send(name);
    resolve(name, {"198.18.0.1"});
    return sent.back();
  }
  std::string answerer(const Way& way) {
    const Destination* peer = table.handle_answer(way.first, way.second, now);
    return peer != nullptr ? peer->host : "nobody";
  }
  [[nodiscard]] std::string last_address() const { return sent.back().second.address.to_string(); }

  Instant now{1s};
  PeerTable table{*this};
  size_t lookups = 0;
  std::vector<Way> sent;
  std::vector<size_t> closed;
};

TEST_F(PeerTableTest, NamesBeyondTheSocketsTakeANewPortInPlaceOfTheQuietest) {
  for (size_t count = 0; count <= PeerTable::kMostSockets / 2; ++count) {
    reach("n" + std::to_string(count));
  }
  EXPECT_EQ(closed, std::vector{sent[1].first});
  EXPECT_EQ(sent.back(), sent[1]);
  for (size_t count = 0; count < sent.size(); count += count == 0 ? 2 : 1) {
    EXPECT_EQ(answerer(sent[count]), "n" + std::to_string(count));
  }
}

TEST_F(PeerTableTest, APeerThatWasCrowdedOutDoesNotAnswerUnderAnotherName) {
  const Way first = reach("a");
  for (uint16_t port = 1; port <= PeerTable::kMostPeers; ++port) {
    send("198.18.0.2", port);
  }
  EXPECT_EQ(answerer(reach("b")), "b");
  EXPECT_EQ(answerer(first), "nobody");
}

TEST_F(PeerTableTest, ACrowdOfPlainAddressesSeesOneSocket) {
  for (uint16_t port = 1; port <= 10 * PeerTable::kMostPeers; ++port) {
    send("198.18.0.2", port);
    ASSERT_EQ(sent.back().first, 0);
  }
}

TEST_F(PeerTableTest, ItFollowsANameThatHasMovedAndFallenSilent) {
  EXPECT_EQ(answerer(reach("vpn")), "vpn");
  for (int second = 0; second < 11; ++second, now += 1s) {
    send("vpn");
  }
  EXPECT_EQ(sent.size(), 12) << "none waits for the second lookup";
  ASSERT_EQ(lookups, 2);
  resolve("vpn", {"198.18.0.2"});
  now += 1s;
  send("vpn");
  EXPECT_EQ(last_address(), "198.18.0.2");
}

TEST_F(PeerTableTest, ANewSpellingReachesTheNewAddressThoughTheOldOneAnswers) {
  EXPECT_EQ(answerer(reach("vpn")), "vpn");
  send("Vpn");
  EXPECT_EQ(sent.size(), 1) << "it waits for the lookup";
  resolve("vpn", {"198.18.0.2"});
  EXPECT_EQ(last_address(), "198.18.0.2");
  EXPECT_EQ(answerer(sent.back()), "Vpn");
  send("Vpn");
  EXPECT_EQ(lookups, 2);
}

TEST_F(PeerTableTest, ANewSpellingKeepsItsPortAndAnAddressThatIsStillListed) {
  const Way first = reach("vpn");
  send("Vpn");
  resolve("vpn", {"198.18.0.2", "198.18.0.1"});
  send("vPn");
  table.handle_lookup("vpn", std::nullopt, now);
  EXPECT_EQ(sent, std::vector(3, first));
  EXPECT_EQ(answerer(first), "vPn");
}

TEST_F(PeerTableTest, APauseAfterAnUnansweredDatagramMovesNobody) {
  reach("vpn");
  for (int round = 0; round < 10; ++round, now += 1min) {
    send("vpn");
    EXPECT_EQ(answerer(sent.back()), "vpn");
    send("vpn");
  }
  EXPECT_EQ(lookups, 1);
}

TEST_F(PeerTableTest, OneThatSeldomTriesFollowsItsNameToo) {
  EXPECT_EQ(answerer(reach("vpn")), "vpn");
  for (int tries = 0; tries < 5; ++tries, now += 25s) {
    send("vpn");
  }
  EXPECT_EQ(lookups, 2);
}

TEST_F(PeerTableTest, ACallStaysWithAServerThatAnswersOrIsStillListed) {
  reach("call");
  for (int beat = 0; beat < 30; ++beat, now += 25s) {
    send("call");
    EXPECT_EQ(answerer(sent.back()), "call");
  }
  EXPECT_EQ(lookups, 1);
  resolve("call", {"198.18.0.2", "198.18.0.1"});
  table.handle_lookup("call", std::nullopt, now);
  now += 1s;
  sent.clear();
  send("call");
  ASSERT_EQ(sent.size(), 1);
  EXPECT_EQ(last_address(), "198.18.0.1");
}

struct SilentPeerTest : PeerTableTest {
  void send_until_a_lookup() {
    for (const size_t before = lookups; lookups == before; now += 100ms) {
      send("call");
    }
  }
  std::string address_after(std::initializer_list<const char*> answer) {
    resolve("call", answer);
    now += 1s;
    sent.clear();
    send("call");
    return sent.empty() ? "none" : last_address();
  }

  const Way first = reach("call");
};

TEST_F(SilentPeerTest, ItStaysIfItHasAnsweredSinceTheLookupBegan) {
  send_until_a_lookup();
  ASSERT_EQ(answerer(first), "call");
  EXPECT_EQ(address_after({"198.18.0.2"}), "198.18.0.1");
}

TEST_F(SilentPeerTest, ItHasAnotherChanceWheneverTheLookupWasHeldUpToo) {
  for (int outage = 0; outage < 2; ++outage) {
    ASSERT_EQ(answerer(first), "call");
    send_until_a_lookup();
    now += 3s;
    EXPECT_EQ(address_after({"198.18.0.2"}), "198.18.0.1");
  }
  send_until_a_lookup();
  now += 3s;
  EXPECT_EQ(address_after({"198.18.0.2"}), "198.18.0.2");
}

TEST_F(SilentPeerTest, AnAnswerWithoutItsFamilyIsBelievedTheSecondTime) {
  for (const char* expected : {"198.18.0.1", "2600::1"}) {
    send_until_a_lookup();
    EXPECT_EQ(address_after({"2600::1"}), expected);
  }
  for (const char* expected : {"2600::1", "none"}) {
    send_until_a_lookup();
    EXPECT_EQ(address_after({}), expected);
  }
}

TEST_F(SilentPeerTest, ItStaysIfAnOutageEndsJustBeforeTheLookup) {
  send_until_a_lookup();
  resolve("call", {"198.18.0.2"});
  send("call");
  EXPECT_EQ(last_address(), "198.18.0.1");
  now += 300ms;
  ASSERT_EQ(answerer(first), "call");
  now += 2s;
  send("call");
  EXPECT_EQ(last_address(), "198.18.0.1");
}

TEST_F(PeerTableTest, ADatagramToEachOfItsNamesAtOnceArrives) {
  for (size_t count = 0; count < PeerTable::kMostNames; ++count) {
    send("n" + std::to_string(count));
  }
  ASSERT_EQ(lookups, PeerTable::kMostNames);
  for (size_t count = 0; count < PeerTable::kMostNames; ++count) {
    resolve("n" + std::to_string(count), {"198.18.0.1"});
  }
  EXPECT_EQ(sent.size(), PeerTable::kMostNames);
}

TEST_F(PeerTableTest, AnOldSpellingStaysWithItsServerWhenANewOneLeadsElsewhere) {
  const Way first = reach("call");
  for (const char* spelling : {"Call", "cAll", "CAll", "caLl", "CaLl", "cALl"}) {
    send(spelling, 5004);
    resolve("call", {"198.18.0.2"});
    EXPECT_EQ(last_address(), "198.18.0.2");
    send("call");
    ASSERT_EQ(sent.back(), first);
    EXPECT_EQ(answerer(first), "call");
  }
}

TEST_F(PeerTableTest, ManySpellingsOfOneNameCrowdOutNoOtherName) {
  const Way first = reach("call");
  for (size_t bits = 0; bits < 2 * PeerTable::kMostNames; ++bits) {
    std::string spelling;
    for (size_t at = 0; at < 6; ++at) {
      spelling += (bits >> at) % 2 == 0 ? 'a' : 'A';
    }
    send(spelling);
    resolve("aaaaaa", {"198.18.0.2"});
  }
  send("call");
  EXPECT_EQ(sent.back(), first);
}

}  // namespace
}  // namespace refract::tunnel
