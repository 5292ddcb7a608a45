#include "io/relay/resolver.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <set>
#include <thread>

#include "io_relay/loopback.hpp"

namespace refract::io {
namespace {

struct Asker final : relay::Lookup::Listener {
  void handle_addresses(std::span<const IpAddress> addresses, Instant /*now*/) override {
    answer.emplace(addresses.begin(), addresses.end());
    is_partial = lookup && lookup->is_partial();
    lookup.reset();
  }
  void handle_no_answer(Instant now) override {
    has_failed = true;
    handle_addresses({}, now);
  }
  [[nodiscard]] bool needs_ipv6() const override { return waits_for_ipv6; }

  std::unique_ptr<relay::Lookup> lookup;
  bool waits_for_ipv6 = false;
  bool is_partial = false;
  bool has_failed = false;
  std::optional<std::vector<IpAddress>> answer;
};

// Its name server gives one IPv4 address for names that start with "known", and nothing else. It
// may answer AAAA with an address, with an error, or not at all. It ignores names that start with
// "dead".
struct ResolverTest : testing::Test {
  ResolverTest() { resolver.set_servers({local_endpoint(server.get())}); }

  void serve() {
    ByteArray<512> room;
    SocketAddress from;
    socklen_t size = sizeof from;
    const ssize_t count = recvfrom(server.get(), room.data(), room.size(), 0, &from.any, &size);
    if (count <= 0) {
      return;
    }
    ++questions;
    const ByteView question = ByteView(room).first(count).subspan(12);
    const bool known = as_text(question).substr(1).starts_with("known");
    const uint16_t type = Reader(question.last(4)).u16();
    const bool answers = known && (type == 1 || ipv6);
    if ((type == 1 ? lost_a_questions : lost_aaaa_questions)-- > 0) {
      return;
    }
    ports.insert(from.endpoint().port);
    if ((known && !answers && !aaaa_code) || as_text(question).substr(1).starts_with("dead")) {
      return;
    }
    Writer reply;
    reply.bytes(ByteView(room).first(2))
        .u16(0x8180 | (answers ? 0
                       : known ? *aaaa_code
                               : 3))
        .u16(1)
        .u16(answers ? copies + !alias.empty() : 0)
        .u32(0);
    reply.bytes(question);
    if (answers && !alias.empty()) {
      reply.u16(0xc00c).u16(5).u16(1).u32(60).prefixed(2, alias);
    }
    for (int copy = 0; answers && copy < copies; ++copy) {
      reply.bytes(alias.empty() ? Bytes{0xc0, 0x0c} : alias);
      reply.u16(type).u16(1).u32(60).prefixed(2, (type == 1 ? address : *ipv6).raw());
    }
    sendto(server.get(), reply.view().data(), reply.size(), 0, &from.any, size);
  }

  std::vector<IpAddress> wait_for(const Asker& asker) {
    poll_until(poller, [&] {
      serve();
      resolver.handle_timer(boot_now());
      return asker.answer.has_value();
    });
    return asker.answer.value();
  }

  const IpAddress address = IpAddress::parse("198.18.0.7").value();
  Descriptor server = bound_socket(SOCK_DGRAM | SOCK_NONBLOCK);
  int questions = 0;
  std::set<uint16_t> ports;
  std::optional<int> aaaa_code = 0;
  std::optional<IpAddress> ipv6;
  int lost_a_questions = 0;
  int lost_aaaa_questions = 0;
  bool has_ipv4 = true;
  Bytes alias;
  int copies = 1;
  Poller poller;
  Resolver resolver{poller, [this](const IpAddress& /*to*/) { return has_ipv4; }};
};

TEST_F(ResolverTest, LookupsOfOneNameShareAQueryThatOutlivesACancelledOne) {
  Asker cancelled;
  Asker patient;
  cancelled.lookup = resolver.resolve("known.example", cancelled);
  patient.lookup = resolver.resolve("known.example", patient);
  cancelled.lookup.reset();
  EXPECT_EQ(wait_for(patient), std::vector{address});
  EXPECT_FALSE(cancelled.answer);
  EXPECT_EQ(questions, 2);  // A and AAAA
}

TEST_F(ResolverTest, ABurstLeavesOneChannelBehind) {
  std::array<Asker, 9> askers;
  for (size_t index = 0; index < 8; ++index) {
    askers[index].lookup = resolver.resolve("known" + std::to_string(index), askers[index]);
  }
  for (const Asker& asker : std::span(askers).first(8)) {
    wait_for(asker);
  }
  ASSERT_EQ(resolver.channel_count(), 8);
  Instant later = boot_now();
  poll_until(poller, [&] {
    serve();
    resolver.handle_timer(later += 1min);
    return resolver.channel_count() == 1;
  });
  EXPECT_EQ(resolver.channel_count(), 1);
  askers[8].lookup = resolver.resolve("known.example", askers[8]);
  EXPECT_EQ(wait_for(askers[8]), std::vector{address});
}

TEST_F(ResolverTest, AServerThatMishandlesAaaaIsNotAskedTwice) {
  for (const std::optional<int> code : {std::optional<int>(), {3}}) {
    aaaa_code = code;
    Asker asker;
    asker.lookup = resolver.resolve(code ? "known.example" : "known.test", asker);
    EXPECT_EQ(wait_for(asker), std::vector{address});
    EXPECT_EQ(std::exchange(questions, 0), 2);
  }
  for (const int code : {2, 4, 5}) {
    aaaa_code = code;
    Asker asker;
    asker.lookup = resolver.resolve("known" + std::to_string(code), asker);
    EXPECT_EQ(wait_for(asker), std::vector{address});
  }
}

TEST_F(ResolverTest, OverlappingLookupsHavePortsOfTheirOwn) {
  std::array<Asker, 5> askers;
  for (int number = 0; Asker & asker : askers) {
    asker.lookup = resolver.resolve("known" + std::to_string(++number), asker);
  }
  for (const Asker& asker : askers) {
    EXPECT_EQ(wait_for(asker), std::vector{address});
  }
  EXPECT_EQ(ports.size(), askers.size());
}

TEST_F(ResolverTest, NewServersAreAskedThoughTheOldOnesStillOweAnswers) {
  const Descriptor dead = bound_socket(SOCK_DGRAM | SOCK_NONBLOCK);
  resolver.set_servers({local_endpoint(dead.get())});
  std::array<Asker, 100> earlier;
  for (int number = 0; Asker & asker : earlier) {
    asker.lookup = resolver.resolve("known" + std::to_string(++number), asker);
  }
  resolver.set_servers({local_endpoint(server.get())});
  Asker asker;
  asker.lookup = resolver.resolve("known.example", asker);
  EXPECT_EQ(wait_for(asker), std::vector{address});
}

TEST_F(ResolverTest, AbandonedLookupsMakeRoomForThoseThatAreWanted) {
  // No timer runs meanwhile, so the table stays full.
  Asker earlier;
  earlier.lookup = resolver.resolve("known.test", earlier);
  serve();
  serve();
  for (int number = 0; number < 40'000; ++number) {
    Asker gone;
    resolver.resolve("dead" + std::to_string(number), gone);
    serve();
    serve();
  }
  Asker later;
  later.lookup = resolver.resolve("known.example", later);
  EXPECT_EQ(wait_for(later), std::vector{address});
  EXPECT_EQ(wait_for(earlier), std::vector{address});
}

TEST_F(ResolverTest, AnAliasMayHaveAnyName) {
  alias = {1, '*', 3, 'c', 'd', 'n', 0};
  Asker asker;
  asker.lookup = resolver.resolve("known.example", asker);
  EXPECT_EQ(wait_for(asker), std::vector{address});
}

TEST_F(ResolverTest, OnlyTheFirstAddressesOfALongAnswerAreRead) {
  copies = 29;
  Asker asker;
  asker.lookup = resolver.resolve("known.example", asker);
  EXPECT_EQ(wait_for(asker), std::vector(16, address));
}

TEST_F(ResolverTest, AKeptAnswerDoesNotVouchForAServerThatHasGone) {
  std::array<Asker, 3> askers;
  askers[0].lookup = resolver.resolve("known.example", askers[0]);
  wait_for(askers[0]);
  server = Descriptor();
  askers[1].lookup = resolver.resolve("known.test", askers[1]);
  wait_for(askers[1]);
  askers[2].lookup = resolver.resolve("known.example", askers[2]);
  wait_for(askers[2]);
  EXPECT_TRUE(askers[2].has_failed);
}

TEST_F(ResolverTest, AnUnknownNameGetsAnEmptyAnswer) {
  Asker asker;
  asker.lookup = resolver.resolve("missing.example", asker);
  EXPECT_TRUE(wait_for(asker).empty());
  EXPECT_FALSE(asker.has_failed);
}

TEST_F(ResolverTest, AServerThatIsGoneMakesNoNameUnknown) {
  server = Descriptor();
  Asker asker;
  asker.lookup = resolver.resolve("known.example", asker);
  wait_for(asker);
  EXPECT_TRUE(asker.has_failed);
}

TEST_F(ResolverTest, FollowsTheSystemsFileWithNoReload) {
  std::jthread([&] {
    ASSERT_EQ(unshare(CLONE_NEWNET | CLONE_NEWNS), 0);
    ASSERT_EQ(std::system(R"(set -e
      ip link set lo up
      mount --make-rprivate /
      mount -t tmpfs none /etc
      echo nameserver 127.0.0.2 >/etc/resolv.conf)"),
              0);
    server = bound_socket(SOCK_DGRAM | SOCK_NONBLOCK, 53);
    resolver.set_servers({});
    Asker before;
    before.lookup = resolver.resolve("known.example", before);
    EXPECT_TRUE(wait_for(before).empty());
    std::ofstream("/etc/resolv.conf") << "nameserver 127.0.0.1\n";
    resolver.handle_timer(boot_now() + 5s);
    Asker after;
    after.lookup = resolver.resolve("known.example", after);
    EXPECT_EQ(wait_for(after), std::vector{address});
    std::ofstream("/etc/hosts") << "198.18.0.7 listed.example\n";
    Asker listed;
    listed.lookup = resolver.resolve("listed.example", listed);
    EXPECT_EQ(wait_for(listed), std::vector{address});
  }).join();
}

TEST_F(ResolverTest, NeverAnswersFromInsideTheCall) {
  Asker asker;
  asker.lookup = resolver.resolve(std::string(100, 'x') + ".example", asker);
  EXPECT_FALSE(asker.answer);
  EXPECT_TRUE(wait_for(asker).empty());
}

TEST_F(ResolverTest, AnIpv4AddressThatComesLateIsNotLost) {
  ipv6 = IpAddress::parse("2001:db8::7");
  lost_a_questions = 2;
  Asker asker;
  asker.lookup = resolver.resolve("known.example", asker);
  EXPECT_EQ(wait_for(asker), (std::vector{address, *ipv6}));
}

TEST_F(ResolverTest, AnAnswerThatLeftIpv6OutSaysSoAndIsNotGivenToOneWhoNeedsThat) {
  ipv6 = IpAddress::parse("2001:db8::7");
  lost_aaaa_questions = 2;
  std::array<Asker, 3> askers;
  askers[2].waits_for_ipv6 = true;
  for (Asker& asker : askers) {
    asker.lookup = resolver.resolve("known.example", asker);
    EXPECT_EQ(wait_for(asker).size(), asker.waits_for_ipv6 ? 2 : 1);
    EXPECT_NE(asker.is_partial, asker.waits_for_ipv6);
  }
}

TEST_F(ResolverTest, ASilentServerIsAskedLastButStillAsked) {
  Descriptor first = bound_socket(SOCK_DGRAM | SOCK_NONBLOCK);
  resolver.set_servers({local_endpoint(first.get()), local_endpoint(server.get())});
  auto questions_in_vain = [&, number = 0]() mutable {
    Asker asker;
    asker.lookup = resolver.resolve("known" + std::to_string(++number), asker);
    EXPECT_EQ(wait_for(asker), std::vector{address});
    int count = 0;
    for (; recv(first.get(), nullptr, 0, 0) == 0; ++count) {
    }
    return count;
  };
  for (int turn = 0; turn < 2; ++turn, std::swap(first, server)) {
    EXPECT_GT(questions_in_vain(), 0);
    EXPECT_EQ(questions_in_vain(), 0);
  }
}

TEST_F(ResolverTest, NorIsALateIpv6AddressOnAHostThatHasNoIpv4) {
  ipv6 = IpAddress::parse("2001:db8::7");
  lost_aaaa_questions = 1;
  has_ipv4 = false;
  Asker asker;
  asker.lookup = resolver.resolve("known.example", asker);
  EXPECT_EQ(wait_for(asker), (std::vector{address, *ipv6}));
}

}  // namespace
}  // namespace refract::io
