#include "client/proxy/proxy_handshake.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace refract::client {
namespace {

using State = ProxyHandshake::State;
using testing::HasSubstr;
using testing::StartsWith;
using tunnel::Destination;

Bytes hex(std::string_view text) { return *from_hex(text); }
Bytes text(std::string_view text) { return to_bytes(as_bytes(text)); }

ProxyHandshake fed(const Bytes& input, size_t piece = SIZE_MAX, const std::string& password = "") {
  ProxyHandshake handshake(password);
  for (ByteView rest = input; !rest.empty(); rest = rest.subspan(std::min(piece, rest.size()))) {
    handshake.handle_input(rest.first(std::min(piece, rest.size())));
  }
  return handshake;
}

TEST(ProxyHandshake, ReadsEveryKindOfRequestInAnyPieces) {
  const std::vector<std::pair<Bytes, Destination>> cases{
      {hex("050100 05010001 c0000201 01bb"), {"192.0.2.1", 443}},
      {hex("05020100 05010003 03612e62 0050"), {"a.b", 80}},
      {hex("050100 05010004 20010db8000000000000000000000001 0016"), {"2001:db8::1", 22}},
      {hex("050102 01 0161 0162 05010003 0161 0001"), {"a", 1}},
      {text("CONNECT a.example:443 HTTP/1.1\r\nHost: a.example:443\r\n\r\n"), {"a.example", 443}},
      {text("CONNECT [2001:db8::1]:8000 HTTP/1.0\n\n"), {"2001:db8::1", 8000}},
      // As programs bend the rules.
      {hex("0401 01bb c0000201 6100"), {"192.0.2.1", 443}},
      {hex("0401 01bb 00000001 00 612e6200"), {"a.b", 443}},
      {hex("050102 05 0161 00 05010003 0161 0001"), {"a", 1}},
      {hex("05020002 01 0161 0162 05010003 0161 0001"), {"a", 1}},
      {hex("050100 05010003 026100 0050"), {"a", 80}},
      {hex("050100 05010003 055b3a3a315d 0050"), {"::1", 80}},
      {text("\r\nconnect  a_b.example.:22  HTTP/1.1 \r\n\r\n"), {"a_b.example.", 22}},
      {text("CONNECT a.example HTTP/1.1\r\nContent-Length: 0\r\n\r\n"), {"a.example", 443}},
      {text("CONNECT https://a.example:8443/ HTTP/1.1\r\n\r\n"), {"a.example", 8443}},
      {text("CONNECT 2001:db8::1:443 HTTP/1.0\r\n\r\n"), {"2001:db8::1", 443}},
  };
  for (auto [input, destination] : cases) {
    append(input, as_bytes("early"));
    for (const size_t piece : {size_t{1}, size_t{5}, SIZE_MAX}) {
      ProxyHandshake handshake = fed(input, piece);
      ASSERT_EQ(handshake.state(), State::kDone) << destination.host << ": " << handshake.error();
      EXPECT_EQ(handshake.destination(), destination);
      EXPECT_EQ(as_text(handshake.take_early_data()), "early");
    }
  }
}

TEST(ProxyHandshake, ReadsARequestForAnAssociation) {
  for (const auto& [address, source] : {std::pair{"01 00000000 0000", 0},
                                        {"01 7f000001 1234", 0x1234},
                                        {"03 0130 1234", 0x1234},
                                        {"01 c0000201 0035", 0}}) {
    const ProxyHandshake handshake = fed(hex(std::string("050100 050300") + address), 1);
    ASSERT_EQ(handshake.state(), State::kDone) << address;
    EXPECT_TRUE(handshake.destination().is_association());
    EXPECT_EQ(handshake.datagram_source(), source);
  }
  EXPECT_EQ(ProxyHandshake::association_reply(*Endpoint::parse("127.0.0.1:4660")),
            hex("05000001 7f000001 1234"));
}

TEST(ProxyHandshake, TakesCredentialsOnlyOnce) {
  ProxyHandshake handshake;
  handshake.handle_input(Bytes{5, 1, 0, 1, 0, 0});
  EXPECT_EQ(handshake.state(), ProxyHandshake::State::kReading);
  handshake.handle_input(Bytes{1, 0, 0});
  EXPECT_EQ(handshake.state(), ProxyHandshake::State::kFailed);
}

TEST(ProxyHandshake, NamesWhatIsWrong) {
  struct Case {
    Bytes input;
    const char* error;
    Bytes reply;
  };
  const std::vector<Case> cases{
      {hex("0402 01bb c0000201 00"), "SOCKS4", hex("005b")},
      {hex("160301"), "neither", hex("05ff")},
      {hex("0500"), "method", hex("05ff")},
      {hex("050102 09"), "credentials", hex("0502 0101")},
      {hex("050100 05020001 00000000 0000"), "BIND", hex("0500 0507")},
      {hex("050100 05010003 042a756470 0000"), "host name", hex("0500 0501")},
      {hex("050100 05010009"), "address type", hex("0500 0508")},
      {hex("050100 05010003 00 0050"), "host name", hex("0500 0501")},
      {hex("050100 05010003 020061 0050"), "host name", hex("0500 0501")},
      {text("GET ftp://a.example/ HTTP/1.1\r\n\r\n"), "only CONNECT", text("HTTP/1.1 501")},
      {text("CONNECT :443 HTTP/1.1\r\n\r\n"), "HOST:PORT", text("HTTP/1.1 400")},
      {text("CONNECT a:70000 HTTP/1.1\r\n\r\n"), "HOST:PORT", text("HTTP/1.1 400")},
      {text("PUT http://a/ HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n"), "cannot be told",
       text("HTTP/1.1 400")},
      {text("hello\r\n"), "malformed", text("HTTP/1.1 400")},
      {text("CONNECT a:1 HTTP/1.1\r\nA: " + std::string(310'000, 'a')), "too long",
       text("HTTP/1.1 431")},
  };
  for (const Case& bad : cases) {
    ProxyHandshake handshake = fed(bad.input);
    EXPECT_EQ(handshake.state(), State::kFailed) << bad.error;
    EXPECT_THAT(handshake.error(), HasSubstr(bad.error));
    EXPECT_THAT(to_hex(handshake.poll_output()), StartsWith(to_hex(bad.reply))) << bad.error;
  }
}

TEST(ProxyHandshake, SaysNothingToAWebPageThatLooksForIt) {
  for (const std::string& path : {std::string("/"), "/" + std::string(20'000, 'a')}) {
    ProxyHandshake handshake = fed(text("GET " + path + " HTTP/1.1\r\n\r\n"));
    EXPECT_EQ(handshake.state(), State::kFailed);
    EXPECT_EQ(handshake.poll_output(), Bytes());
  }
}

TEST(ProxyHandshake, RepliesInTheRequestsProtocol) {
  const ProxyHandshake socks = fed(hex("050100 05010001 c0000201 01bb"));
  EXPECT_EQ(socks.reply(std::nullopt), hex("05000001 00000000 0000"));
  EXPECT_EQ(socks.reply(tunnel::Ending::kRefused), hex("05050001 00000000 0000"));
  const ProxyHandshake http = fed(text("CONNECT a:1 HTTP/1.1\r\n\r\n"));
  EXPECT_THAT(to_hex(http.reply(std::nullopt)), StartsWith(to_hex(text("HTTP/1.1 200"))));
  EXPECT_THAT(to_hex(http.reply(tunnel::Ending::kForbidden)),
              StartsWith(to_hex(text("HTTP/1.1 403"))));
}

TEST(ProxyHandshake, AsksEveryProtocolForThePassword) {
  const auto state = [](const Bytes& input) { return fed(input, 1, "pw").state(); };
  const std::string request = "GET http://a/ HTTP/1.1\r\nproxy-authorization: Basic ";
  EXPECT_EQ(state(hex("05020002 01 0161 027077 05010003 0161 0001")), State::kDone);
  EXPECT_EQ(state(text(request + "YTpwdw==\r\n\r\n")), State::kDone);
  for (const Bytes& input : {hex("050100"), hex("05020002 05010003 0161 0001"),
                             hex("050102 01 0161 0170"), hex("0401 01bb c0000201 707700"),
                             text(request + "YTpw\r\n\r\n"), text(request + "\r\n\r\n")}) {
    EXPECT_EQ(state(input), State::kFailed) << to_hex(input);
  }
  EXPECT_THAT(
      std::string(as_text(fed(text("CONNECT a:1 HTTP/1.1\r\n\r\n"), 1, "pw").poll_output())),
      StartsWith("HTTP/1.1 407 Proxy Authentication Required\r\nProxy-Authenticate: Basic"));
}

TEST(ProxyHandshake, ForwardsOnePlainRequestAndNothingOfTheProxys) {
  ProxyHandshake handshake =
      fed(text("POST http://me@A.example:8080?q HTTP/1.1\r\nHost: b\r\nProxy-Authorization: "
               "x\r\nConnection: keep-alive\r\n"
               "Transfer-Encoding: chunked\r\n\r\n2\r\na"));
  EXPECT_EQ(handshake.destination(), (Destination{"A.example", 8080}));
  EXPECT_EQ(handshake.reply(std::nullopt), Bytes());
  EXPECT_EQ(as_text(handshake.take_early_data()),
            "POST /?q HTTP/1.1\r\nHost: A.example:8080\r\nTransfer-Encoding: "
            "chunked\r\nConnection: keep-alive\r\n\r\n2\r\na");
  HttpForwarder& http = *handshake.forwarder();
  EXPECT_EQ(as_text(http.own_part(as_bytes("b\r\n0\r\n\r\nGET http://other/"))), "b\r\n0\r\n\r\n");
  EXPECT_EQ(http.read_answer(as_bytes("HTTP/1.1 200\nConnection: keep-alive\n\nbody")),
            text("HTTP/1.1 200 \r\nConnection: close\r\n\r\nbody"));
}

TEST(ProxyHandshake, GivesAWebPageNoAnswer) {
  for (const char* password : {"", "pw"}) {
    ProxyHandshake handshake = fed(text("GET / HTTP/1.1\r\nHost: a\r\n\r\n"), 1, password);
    EXPECT_EQ(handshake.state(), State::kFailed);
    EXPECT_EQ(handshake.poll_output(), Bytes());
  }
}

RC_GTEST_PROP(ProxyHandshake, PiecesChangeNothing, (const Bytes& request)) {
  Bytes input = *rc::gen::element(hex("050100 050100"), hex("050102"), text("CONNECT "));
  append(input, request);
  ProxyHandshake whole = fed(input);
  ProxyHandshake pieces = fed(input, *rc::gen::inRange(1, 9));
  RC_ASSERT(whole.state() == pieces.state());
  RC_ASSERT(whole.poll_output() == pieces.poll_output());
  RC_ASSERT(whole.destination() == pieces.destination());
}

}  // namespace
}  // namespace refract::client
