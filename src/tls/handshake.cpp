#include "tls/handshake.hpp"

#include "crypto/key.hpp"
#include "tls/certificate_message.hpp"
#include "tls/hello_verdict.hpp"

namespace refract::tls {
namespace {

using enum Alert;
using Type = HandshakeType;

constexpr size_t kMaxTickets = 8;
constexpr Failure kOutOfOrder{kUnexpectedMessage, "a handshake message came out of order"};
constexpr Failure kMalformed{kDecodeError, "a handshake message is malformed"};
constexpr Failure kUnoffered{kUnsupportedExtension, "the server sent an extension unasked"};
constexpr Failure kSpansKeys{kUnexpectedMessage, "a handshake record spans a change of keys"};

Fault too_old(std::optional<Alert> alert) {
  return alert ? Fault({*alert, kLacksTls13}) : std::nullopt;
}

}  // namespace

Handshake::Handshake(const Persona& persona, const TrustStore& roots, ClientOptions options,
                     Entropy entropy, Outbox& outbox, Instant now)
    : persona_(persona),
      roots_(roots),
      options_(std::move(options)),
      entropy_(std::move(entropy)),
      outbox_(outbox),
      hello_(persona, options_, entropy_) {
  if (options_.ticket && options_.ticket->expires <= now) {
    options_.ticket.reset();
  }
  send_hello(persona.hello_record_version, now);
}

void Handshake::send_hello(uint16_t record_version, Instant now) {
  const Bytes message = hello_.write(options_.ticket, transcript_, now);
  transcript_.add(message);
  outbox_.send(ContentType::kHandshake, message, record_version);
}

Fault Handshake::handle(const Message& message, bool ends_record, Instant now) {
  if (downgrade_) {
    return too_old(downgrade_->handle(message));
  }
  if ((message.type == Type::kFinished || message.type == Type::kKeyUpdate) && !ends_record) {
    return kSpansKeys;
  }
  const auto when = [&](Expected state) { return expected_ == state; };
  switch (message.type) {
    case Type::kServerHello:
      return when(Expected::kServerHello) ? on_server_hello(message, ends_record, now)
                                          : kOutOfOrder;
    case Type::kEncryptedExtensions:
      return when(Expected::kEncryptedExtensions) ? on_encrypted_extensions(message) : kOutOfOrder;
    case Type::kCertificateRequest:
      return on_certificate_request(message);
    case Type::kCertificate:
    case Type::kCompressedCertificate:
      return when(Expected::kCertificate) ? on_certificate(message) : kOutOfOrder;
    case Type::kCertificateVerify:
      return when(Expected::kCertificateVerify) ? on_certificate_verify(message) : kOutOfOrder;
    case Type::kFinished:
      return when(Expected::kFinished) ? on_finished(message) : kOutOfOrder;
    case Type::kNewSessionTicket:
      return done() ? on_ticket(message, now) : kOutOfOrder;
    case Type::kKeyUpdate:
      return done() ? on_key_update(message) : kOutOfOrder;
    default:
      return kOutOfOrder;
  }
}

Fault Handshake::on_server_hello(const Message& message, bool ends_record, Instant now) {
  using enum HelloVerdict::Kind;
  const HelloVerdict verdict = (persona_.is_boringssl() ? judge_as_boringssl : judge_as_openssl)(
      message.body, {hello_, options_.ticket, retry_suite_, ends_record});
  if (verdict.alert) {
    if (verdict.changes_cipher_first && !hello_.session_id().empty()) {
      outbox_.send_change_cipher_spec();
    }
    return Failure{*verdict.alert,
                   verdict.kind == kOlder || verdict.alert == kProtocolVersion
                       ? kLacksTls13
                       : "the server's hello is malformed, or picks what it may not",
                   verdict.alert_record_version};
  }
  if (verdict.kind == kOlder) {
    transcript_.add(message.whole);
    downgrade_.emplace(persona_, roots_, options_, hello_, verdict.hello, transcript_, entropy_,
                       outbox_);
    return std::nullopt;
  }
  if (verdict.kind == kRetry) {
    return on_retry(message, verdict.hello, ends_record, now);
  }
  take_keys(message, verdict.hello, verdict.secret);
  return ends_record ? Fault() : kSpansKeys;
}

void Handshake::take_keys(const Message& message, const ServerHello& hello, ByteView secret) {
  session_.suite = cipher_suite(hello.cipher_suite).value();
  session_.resumed = hello.ticket_index.has_value();
  session_.group = hello.group.value();
  session_.server_random = hello.random;

  transcript_.add(message.whole);
  schedule_.emplace(session_.suite, session_.resumed ? options_.ticket->key.view() : ByteView());
  schedule_->advance(secret);
  const Digest transcript = transcript_hash();
  client_secret_ = schedule_->derive("c hs traffic", transcript);
  read_with(schedule_->derive("s hs traffic", transcript));
  expected_ = Expected::kEncryptedExtensions;
}

Fault Handshake::on_retry(const Message& message, const ServerHello& request, bool ends_record,
                          Instant now) {
  if (!hello_.session_id().empty()) {
    outbox_.send_change_cipher_spec();
  }
  if (!ends_record && persona_.is_boringssl()) {
    return Failure{kSpansKeys.alert, kSpansKeys.reason, kTls12};
  }
  // OpenSSL answers a retry that names a suite of TLS 1.2, and no hello can then agree with it.
  retry_suite_ = request.cipher_suite;
  session_.suite = cipher_suite(request.cipher_suite).value_or(CipherSuite::kAes128Gcm);
  if (!hello_.retry(request, entropy_)) {
    return Failure{kIllegalParameter, "the server asked for a second hello that cannot be made"};
  }
  if (options_.ticket && hash_size(options_.ticket->suite) != hash_size(session_.suite)) {
    options_.ticket.reset();
  }
  session_.retried = true;
  transcript_.restart(session_.suite);
  transcript_.add(message.whole);
  send_hello(kTls12, now);
  return std::nullopt;
}

Fault Handshake::on_encrypted_extensions(const Message& message) {
  const auto parsed = EncryptedExtensions::parse(message.body);
  if (!parsed) {
    return kMalformed;
  }
  for (const auto& [type, body] : parsed->extensions.list) {
    if (is_grease(static_cast<uint16_t>(type)) || !hello_.layout().extensions.find(type)) {
      return kUnoffered;
    }
    if (type == ExtensionType::kKeyShare || type == ExtensionType::kSupportedVersions) {
      return Failure{kIllegalParameter, "the server sent an extension in the wrong message"};
    }
  }
  if (!parsed->protocol.empty() &&
      std::ranges::count(hello_.layout().protocols(), parsed->protocol) == 0) {
    return Failure{kIllegalParameter, "the server chose a protocol that was not offered"};
  }
  session_.protocol = parsed->protocol;
  owes_application_settings_ =
      parsed->extensions.find(ExtensionType::kApplicationSettings).has_value();
  transcript_.add(message.whole);
  expected_ = session_.resumed ? Expected::kFinished : Expected::kCertificate;
  return std::nullopt;
}

// No persona has a certificate, so every request gets an empty one.
Fault Handshake::on_certificate_request(const Message& message) {
  const bool allowed =
      done() ? hello_.layout().extensions.find(ExtensionType::kPostHandshakeAuth).has_value()
             : expected_ == Expected::kCertificate && !certificate_request_;
  if (!allowed) {
    return kOutOfOrder;
  }
  Reader in(message.body);
  const ByteView context = in.prefixed(1);
  if (!Extensions::parse(in.prefixed(2)) || !in.done() || (!done() && !context.empty())) {
    return kMalformed;
  }
  certificate_request_ = to_bytes(context);
  if (done()) {
    // Section 4.4: each late request continues from the end of the main handshake.
    Transcript transcript = transcript_;
    transcript.add(message.whole);
    Writer flight;
    send_flight(flight, transcript);
  } else {
    transcript_.add(message.whole);
  }
  return std::nullopt;
}

Fault Handshake::on_certificate(const Message& message) {
  std::optional<Bytes> expanded;
  if (message.type == Type::kCompressedCertificate) {
    if (!hello_.offers(ExtensionType::kCompressCertificate, Reader(message.body).u16())) {
      return Failure{kIllegalParameter, "the server compressed its certificate unasked"};
    }
    expanded = expand_certificates(message.body);
    if (!expanded) {
      return Failure{kBadCertificate, "the server's certificate does not decompress"};
    }
  }
  const auto chain = parse_certificates(expanded ? *expanded : message.body);
  if (!chain) {
    return kMalformed;
  }
  ChainCheck check = roots_.verify(*chain, options_.server_name, options_.wall_time);
  server_key_ = std::move(check.key);
  transcript_.add(message.whole);
  expected_ = Expected::kCertificateVerify;
  return judge(check.verdict);
}

Fault Handshake::judge(ChainVerdict verdict) {
  const auto refuse = [&](std::string_view reason) -> Fault {
    const auto alert = persona_.alert_for(verdict);
    objection_ = Failure{alert.value_or(kCloseNotify), reason};
    return alert ? objection_ : std::nullopt;
  };
  switch (verdict) {
    case ChainVerdict::kValid:
      return std::nullopt;
    case ChainVerdict::kMalformed:
      return refuse("the server's certificate is malformed");
    case ChainVerdict::kOutdated:
      return refuse(kOutdatedCertificate);
    case ChainVerdict::kWrongName:
      return refuse(kOtherHost);
    case ChainVerdict::kUnknownIssuer:
      return refuse(kUnknownIssuer);
    default:
      return refuse("the server's certificate is not valid");
  }
}

Fault Handshake::on_certificate_verify(const Message& message) {
  Reader in(message.body);
  const uint16_t scheme = in.u16();
  const ByteView signature = in.prefixed(2);
  if (!in.done()) {
    return kMalformed;
  }
  if (!hello_.offers(ExtensionType::kSignatureAlgorithms, scheme)) {
    return Failure{kIllegalParameter, "the server signed with a scheme that was not offered"};
  }
  if (!server_key_.signed_handshake(scheme, transcript_hash().view(), signature)) {
    return Failure{kDecryptError, "the server's signature is wrong"};
  }
  transcript_.add(message.whole);
  expected_ = Expected::kFinished;
  return std::nullopt;
}

Fault Handshake::on_finished(const Message& message) {
  const Digest expected = finished_mac(session_.suite, server_secret_, transcript_hash());
  if (!crypto::same_bytes(expected.view(), message.body)) {
    return Failure{kDecryptError, "the server's Finished is wrong"};
  }
  transcript_.add(message.whole);
  const Digest transcript = transcript_hash();
  schedule_->advance();
  read_with(schedule_->derive("s ap traffic", transcript));

  start_encrypting();
  Writer flight;
  if (owes_application_settings_) {
    flight.u8(static_cast<uint8_t>(Type::kEncryptedExtensions)).u24(6).u16(4);
    flight.u16(static_cast<uint16_t>(ExtensionType::kApplicationSettings)).u16(0);
  }
  send_flight(flight, transcript_);

  client_secret_ = schedule_->derive("c ap traffic", transcript);
  outbox_.set_secret(session_.suite, client_secret_);
  session_.resumption = {session_.suite, schedule_->derive("res master", transcript_hash())};
  expected_ = Expected::kNothing;
  return std::nullopt;
}

void Handshake::send_flight(Writer& flight, Transcript& transcript) {
  if (const auto context = std::exchange(certificate_request_, std::nullopt)) {
    flight.u8(static_cast<uint8_t>(Type::kCertificate));
    flight.nested(3, [&] { flight.prefixed(1, *context).u24(0); });
  }
  transcript.add(flight.view());
  const size_t start = flight.size();
  const Digest mac = finished_mac(session_.suite, client_secret_, transcript.hash(session_.suite));
  flight.u8(static_cast<uint8_t>(Type::kFinished)).prefixed(3, mac.view());
  transcript.add(flight.view().subspan(start));
  outbox_.send(ContentType::kHandshake, flight.view());
}

Fault Handshake::on_ticket(const Message& message, Instant now) {
  if (!NewSessionTicket::parse(message.body)) {
    return kMalformed;
  }
  auto ticket = session_.resumption.ticket(message.body, now);
  if (ticket && tickets_.size() < kMaxTickets) {
    tickets_.push_back(std::move(*ticket));
  }
  return std::nullopt;
}

Fault Handshake::on_key_update(const Message& message) {
  if (message.body.size() != 1) {
    return kMalformed;
  }
  if (message.body[0] > 1) {
    return Failure{kIllegalParameter, "the server asked for an unknown kind of key update"};
  }
  read_with(next_traffic_secret(session_.suite, server_secret_.view()));
  if (message.body[0] == 1) {
    Writer answer;
    answer.u8(static_cast<uint8_t>(Type::kKeyUpdate)).u24(1).u8(0);
    outbox_.send(ContentType::kHandshake, answer.view());
    client_secret_ = next_traffic_secret(session_.suite, client_secret_.view());
    outbox_.set_secret(session_.suite, client_secret_);
  }
  return std::nullopt;
}

Fault Handshake::check_record(Plaintext& record) {
  return downgrade_ ? too_old(downgrade_->handle_record(record)) : std::nullopt;
}

void Handshake::send_alert(Alert alert, std::optional<uint16_t> record_version) {
  const ByteArray<2> body{alert == kCloseNotify ? uint8_t{1} : uint8_t{2},
                          static_cast<uint8_t>(alert)};
  if (downgrade_) {
    downgrade_->send_alert(body, record_version);
  } else {
    const uint16_t usual = reader_ || session_.retried ? kTls12 : persona_.hello_record_version;
    outbox_.send(ContentType::kAlert, body, record_version.value_or(usual));
  }
}

void Handshake::prepare_alert() {
  if (persona_.encrypts_early_alerts && reader_ && !done()) {
    start_encrypting();
  }
}

void Handshake::start_encrypting() {
  if (!hello_.session_id().empty()) {
    outbox_.send_change_cipher_spec();
  }
  outbox_.set_secret(session_.suite, client_secret_);
}

void Handshake::read_with(const Digest& secret) {
  server_secret_ = secret;
  reader_.emplace(traffic_keys(session_.suite, secret.view()));
}

std::optional<Ticket> Handshake::poll_ticket() {
  if (tickets_.empty()) {
    return std::nullopt;
  }
  Ticket ticket = std::move(tickets_.front());
  tickets_.erase(tickets_.begin());
  return ticket;
}

}  // namespace refract::tls
