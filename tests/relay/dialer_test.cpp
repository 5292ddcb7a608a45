#include "relay/egress/dialer.hpp"

#include <gtest/gtest.h>

#include "relay/fake_egress.hpp"

namespace refract::relay {
namespace {

using State = Dialer::State;

Endpoint at(std::string_view address, uint16_t port = 443) {
  return {IpAddress::parse(address).value(), port};
}

TEST(EgressPolicy, RefusesWhatIsNotOnTheOpenInternet) {
  const EgressPolicy policy({}, {}, {25});
  for (const char* address : {"0.0.0.0", "127.0.0.1", "10.1.2.3", "100.64.0.1", "169.254.1.1",
                              "172.31.0.1", "192.168.0.1", "224.0.0.1", "255.255.255.255",
                              "::", "::1", "::ffff:127.0.0.1", "::10.0.0.1", "fe80::1", "fd00::1",
                              "ff02::1", "64:ff9b::a00:1", "2002:a00:1::", "2001::1"}) {
    EXPECT_FALSE(policy.permits(at(address))) << address;
  }
  EXPECT_TRUE(policy.permits(at("172.32.0.1")));
  EXPECT_TRUE(policy.permits(at("2600::1")));
  EXPECT_FALSE(policy.permits(at("172.32.0.1", 25)));
  EXPECT_FALSE(policy.permits(at("172.32.0.1", 0)));
}

TEST(EgressPolicy, DenyingBeatsAllowing) {
  const EgressPolicy policy({*Prefix::parse("10.0.0.0/8")}, {*Prefix::parse("10.1.0.0/16")}, {});
  EXPECT_TRUE(policy.permits(at("10.2.0.1")));
  EXPECT_FALSE(policy.permits(at("10.1.0.1")));
}

struct DialerTest : testing::Test, Socket::Listener {
  void handle_socket(Instant at) override { state = dialer.advance(at); }
  void dial(std::string_view host, uint16_t port = 443) {
    dialer.dial(host, port, now);
    handle_socket(now);
  }

  const Instant now{1s};
  FakeEgress egress;
  const EgressPolicy policy{{*Prefix::parse("198.18.0.0/15")}, {}, {25}};
  Timers timers;
  SpareSockets spare;
  SpareSockets::Claim claim{spare, 1};
  Dialer dialer{egress, policy, claim, timers, *this};
  State state = State::kDialing;
};

TEST_F(DialerTest, AConnectionThatComesBackToTheHostIsDropped) {
  dial("198.18.0.1");
  egress.peers.at(0).become(Socket::State::kLooped, now);
  EXPECT_EQ(state, State::kForbidden);
  EXPECT_TRUE(egress.peers.at(0).got_reset());
}

TEST_F(DialerTest, AFewTunnelsCannotTakeAllOfTheResolver) {
  std::deque<SpareSockets::Claim> claims;
  std::deque<Dialer> greedy;
  for (size_t count = 0; count < 20'000; ++count) {
    greedy.emplace_back(egress, policy, claims.emplace_back(spare, 2 + count / 2000), timers, *this)
        .dial("lame.example", 443, now);
  }
  EXPECT_LT(egress.queries.size(), 8192);
  dial("site.example");
  EXPECT_EQ(egress.queries.back().name, "site.example");
  for (const FakeEgress::Query& query : egress.queries) {
    query.answer({"198.18.0.1"}, now);
  }
  EXPECT_TRUE(claims.front().may_look_up());
}

TEST_F(DialerTest, JudgesTheAddressesThatANameResolvesTo) {
  dial("rebound.example");
  egress.queries[0].answer({"127.0.0.1", "::ffff:10.0.0.1"}, now);
  EXPECT_EQ(state, State::kForbidden);
  EXPECT_TRUE(egress.peers.empty());
}

TEST_F(DialerTest, RefusesAnAddressOfItsOwnHostThoughItsRangeIsOpen) {
  egress.own = at("198.18.0.9").address;
  dial("relay.example");
  egress.queries[0].answer({"198.18.0.9"}, now);
  EXPECT_EQ(state, State::kForbidden);
  EXPECT_TRUE(egress.peers.empty());
  EXPECT_TRUE(EgressPolicy({{egress.own}}, {}, {}).permits_own(egress.own));
}

TEST_F(DialerTest, LeavesByItsTunnelsAddress) {
  SpareSockets::Claim its(spare, 0xabc'1235);
  Dialer(egress, policy, its, timers, *this).dial("198.18.0.1", 443, now);
  EXPECT_EQ(egress.peers.at(0).key, tunnel::ExitKey{0x1234});
}

TEST_F(DialerTest, DoesNotEvenResolveForAClosedPort) {
  dial("mail.example", 25);
  EXPECT_EQ(state, State::kForbidden);
  EXPECT_TRUE(egress.queries.empty());
}

TEST_F(DialerTest, TriesThePermittedAddressesInTurn) {
  dial("site.example");
  egress.queries[0].answer({"198.18.0.1", "10.0.0.1", "198.18.0.2", "198.18.0.3"}, now);
  egress.peers[0].become(Socket::State::kRefused, now);
  timers.run(now + 250ms);
  ASSERT_EQ(egress.peers.size(), 3);
  EXPECT_EQ(egress.peers[1].endpoint, at("198.18.0.2"));
  egress.peers[2].become(Socket::State::kOpen, now + 2s);
  EXPECT_EQ(state, State::kOpen);
  EXPECT_EQ(timers.next(), kNever);
}

TEST_F(DialerTest, WithNoSocketToSpareItStillTriesEachAddress) {
  spare.set_limit(1, 1);
  dial("site.example");
  egress.queries[0].answer({"198.18.0.1", "198.18.0.2"}, now);
  timers.run(now + 1s);
  EXPECT_EQ(egress.peers.size(), 1) << "a far site needs time to answer";
  timers.run(now + 2s);
  EXPECT_EQ(egress.peers[0].listener, nullptr);
  egress.peers.at(1).become(Socket::State::kOpen, now + 2s);
  EXPECT_EQ(state, State::kOpen);
}

TEST_F(DialerTest, KeepsASocketThatOpenedUnnoticedBeforeItsTimeout) {
  dial("198.18.0.1");
  egress.peers[0].state = Socket::State::kOpen;
  timers.run(now + 1min);
  EXPECT_EQ(state, State::kOpen);
}

TEST_F(DialerTest, ReportsTheLastFailure) {
  dial("198.18.0.1");
  egress.peers[0].become(Socket::State::kRefused, now);
  EXPECT_EQ(state, State::kRefused);
}

TEST_F(DialerTest, GivesUpOnASilentResolver) {
  dial("slow.example");
  timers.run(now + 1min);
  EXPECT_EQ(state, State::kOwnFailure);
  EXPECT_EQ(egress.queries[0].listener, nullptr);
}

TEST_F(DialerTest, ALookupThatFailsSaysNothingOfTheName) {
  dial("site.example");
  egress.queries[0].listener->handle_no_answer(now);
  EXPECT_EQ(state, State::kOwnFailure);
}

TEST_F(DialerTest, ADialWithTwoLookupsEndsBeforeTheClientGivesUp) {
  dial("site.example");
  timers.run(now + 11s);
  ASSERT_TRUE(dialer.ask_again(now + 15s));
  egress.queries.at(1).answer({"198.18.0.1"}, now + 24s);
  timers.run(now + 39s);
  EXPECT_EQ(state, State::kDialing);
  timers.run(now + 41s);
  EXPECT_EQ(state, State::kUnreachable);
}

TEST_F(DialerTest, ALookupThatCannotStartIsTheRelaysFailure) {
  dial("site.example");
  egress.queries[0].listener->handle_shortage(now);
  EXPECT_EQ(state, State::kOwnFailure);
}

TEST_F(DialerTest, AnAttemptThatCannotStartIsNotBlamedOnTheDestination) {
  egress.unstartable = at("198.18.0.1").address;
  dial("site.example");
  egress.queries[0].answer({"198.18.0.1", "2600::1"}, now);
  egress.peers.at(0).become(Socket::State::kUnreachable, now);
  EXPECT_EQ(state, State::kOwnFailure);
}

TEST_F(DialerTest, NorDoesAFamilyThatTheRelayLacksExcuseTheDestination) {
  egress.unstartable = at("2600::1").address;
  dial("site.example");
  egress.queries[0].answer({"198.18.0.1", "2600::1"}, now);
  egress.peers.at(0).become(Socket::State::kUnreachable, now);
  EXPECT_EQ(state, State::kUnreachable);
}

TEST_F(DialerTest, DialsNothingFromBehindANatThatIsNotNamed) {
  dial("site.example");
  egress.has_unnamed_nat = true;
  egress.queries[0].answer({"198.18.0.1"}, now);
  EXPECT_EQ(state, State::kCutOff);
  EXPECT_TRUE(egress.peers.empty());
}

TEST(EgressPolicy, AnIpv6PrefixCoversNoIpv4Address) {
  const Prefix all_of_ipv6 = *Prefix::parse("::/0");
  EXPECT_FALSE(EgressPolicy({all_of_ipv6}, {}, {}).permits(at("10.0.0.1")));
  EXPECT_TRUE(EgressPolicy({all_of_ipv6}, {}, {}).permits(at("fd00::1")));
  EXPECT_TRUE(EgressPolicy({}, {all_of_ipv6}, {}).permits(at("172.32.0.1")));
  EXPECT_FALSE(EgressPolicy({}, {all_of_ipv6}, {}).permits(at("2600::1")));
}

TEST_F(DialerTest, ASlowAddressIsNotGivenUpForOneThatFails) {
  dial("site.example");
  egress.queries[0].answer({"198.18.0.1", "2600::1"}, now);
  timers.run(now + 2s);
  egress.peers.at(1).become(Socket::State::kUnreachable, now + 2s);
  timers.run(now + 19s);
  ASSERT_EQ(state, State::kDialing);
  egress.peers[0].become(Socket::State::kOpen, now + 19s);
  EXPECT_EQ(state, State::kOpen);
}

TEST_F(DialerTest, AFamilyThatLeadsNowhereCrowdsTheOtherNotOut) {
  dial("site.example");
  egress.queries[0].answer({"198.18.0.1", "198.18.0.2", "198.18.0.3", "198.18.0.4", "198.18.0.5",
                            "198.18.0.6", "198.18.0.7", "2600::1"},
                           now);
  for (size_t index = 0; state == State::kDialing; ++index) {
    FakeEgress::Peer& peer = egress.peers.at(index);
    peer.become(peer.endpoint.address.is_v4() ? Socket::State::kUnreachable : Socket::State::kOpen,
                now);
  }
  EXPECT_EQ(state, State::kOpen);
}

TEST_F(DialerTest, ARefusalSaysMoreThanAnotherAddressThatIsOutOfReach) {
  dial("site.example");
  egress.queries[0].answer({"198.18.0.1", "2600::1"}, now);
  egress.peers[0].become(Socket::State::kRefused, now);
  egress.peers.at(1).become(Socket::State::kUnreachable, now);
  EXPECT_EQ(state, State::kRefused);
}

}  // namespace
}  // namespace refract::relay
