#include "tls/clear_records.hpp"

namespace refract::tls {
namespace {

using enum Alert;

constexpr int kMostEmptyRecords = 32;
constexpr int kMostWarnings = 4;
constexpr uint8_t kWarning = 1;
constexpr uint8_t kFatal = 2;
constexpr size_t kLongestRecordOfAnyVersion = kMaxPlaintext + 320;
constexpr size_t kLongestMessage = 102'400;
constexpr size_t kLongestHelloForOpenSsl = 65'607;

constexpr Failure kNotTls{kProtocolVersion, "the server does not speak TLS"};
constexpr Failure kSilentlyNotTls{kCloseNotify, kNotTls.reason};

bool is_tls(const RecordHeader& header) { return header.version >> 8 == 3; }

Failure in_record_of(uint16_t version, Failure failure) {
  failure.record_version = version;
  return failure;
}

ClearRecords::Verdict odd_alert(Alert answer) {
  return {Failure{answer, "an alert is malformed or out of place"}};
}

}  // namespace

Fault judge_keyed_header(bool as_boringssl, const RecordHeader& header, bool in_handshake) {
  if (as_boringssl ? header.version != kTls12 : !is_tls(header)) {
    return kNotTls;
  }
  if (as_boringssl) {
    return header.length > kLongestRecordOfAnyVersion ? kLongRecord : Fault();
  }
  if (header.type != ContentType::kApplicationData &&
      (header.type != ContentType::kChangeCipherSpec || !in_handshake)) {
    return kUnexpectedRecord;
  }
  if (header.version != kTls12) {
    return Failure{kDecodeError, kNotTls.reason};
  }
  return header.length > kMaxRecordBody ? kLongRecord : Fault();
}

Fault ClearRecords::judge_header(const RecordHeader& header) const {
  if (handshake_.reader()) {
    return judge_keyed_header(boring_, header, !handshake_.done());
  }
  if (!is_tls(header)) {
    return !boring_ && awaits_hello() && !handshake_.session().retried ? kSilentlyNotTls : kNotTls;
  }
  if (const auto& older = handshake_.downgrade();
      !boring_ && older && header.version != older->version()) {
    return header.type == ContentType::kAlert ? kSilentlyNotTls
                                              : in_record_of(header.version, kNotTls);
  }
  return header.length > kLongestRecordOfAnyVersion ? kLongRecord : Fault();
}

ClearRecords::Verdict ClearRecords::judge(const Plaintext& record, uint16_t version) {
  if (record.type == ContentType::kChangeCipherSpec) {
    return judge_change_of_cipher(record.content);
  }
  if (handshake_.reader() ||
      (record.type != ContentType::kAlert && record.type != ContentType::kHandshake)) {
    const bool echoes = !boring_ && awaits_hello() && handshake_.session().retried;
    return {echoes ? in_record_of(version, kUnexpectedRecord) : kUnexpectedRecord};
  }
  if (record.type == ContentType::kAlert) {
    return judge_alert(record.content);
  }
  if (record.content.empty()) {
    return skip_empty();
  }
  empty_records_ = warnings_ = 0;
  return {};
}

ClearRecords::Verdict ClearRecords::judge_change_of_cipher(ByteView content) {
  const bool is_sound = std::ranges::equal(content, ByteArray<1>{1});
  if (handshake_.reader() || handshake_.session().retried) {
    return is_sound ? skip_empty()
                    : Verdict{Failure{boring_ ? kUnexpectedMessage : kIllegalParameter,
                                      "a change of cipher is malformed"}};
  }
  if (content.empty() && !boring_) {
    return skip_empty();
  }
  return is_sound && handshake_.downgrade() ? Verdict{} : Verdict{kUnexpectedRecord};
}

ClearRecords::Verdict ClearRecords::judge_alert(ByteView content) {
  constexpr Alert kNoRenegotiation{100};
  if (content.size() != 2) {
    return odd_alert(boring_ ? kDecodeError : kUnexpectedMessage);
  }
  const Alert alert{content[1]};
  if (content[0] != kWarning && content[0] != kFatal) {
    return odd_alert(kIllegalParameter);
  }
  if (content[0] == kFatal || alert == kCloseNotify) {
    return {};
  }
  if (boring_ && handshake_.session().retried && alert != kUserCanceled) {
    return odd_alert(kDecodeError);
  }
  if (++warnings_ > kMostWarnings) {
    return odd_alert(kUnexpectedMessage);
  }
  if (!boring_ && alert == kNoRenegotiation) {
    return odd_alert(kHandshakeFailure);
  }
  empty_records_ = boring_ ? empty_records_ : 0;
  return {.is_skipped = true};
}

ClearRecords::Verdict ClearRecords::skip_empty() {
  return ++empty_records_ > kMostEmptyRecords ? Verdict{kUnexpectedRecord}
                                              : Verdict{.is_skipped = true};
}

// OpenSSL goes by the header, and BoringSSL waits for the whole message.
ClearRecords::Verdict ClearRecords::judge_message(ByteView start) const {
  Reader in(start);
  const HandshakeType type{in.u8()};
  const size_t size = in.u24();
  if (!in.ok() || handshake_.reader()) {
    return {};
  }
  if (boring_) {
    return {size > kLongestMessage ? kLongMessage : Fault()};
  }
  if (type == HandshakeType::kHelloRequest && size == 0) {
    return {.is_skipped = true};
  }
  if (awaits_hello() ? type != HandshakeType::kServerHello
                     : !handshake_.downgrade()->awaits(type)) {
    return {kUnexpectedRecord};
  }
  if (awaits_hello()) {
    return {size > kLongestHelloForOpenSsl ? in_record_of(kTls12, kLongMessage) : Fault()};
  }
  return {size > kLongestMessage ? kLongMessage : Fault()};
}

}  // namespace refract::tls
