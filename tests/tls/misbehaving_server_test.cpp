// The client against a server that breaks one rule at a time, or uses one that libssl does not.

#include <brotli/encode.h>

#include "rehearsal/tls_server/persona.hpp"
#include "rehearsal/tls_server/tls_server.hpp"
#include "tls/support.hpp"

namespace refract::tls {
namespace {

using enum Alert;
using Type = HandshakeType;
using State = Client::State;
using Edit = std::function<void(Bytes&)>;

// Offsets into the server's ServerHello message.
constexpr size_t kRandomAt = 6;
constexpr size_t kSessionIdAt = 39;
constexpr size_t kSuiteAt = 71;
constexpr size_t kVersionAt = 80;
constexpr size_t kGroupAt = 86;

struct Exchange {
  explicit Exchange(Type type = {}, const Edit& edit = {})
      : server(credentials,
               {.edit =
                    [=](Type sent, Bytes& message) {
                      if (sent == type && edit) {
                        edit(message);
                      }
                    }},
               random) {
    to_server();
  }

  void to_server() {
    for (const Bytes& record : records_in(client.poll_output())) {
      server.handle_record(record);
    }
  }

  Exchange& finish() {
    feed(client, server.outbox().take());
    to_server();
    return *this;
  }

  static inline const sim::Credentials credentials = sim::Credentials::make(kHost, kToday);
  crypto::Random random{1};
  const TrustStore roots{credentials.root};
  Client client{sim::persona(), roots, options_for(random), random, kStart};
  sim::TlsServer server;
};

Edit put(size_t at, const char* bytes) {
  return [=](Bytes& message) { std::ranges::copy(hex(bytes), &message.at(at)); };
}

Edit become(const char* bytes) {
  return [=](Bytes& message) { message = hex(bytes); };
}

Edit follow_with(const char* bytes) {
  return [=](Bytes& message) { append(message, hex(bytes)); };
}

void flip_last(Bytes& message) { message.back() ^= 1; }

// Gives a ServerHello other extensions after supported_versions.
Edit with_extensions(const char* bytes, bool retry = false) {
  return [=](Bytes& message) {
    Writer body;
    body.bytes(ByteView(message).first(kSuiteAt + 3).subspan(kMessageHeaderSize));
    body.nested(2, [&] { body.bytes(hex("002b 0002 0304")).bytes(hex(bytes)); });
    message = Writer().u8(2).prefixed(3, body.view()).take();
    if (retry) {
      std::ranges::copy(kRetryRandom, &message[kRandomAt]);
    }
  };
}

struct Case {
  const char* description;
  Type type;
  Edit edit;
  Alert alert;
};

TEST(MisbehavingServer, GetsTheRightAlert) {
  const std::vector<Case> cases{
      {"SSL 3", Type::kServerHello, put(kVersionAt, "0300"), kProtocolVersion},
      {"a TLS 1.2 suite", Type::kServerHello, put(kSuiteAt, "c02f"), kIllegalParameter},
      {"compression", Type::kServerHello, put(kSuiteAt + 2, "01"), kDecodeError},
      {"another session id", Type::kServerHello, put(kSessionIdAt, "0000"), kDecodeError},
      {"a group with no share", Type::kServerHello, put(kGroupAt, "0017"), kIllegalParameter},
      {"a low-order point", Type::kServerHello,
       [](Bytes& message) { std::fill(message.end() - 32, message.end(), 0); }, kInternalError},
      {"no key share", Type::kServerHello, with_extensions(""), kMissingExtension},
      {"a ticket that was not offered", Type::kServerHello, with_extensions("0029 0002 0000"),
       kUnsupportedExtension},
      {"a repeated extension", Type::kServerHello, with_extensions("002b 0002 0304"),
       kIllegalParameter},
      {"a retry that changes nothing", Type::kServerHello, with_extensions("", true),
       kIllegalParameter},
      {"a retry for a share it has", Type::kServerHello, with_extensions("0033 0002 001d", true),
       kIllegalParameter},
      {"a retry for a group not offered", Type::kServerHello,
       with_extensions("0033 0002 001e", true), kIllegalParameter},
      {"data behind the hello", Type::kServerHello, follow_with("08"), kUnexpectedMessage},
      {"no extensions message", Type::kEncryptedExtensions, become(""), kUnexpectedMessage},
      {"an extension unasked", Type::kEncryptedExtensions, become("08000006 0004 002a0000"),
       kUnsupportedExtension},
      {"another protocol", Type::kEncryptedExtensions, flip_last, kIllegalParameter},
      {"Finished instead of proof", Type::kCertificate, become("14000000"), kUnexpectedMessage},
      {"no certificate", Type::kCertificate, become("0b000004 00000000"), kDecodeError},
      {"a certificate that is not DER", Type::kCertificate, put(11, "ff"), kDecodeError},
      {"a forged certificate", Type::kCertificate,
       [](Bytes& message) { message[message.size() - 20] ^= 1; }, kCertificateUnknown},
      {"bad compression", Type::kCertificate, become("19000009 0002 000100 000001 ff"),
       kBadCertificate},
      {"a huge message", Type::kCertificate, put(1, "ffffff"), kIllegalParameter},
      {"no signature", Type::kCertificateVerify, become(""), kUnexpectedMessage},
      {"a wrong signature", Type::kCertificateVerify, flip_last, kDecryptError},
      {"another key's scheme", Type::kCertificateVerify, put(4, "0804"), kDecryptError},
      {"a scheme not offered", Type::kCertificateVerify, put(4, "0203"), kIllegalParameter},
      {"a wrong Finished", Type::kFinished, flip_last, kDecryptError},
      {"an empty Finished", Type::kFinished, become("14000000"), kDecryptError},
      {"data behind Finished", Type::kFinished, follow_with("04"), kUnexpectedMessage},
  };
  for (const Case& each : cases) {
    SCOPED_TRACE(each.description);
    Exchange exchange(each.type, each.edit);
    exchange.finish();
    EXPECT_EQ(exchange.client.state(), State::kFailed);
    EXPECT_EQ(exchange.client.failure().alert, each.alert) << exchange.client.failure().reason;
    EXPECT_FALSE(exchange.server.established());
  }
}

TEST(MisbehavingServer, CannotChangeAnyBitUnnoticed) {
  const Bytes flight = Exchange().server.outbox().take();
  for (size_t i = 0; i < flight.size(); ++i) {
    Bytes changed = flight;
    changed[i] ^= 1 << i % 8;
    Exchange exchange;
    feed(exchange.client, changed);
    // Only the minor version of the hello's record goes unchecked.
    const bool harmless = i == 2;
    EXPECT_EQ(exchange.client.state() == State::kEstablished, harmless) << "byte " << i;
  }
}

TEST(MisbehavingServer, MayRetryOnceWithACookie) {
  Exchange exchange(Type::kServerHello, with_extensions("002c 0005 0003 c0ffee", true));
  const Bytes retry = records_in(exchange.server.outbox().take())[0];
  feed(exchange.client, retry);
  const auto records = records_in(exchange.client.poll_output());
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[0], hex("140303000101"));
  EXPECT_EQ(to_hex(hello_in(records[1]).extensions.find(ExtensionType::kCookie).value()),
            "0003c0ffee");
  feed(exchange.client, retry);
  EXPECT_EQ(exchange.client.failure().alert, kUnexpectedMessage);
}

TEST(MisbehavingServer, GetsAnAlertForABadRecordAfterTheHandshake) {
  for (const auto& [record, alert] :
       {std::pair{"1703030011 0000000000000000000000000000000000", kBadRecordMac},
        {"1703030000", kBadRecordMac},
        {"170303ffff", kRecordOverflow},
        {"1503030002 0100", kUnexpectedMessage},
        {"1403030001 01", kUnexpectedMessage},
        {"485454502f", kProtocolVersion}}) {
    Exchange exchange;
    feed(exchange.finish().client, hex(record));
    const auto answer = exchange.server.handle_record(exchange.client.poll_output());
    EXPECT_EQ(to_bytes(answer.value().content), (Bytes{2, static_cast<uint8_t>(alert)})) << record;
  }
}

TEST(MisbehavingServer, GetsTheRightAlertForAnUnknownKindOfKeyUpdate) {
  Exchange exchange;
  exchange.finish().server.outbox().send(ContentType::kHandshake, hex("18 000001 02"));
  feed(exchange.client, exchange.server.outbox().take());
  EXPECT_EQ(exchange.client.failure().alert, kIllegalParameter);
}

TEST(UnusualServer, MayCompressItsCertificate) {
  Exchange exchange(Type::kCertificate, [](Bytes& message) {
    const ByteView body = ByteView(message).subspan(kMessageHeaderSize);
    Bytes packed(2 * body.size());
    size_t size = packed.size();
    BrotliEncoderCompress(5, 18, BROTLI_MODE_GENERIC, body.size(), body.data(), &size,
                          packed.data());
    packed.resize(size);
    message = Writer().u8(25).u24(8 + size).u16(2).u24(body.size()).prefixed(3, packed).take();
  });
  EXPECT_TRUE(exchange.finish().server.established());
}

TEST(UnusualServer, GetsApplicationSettingsInReturn) {
  Exchange exchange(Type::kEncryptedExtensions,
                    become("0800000f 000d 0010 0005 0003026832 44cd 0000"));
  feed(exchange.client, exchange.server.outbox().take());
  const Bytes flight = records_in(exchange.client.poll_output()).at(1);
  EXPECT_EQ(flight.size(), kHeaderSize + 10 + 36 + kRecordOverhead);
  exchange.server.handle_record(flight);
  EXPECT_TRUE(exchange.server.established());
}

TEST(UnusualServer, MayPadAndSplitItsRecords) {
  Exchange exchange;
  RecordCipher& cipher = exchange.finish().server.outbox().cipher();
  Bytes records;
  for (const uint8_t byte : exchange.server.ticket()) {
    cipher.seal(ContentType::kHandshake, {&byte, 1}, records, 3);
  }
  cipher.seal(ContentType::kApplicationData, {}, records);
  cipher.seal(ContentType::kApplicationData, as_bytes("page"), records, 500);
  EXPECT_EQ(feed(exchange.client, records), "page");
  EXPECT_TRUE(exchange.client.poll_ticket());
}

// Chromium derives keys from any ciphertext, and so encrypts its alert.
TEST(MisbehavingServer, ThatForgesAHybridShareGetsAnEncryptedAlert) {
  const std::string share = "0033 0464 11ec 0460" + to_hex(Bytes(1120, 9));
  Exchange exchange(Type::kServerHello, with_extensions(share.c_str()));
  feed(exchange.client, exchange.server.outbox().take());
  EXPECT_EQ(exchange.client.failure().alert, kBadRecordMac);
  EXPECT_EQ(records_in(exchange.client.poll_output()).back()[0],
            static_cast<uint8_t>(ContentType::kApplicationData));
}

}  // namespace
}  // namespace refract::tls
