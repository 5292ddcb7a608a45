// How long a site with dead addresses takes to open, and by which address.

#include <gtest/gtest.h>

#include <map>

#include "relay/egress/dialer.hpp"
#include "relay/fake_egress.hpp"

namespace refract::relay {
namespace {

struct DialOrderTest : testing::Test, Socket::Listener {
  void handle_socket(Instant /*now*/) override {}

  // Returns the milliseconds that it took to open, or -1.
  int64_t dial(uint16_t port = 443) {
    Dialer dialer(egress, policy, claim, timers, *this);
    const Instant start = now;
    egress.peers.clear();
    std::vector<Instant> started;
    for (dialer.dial("site.example", port, now);; now += 10ms) {
      timers.run(now);
      if (egress.queries.back().listener != nullptr) {
        answer(egress.queries.back());
      }
      started.resize(egress.peers.size(), now);
      for (size_t index = 0; index < started.size(); ++index) {
        FakeEgress::Peer& peer = egress.peers[index];
        const auto delay = answers_after.find(peer.endpoint.address.to_string());
        if (delay != answers_after.end() && now >= started[index] + delay->second) {
          peer.state = Socket::State::kOpen;
          winner = delay->first;
        }
      }
      if (const Dialer::State state = dialer.advance(now); state != Dialer::State::kDialing) {
        return state == Dialer::State::kOpen ? (now - start) / 1ms : -1;
      }
    }
  }

  void answer(FakeEgress::Query& query) const {
    query.is_partial = ipv6_is_late && !query.listener->needs_ipv6();
    std::vector<IpAddress> addresses;
    for (const std::string& text : listed) {
      if (const IpAddress address = *IpAddress::parse(text); address.is_v4() || !query.is_partial) {
        addresses.push_back(address);
      }
    }
    query.listener->handle_addresses(addresses, now);
  }

  void list_ipv4(int count) {
    for (int number = 1; number <= count; ++number) {
      listed.push_back("11.0.0." + std::to_string(number));
    }
  }

  Instant now{1s};
  FakeEgress egress;
  const EgressPolicy policy{{}, {}, {}};
  Timers timers;
  SpareSockets::Claim claim{egress.spare_sockets(), 1};
  std::vector<std::string> listed;
  // The others are silent.
  std::map<std::string, Duration> answers_after;
  bool ipv6_is_late = false;
  std::string winner;
};

TEST_F(DialOrderTest, ADeadAddressCostsAQuarterOfASecondAndThenNothingForAWhile) {
  list_ipv4(8);
  answers_after = {{"11.0.0.8", 0s}};
  EXPECT_EQ(dial(), 1750);
  EXPECT_EQ(dial(), 0);
  EXPECT_EQ(dial(8443), 1750) << "one port says nothing of another";
  now += 5min;
  EXPECT_EQ(dial(), 1750);
}

TEST_F(DialOrderTest, WhatHasFailedIsStillTried) {
  listed = {"11.0.0.1", "11.0.0.2", "3ffe::1"};
  EXPECT_EQ(dial(), -1);
  for (const std::string& address : {listed[1], listed[2], listed[0]}) {
    answers_after = {{address, 0s}};
    EXPECT_GE(dial(), 0) << address;
    EXPECT_EQ(dial(), 0) << address;
  }
}

TEST_F(DialOrderTest, TheNextDialReachesAddressesThatOneHadNoTurnFor) {
  list_ipv4(16);
  answers_after = {{"11.0.0.13", 0s}};
  EXPECT_EQ(dial(), -1);
  EXPECT_EQ(dial(), 0);
}

TEST_F(DialOrderTest, ADeadFamilyCostsOnlyTheFirstDial) {
  list_ipv4(12);
  listed.emplace_back("3ffe::1");
  answers_after = {{"3ffe::1", 0s}};
  EXPECT_EQ(dial(), 1500);
  EXPECT_EQ(dial(), 0);
}

TEST_F(DialOrderTest, ALostSynOrAFarSiteDoesNotChangeTheFamily) {
  listed = {"3ffe::1", "11.0.0.1", "11.0.0.2"};
  for (const Duration delay : {1300ms, 400ms, 0ms}) {
    answers_after = {{"11.0.0.1", delay}, {"3ffe::1", 0s}};
    dial();
    EXPECT_EQ(winner, "11.0.0.1") << delay / 1ms;
  }
}

TEST_F(DialOrderTest, Ipv6AddressesThatCameLateAreDialledWhenTheyAreNeeded) {
  listed = {"11.0.0.1", "3ffe::1"};
  ipv6_is_late = true;
  answers_after = {{"11.0.0.1", 100ms}, {"3ffe::1", 0s}};
  EXPECT_EQ(dial(), 100);
  EXPECT_EQ(egress.queries.size(), 1);
  answers_after.erase("11.0.0.1");
  EXPECT_EQ(dial(), 1500);
  EXPECT_EQ(dial(), 0);
}

}  // namespace
}  // namespace refract::relay
