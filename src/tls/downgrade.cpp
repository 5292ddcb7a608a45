#include "tls/downgrade.hpp"

#include "tls/finite_field.hpp"

namespace refract::tls {
namespace {

using enum Alert;
using Type = HandshakeType;
using Exchange = LegacySuite::Exchange;

}  // namespace

Downgrade::Downgrade(const Persona& persona, const TrustStore& roots, const ClientOptions& options,
                     const Hello& hello, const ServerHello& answer, Transcript transcript,
                     const Entropy& entropy, Outbox& outbox)
    : persona_(persona),
      roots_(roots),
      options_(options),
      hello_(hello),
      transcript_(std::move(transcript)),
      entropy_(entropy),
      outbox_(outbox),
      boring_(persona.is_boringssl()),
      terms_{.version = answer.version, .client_random = options.random} {
  const auto has = [&](ExtensionType type) { return answer.extensions.find(type).has_value(); };
  terms_.suite = LegacySuite::find(answer.cipher_suite);
  terms_.server_random = answer.random;
  terms_.encrypts_then_macs = has(ExtensionType::kEncryptThenMac);
  terms_.extends_master_secret = has(ExtensionType::kExtendedMasterSecret);
  awaits_status_ = has(ExtensionType::kStatusRequest);
}

std::optional<Alert> Downgrade::handle_record(Plaintext& record) {
  if (expected_ == Expected::kFinished) {
    auto content = keys_.value().open(record.type, record.content);
    if (!content) {
      return kBadRecordMac;
    }
    record.content = opened_ = std::move(*content);
    return record.type == ContentType::kHandshake ? std::nullopt
                                                  : std::optional(kUnexpectedMessage);
  }
  if (record.type != ContentType::kChangeCipherSpec) {
    return std::nullopt;
  }
  if (expected_ != Expected::kChangeCipherSpec) {
    return kUnexpectedMessage;
  }
  expected_ = Expected::kFinished;
  return std::nullopt;
}

// RFC 5246 section 7.3.
bool Downgrade::awaits(Type type) const {
  switch (type) {
    case Type::kCertificate:
      return expected_ == Expected::kCertificate;
    case Type::kCertificateStatus:
      return expected_ > Expected::kCertificate && awaits_status_;
    case Type::kServerKeyExchange:
      return expected_ == Expected::kKeyExchange;
    case Type::kCertificateRequest:
      return expected_ == Expected::kHelloDone && !asked_for_certificate_;
    case Type::kServerHelloDone:
      return expected_ == Expected::kHelloDone;
    default:
      return type == Type::kFinished && expected_ == Expected::kFinished;
  }
}

std::optional<Alert> Downgrade::handle(const Message& message) {
  if (!awaits(message.type)) {
    return kUnexpectedMessage;
  }
  transcript_.add(message.whole);
  awaits_status_ &= message.type == Type::kCertificate;
  asked_for_certificate_ |= message.type == Type::kCertificateRequest;
  switch (message.type) {
    case Type::kCertificate:
      return on_certificate(message.body);
    case Type::kServerKeyExchange:
      return on_key_exchange(message.body);
    case Type::kServerHelloDone:
      return on_hello_done();
    case Type::kFinished:
      return on_finished(message.body);
    default:
      return std::nullopt;
  }
}

std::optional<Alert> Downgrade::on_hello_done() {
  if (boring_ && asked_for_certificate_) {
    return kCloseNotify;
  }
  send_flight();
  return std::nullopt;
}

std::optional<Alert> Downgrade::on_certificate(ByteView body) {
  Reader outer(body);
  Reader in(outer.prefixed(3));
  std::vector<ByteView> chain;
  while (!in.empty() && in.ok()) {
    chain.push_back(in.prefixed(3));
  }
  if (!outer.done() || !in.done()) {
    return kDecodeError;
  }
  const ChainCheck check = roots_.verify(chain, options_.server_name, options_.wall_time);
  if (const auto alert = persona_.alert_for(check.verdict)) {
    return alert;
  }
  key_ = check.key;
  const Exchange exchange = terms_.suite->exchange;
  expected_ = exchange == Exchange::kRsa ? Expected::kHelloDone : Expected::kKeyExchange;
  return key_.is_rsa() == (exchange == Exchange::kEcdheEcdsa) ? std::optional(kIllegalParameter)
                                                              : std::nullopt;
}

std::optional<Alert> Downgrade::on_key_exchange(ByteView body) {
  Reader in(body);
  const auto fault =
      terms_.suite->exchange == Exchange::kDheRsa ? answer_field(in) : answer_curve(in);
  if (!in.ok() || fault) {
    return in.ok() ? fault : kDecodeError;
  }
  // OpenSSL no longer takes the signatures of older versions.
  if (terms_.version < kTls12) {
    return kInternalError;
  }
  Writer content;
  content.bytes(terms_.client_random).bytes(terms_.server_random);
  content.bytes(body.first(body.size() - in.remaining()));
  const uint16_t scheme = in.u16();
  const ByteView signature = in.prefixed(2);
  if (!in.done()) {
    return kDecodeError;
  }
  if (!key_.signs_in(scheme)) {
    return kIllegalParameter;
  }
  if (!hello_.offers(ExtensionType::kSignatureAlgorithms, scheme)) {
    return boring_ ? kIllegalParameter : kHandshakeFailure;
  }
  if (!key_.signed_exchange(scheme, content.view(), signature)) {
    return kDecryptError;
  }
  expected_ = Expected::kHelloDone;
  return secret_.empty() ? std::optional(kIllegalParameter) : std::nullopt;
}

// RFC 8422 section 5.4. BoringSSL looks at the point only after the signature.
std::optional<Alert> Downgrade::answer_curve(Reader& in) {
  constexpr uint8_t kNamedCurve = 3;
  const uint8_t kind = in.u8();
  const uint16_t group = in.u16();
  const ByteView point = in.prefixed(1);
  const auto share = KeyShare::generate(Group{group}, entropy_);
  if (kind != kNamedCurve || !share || !hello_.offers(ExtensionType::kSupportedGroups, group) ||
      share->group() > Group::kX448) {
    return kIllegalParameter;
  }
  answer_ = Writer().prefixed(1, share->public_key()).take();
  secret_ = share->finish(point, kTls12).value_or(Bytes());
  if (!secret_.empty() || boring_) {
    return std::nullopt;
  }
  const bool at_infinity =
      share->group() <= Group::kP521 && std::ranges::equal(point, ByteArray<1>{});
  return at_infinity ? kInternalError : kIllegalParameter;
}

std::optional<Alert> Downgrade::answer_field(Reader& in) {
  constexpr size_t kLeastBits = 2048;
  const ByteView prime = in.prefixed(2);
  const ByteView generator = in.prefixed(2);
  auto exchange = FieldExchange::answer(prime, generator, in.prefixed(2), entropy_);
  if (!exchange || exchange->prime_bits < kLeastBits) {
    return exchange ? kHandshakeFailure : kIllegalParameter;
  }
  answer_ = Writer().prefixed(2, exchange->public_key).take();
  secret_ = std::move(exchange->secret);
  return std::nullopt;
}

void Downgrade::send_flight() {
  constexpr size_t kRsaSecretSize = 48;
  const auto say = [&](Type type, ByteView body) {
    const Bytes message = Writer().u8(static_cast<uint8_t>(type)).prefixed(3, body).take();
    transcript_.add(message);
    send(ContentType::kHandshake, message);
  };
  if (asked_for_certificate_) {
    say(Type::kCertificate, Writer().u24(0).view());
  }
  if (terms_.suite->exchange == Exchange::kRsa) {
    secret_.resize(kRsaSecretSize);
    entropy_(secret_);
    SpanWriter(secret_).u16(kTls12);
    answer_ = Writer().prefixed(2, key_.encrypt(secret_)).take();
  }
  say(Type::kClientKeyExchange, answer_);
  send(ContentType::kChangeCipherSpec, ByteArray<1>{1});
  keys_.emplace(terms_, secret_, transcript_.messages());
  if (!boring_) {
    ByteArray<sizeof nonce_> first;
    entropy_(first);
    nonce_ = Reader(first).u64();
  }
  say(Type::kFinished, keys_->finished("client finished", transcript_.messages()));
  server_finished_ = keys_->finished("server finished", transcript_.messages());
  expected_ = Expected::kChangeCipherSpec;
}

Alert Downgrade::on_finished(ByteView body) {
  if (!std::ranges::equal(body, server_finished_)) {
    return body.size() == server_finished_.size() ? kDecryptError : kDecodeError;
  }
  expected_ = Expected::kNothing;
  return kCloseNotify;
}

void Downgrade::send(ContentType type, ByteView content) {
  if (!keys_) {
    outbox_.send(type, content, terms_.version);
    return;
  }
  ByteArray<16> nonce;
  entropy_(nonce);
  if (!terms_.suite->mac) {
    SpanWriter(nonce).u64(nonce_++);
  }
  outbox_.send(type, keys_->seal(type, content, nonce), terms_.version);
}

void Downgrade::send_alert(ByteView alert, std::optional<uint16_t> record_version) {
  if (record_version && !keys_) {
    terms_.version = *record_version;
  }
  send(ContentType::kAlert, alert);
}

}  // namespace refract::tls
