#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "wire/bytes.hpp"
#include "wire/time.hpp"

namespace refract::tls {

enum class ChainVerdict : uint8_t {
  kValid,
  kMalformed,
  kUnknownIssuer,
  kOutdated,
  kWrongName,
  kBad
};

// The public key in a server's certificate.
class ServerKey {
 public:
  // Whether `signature` is this key's CertificateVerify for the transcript with the given hash.
  [[nodiscard]] bool signed_handshake(uint16_t scheme, ByteView transcript,
                                      ByteView signature) const;

  // The rest is for TLS 1.2.
  [[nodiscard]] bool signs_in(uint16_t scheme) const;
  [[nodiscard]] bool signed_exchange(uint16_t scheme, ByteView content, ByteView signature) const;
  [[nodiscard]] bool is_rsa() const;
  // With RSA and PKCS #1 padding. Empty if the key cannot.
  [[nodiscard]] Bytes encrypt(ByteView secret) const;

 private:
  friend class TrustStore;
  struct Held;
  std::shared_ptr<const Held> held_;
};

struct ChainCheck {
  ChainVerdict verdict = ChainVerdict::kMalformed;
  // Set unless the chain is malformed.
  ServerKey key;
};

// Root certificates. Threads may share it.
class TrustStore {
 public:
  // Leaves damaged certificates out, and throws Error if `pem` holds no other.
  explicit TrustStore(std::string_view pem);
  TrustStore(TrustStore&&) noexcept;
  TrustStore& operator=(TrustStore&&) noexcept;
  ~TrustStore();

  // Its place among the certificates, from 1.
  [[nodiscard]] std::optional<size_t> first_damaged() const;
  // Whether `chain` (DER, the server's own first) proves `server_name` at `now`.
  [[nodiscard]] ChainCheck verify(std::span<const ByteView> chain, std::string_view server_name,
                                  WallTime now) const;
  // Whether the chain that last proved `server_name` here does so under `other` too. Nothing if
  // there is none, or it has expired.
  [[nodiscard]] std::optional<bool> agrees_with(const TrustStore& other,
                                                const std::string& server_name, WallTime now) const;
  // How many of the latest valid chains, in a row, began with a certificate that names no
  // Certificate Transparency log (RFC 6962, section 3.3). Browsers take no such from a public root.
  [[nodiscard]] size_t unlogged_in_a_row() const;

 private:
  struct Roots;
  std::unique_ptr<Roots> roots_;
};

}  // namespace refract::tls
