#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tls/key_share.hpp"
#include "tls/persona.hpp"
#include "tls/record.hpp"
#include "tls/ticket.hpp"
#include "tls/trust_store.hpp"
#include "wire/time.hpp"

namespace refract::crypto {
class Random;
}

namespace refract::tls {

// A failure that calls for more than a retry: suspect the clock.
inline constexpr std::string_view kOutdatedCertificate =
    "the server's certificate has expired or is not valid yet";
// And for these, suspect a box on the way.
inline constexpr std::string_view kOtherHost = "the server's certificate names another host";
inline constexpr std::string_view kUnknownIssuer = "the server's certificate has no known root";

struct ClientOptions {
  std::string server_name;
  // The hello's random and session id: the two halves of the tag.
  ByteArray<32> random{};
  ByteArray<32> session_id{};
  // Offered unless it has expired. Never use one twice.
  std::optional<Ticket> ticket;
  // For the certificate's validity.
  WallTime wall_time;
  // For a WebSocket a browser offers only HTTP/1.1.
  bool for_socket = false;
};

// What the handshake agreed on.
struct Session {
  CipherSuite suite = CipherSuite::kAes128Gcm;
  Group group = Group::kX25519;
  ByteArray<32> server_random{};
  // "h2", "http/1.1", or empty.
  std::string protocol;
  bool retried = false;
  bool resumed = false;
  ResumptionSecret resumption;
};

// The client's end of one TLS 1.3 connection, behaving as its persona does.
//
// Send poll_output() as one write after construction and after every other call.
class Client {
 public:
  enum class State : uint8_t {
    kHandshaking,
    kEstablished,
    // The server sent close_notify.
    kClosed,
    kFailed,
  };

  // `persona`, `roots` and `random` must outlive the client.
  Client(const Persona& persona, const TrustStore& roots, ClientOptions options,
         crypto::Random& random, Instant now);
  // With every random byte chosen by the caller, as published traces need.
  Client(const Persona& persona, const TrustStore& roots, ClientOptions options, Entropy entropy,
         Instant now);
  Client(Client&&) noexcept;
  Client& operator=(Client&&) noexcept;
  ~Client();

  // Takes one record from a RecordSplitter. Returns the application data in it, if any, which
  // stays valid until the next call.
  ByteView handle_record(ByteView record, Instant now);

  // One record for each kMaxPlaintext bytes. Only once the handshake is over.
  void write(ByteView data);
  // Sends close_notify, if the persona does.
  void close();
  // Fails the connection with an alert.
  void abort(Failure failure);

  Bytes poll_output();
  std::optional<Ticket> poll_ticket();

  // If not, handle_record() fails at the header alone.
  [[nodiscard]] bool awaits_body(const RecordHeader& header) const;
  [[nodiscard]] State state() const;
  // Set in kFailed.
  [[nodiscard]] const Failure& failure() const;

  // These four are valid once the handshake is over. The ciphers hold the application keys and
  // record counts, and give the keystream of the record that write() will seal next.
  [[nodiscard]] const Session& session() const;
  RecordCipher& writer();
  RecordCipher& reader();
  // How many of the server's records came under its handshake key.
  [[nodiscard]] size_t handshake_records() const;

 private:
  class Connection;
  std::unique_ptr<Connection> connection_;
};

}  // namespace refract::tls
