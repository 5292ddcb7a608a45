#pragma once

#include <optional>

#include "tls/client.hpp"
#include "tls/downgrade.hpp"
#include "tls/hello.hpp"
#include "tls/outbox.hpp"

namespace refract::tls {

// Nothing, if a step went well.
using Fault = std::optional<Failure>;

inline constexpr std::string_view kLacksTls13 = "the server does not speak TLS 1.3";

// The client's handshake messages (RFC 8446 appendix A.1), one function for each state. It also
// answers the messages that may follow the handshake. Records are the caller's business.
class Handshake {
 public:
  // Sends the first hello.
  Handshake(const Persona& persona, const TrustStore& roots, ClientOptions options, Entropy entropy,
            Outbox& outbox, Instant now);
  Handshake(const Handshake&) = delete;
  Handshake& operator=(const Handshake&) = delete;

  // `ends_record` is false if more handshake bytes have arrived under the same key.
  Fault handle(const Message& message, bool ends_record, Instant now);

  // For a record that TLS 1.3's keys do not cover. An earlier version's may open it.
  Fault check_record(Plaintext& record);

  void send_alert(Alert alert, std::optional<uint16_t> record_version);
  // Moves to the key under which the persona would send an alert now.
  void prepare_alert();

  [[nodiscard]] bool done() const { return expected_ == Expected::kNothing; }
  // Set once the server has picked TLS 1.2 or earlier.
  [[nodiscard]] const std::optional<Downgrade>& downgrade() const { return downgrade_; }
  // Set when done() if the certificate was bad, and the persona says so only by closing.
  [[nodiscard]] const Fault& objection() const { return objection_; }
  [[nodiscard]] const Session& session() const { return session_; }
  // Empty until the ServerHello.
  std::optional<RecordCipher>& reader() { return reader_; }
  std::optional<Ticket> poll_ticket();

 private:
  enum class Expected : uint8_t {
    kServerHello,
    kEncryptedExtensions,
    kCertificate,
    kCertificateVerify,
    kFinished,
    kNothing,
  };

  Fault on_server_hello(const Message& message, bool ends_record, Instant now);
  Fault on_retry(const Message& message, const ServerHello& request, bool ends_record, Instant now);
  Fault on_encrypted_extensions(const Message& message);
  Fault on_certificate_request(const Message& message);
  Fault on_certificate(const Message& message);
  Fault on_certificate_verify(const Message& message);
  Fault on_finished(const Message& message);
  Fault on_ticket(const Message& message, Instant now);
  Fault on_key_update(const Message& message);

  void take_keys(const Message& message, const ServerHello& hello, ByteView secret);
  Fault judge(ChainVerdict verdict);
  void send_hello(uint16_t record_version, Instant now);
  void start_encrypting();
  // Ends `flight` with an empty Certificate, if one was requested, and Finished, and sends it.
  void send_flight(Writer& flight, Transcript& transcript);
  void read_with(const Digest& secret);
  [[nodiscard]] Digest transcript_hash() const { return transcript_.hash(session_.suite); }

  const Persona& persona_;
  const TrustStore& roots_;
  ClientOptions options_;
  Entropy entropy_;
  Outbox& outbox_;
  Hello hello_;
  std::optional<Downgrade> downgrade_;

  Expected expected_ = Expected::kServerHello;
  std::optional<uint16_t> retry_suite_;
  Session session_;
  Transcript transcript_;
  std::optional<KeySchedule> schedule_;
  Digest client_secret_;
  Digest server_secret_;
  std::optional<RecordCipher> reader_;
  ServerKey server_key_;
  Fault objection_;
  bool owes_application_settings_ = false;
  // The context of a CertificateRequest that is not answered yet.
  std::optional<Bytes> certificate_request_;
  std::vector<Ticket> tickets_;
};

}  // namespace refract::tls
