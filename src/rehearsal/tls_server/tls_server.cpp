#include "rehearsal/tls_server/tls_server.hpp"

#include "io/survey/authority.hpp"
#include "tls/signature.hpp"
#include "tls/ticket.hpp"

namespace refract::sim {
namespace {

using tls::Alert;
using tls::ContentType;
using tls::ExtensionType;
using tls::HandshakeType;

constexpr uint16_t kEd25519 = 0x0807;

tls::Key ed25519(const crypto::Key& seed) {
  return tls::Key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()));
}

void extend(Writer& out, ExtensionType type, const Writer& body) {
  out.u16(static_cast<uint16_t>(type)).prefixed(2, body.view());
}

}  // namespace

Credentials Credentials::make(const std::string& host, WallTime now) {
  const std::string root = host.ends_with(".test") ? "other root" : "root";
  const io::Authority authority("Simulated " + root, now, ed25519(crypto::hash(as_bytes(root))));
  const crypto::Key key = crypto::hash(as_bytes(host));
  return {key, authority.issue(host, now, ed25519(key)).certificate, authority.pem()};
}

TlsServer::TlsServer(const Credentials& credentials, Script script, crypto::Random& random)
    : credentials_(credentials), script_(std::move(script)), random_(random) {}

std::optional<tls::Plaintext> TlsServer::handle_record(ByteView record) {
  if (failed_ || record[0] == static_cast<uint8_t>(ContentType::kChangeCipherSpec)) {
    return std::nullopt;
  }
  if (!reader_) {
    const auto message = tls::Message::parse(record.subspan(tls::kHeaderSize));
    message ? on_hello(*message) : fail(Alert::kDecodeError);
    return std::nullopt;
  }
  const auto plain = reader_->open(record, buffer_);
  if (!plain) {
    fail(Alert::kBadRecordMac);
  } else if (established_) {
    return plain;
  } else {
    on_flight(plain->content);
  }
  return std::nullopt;
}

void TlsServer::on_hello(const tls::Message& message) {
  const auto hello = tls::ClientHello::parse(message.body).value_or(tls::ClientHello());
  const crypto::Key private_key = random_.key();
  std::optional<crypto::Key> shared;
  for (const auto& [group, key] : hello.key_shares()) {
    if (group == tls::Group::kX25519) {
      shared = crypto::agree(private_key, Reader(key).array<32>());
    }
  }
  if (!shared) {
    return fail(Alert::kHandshakeFailure);
  }
  // A ticket starts with its own key.
  Reader offered(hello.extensions.find(ExtensionType::kPreSharedKey).value_or(ByteView()));
  offered.bytes(4);
  const ByteView ticket_key = offered.bytes(tls::hash_size(script_.suite));
  resumed_ = offered.ok();

  if (hello.protocols() == std::vector<std::string_view>{"http/1.1"}) {
    script_.protocol = "http/1.1";
  }

  transcript_.add(message.whole);
  send_server_hello(hello, crypto::public_key(private_key));
  schedule_.emplace(script_.suite, ticket_key);
  schedule_->advance(*shared);
  send_flight();
}

void TlsServer::send_server_hello(const tls::ClientHello& hello, const crypto::Key& share) {
  Writer out;
  out.u16(tls::kTls12).bytes(random_.key()).prefixed(1, hello.session_id);
  out.u16(static_cast<uint16_t>(script_.suite)).u8(0).nested(2, [&] {
    extend(out, ExtensionType::kSupportedVersions, Writer().u16(tls::kTls13));
    extend(out, ExtensionType::kKeyShare,
           Writer().u16(static_cast<uint16_t>(tls::Group::kX25519)).prefixed(2, share));
    if (resumed_) {
      extend(out, ExtensionType::kPreSharedKey, Writer().u16(0));
    }
  });
  send(HandshakeType::kServerHello, out.view());
  outbox_.send_change_cipher_spec();
}

void TlsServer::send_flight() {
  const tls::CipherSuite suite = script_.suite;
  handshake_secret_ = schedule_->derive("c hs traffic", transcript_hash());
  reader_.emplace(tls::traffic_keys(suite, handshake_secret_.view()));
  const tls::Digest own_secret = schedule_->derive("s hs traffic", transcript_hash());
  outbox_.set_secret(suite, own_secret);

  Writer extensions;
  extend(extensions, ExtensionType::kAlpn,
         Writer().u16(1 + script_.protocol.size()).prefixed(1, as_bytes(script_.protocol)));
  send(HandshakeType::kEncryptedExtensions, Writer().prefixed(2, extensions.view()).view());
  if (!resumed_) {
    const Bytes entry = Writer().prefixed(3, credentials_.certificate).u16(0).take();
    send(HandshakeType::kCertificate, Writer().u8(0).prefixed(3, entry).view());
    const auto signature =
        crypto::sign(credentials_.signing_key, tls::signed_content(transcript_hash().view()));
    send(HandshakeType::kCertificateVerify, Writer().u16(kEd25519).prefixed(2, signature).view());
  }
  send(HandshakeType::kFinished, tls::finished_mac(suite, own_secret, transcript_hash()).view());

  schedule_->advance();
  application_secret_ = schedule_->derive("c ap traffic", transcript_hash());
  outbox_.set_secret(suite, schedule_->derive("s ap traffic", transcript_hash()));
}

void TlsServer::on_flight(ByteView flight) {
  auto message = tls::Message::parse(flight);
  for (; message && message->type != HandshakeType::kFinished;
       message = tls::Message::parse(flight)) {
    transcript_.add(message->whole);
    flight = flight.subspan(message->whole.size());
  }
  const tls::Digest mac = tls::finished_mac(script_.suite, handshake_secret_, transcript_hash());
  if (!message || !std::ranges::equal(message->body, mac.view())) {
    return fail(Alert::kDecryptError);
  }
  transcript_.add(message->whole);
  reader_.emplace(tls::traffic_keys(script_.suite, application_secret_.view()));
  established_ = true;
}

Bytes TlsServer::ticket(size_t size) {
  constexpr size_t kFrame = tls::kMessageHeaderSize + 4 + 4 + 1 + 2 + 2;
  const tls::Digest master = schedule_->derive("res master", transcript_hash());
  Bytes identity = to_bytes(
      tls::expand_label(script_.suite, master.view(), "resumption", {}, master.size).view());
  identity.resize(std::max(size, kFrame + identity.size()) - kFrame);
  Writer out;
  out.u8(static_cast<uint8_t>(HandshakeType::kNewSessionTicket)).nested(3, [&] {
    out.u32(3600).u32(random_.u64()).u8(0).prefixed(2, identity).u16(0);
  });
  return out.take();
}

void TlsServer::send(HandshakeType type, ByteView body) {
  Bytes message = Writer().u8(static_cast<uint8_t>(type)).prefixed(3, body).take();
  if (script_.edit) {
    script_.edit(type, message);
  }
  transcript_.add(message);
  outbox_.send(ContentType::kHandshake, message);
}

void TlsServer::fail(Alert alert) {
  failed_ = true;
  outbox_.send(ContentType::kAlert, ByteArray<2>{2, static_cast<uint8_t>(alert)});
}

}  // namespace refract::sim
