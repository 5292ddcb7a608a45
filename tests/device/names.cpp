#include <gmock/gmock.h>

#include "device/bench.hpp"
#include "known_bug.hpp"
#include "wire/error.hpp"
#include "wire/visible_text.hpp"

namespace refract::device {
namespace {

TEST(Names, NoAddressIsGivenTwiceWheneverTheClientIsKilled) {
  uint32_t stored = kFirstForNames;
  std::set<IpAddress> given;
  for (const int count : {1, 0, 1023, 1024, 1025, 3000, 1}) {
    Names names(stored, [&](uint32_t end) {
      stored = end;
      return true;
    });
    for (int name = 0; name < count; ++name) {
      ASSERT_TRUE(given.insert(names.assign(std::to_string(name)).value()).second);
    }
  }
}

TEST(Names, GivesNoneThatIsNotStoredOrIsBeyondTheRange) {
  bool has_disk = false;
  Names names(kEndOfNames - Names::kReservedAtOnce, [&](uint32_t) { return has_disk; });
  EXPECT_FALSE(names.assign("first"));
  has_disk = true;
  for (uint32_t name = 0; name < Names::kReservedAtOnce; ++name) {
    ASSERT_TRUE(is_made_up(names.assign(std::to_string(name)).value()));
  }
  EXPECT_FALSE(names.assign("last"));
  EXPECT_TRUE(names.assign("0"));
}

// Near the range's end, a page has been looking up a thousand invented names a second.
struct GreedyPage : Bench {
  GreedyPage() {
    constexpr uint32_t kLeft = 2 * Names::kMost;
    names = Names(kEndOfNames - kLeft, [](uint32_t) { return true; });
    EXPECT_TRUE(gets_an_address("page.example"));
    for (uint32_t name = 0; name < kLeft; ++name) {
      now += 1ms;
      gets_an_address(std::to_string(name) + ".page.example");
    }
  }

  bool gets_an_address(const std::string& name) {
    const Bytes query = query_for(name);
    device.handle_packet(
        UdpPacket{{address_from(kOwn), 4000}, {address_from(kPeer), kDnsPort}, query}.encode(),
        now);
    written.clear();
    return names.address_of(name).has_value();
  }
};

TEST(Names, APageCannotUseUpTheAddresses) {
  GreedyPage bench;
  bench.now += 1s;
  EXPECT_TRUE(bench.gets_an_address("news.example"));
}

TEST(Names, AnOpenPageStarvesNoOtherProgram) {
  GreedyPage bench;
  KNOWN_BUG(2180, { EXPECT_TRUE(bench.gets_an_address("news.example")); });
}

TEST(Names, ForgetsTheLongestUnused) {
  Bench bench;
  const IpAddress used = *bench.names.assign("used"), idle = *bench.names.assign("idle");
  for (size_t name = 1; name < Names::kMost; ++name) {
    ASSERT_EQ(bench.names.name_at(used), "used");
    bench.names.assign(std::to_string(name));
  }
  EXPECT_FALSE(bench.names.name_at(idle));
}

// The answer's code, and how many records it has.
std::pair<int, int> outcome(Bench& bench, ByteView query) {
  const Bytes answer = answer_query(query, bench.names, bench.rules, bench.search);
  return {answer.at(3) & 15, answer.at(7)};
}

TEST(Dns, DeniesOnlyWhatItKnows) {
  Bench bench;
  bench.rules.add("nas.lan");
  EXPECT_EQ(outcome(bench, query_for("News.Example")), std::pair(0, 1));
  EXPECT_TRUE(bench.names.address_of("news.example"));
  EXPECT_EQ(outcome(bench, query_for("news.example", 28)), std::pair(0, 0));
  EXPECT_EQ(outcome(bench, query_for("news.example", 15)), std::pair(4, 0));
  EXPECT_EQ(outcome(bench, query_for("nas.lan")), std::pair(0, 1));
  for (const char* name :
       {"tv.lan", "wpad", "a.onion", "192.0.2.1", "a b.example", "use-application-dns.net"}) {
    EXPECT_EQ(outcome(bench, query_for(name)), std::pair(3, 0)) << name;
  }
}

// The name that a program reaches by the answer, or none.
std::string reached_by(Bench& bench, std::string_view name) {
  const Bytes answer = answer_query(query_for(name), bench.names, bench.rules, bench.search);
  return bench.names.name_at(IpAddress::from_bytes(ByteView(answer).last(4))).value_or("");
}

TEST(Dns, DeniesWhatTheResolverMadeUpFromItsSearchList) {
  for (const char* rule : {"other.example", "isp.example", "home.isp.example"}) {
    Bench bench;
    bench.rules.add(rule);
    bench.search = {"search old.example\n#search no.example\nsearch\tlan  Home.ISP.example.\r\n",
                    "laptop.own.example"};
    for (const std::string name : {"secret.onion", "word", "site.example"}) {
      EXPECT_EQ(outcome(bench, query_for(name + ".home.isp.example")), std::pair(3, 0)) << name;
    }
    for (const char* name : {"home.isp.example", "myhome.isp.example", "a.old.example",
                             "a.no.example", "a.own.example"}) {
      EXPECT_EQ(reached_by(bench, name), name);
    }
  }
}

TEST(Dns, TheSearchListMayBeADomainOrComeFromTheMachinesName) {
  Bench bench;
  for (const auto& [settings, machine] :
       {std::pair("domain own.example", ""), std::pair("nameserver ::1", "laptop.own.example")}) {
    bench.search = {settings, machine};
    EXPECT_EQ(reached_by(bench, "word.own.example"), "");
  }
}

TEST(Dns, ASiteBelowASearchDomainIsReachedAtTheResolversNextTry) {
  Bench bench;
  bench.rules.add("nas.lan");
  bench.search = {"search lan cs.uni.example uni.example", "laptop"};
  for (const auto& [asked, reached] :
       std::map<std::string, std::string>{{"www.uni.example", ""},
                                          {"www.uni.example.lan", ""},
                                          {"www.uni.example.cs.uni.example", ""},
                                          {"www.uni.example.uni.example", "www.uni.example"},
                                          {"cs.uni.example.cs.uni.example", "cs.uni.example"},
                                          {"tv.lan.lan", ""},
                                          {"nas.lan", "nas.lan"}}) {
    EXPECT_EQ(reached_by(bench, asked), reached) << asked;
  }
}

TEST(Dns, NoSearchListLeadsANameIntoTheProvidersZone) {
  Bench bench;
  for (const char* list :
       {"search user17.isp.example.example example", "search example user17.isp.example.example",
        "search .user17.isp.example.example example",
        R"(search \user17.is\112.example.example example)"}) {
    bench.search = {list, "laptop"};
    EXPECT_EQ(reached_by(bench, "blocked.example.user17.isp.example.example"), "");
    EXPECT_EQ(reached_by(bench, "blocked.example.example"), "blocked.example");
  }
}

TEST(Dns, NoSearchListMakesANameDirect) {
  Bench bench;
  bench.rules.add("example.vn");
  bench.search = {"search vn example", "laptop"};
  EXPECT_EQ(reached_by(bench, "blocked.example.vn"), "");
  EXPECT_EQ(reached_by(bench, "bank.example.vn.vn"), "bank.example.vn");
}

TEST(Dns, ANameWithNoDotIsSoughtInEachSearchDomainInTurn) {
  const SearchList search("search lan office.example\n", "machine");
  using Forms = std::vector<std::string>;
  EXPECT_EQ(search.forms_of("Printer"),
            (Forms{"printer.lan", "printer.office.example", "printer"}));
  EXPECT_EQ(search.forms_of("bank.example"), Forms{"bank.example"});
}

TEST(Dns, RefusesWhatIsMalformed) {
  Bench bench;
  Bytes query = query_for("a-bank.example");
  for (size_t size = 12; size < query.size(); ++size) {
    EXPECT_EQ(outcome(bench, ByteView(query).first(size)), std::pair(1, 0));
  }
  query[14] = '.';
  EXPECT_EQ(outcome(bench, query), std::pair(3, 0));
  query[2] |= 0x80;
  EXPECT_TRUE(answer_query(query, bench.names, bench.rules, bench.search).empty());
}

TEST(Dns, ReadsOnlyAWholeAnswerToItsOwnQuery) {
  const Bytes query = make_query(0x1234, "bank.example", false);
  ASSERT_EQ(query, query_for("bank.example"));
  EXPECT_EQ(asked_name(query), "bank.example");
  Writer out;
  out.u16(0x1234).u16(0x8180).u16(1).u16(2).u32(0).bytes(ByteView(query).subspan(12));
  // An alias, and its address.
  out.u16(0xc00c).u16(5).u16(1).u32(60).u16(4).u8(1).u8('w').u16(0xc00c);
  out.u8(1).u8('w').u16(0xc00c).u16(1).u16(1).u32(60).u16(4).u32(0xc0000207);
  const Bytes answer = out.take();
  EXPECT_EQ(read_answer(answer, query), std::vector{*IpAddress::parse("192.0.2.7")});
  for (size_t size = 0; size < answer.size(); ++size) {
    EXPECT_FALSE(read_answer(ByteView(answer).first(size), query)) << size;
  }
  EXPECT_FALSE(read_answer(answer, make_query(0x1235, "bank.example", false)));
  EXPECT_FALSE(read_answer(answer, make_query(0x1234, "tank.example", false)));
}

TEST(DirectRules, CoverWholeLabelsAndPrefixesOfTheirOwnFamily) {
  DirectRules rules;
  EXPECT_FALSE(rules.covers("bank.example"));
  rules.add_lines("# Mine\n Bank.example. # savings\n\n192.0.2.77/25\n::/0");
  for (const char* host :
       {"bank.example", "WWW.bank.example.", "192.0.2.127", "::ffff:192.0.2.1", "2001:db8::1"}) {
    EXPECT_TRUE(rules.covers(host)) << host;
  }
  for (const char* host : {"mybank.example", "bank.example.org", "example", "192.0.2.128", "",
                           "*udp", "a/.bank.example"}) {
    EXPECT_FALSE(rules.covers(host)) << host;
  }
}

TEST(DirectRules, NoEntranceLeadsBothToTheTunnelAndToADirectSite) {
  DirectRules rules;
  rules.add_lines("bank.example\n192.0.2.0/24\n192.168.1.9");
  const auto ways = [&](const char* host) {
    return std::pair(rules.admits(Entrance::kMain, host),
                     rules.admits(Entrance::kForDirectSites, host));
  };
  for (const char* host : {"visitor-7.Bank.example.", "192.0.2.7", "::ffff:192.0.2.7"}) {
    EXPECT_EQ(ways(host), std::pair(false, true)) << host;
  }
  EXPECT_EQ(ways("blocked.example"), std::pair(true, false));
  EXPECT_EQ(ways("192.168.1.9"), std::pair(false, true));
}

TEST(DirectRules, ANameLeadsToALocalAddressOnlyByARuleForThat) {
  DirectRules rules;
  rules.add("192.168.1.0/24");
  for (const char* address : {"192.168.1.9", "203.0.113.1"}) {
    EXPECT_TRUE(rules.may_lead_to(*IpAddress::parse(address))) << address;
  }
  for (const char* address : {"192.168.2.9", "127.0.0.1", "0.0.0.0", "::", "::1", "240.1.1.1"}) {
    EXPECT_FALSE(rules.may_lead_to(*IpAddress::parse(address))) << address;
  }
}

TEST(DirectRules, AreReadAsTheyLookOnTheScreen) {
  DirectRules rules;
  rules.add_lines(
      "\u200f# بانک\n\ufeffa.example\u200f\n\u2066b.exam\u00adple\u2069\u00a0\nc.example\u200c");
  for (const char* host : {"a.example", "b.example", "c.example"}) {
    EXPECT_TRUE(rules.covers(host)) << host;
  }
  EXPECT_EQ(visible_text("می\u200cروم\u200c"), "می\u200cروم");
}

TEST(DirectRules, ABadOneIsNamedWithItsLine) {
  for (const std::string rule :
       {"*.example", "10.0.0.0/33", "10.0.0", "https://a.example", ".", "банк.рф"}) {
    EXPECT_THAT([&] { DirectRules().add_lines("a.example\n" + rule); },
                testing::ThrowsMessage<Error>(testing::StartsWith("line 2: \"" + rule)));
  }
}

}  // namespace
}  // namespace refract::device
