#pragma once

#include "tls/hello.hpp"
#include "tls/legacy_keys.hpp"
#include "tls/outbox.hpp"

namespace refract::tls {

// A handshake whose ServerHello picks TLS 1.2 or earlier. No decoy does that, but a censor can
// forge it, and a persona would go on: to the end, if it checks the certificate's name only then.
// So this goes on too, and always fails. It sends no data and takes none.
class Downgrade {
 public:
  // `transcript` holds both hellos.
  Downgrade(const Persona& persona, const TrustStore& roots, const ClientOptions& options,
            const Hello& hello, const ServerHello& answer, Transcript transcript,
            const Entropy& entropy, Outbox& outbox);

  // Each gives the alert to fail with, if any. Records come before they are cut into messages, and
  // a sealed one is replaced by its content, which stays valid until the next.
  std::optional<Alert> handle_record(Plaintext& record);
  std::optional<Alert> handle(const Message& message);

  [[nodiscard]] uint16_t version() const { return terms_.version; }
  [[nodiscard]] bool awaits(HandshakeType type) const;
  [[nodiscard]] bool opens_records() const { return expected_ == Expected::kFinished; }
  [[nodiscard]] bool finished() const { return expected_ == Expected::kNothing; }
  void send_alert(ByteView alert, std::optional<uint16_t> record_version);

 private:
  enum class Expected : uint8_t {
    kCertificate,
    kKeyExchange,
    kHelloDone,
    kChangeCipherSpec,
    kFinished,
    kNothing,
  };

  std::optional<Alert> on_certificate(ByteView body);
  std::optional<Alert> on_key_exchange(ByteView body);
  std::optional<Alert> answer_curve(Reader& in);
  std::optional<Alert> answer_field(Reader& in);
  std::optional<Alert> on_hello_done();
  void send_flight();
  Alert on_finished(ByteView body);
  void send(ContentType type, ByteView content);

  const Persona& persona_;
  const TrustStore& roots_;
  const ClientOptions& options_;
  const Hello& hello_;
  Transcript transcript_;
  const Entropy& entropy_;
  Outbox& outbox_;
  // The persona is built on BoringSSL, and not on OpenSSL.
  bool boring_;

  Expected expected_ = Expected::kCertificate;
  LegacyTerms terms_;
  bool awaits_status_ = false;
  bool asked_for_certificate_ = false;
  ServerKey key_;
  // The body of our ClientKeyExchange, and the secret that it conveys.
  Bytes answer_;
  Bytes secret_;
  std::optional<LegacyKeys> keys_;
  Bytes server_finished_;
  Bytes opened_;
  uint64_t nonce_ = 0;
};

}  // namespace refract::tls
