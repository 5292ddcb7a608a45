#pragma once

#include <functional>
#include <optional>
#include <string>

#include "crypto/random.hpp"
#include "tls/key_schedule.hpp"
#include "tls/messages.hpp"
#include "tls/outbox.hpp"
#include "wire/time.hpp"

namespace refract::sim {

// The Ed25519 certificate of a simulated server, and the root that issued it.
struct Credentials {
  crypto::Key signing_key{};
  Bytes certificate;
  std::string root;

  // The same bytes for the same arguments. Hosts under `.test` have a root of their own.
  static Credentials make(const std::string& host, WallTime now);
};

// A TLS 1.3 server that is the same for the same seed, as libssl's is not, and that misbehaves on
// request. It knows X25519 and Ed25519 only, and its tickets hide nothing.
class TlsServer {
 public:
  struct Script {
    tls::CipherSuite suite = tls::CipherSuite::kAes128Gcm;
    std::string protocol = "http/1.1";
    // May change each whole handshake message before it is hashed and sent.
    std::function<void(tls::HandshakeType, Bytes&)> edit;
  };

  // `credentials` and `random` must outlive it.
  TlsServer(const Credentials& credentials, Script script, crypto::Random& random);

  // Returns the record's content if it came under the application key.
  std::optional<tls::Plaintext> handle_record(ByteView record);
  // A NewSessionTicket message of `size` bytes, or of the least that it takes.
  Bytes ticket(size_t size = 0);

  tls::Outbox& outbox() { return outbox_; }
  [[nodiscard]] bool established() const { return established_; }
  [[nodiscard]] bool resumed() const { return resumed_; }
  // It has sent an alert.
  [[nodiscard]] bool failed() const { return failed_; }

 private:
  void on_hello(const tls::Message& message);
  void on_flight(ByteView flight);
  void send_server_hello(const tls::ClientHello& hello, const crypto::Key& share);
  void send_flight();
  void send(tls::HandshakeType type, ByteView body);
  void fail(tls::Alert alert);
  [[nodiscard]] tls::Digest transcript_hash() const { return transcript_.hash(script_.suite); }

  const Credentials& credentials_;
  Script script_;
  crypto::Random& random_;
  tls::Outbox outbox_;
  tls::Transcript transcript_;
  std::optional<tls::KeySchedule> schedule_;
  std::optional<tls::RecordCipher> reader_;
  tls::Digest handshake_secret_;
  tls::Digest application_secret_;
  Bytes buffer_;
  bool established_ = false;
  bool resumed_ = false;
  bool failed_ = false;
};

}  // namespace refract::sim
