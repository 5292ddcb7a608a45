#include <gmock/gmock.h>

#include "census/candidates.hpp"
#include "census/counter.hpp"
#include "census/hellos.hpp"
#include "tap/frames.hpp"
#include "wire/error.hpp"

namespace refract::census {
namespace {

using tap::test::Connection;
using tap::test::endpoint;
using tap::test::hex;
using namespace testing;

constexpr Counter::Time kStart(1'800'000'000s);

Bytes hello(uint8_t type, ByteView after_session_id) {
  Writer out;
  out.u8(22).u16(0x0303).nested(2, [&] {
    out.u8(type).nested(3, [&] {
      out.u16(0x0303).bytes(Bytes(32)).prefixed(1, Bytes(32)).bytes(after_session_id);
    });
  });
  return out.take();
}

Bytes client_hello(std::string_view name) {
  Writer out;
  out.prefixed(2, hex("1301")).prefixed(1, Bytes(1)).nested(2, [&] {
    out.u16(51).prefixed(2, Bytes(300));
    out.u16(0).nested(2, [&] { out.nested(2, [&] { out.u8(0).prefixed(2, as_bytes(name)); }); });
    out.u16(21).prefixed(2, Bytes(96));
  });
  return hello(1, out.view());
}

struct Site {
  std::string name = "news.example";
  Endpoint server = endpoint("198.19.4.1:443");
  Duration round_trip = 20ms;
  std::string_view suite = "1301";
};

class Counting : public Test {
 protected:
  // A null tap is a link that has none.
  void visit(const Site& site, size_t times, Counter* out, Counter* back) {
    for (size_t i = 0; i < times; ++i) {
      connection_.id.key.decoy = site.server;
      connection_.id.client_isn += 64'000;
      connection_.id.key.client.port = 40'000 + (connection_.id.key.client.port + 1) % 20'000;
      now_ += 97ms;
      const Counter::Time later = now_ + site.round_trip + (back == out ? 0s : skew_);
      send(out, connection_.syn(), now_);
      send(back, connection_.syn_ack(), later);
      send(out, connection_.up(0, client_hello(site.name)), later);
      send(back, connection_.packet(Side::kDecoy, tcp::kAck, 0, 500, hello(2, hex(site.suite))),
           later);
    }
  }

  void send(Counter* tap, ByteView packet, Counter::Time at) const {
    if (const Bytes frame = connection_.frame(Side::kClient, packet); tap != nullptr) {
      tap->count(frame, frame.size(), at);
    }
  }

  // By way of the files.
  [[nodiscard]] std::vector<Candidate> candidates() const {
    return find_candidates({{Census::parse(one_.census(now_).to_text()),
                             Census::parse(other_.census(now_).to_text())}},
                           3ms);
  }

  Connection connection_;
  Counter::Time now_ = kStart;
  Duration skew_{};
  Counter one_{{}, kStart};
  Counter other_{{}, kStart};
};

TEST_F(Counting, ItRanksSitesAndNamesWhatIsWrongWithTheRest) {
  visit({"small.example", endpoint("198.19.4.1:443"), 30ms}, 10, &one_, &one_);
  visit({"large.example", endpoint("198.19.4.2:443"), 8ms}, 500, &one_, &other_);
  visit({"cache.example", endpoint("198.19.4.3:443"), 1ms}, 900, &one_, &one_);
  visit({"old.example", endpoint("198.19.4.4:443"), 20ms, "c02f"}, 800, &other_, &one_);
  visit({"out.example", endpoint("198.19.4.5:443")}, 700, &one_, nullptr);
  visit({"mail.example", endpoint("198.19.4.6:993")}, 700, &one_, &one_);
  EXPECT_THAT(candidates(),
              ElementsAre(FieldsAre("large.example", _, 500, 1, 8ms, true, "", _),
                          FieldsAre("small.example", _, 10, 1, 30ms, false, "", _),
                          FieldsAre("cache.example", _, 900, 1, 1ms, false, "too near", _),
                          FieldsAre("old.example", _, 800, 1, 20ms, true, "no TLS 1.3", _),
                          FieldsAre("out.example", _, 700, 0, std::nullopt, false,
                                    "too few cross both ways", _)));
}

TEST_F(Counting, ItTellsLongConnectionsFromPagesThatLieIdle) {
  // Each of so many times, a pause and then those bytes each way.
  const auto use = [&](uint8_t number, int times, Duration pause, size_t up, uint32_t down) {
    Site site{fmt::format("s{}.example", number)};
    site.server.address.bytes[15] = number;
    for (int visits = 0; visits < 400; ++visits) {
      visit(site, 1, &one_, &one_);
      uint32_t sent = client_hello(site.name).size();
      for (int time = 1; time <= times; ++time, sent += up) {
        send(&one_, connection_.packet(Side::kClient, tcp::kAck, sent, time * down, Bytes(up)),
             now_ + time * pause);
      }
      // A keep-alive is no use.
      for (int idle = 1; idle <= 20; ++idle) {
        send(&one_, connection_.packet(Side::kClient, tcp::kAck, sent - 1, times * down, {}),
             now_ + times * pause + idle * 45s);
      }
    }
  };
  use(0, 20, 3s, 30, 500);
  use(1, 20, 3s, 0, 500);
  use(2, 20, 10ms, 0, 200'000);
  use(3, 300, 10ms, 1000, 0);
  use(4, 20, 100ms, 400, 30'000);
  for (const Candidate& site : candidates()) {
    EXPECT_GE(site.kinds.all, 10U);
    for (size_t kind = 0; kind < kKindNames.size(); ++kind) {
      EXPECT_EQ(site.kinds.share(kind), site.name == fmt::format("s{}.example", kind) ? 1 : 0)
          << site.name << " " << kKindNames[kind];
    }
  }
  EXPECT_EQ(candidates().size(), 5U);
}

TEST_F(Counting, EqualCountsEachWayAreNotTheSameConnections) {
  visit({}, 3000, &one_, nullptr);
  visit({}, 3000, nullptr, &one_);
  EXPECT_EQ(candidates().at(0).both_ways, 0);
}

TEST_F(Counting, TheShareIsRightOverTapsOfUnequalLoad) {
  for (uint8_t i = 0; i < 40; ++i) {
    Site site{fmt::format("s{}.example", i)};
    site.server.address.bytes[15] = i;
    visit(site, 300, &one_, &other_);
    visit(site, 100, &other_, &other_);
    visit(site, 550, &one_, nullptr);
    visit(site, 50, nullptr, &one_);
  }
  double sum = 0;
  for (const Candidate& site : candidates()) {
    EXPECT_NEAR(site.both_ways, 0.4, 0.3);
    sum += site.both_ways;
  }
  EXPECT_NEAR(sum / 40, 0.4, 0.04);
}

TEST_F(Counting, ClocksThatDifferRefuseNoSiteAndYieldToOneClock) {
  skew_ = -700ms;
  visit({}, 20, &one_, &other_);
  EXPECT_THAT(candidates(), ElementsAre(FieldsAre(_, _, 20, 1, -680ms, true, "", _)));
  visit({}, 1, &one_, &one_);
  EXPECT_THAT(candidates(), ElementsAre(FieldsAre(_, _, 21, 1, 20ms, false, "", _)));
}

TEST_F(Counting, ASitesAddressesAreJoinedUnderAnyTagsAndLabels) {
  connection_.shim = hex("8100 0007 8847 00010140");
  visit({}, 30, &one_, &one_);
  connection_ = Connection::ipv6();
  visit({"NEWS.example", endpoint("[2001:db8:9::9]:443")}, 10, &one_, nullptr);
  EXPECT_THAT(candidates(),
              ElementsAre(FieldsAre("news.example", SizeIs(2), 40, 0.75, 20ms, false, "", _)));
}

TEST_F(Counting, ACensusIsTheSameWhateverTheClientsAddresses) {
  visit({}, 50, &one_, &one_);
  connection_ = {};
  connection_.id.key.client.address = *IpAddress::parse("203.0.113.77");
  now_ = kStart + 7 * Sample::kCycle;
  visit({}, 50, &other_, &other_);
  EXPECT_THAT(one_.census(now_).servers, SizeIs(1));
  EXPECT_EQ(one_.census(now_).to_text(), other_.census(now_).to_text());
}

TEST_F(Counting, RareServersAndNamesAreNotReported) {
  visit({}, 5, &one_, &one_);
  visit({"mine.example"}, 4, &one_, &one_);
  visit({"rare.example", endpoint("198.19.7.7:443")}, 4, &one_, &one_);
  EXPECT_THAT(one_.census(now_).to_text(),
              AllOf(HasSubstr("news.example"), Not(ContainsRegex("mine|rare|198\\.19\\.7\\.7"))));
}

TEST_F(Counting, HellosThatAreSentAgainMakeNoServerOrNameCommon) {
  const auto four_stall = [&](const Site& site) {
    for (uint16_t port = 2000; port < 2004; ++port) {
      Connection stalled;
      stalled.id.key.client.port = port;
      stalled.id.key.decoy = site.server;
      // The second is as after a HelloRetryRequest.
      for (const uint32_t offset : {0, 500}) {
        send(&one_, stalled.up(offset, client_hello(site.name)), now_);
        send(&one_, stalled.packet(Side::kDecoy, tcp::kAck, offset, 500, hello(2, hex(site.suite))),
             now_);
      }
    }
  };
  for (int round = 0; round < 7; ++round) {
    visit({}, 100, &one_, &one_);
    four_stall({"mine.example"});
    four_stall({"rare.example", endpoint("198.19.7.7:443")});
  }
  EXPECT_THAT(one_.census(now_).to_text(),
              AllOf(HasSubstr("news.example"), Not(ContainsRegex("mine|rare|198\\.19\\.7\\.7"))));
}

TEST_F(Counting, SitesThatShareAnAddressAreAllCountedInFull) {
  for (int i = 0; i < 30 * 90; ++i) {
    visit({fmt::format("s{}.example", i % 90)}, 1, &one_, &one_);
  }
  EXPECT_THAT(candidates(), AllOf(SizeIs(90), Each(Field(&Candidate::connections, 30))));
}

TEST_F(Counting, OnlyClientsConnectionsToTheOutsideCount) {
  const std::vector clients{*Prefix::parse("198.18.0.0/24"), *Prefix::parse("198.18.200.9/16")};
  one_ = Counter(clients, kStart);
  visit({}, 5, &one_, &one_);
  visit({"home.example", endpoint("198.18.7.7:443")}, 9, &one_, &one_);
  connection_.id.key.client = endpoint("203.0.113.1:40000");
  visit({}, 9, &one_, &one_);
  EXPECT_EQ(one_.size(), 1U);
  EXPECT_EQ(candidates().at(0).connections, 5U);
}

TEST_F(Counting, NeitherAScanNorManyNamesDisplaceASiteOrGrowTheTable) {
  for (size_t i = 0; i < 2 * Counter::kMostNames; ++i) {
    visit({i % 4 == 3 ? "news.example" : fmt::format("s{}.example", i)}, 5, &one_, &one_);
  }
  for (size_t i = 0; i < 2 * Counter::kMostServers; ++i) {
    store_number(MutableBytes(connection_.id.key.decoy.address.bytes).last(3), i);
    send(&one_, connection_.syn(), now_);
    ASSERT_LE(one_.size(), Counter::kMostServers);
  }
  EXPECT_THAT(candidates(), SizeIs(Le(Counter::kMostNames)));
  EXPECT_EQ(candidates().at(0).name, "news.example");
}

TEST(Hellos, ANameIsReadFromAHelloThatIsCutBehindIt) {
  const Bytes whole = client_hello("news.example");
  for (size_t size = 0; size <= whole.size(); ++size) {
    EXPECT_EQ(name_asked_for(ByteView(whole).first(size)).value_or(""),
              size >= whole.size() - 100 ? "news.example" : "");
  }
  for (const char* odd : {"", "printer", "10.0.0.1", "-x.example", "a.example\nb.example", "a."}) {
    EXPECT_EQ(name_asked_for(client_hello(odd)), std::nullopt) << odd;
  }
}

TEST_F(Counting, ADamagedFileIsRefused) {
  visit({}, 5, &one_, &one_);
  const std::string text = one_.census(now_).to_text();
  for (const auto& [part, damaged] : std::vector<std::pair<std::string, std::string>>{
           {"\"census\":1", "\"census\":2"},
           {"news.example", "news.example\\nother.example"},
           {"198.19.4.1", "198.19.4"},
           {"\"syns\":[[", "\"syns\":[[],["},
           {"\"to\"", ""}}) {
    EXPECT_THROW(Census::parse(std::string(text).replace(text.find(part), part.size(), damaged)),
                 Error);
  }
}

TEST(Overlap, IsTheShareOfTheTimeInWhichAllCounted) {
  const auto during = [](auto from, auto to) { return Census{WallTime(from), WallTime(to)}; };
  EXPECT_EQ(overlap_of({{during(0s, 90s), during(40s, 100s)}}), 0.5);
  EXPECT_EQ(overlap_of({{during(0s, 10s), during(40s, 100s)}}), 0);
}

}  // namespace
}  // namespace refract::census
