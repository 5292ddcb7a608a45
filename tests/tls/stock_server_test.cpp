// The client against libssl's server.

#include "io/survey/stock_server.hpp"

#include "tls/support.hpp"

namespace refract::tls {
namespace {

using io::StockServer;
using State = Client::State;

class AgainstLibssl : public testing::TestWithParam<const char*> {
 protected:
  struct Pair {
    Pair(AgainstLibssl& test, StockServer& stock, std::optional<Ticket> ticket = {})
        : client(test.persona, test.roots, options_for(test.random, std::move(ticket)), test.random,
                 kStart),
          server(stock) {
      settle();
    }

    void settle() {
      for (int round = 0; round < 4; ++round) {
        const Bytes output = client.poll_output();
        std::ranges::move(records_in(output), std::back_inserter(sent));
        server_got += as_text(server.handle(output));
        client_got += feed(client, server.poll_output());
      }
    }

    void expect_working() {
      ASSERT_EQ(client.state(), State::kEstablished) << client.failure().reason;
      const std::string message(40'000, 'm');
      client.write(as_bytes(message));
      server.write(as_bytes(message));
      settle();
      EXPECT_EQ(std::exchange(server_got, {}), message);
      EXPECT_EQ(std::exchange(client_got, {}), message);
    }

    Client client;
    StockServer::Connection server;
    std::vector<Bytes> sent;
    std::string client_got;
    std::string server_got;
  };

  // The persona's refusal: an alert, or a whole handshake and then a close.
  void expect_refusal(const io::Identity& identity, std::optional<Alert> alert) {
    StockServer stock(identity, {});
    Pair pair(*this, stock);
    pair.client.write(as_bytes("secret"));
    pair.settle();
    EXPECT_EQ(pair.client.state(), State::kFailed);
    EXPECT_EQ(pair.server_got, "");
    EXPECT_FALSE(pair.client.poll_ticket());
    EXPECT_EQ(pair.server.alert(), alert.value_or(Alert::kCloseNotify));
    EXPECT_EQ(pair.server.established(), !alert);
    EXPECT_EQ(pair.sent.back()[0] == 21, alert && !persona.encrypts_early_alerts);
  }

  [[nodiscard]] bool offers(uint16_t scheme) const {
    const auto schemes =
        ClientHello::parse(persona.hello)->values(ExtensionType::kSignatureAlgorithms);
    return std::ranges::count(schemes, scheme) > 0;
  }

  const Persona& persona = *builtin_persona(GetParam());
  const io::Authority authority{"Root", kToday};
  const TrustStore roots{authority.pem()};
  const io::Identity good = authority.issue(kHost, kToday);
  crypto::Random random{1};
};

TEST_P(AgainstLibssl, SpeaksEverySuite) {
  for (const auto& [name, suite] :
       {std::pair{"TLS_AES_128_GCM_SHA256", CipherSuite::kAes128Gcm},
        {"TLS_AES_256_GCM_SHA384", CipherSuite::kAes256Gcm},
        {"TLS_CHACHA20_POLY1305_SHA256", CipherSuite::kChaCha20Poly1305}}) {
    StockServer stock(good, {.protocol = "h2", .suites = name});
    Pair first(*this, stock);
    first.expect_working();
    EXPECT_EQ(first.client.session().suite, suite);
    EXPECT_EQ(first.client.session().protocol, "h2");
    EXPECT_EQ(first.client.writer().keys(),
              traffic_keys(suite, first.server.secret("CLIENT_TRAFFIC_SECRET_0")));

    Pair second(*this, stock, first.client.poll_ticket());
    second.expect_working();
    EXPECT_TRUE(second.client.session().resumed);
  }
}

TEST_P(AgainstLibssl, RetriesWithTheGroupThatTheServerWants) {
  size_t retries = 0;
  for (const auto& [name, group] :
       {std::pair{"X25519", Group::kX25519}, {"P-256", Group::kP256}, {"P-384", Group::kP384}}) {
    StockServer stock(good, {.groups = name});
    Pair first(*this, stock);
    first.expect_working();
    EXPECT_EQ(first.client.session().group, group);
    retries += first.client.session().retried ? 1 : 0;

    Pair second(*this, stock, first.client.poll_ticket());
    second.expect_working();
    EXPECT_TRUE(second.client.session().resumed);
  }
  EXPECT_EQ(retries, 2);
}

TEST_P(AgainstLibssl, ChecksEveryKindOfSignatureThatItOffers) {
  for (const auto& [kind, scheme] : {std::pair{"RSA", 0x0804},
                                     {"RSA-PSS", 0x0809},
                                     {"P-384", 0x0503},
                                     {"P-521", 0x0603},
                                     {"ED25519", 0x0807}}) {
    if (offers(scheme)) {
      SCOPED_TRACE(kind);
      StockServer stock(authority.issue(kHost, kToday, io::generate_key(kind)), {});
      Pair(*this, stock).expect_working();
    }
  }
}

TEST_P(AgainstLibssl, MakesAFullHandshakeWhenItsTicketIsRefusedOrOld) {
  StockServer stock(good, {});
  Ticket ticket = Pair(*this, stock).client.poll_ticket().value();
  StockServer restarted(good, {});
  Pair refused(*this, restarted, ticket);
  refused.expect_working();
  EXPECT_FALSE(refused.client.session().resumed);

  ticket.expires = kStart;
  EXPECT_FALSE(hello_in(Pair(*this, stock, ticket).sent[0]).offers_resumption());
}

TEST_P(AgainstLibssl, FollowsAKeyUpdate) {
  StockServer stock(good, {});
  Pair pair(*this, stock);
  const TrafficKeys before = pair.client.writer().keys();
  SSL_key_update(pair.server.ssl(), SSL_KEY_UPDATE_REQUESTED);
  pair.expect_working();
  pair.expect_working();
  EXPECT_NE(pair.client.writer().keys(), before);
}

TEST_P(AgainstLibssl, DeclinesToShowACertificate) {
  StockServer stock(good, {});
  SSL_CTX_set_verify(stock.context(), SSL_VERIFY_PEER, nullptr);
  Pair(*this, stock).expect_working();

  SSL_CTX_set_verify(stock.context(), SSL_VERIFY_PEER | SSL_VERIFY_POST_HANDSHAKE, nullptr);
  Pair late(*this, stock);
  SSL_verify_client_post_handshake(late.server.ssl());
  late.expect_working();
  late.expect_working();
}

TEST_P(AgainstLibssl, ClosesAsItsPersonaDoes) {
  StockServer stock(good, {});
  Pair pair(*this, stock);
  pair.client.close();
  pair.settle();
  EXPECT_EQ(pair.server.alert().has_value(), persona.sends_close_notify);
  pair.server.close();
  pair.settle();
  EXPECT_EQ(pair.client.state(), State::kClosed);
}

TEST_P(AgainstLibssl, RefusesAnUnknownIssuer) {
  expect_refusal(io::Authority("Other", kToday).issue(kHost, kToday), persona.unknown_issuer_alert);
}

TEST_P(AgainstLibssl, RefusesAnIssuerThatOnlyHasTheRootsName) {
  expect_refusal(io::Authority("Root", kToday).issue(kHost, kToday), persona.unknown_issuer_alert);
}

TEST_P(AgainstLibssl, RefusesAnOutdatedCertificate) {
  expect_refusal(authority.issue(kHost, kToday - 48h), persona.outdated_alert);
  expect_refusal(authority.issue(kHost, kToday + 48h), persona.outdated_alert);
}

TEST_P(AgainstLibssl, RefusesAnotherName) {
  expect_refusal(authority.issue("other.example", kToday), persona.wrong_name_alert);
}

TEST_P(AgainstLibssl, RefusesTls12) {
  StockServer stock(good, {});
  SSL_CTX_set_max_proto_version(stock.context(), TLS1_2_VERSION);
  Pair pair(*this, stock);
  pair.client.write(as_bytes("secret"));
  pair.settle();
  EXPECT_EQ(pair.client.state(), State::kFailed);
  EXPECT_EQ(pair.server_got, "");
  EXPECT_EQ(pair.client.failure().reason, "the server does not speak TLS 1.3");
}

TEST_P(AgainstLibssl, RemembersAChainOnlyForItsNameAndItsDates) {
  const std::array chain{ByteView(good.certificate)};
  EXPECT_EQ(roots.verify(chain, kHost, kToday).verdict, ChainVerdict::kValid);
  EXPECT_EQ(roots.verify(chain, kHost, kToday + 23h).verdict, ChainVerdict::kValid);
  EXPECT_EQ(roots.verify(chain, kHost, kToday + 25h).verdict, ChainVerdict::kOutdated);
  EXPECT_EQ(roots.verify(chain, kHost, kToday - 25h).verdict, ChainVerdict::kOutdated);
  EXPECT_EQ(roots.verify(chain, "other.example", kToday).verdict, ChainVerdict::kWrongName);
}

INSTANTIATE_TEST_SUITE_P(Personas, AgainstLibssl, testing::Values("chromium", "libcurl"));

}  // namespace
}  // namespace refract::tls
