// The simple 1-RTT handshake of RFC 8448 section 3, byte for byte.

#include "rehearsal/tls_server/tls_server.hpp"
#include "tls/support.hpp"

namespace refract::tls {
namespace {

constexpr const char* kClientKey =
    "49af42ba7f7994852d713ef2784bcbcaa7911de26adc5642cb634540e7ea5005";

constexpr const char* kClientHello = R"(
    16030100c4010000c00303cb34ecb1e78163ba1c38c6dacb196a6dffa21a8d9912ec18a2ef6283024dece7000006
    130113031302010000910000000b0009000006736572766572ff01000100000a00140012001d0017001800190100
    010101020103010400230000003300260024001d002099381de560e4bd43d23d8e435a7dbafeb3c06e51c13cae4d
    5413691e529aaf2c002b0003020304000d0020001e04030503060302030804080508060401050106010201040205
    0206020202002d00020101001c00024001)";

constexpr const char* kServerHello = R"(
    160303005a020000560303a6af06a4121860dc5e6e60249cd34c95930c8ac5cb1434dac155772ed3e26928001301
    00002e00330024001d0020c9828876112095fe66762bdbf7c672e156d6cc253b833df1dd69b1b04e751f0f002b00
    020304)";

constexpr const char* kServerFlight = R"(
    17030302a2d1ff334a56f5bf f6594a07cc87b580233f500f45e489e7f33af35edf
    7869fcf40aa40aa2b8ea73f848a7ca07612ef9f945 cb960b4068905123ea78b111b429ba9191cd05d2a3
    89280f526134aadc7fc78c4b729df828b5ecf7b13b d9aefb0e57f271585b8ea9bb355c7c79020716cfb9
    b1183ef3ab20e37d57a6b9d7477609aee6e122a4cf 51427325250c7d0e509289444c9b3a648f1d71035d
    2ed65b0e3cdd0cbae8bf2d0b227812cbb360987255 cc744110c453baa4fcd610928d809810e4b7ed1a8f
    d991f06aa6248204797e36a6a73b70a2559c09ead6 86945ba246ab66e5edd8044b4c6de3fcf2a89441ac
    66272fd8fb330ef8190579b3684596c960bd596eea 520a56a8d650f563aad27409960dca63d3e688611e
    a5e22f4415cf9538d51a200c27034272968a264ed6 540c84838d89f72c24461aad6d26f59ecaba9acbbb
    317b66d902f4f292a36ac1b639c637ce343117b659 622245317b49eeda0c6258f100d7d961ffb138647e
    92ea330faeea6dfa31c7a84dc3bd7e1b7a6c7178af 36879018e3f252107f243d243dc7339d5684c8b037
    8bf30244da8c87c843f5e56eb4c5e8280a2b48052c f93b16499a66db7cca71e4599426f7d461e66f9988
    2bd89fc50800becca62d6c74116dbd2972fda1fa80 f85df881edbe5a37668936b335583b599186dc5c69
    18a396fa48a181d6b6fa4f9d62d513afbb992f2b99 2f67f8afe67f76913fa388cb5630c8ca01e0c65d11
    c66a1e2ac4c85977b7c7a6999bbf10dc35ae69f551 5614636c0b9b68c19ed2e31c0b3b66763038ebba42
    f3b38edc0399f3a9f23faa63978c317fc9fa66a73f 60f0504de93b5b845e275592c12335ee340bbc4fdd
    d502784016e4b3be7ef04dda49f4b440a30cb5d2af 939828fd4ae3794e44f94df5a631ede42c1719bfda
    bf0253fe5175be898e750edc53370d2b)";

constexpr const char* kClientFinished = R"(
    170303003575ec4dc238cce60b298044a71e219c56cc77b0517fe9b93c7a4bfc44d87f38f80338ac98fc46deb384
    bd1caeacab6867d726c40546)";

class Rfc8448 : public testing::Test {
 protected:
  static Persona persona_of(ByteView record) {
    return {.hello = to_bytes(record.subspan(kHeaderSize + kMessageHeaderSize))};
  }

  const Bytes hello = hex(kClientHello);
  // The trace's certificate is self-signed. This persona objects only after its Finished.
  const Persona persona = persona_of(hello);
  const TrustStore roots{sim::Credentials::make(kHost, kToday).root};
  Client client{
      persona, roots, ClientOptions{"server", hello_in(hello).random},
      [](MutableBytes out) { std::copy_n(hex(kClientKey).begin(), out.size(), out.begin()); },
      kStart};
};

TEST_F(Rfc8448, SendsTheSameRecords) {
  EXPECT_EQ(client.poll_output(), hello);
  feed(client, hex(kServerHello));
  feed(client, hex(kServerFlight));
  EXPECT_EQ(client.poll_output(), hex(kClientFinished));
  EXPECT_EQ(client.state(), Client::State::kFailed);
}

TEST_F(Rfc8448, DerivesTheSameKeys) {
  feed(client, hex(kServerHello));
  feed(client, hex(kServerFlight));
  const auto text = [](const TrafficKeys& keys) {
    return to_hex(ByteView(keys.key).first(16)) + " " + to_hex(keys.iv);
  };
  EXPECT_EQ(text(client.writer().keys()),
            "17422dda596ed5d9acd890e3c63f5051 5b78923dee08579033e523d9");
  EXPECT_EQ(text(client.reader().keys()),
            "9f02283b6c9c07efc26bb9f2ac92e356 cf782b88dd83549aadf1e984");

  const ResumptionSecret& resumption = client.session().resumption;
  EXPECT_EQ(to_hex(resumption.secret.view()),
            "7df235f2031d2a051287d02b0241b0bfdaf86cc856231f2d5aba46c434ec196c");
  // The trace's lifetime, age and nonce, with a shorter identity.
  const auto ticket = resumption.ticket(hex("0000001e fad6aac5 020000 00012c 0000"), kStart);
  EXPECT_EQ(to_hex(ticket.value().key.view()),
            "4ecd0eb6ec3b4d87f5d6028f922ca4c5851a277fd41311c9e62d2c9492e1c4f3");
  EXPECT_EQ(ticket->expires, kStart + 30s);
}

}  // namespace
}  // namespace refract::tls
