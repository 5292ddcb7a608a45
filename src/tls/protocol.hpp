#pragma once

// The numbers that RFC 8446 assigns, and a few of earlier versions.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace refract::tls {

inline constexpr uint16_t kTls10 = 0x0301;
inline constexpr uint16_t kTls12 = 0x0303;
inline constexpr uint16_t kTls13 = 0x0304;
inline constexpr size_t kMaxSessionId = 32;

inline constexpr size_t kHeaderSize = 5;
inline constexpr size_t kAeadTagSize = 16;
// What protection adds to a record's body: the inner content type and the AEAD tag.
inline constexpr size_t kRecordOverhead = 1 + kAeadTagSize;
inline constexpr size_t kMaxPlaintext = 16384;
inline constexpr size_t kMaxRecordBody = kMaxPlaintext + 256;

enum class ContentType : uint8_t {
  kChangeCipherSpec = 20,
  kAlert = 21,
  kHandshake = 22,
  kApplicationData = 23,
};

enum class HandshakeType : uint8_t {
  kHelloRequest = 0,
  kClientHello = 1,
  kServerHello = 2,
  kNewSessionTicket = 4,
  kEncryptedExtensions = 8,
  kCertificate = 11,
  kServerKeyExchange = 12,
  kCertificateRequest = 13,
  kServerHelloDone = 14,
  kCertificateVerify = 15,
  kClientKeyExchange = 16,
  kFinished = 20,
  kCertificateStatus = 22,
  kKeyUpdate = 24,
  kCompressedCertificate = 25,
  kMessageHash = 254,
};

enum class Alert : uint8_t {
  kCloseNotify = 0,
  kUnexpectedMessage = 10,
  kBadRecordMac = 20,
  kRecordOverflow = 22,
  kHandshakeFailure = 40,
  kBadCertificate = 42,
  kUnsupportedCertificate = 43,
  kCertificateExpired = 45,
  kCertificateUnknown = 46,
  kIllegalParameter = 47,
  kUnknownCa = 48,
  kDecodeError = 50,
  kDecryptError = 51,
  kProtocolVersion = 70,
  kInternalError = 80,
  kUserCanceled = 90,
  kMissingExtension = 109,
  kUnsupportedExtension = 110,
};

enum class CipherSuite : uint16_t {
  kAes128Gcm = 0x1301,
  kAes256Gcm = 0x1302,
  kChaCha20Poly1305 = 0x1303,
};

constexpr std::optional<CipherSuite> cipher_suite(uint16_t number) {
  if (number < 0x1301 || number > 0x1303) {
    return std::nullopt;
  }
  return static_cast<CipherSuite>(number);
}

constexpr size_t key_size(CipherSuite suite) { return suite == CipherSuite::kAes128Gcm ? 16 : 32; }
constexpr size_t hash_size(CipherSuite suite) { return suite == CipherSuite::kAes256Gcm ? 48 : 32; }

enum class Group : uint16_t {
  kP256 = 23,
  kP384 = 24,
  kP521 = 25,
  kX25519 = 29,
  kX448 = 30,
  kX25519MlKem768 = 0x11ec,
};

enum class ExtensionType : uint16_t {
  kServerName = 0,
  kStatusRequest = 5,
  kSupportedGroups = 10,
  kPointFormats = 11,
  kSignatureAlgorithms = 13,
  kAlpn = 16,
  kCertificateTimestamps = 18,
  kPadding = 21,
  kEncryptThenMac = 22,
  kExtendedMasterSecret = 23,
  kCompressCertificate = 27,
  kSessionTicket = 35,
  kPreSharedKey = 41,
  kEarlyData = 42,
  kSupportedVersions = 43,
  kCookie = 44,
  kPostHandshakeAuth = 49,
  kKeyShare = 51,
  kApplicationSettings = 17613,
  kEncryptedClientHello = 0xfe0d,
  kRenegotiationInfo = 0xff01,
};

// RFC 8701.
constexpr bool is_grease(uint16_t value) {
  return (value & 0x0f0f) == 0x0a0a && value >> 8 == (value & 0xff);
}

// Why a connection ended. `reason` is static text that names no host.
struct Failure {
  Alert alert = Alert::kInternalError;
  std::string_view reason;
  // For the alert, where a library does not use that of its other records.
  std::optional<uint16_t> record_version{};

  bool operator==(const Failure&) const = default;
};

}  // namespace refract::tls
