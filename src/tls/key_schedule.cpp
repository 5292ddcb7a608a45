#include "tls/key_schedule.hpp"

#include <openssl/core_names.h>

#include "tls/openssl.hpp"

namespace refract::tls {
namespace {

constexpr ByteArray<48> kZeros{};

// Fetched once: libcrypto's implicit look-up costs more than hashing a message.
const EVP_MD* hash_function(CipherSuite suite) {
  static const EVP_MD* const sha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  static const EVP_MD* const sha384 = EVP_MD_fetch(nullptr, "SHA384", nullptr);
  return suite == CipherSuite::kAes256Gcm ? sha384 : sha256;
}

using MacContext = Owned<EVP_MAC_CTX, EVP_MAC_CTX_free>;

MacContext hmac_with(std::string digest) {
  const Owned<EVP_MAC, EVP_MAC_free> mac(EVP_MAC_fetch(nullptr, "HMAC", nullptr));
  MacContext context(EVP_MAC_CTX_new(mac.get()));
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_end()};
  require(EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
  return context;
}

// HMAC() would look its algorithms up for each of the twenty calls before a client's Finished.
Digest hmac(CipherSuite suite, ByteView key, ByteView bytes) {
  static const EVP_MAC_CTX* const sha256 = hmac_with("SHA256").release();
  static const EVP_MAC_CTX* const sha384 = hmac_with("SHA384").release();
  const MacContext context(EVP_MAC_CTX_dup(suite == CipherSuite::kAes256Gcm ? sha384 : sha256));
  Digest result{.size = static_cast<uint8_t>(hash_size(suite))};
  require(EVP_MAC_init(context.get(), key.data(), key.size(), nullptr) == 1 &&
          EVP_MAC_update(context.get(), bytes.data(), bytes.size()) == 1 &&
          EVP_MAC_final(context.get(), result.bytes.data(), nullptr, result.bytes.size()) == 1);
  return result;
}

}  // namespace

Digest hash(CipherSuite suite, ByteView bytes) {
  Digest result{.size = static_cast<uint8_t>(hash_size(suite))};
  require(EVP_Digest(bytes.data(), bytes.size(), result.bytes.data(), nullptr, hash_function(suite),
                     nullptr) == 1);
  return result;
}

Digest expand_label(CipherSuite suite, ByteView secret, std::string_view label, ByteView context,
                    size_t size) {
  constexpr std::string_view kPrefix = "tls13 ";
  ByteArray<2 + 256 + 256 + 1> buffer;
  SpanWriter info(buffer);
  info.u16(size).u8(kPrefix.size() + label.size()).bytes(as_bytes(kPrefix)).bytes(as_bytes(label));
  info.prefixed(1, context).u8(1);
  Digest result = hmac(suite, secret, info.written());
  result.size = static_cast<uint8_t>(size);
  return result;
}

Digest finished_mac(CipherSuite suite, const Digest& secret, const Digest& transcript) {
  const Digest key = expand_label(suite, secret.view(), "finished", {}, hash_size(suite));
  return hmac(suite, key.view(), transcript.view());
}

void Transcript::restart(CipherSuite suite) {
  Writer message;
  message.u8(static_cast<uint8_t>(HandshakeType::kMessageHash)).prefixed(3, hash(suite).view());
  messages_ = message.take();
}

KeySchedule::KeySchedule(CipherSuite suite, ByteView ticket_key) : suite_(suite) {
  extract(ByteView(kZeros).first(hash_size(suite)), ticket_key);
}

void KeySchedule::advance(ByteView input) {
  extract(derive("derived", hash(suite_, {})).view(), input);
}

Digest KeySchedule::derive(std::string_view label, const Digest& transcript) const {
  return expand_label(suite_, secret_.view(), label, transcript.view(), hash_size(suite_));
}

Digest KeySchedule::binder(const Digest& transcript) const {
  return finished_mac(suite_, derive("res binder", hash(suite_, {})), transcript);
}

void KeySchedule::extract(ByteView salt, ByteView input) {
  secret_ = hmac(suite_, salt, input.empty() ? ByteView(kZeros).first(hash_size(suite_)) : input);
}

}  // namespace refract::tls
