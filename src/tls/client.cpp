#include "tls/client.hpp"

#include "crypto/random.hpp"
#include "tls/clear_records.hpp"

namespace refract::tls {
namespace {

using enum Alert;

}  // namespace

// Opens records and hands their contents to the handshake or to the caller.
class Client::Connection {
 public:
  Connection(const Persona& persona, const TrustStore& roots, ClientOptions options,
             Entropy entropy, Instant now)
      : handshake(persona, roots, std::move(options), std::move(entropy), outbox, now),
        persona_(persona) {}

  ByteView handle_record(ByteView record, Instant now) {
    if (state == State::kClosed || state == State::kFailed) {
      return {};
    }
    Plaintext plain;
    auto [fault, is_skipped] = open(record, plain);
    if (!fault && !is_skipped) {
      fault = dispatch(plain, now);
    }
    if (fault) {
      abort(*fault);
    }
    return !fault && plain.type == ContentType::kApplicationData ? plain.content : ByteView();
  }

  void write(ByteView data) {
    if (handshake.done() && state != State::kFailed && !said_last_word_) {
      outbox.send(ContentType::kApplicationData, data);
    }
  }

  void close() {
    const bool finished =
        handshake.downgrade() ? handshake.downgrade()->finished() : handshake.done();
    if (finished && state != State::kFailed && persona_.sends_close_notify) {
      send_alert(kCloseNotify);
    }
    said_last_word_ = true;
  }

  void abort(Failure cause) {
    if (state == State::kFailed) {
      return;
    }
    if (cause.alert == kCloseNotify) {
      close();
    } else {
      handshake.prepare_alert();
      send_alert(cause.alert, cause.record_version);
    }
    state = State::kFailed;
    failure = cause;
  }

  [[nodiscard]] bool awaits_body(const RecordHeader& header) const {
    return !clear_.judge_header(header);
  }

  Outbox outbox;
  Handshake handshake;
  State state = State::kHandshaking;
  Failure failure;
  size_t handshake_records = 0;

 private:
  ClearRecords::Verdict open(ByteView record, Plaintext& plain) {
    const auto header = RecordHeader::parse(record);
    if (const Fault fault = clear_.judge_header(header.value_or(RecordHeader{{}, 0, 0}))) {
      return {fault};
    }
    auto& reader = handshake.reader();
    if (header->type == ContentType::kApplicationData && reader) {
      const auto opened = reader->open(record, buffer_);
      if (!opened) {
        return {Failure{kBadRecordMac, "a record does not decrypt"}};
      }
      if (opened->type == ContentType::kChangeCipherSpec) {
        return {kUnexpectedRecord};
      }
      plain = *opened;
      handshake_records += handshake.done() ? 0 : 1;
    } else if (handshake.done()) {
      return {kUnexpectedRecord};
    } else {
      plain = {header->type, record.subspan(kHeaderSize)};
      if (!handshake.downgrade() || !handshake.downgrade()->opens_records()) {
        if (const auto verdict = clear_.judge(plain, header->version);
            verdict.fault || verdict.is_skipped) {
          return verdict;
        }
      }
      if (const Fault fault = handshake.check_record(plain)) {
        return {fault};
      }
    }
    return {plain.content.size() > kMaxPlaintext ? Fault(kLongRecord) : std::nullopt};
  }

  Fault dispatch(const Plaintext& plain, Instant now) {
    if (plain.type != ContentType::kHandshake && !messages_.empty()) {
      return kUnexpectedRecord;
    }
    switch (plain.type) {
      case ContentType::kHandshake:
        return on_handshake(plain.content, now);
      case ContentType::kAlert:
        return on_alert(plain.content);
      case ContentType::kApplicationData:
        return handshake.done() ? Fault() : kUnexpectedRecord;
      case ContentType::kChangeCipherSpec:
        return std::nullopt;
    }
    return kUnexpectedRecord;
  }

  Fault on_handshake(ByteView content, Instant now) {
    if (content.empty()) {
      return kUnexpectedRecord;
    }
    if (!messages_.add(content)) {
      return clear_.judge_message(messages_.rest()).fault.value_or(kLongMessage);
    }
    while (!messages_.empty()) {
      const auto [objection, is_skipped] = clear_.judge_message(messages_.rest());
      if (objection) {
        return objection;
      }
      const auto message = messages_.next();
      if (!message) {
        break;
      }
      if (Fault fault = is_skipped ? Fault() : handshake.handle(*message, messages_.empty(), now)) {
        return fault;
      }
    }
    if (!handshake.done()) {
      return std::nullopt;
    }
    state = State::kEstablished;
    return handshake.objection();
  }

  Fault on_alert(ByteView content) {
    if (content.size() != 2) {
      return Failure{kDecodeError, "an alert is malformed"};
    }
    const auto alert = static_cast<Alert>(content[1]);
    const bool warning = alert == kUserCanceled && handshake.reader();
    if (alert == kCloseNotify && handshake.done()) {
      state = State::kClosed;
    } else if (!warning) {
      state = State::kFailed;
      failure = {alert, alert == kProtocolVersion ? kLacksTls13 : "the server sent an alert"};
    }
    return std::nullopt;
  }

  void send_alert(Alert alert, std::optional<uint16_t> record_version = {}) {
    if (!std::exchange(said_last_word_, true)) {
      handshake.send_alert(alert, record_version);
    }
  }

  const Persona& persona_;
  ClearRecords clear_{persona_, handshake};
  MessageSplitter messages_;
  Bytes buffer_;
  bool said_last_word_ = false;
};

Client::Client(const Persona& persona, const TrustStore& roots, ClientOptions options,
               crypto::Random& random, Instant now)
    : Client(
          persona, roots, std::move(options), [&random](MutableBytes out) { random.fill(out); },
          now) {}

Client::Client(const Persona& persona, const TrustStore& roots, ClientOptions options,
               Entropy entropy, Instant now)
    : connection_(std::make_unique<Connection>(persona, roots, std::move(options),
                                               std::move(entropy), now)) {}

Client::Client(Client&&) noexcept = default;
Client& Client::operator=(Client&&) noexcept = default;
Client::~Client() = default;

ByteView Client::handle_record(ByteView record, Instant now) {
  return connection_->handle_record(record, now);
}

void Client::write(ByteView data) { connection_->write(data); }
void Client::close() { connection_->close(); }
void Client::abort(Failure failure) { connection_->abort(failure); }
Bytes Client::poll_output() { return connection_->outbox.take(); }
std::optional<Ticket> Client::poll_ticket() { return connection_->handshake.poll_ticket(); }
bool Client::awaits_body(const RecordHeader& header) const {
  return connection_->awaits_body(header);
}
Client::State Client::state() const { return connection_->state; }
const Failure& Client::failure() const { return connection_->failure; }
const Session& Client::session() const { return connection_->handshake.session(); }
RecordCipher& Client::writer() { return connection_->outbox.cipher(); }
RecordCipher& Client::reader() { return connection_->handshake.reader().value(); }

size_t Client::handshake_records() const { return connection_->handshake_records; }

}  // namespace refract::tls
