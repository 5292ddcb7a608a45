#include <gmock/gmock.h>

#include "client/proxy/proxy_handshake.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

const std::string kGet = "GET http://a/ HTTP/1.1\r\n\r\n";
const std::string kChunked = "POST http://a/ HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
const std::string kAsksFirst =
    "PUT http://a/ HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n";
const std::string kNext = "GET http://b/ HTTP/1.1\r\nProxy-Authorization: secret\r\n\r\n";
const std::string kForged = "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\nforged";

std::string offer_of(const std::string& protocol) {
  return "GET http://a/ HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: " + protocol + "\r\n\r\n";
}

std::string switch_to(const std::string& protocol) {
  return "HTTP/1.1 101 OK\r\nConnection: Upgrade\r\nUpgrade: " + protocol + "\r\n\r\n";
}

// The parameter is the size of the pieces in which bytes come.
struct Forwarder : testing::TestWithParam<size_t> {
  std::string ask(const std::string& request) {
    handshake.emplace().handle_input(as_bytes(request));
    return std::string(as_text(handshake->take_early_data()));
  }

  HttpForwarder& http() { return *handshake->forwarder(); }

  template <typename Pass>
  std::string in_pieces(std::string_view text, Pass pass) {
    std::string passed;
    for (size_t at = 0; at < text.size(); at += GetParam()) {
      passed += as_text((http().*pass)(as_bytes(text.substr(at, GetParam()))));
    }
    return passed;
  }

  std::string send(std::string_view text) { return in_pieces(text, &HttpForwarder::own_part); }
  std::string answer(std::string_view text) { return in_pieces(text, &HttpForwarder::read_answer); }

  std::optional<ProxyHandshake> handshake;
};

INSTANTIATE_TEST_SUITE_P(Pieces, Forwarder, testing::Values(1, 7, 1 << 20));

TEST_P(Forwarder, SaysCloseAndCopiesWhateverFollowsTheHead) {
  const std::string chunked = "200 OK\r\nTransfer-Encoding: chunked\r\n";
  for (const auto& [head, body] : std::vector<std::pair<std::string, std::string>>{
           {"200 OK\r\nContent-Length: 2\r\n", "ok\r\n"},
           {"200 OK\r\nContent-Length: 0\r\n", ""},
           {"304 Same\r\nContent-Length: 2\r\n", ""},
           {chunked, "2 \r\nok\r\n0\r\nA: b\r\n\r\n"},
           {chunked, "  2;sig=a/b==\r\nok\r\n1;\r\n!\r\n0;=\r\n\r\n"},
           {chunked, "0x2\r\nok\r\n2 x=y\r\nok\r\n0\r\nno colon\r\n\r\n"},
           {chunked + "Content-Length: 2\r\nContent-Length: 2\r\n", "2\r\nok\r\n0\r\n"},
           {"200 OK\r\nX Powered By: x\r\nA warning\r\nSet-Cookie: a=\1b\r\n", "ok"}}) {
    ask(kGet);
    std::string passed = "HTTP/1.1 " + head + "\r\n";
    const std::string sent = passed;
    passed.insert(passed.find('\n') + 1, "Connection: close\r\n");
    EXPECT_EQ(answer(sent), passed);
    EXPECT_EQ(answer(body), body);
    EXPECT_EQ(http().read_end(), Bytes());
    EXPECT_FALSE(http().has_refused());
  }
}

TEST_P(Forwarder, MendsASpaceBeforeAColon) {
  ask(kGet);
  EXPECT_EQ(answer("HTTP/1.0 200 OK\nOdd : a : b\nContent-Length\t: 2\n\nok"),
            "HTTP/1.0 200 OK\r\nConnection: close\r\nOdd: a : b\r\nContent-Length: 2\r\n\r\nok");
}

TEST_P(Forwarder, NoOddLineUndoesTheClose) {
  using namespace std::string_literals;
  for (const std::string& odd :
       {"\r\nConnection : keep-alive"s, "\r\n Connection: keep-alive"s, "\r\n ,keep-alive"s,
        "\rConnection: keep-alive"s, "\r\nA: b\rConnection: keep-alive"s,
        "\r\nA: b\r\n Connection: keep-alive"s, "\r\nA: b\0Connection: keep-alive"s,
        "\r\nProxy-Connection: keep-alive"s, "\r\n\r"s}) {
    ask(kGet);
    const std::string passed = answer("HTTP/1.1 200 OK" + odd + "\r\n\r\n");
    const std::string fields = passed.substr(passed.find_first_of("\r\n"));
    EXPECT_THAT(fields, testing::MatchesRegex("\r\nConnection: close\r\n([A,][ -~]*\r\n)?(\r\n)+"));
  }
}

TEST_P(Forwarder, AnswersForASiteWhoseHeadItCannotRead) {
  for (const std::string& head : std::vector<std::string>{
           "ICY 200 OK\r\n\r\n", "HTTP/1.1 OK\r\n\r\n", "HTTP/1.1 099 OK\r\n\r\n",
           "HTTP/1.1 200 OK\r\nA: " + std::string(HttpForwarder::kLongestHead, 'a'),
           switch_to("websocket")}) {
    ask(kGet);
    const std::string passed = answer(head + kForged);
    EXPECT_THAT(passed, StartsWith("HTTP/1.1 520 "));
    EXPECT_THAT(passed, Not(HasSubstr("forged")));
    EXPECT_TRUE(http().has_refused());
  }
  ask(kGet);
  EXPECT_EQ(answer("HTTP/1.1 200 OK\r\nCut"), "");
  EXPECT_THAT(std::string(as_text(http().read_end())), StartsWith("HTTP/1.1 520 "));
}

TEST_P(Forwarder, AddsNothingToASiteThatClosesWithoutAWord) {
  ask(kGet);
  EXPECT_EQ(http().read_end(), Bytes());
}

TEST_P(Forwarder, PassesInterimAnswersAsTheOneThatEveryProgramKnows) {
  const std::string go_on = "HTTP/1.1 100 Continue\r\n\r\n";
  const std::string hints = "HTTP/1.1 103 Early Hints\r\nContent-Length: 0\r\n\r\n";
  ask(kGet);
  EXPECT_EQ(answer(hints + go_on), go_on + go_on);
  ask("GET http://a/ HTTP/1.0\r\n\r\n");
  EXPECT_EQ(answer(hints + go_on), "");
  ask(kAsksFirst);
  EXPECT_EQ(answer(hints), "");
  EXPECT_EQ(answer(go_on + hints + go_on), go_on);
  EXPECT_FALSE(http().has_refused());
}

TEST_P(Forwarder, ALineOfSpacesDoesNotEndAHead) {
  ask(kGet);
  const std::string passed = answer("HTTP/1.1 200 OK\r\nA: b\r\n \r\nContent-Length: 2\r\n\r\nhi");
  EXPECT_EQ(passed.substr(passed.find("\r\n\r\n")), "\r\n\r\nhi");
}

TEST_P(Forwarder, KeepsTheNextRequestFromASiteThatDeclinesAnUpgrade) {
  ask(offer_of("websocket"));
  EXPECT_THAT(answer(kForged), HasSubstr("Connection: close"));
  EXPECT_EQ(send(kNext), "");
}

TEST_P(Forwarder, KeepsAnEarlyRequestFromASiteThatAcceptsOne) {
  EXPECT_THAT(ask(offer_of("websocket") + kNext), Not(HasSubstr("secret")));
  EXPECT_THAT(answer(switch_to("websocket")), StartsWith("HTTP/1.1 520 "));
  EXPECT_EQ(send(kNext), "");
}

TEST_P(Forwarder, CarriesAWebSocketAndNoOtherProtocol) {
  EXPECT_THAT(ask(offer_of("WebSocket")), HasSubstr("Connection: Upgrade\r\nUpgrade: websocket"));
  EXPECT_EQ(answer(switch_to("websocket") + "down"), switch_to("websocket") + "down");
  EXPECT_EQ(send("up"), "up");
  EXPECT_FALSE(http().has_refused());

  EXPECT_EQ(ask(offer_of("h2c")), "GET / HTTP/1.1\r\nHost: a\r\nConnection: keep-alive\r\n\r\n");
  EXPECT_THAT(answer(switch_to("h2c")), StartsWith("HTTP/1.1 520 "));
  EXPECT_EQ(send(kNext), "");
}

TEST_P(Forwarder, PassesChunksAsServersTakeThem) {
  for (const std::string body : {"0\r\n\n", "0\n\n", "2 \r\nab\r\n0 \r\n\r\n", "1\na\n0\r\n\n"}) {
    ask(kChunked);
    EXPECT_EQ(send(body + kNext), body);
    EXPECT_FALSE(http().is_malformed());
  }
}

TEST_P(Forwarder, FailsAtChunksThatItCannotFollow) {
  for (const std::string body : {"x\r\n", "1\r\nab\r\n", "fffffffffffffffff\r\n"}) {
    ask(kChunked);
    EXPECT_THAT(send(body + kNext), Not(HasSubstr("GET")));
    EXPECT_TRUE(http().is_malformed());
  }
}

TEST_P(Forwarder, TellsASiteToCloseOnlyIfTheProgramDid) {
  for (const std::string& request : {kGet, kChunked, kAsksFirst}) {
    EXPECT_THAT(ask(request), Not(HasSubstr("close")));
  }
  EXPECT_THAT(ask("GET http://a/ HTTP/1.0\r\n\r\n"), HasSubstr("close"));
}

TEST_P(Forwarder, EndsNoAnswerWhileAnAcceptedUploadGoesOn) {
  for (const std::string rest :
       {"202 Taken\r\nContent-Length: 2\r\n\r\nok, and more", "204 Taken\r\n\r\n",
        "200 OK\r\nContent-Length: 0\r\n\r\n",
        "200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0x2\r\nok\r\n0\r\nA: b\r\n\r\n"}) {
    for (const bool site_closes : {false, true}) {
      ask(kChunked);
      EXPECT_THAT(answer("HTTP/1.1 " + rest), EndsWith("\r\n\r"));
      EXPECT_EQ(http().read_answer({}), Bytes());
      EXPECT_FALSE(http().may_wait_in_vain());
      if (!site_closes) {
        EXPECT_EQ(send("0\r\n\r\n" + kNext), "0\r\n\r\n");
      }
      EXPECT_EQ(site_closes ? http().read_end() : http().read_answer({}), Bytes{'\n'});
    }
  }
}

TEST_P(Forwarder, NorARedirection) {
  for (const std::string status : {"301", "302", "303", "307", "308"}) {
    ask(kChunked);
    EXPECT_THAT(answer("HTTP/1.1 " + status + " So\r\nContent-Length: 0\r\n\r\n"),
                EndsWith("chunked\r\n\r\n0\r\n\r"));
    EXPECT_TRUE(http().may_wait_in_vain());
    EXPECT_EQ(http().has_accepted_body(), status == "302" || status == "303");
    send("0\r\n\r\n");
    EXPECT_EQ(http().read_answer({}), Bytes{'\n'});
  }
}

TEST_P(Forwarder, EveryByteOfAnEarlyBodyFlowsAtOnce) {
  const std::string body = "id=12345\r\n\r\n" + std::string(999, 'a');
  ask(kChunked);
  std::string passed = answer("HTTP/1.1 200 OK\r\nContent-Length: 1011\r\n\r\n" + body);
  Http1Parser program(Http1Parser::Kind::kResponses, 999);
  std::string got;
  for (ByteView rest = as_bytes(passed); !rest.empty() && program.is_reading();) {
    got += as_text(program.read(rest));
  }
  EXPECT_EQ(got, body);
  EXPECT_TRUE(program.is_reading());

  ask(kChunked);
  EXPECT_THAT(answer("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"), EndsWith("\n\r\n"));
  EXPECT_EQ(answer("4\r\nping\r\n"), "4\r\nping\r\n");
  EXPECT_THAT(answer("3\r\na\n\n\r\n"), StartsWith("3\r\na\n\n"));
}

TEST_P(Forwarder, AnEarlyBodyThatItsSiteCutsHasNoLastChunk) {
  ask(kChunked);
  EXPECT_THAT(answer("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\no"), EndsWith("\r\n1\r\no\r\n"));
  send("0\r\n\r\n");
  EXPECT_EQ(http().read_answer({}), Bytes());
  EXPECT_EQ(http().read_end(), Bytes());
}

TEST_P(Forwarder, ASitesResetEndsAnEarlyRedirectionButNoSuccess) {
  for (const std::string status : {"200", "301", "302", "303"}) {
    ask(kChunked);
    answer("HTTP/1.1 " + status + " So\r\nContent-Length: 0\r\n\r\n");
    EXPECT_EQ(http().read_failure(tunnel::Ending::kReset), status == "200" ? Bytes() : Bytes{'\n'});
  }
}

TEST_P(Forwarder, OnlyTheSitesOwnResetBecomesAnAnswer) {
  for (const char* status : {"102 Processing", "303 See\r\nContent-Length: 0"}) {
    for (const auto ending :
         {tunnel::Ending::kReset, tunnel::Ending::kTunnelLost, tunnel::Ending::kOverLimit}) {
      ask(kChunked);
      answer(std::string("HTTP/1.1 ") + status + "\r\n\r\n");
      const Bytes rest = http().read_failure(ending);
      EXPECT_EQ(as_text(rest).ends_with('\n'), ending == tunnel::Ending::kReset) << status;
      EXPECT_EQ(rest.empty(), ending != tunnel::Ending::kReset && *status == '3') << status;
      EXPECT_EQ(http().has_refused(), ending == tunnel::Ending::kReset && *status == '1');
    }
  }
}

TEST_P(Forwarder, ALostTunnelBeginsAnAnswerWhereAnInterimOneBecameA100) {
  ask(kChunked);
  EXPECT_EQ(http().read_failure(tunnel::Ending::kTunnelLost), Bytes());
  ask(kChunked);
  answer("HTTP/1.1 102 Processing\r\n\r\n");
  EXPECT_THAT(std::string(as_text(http().read_failure(tunnel::Ending::kTunnelLost))),
              testing::AllOf(StartsWith("HTTP/1.1 520 "), HasSubstr("\r\n\r\nThe proxy")));
  EXPECT_EQ(http().read_failure(tunnel::Ending::kTunnelLost), Bytes());
}

TEST_P(Forwarder, AProgramThatSendsUntilItHasAWholeAnswerGetsOne) {
  ask(kChunked);
  answer("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok");
  KNOWN_BUG(1725, { EXPECT_EQ(http().stop_waiting(), Bytes()); });
}

TEST_P(Forwarder, HoldsNothingIfTheProgramMayLeaveItsBodyOut) {
  for (const auto& [request, status] : {std::pair{kAsksFirst, "200"}, {kChunked, "413"}}) {
    ask(request);
    EXPECT_THAT(answer(std::string("HTTP/1.1 ") + status + " So\r\nContent-Length: 0\r\n\r\n"),
                EndsWith("Connection: close\r\nContent-Length: 0\r\n\r\n"));
  }
}

TEST_P(Forwarder, RefusesHeadsOfOverAThousandLines) {
  std::string fields;
  for (int count = 0; count < 1000; ++count) {
    fields += "a:\n";
  }
  ProxyHandshake refused;
  refused.handle_input(as_bytes("GET http://a/ HTTP/1.1\n" + fields));
  EXPECT_THAT(std::string(as_text(refused.poll_output())), StartsWith("HTTP/1.1 431 "));
  ask(kGet);
  EXPECT_THAT(answer("HTTP/1.1 200 OK\n" + fields), StartsWith("HTTP/1.1 520 "));
  ask(kChunked);
  send("0\r\n" + fields);
  EXPECT_TRUE(http().is_malformed());
}

TEST_P(Forwarder, PassesHeadsOf300Kilobytes) {
  const std::string field = "A: " + std::string(300'000, 'a') + "\r\n";
  EXPECT_NE(ask("GET http://a/ HTTP/1.1\r\n" + field + "\r\n").find(field), std::string::npos);
  EXPECT_NE(answer("HTTP/1.1 200 OK\r\n" + field + "\r\n").find(field), std::string::npos);
}

TEST_P(Forwarder, KeepsNoConnectionThoughBothEndsWouldLikeTo) {
  for (const std::string rest : {"200 OK\r\n", "206 Part\r\nContent-Range: bytes 0-0/9\r\n"}) {
    EXPECT_EQ(ask("GET http://a/ HTTP/1.1\r\nConnection: keep-alive\r\n\r\n" + kGet),
              "GET / HTTP/1.1\r\nHost: a\r\nConnection: keep-alive\r\n\r\n");
    EXPECT_THAT(
        answer("HTTP/1.1 " + rest + "Connection: keep-alive\r\nContent-Length: 2\r\n\r\nok"),
        testing::AllOf(HasSubstr("\r\nConnection: close\r\n"), Not(HasSubstr("keep-alive"))));
    EXPECT_EQ(send("DELETE http://a/ HTTP/1.1\r\n\r\n"), "");
  }
}

TEST_P(Forwarder, PassesNoFieldThatConnectionNamesButTheBodysFraming) {
  const std::string fields =
      "A: 1\r\nConnection: a , Content-Length\r\nb: 2\r\nC: 3\r\nconnection: "
      "B,close\r\nContent-Length: "
      "2\r\n\r\nok";
  const std::string passed = "C: 3\r\nContent-Length: 2\r\nConnection: close\r\n\r\nok";
  EXPECT_EQ(ask("PUT http://a/ HTTP/1.1\r\n" + fields), "PUT / HTTP/1.1\r\nHost: a\r\n" + passed);
  EXPECT_EQ(answer("HTTP/1.1 200 OK\r\n" + fields),
            "HTTP/1.1 200 OK\r\nConnection: close\r\nC: 3\r\nContent-Length: 2\r\n\r\nok");
}

}  // namespace
}  // namespace refract::client
