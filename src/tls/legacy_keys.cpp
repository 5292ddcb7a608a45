#include "tls/legacy_keys.hpp"

#include <openssl/hmac.h>
#include <openssl/kdf.h>

#include "tls/openssl.hpp"

namespace refract::tls {
namespace {

using enum LegacySuite::Exchange;

constexpr size_t kMasterSize = 48;
constexpr size_t kBlock = 16;
constexpr size_t kAeadNonceSize = 12;

constexpr const char* kCbc128 = "AES-128-CBC";
constexpr const char* kCbc256 = "AES-256-CBC";
constexpr const char* kGcm128 = "AES-128-GCM";
constexpr const char* kGcm256 = "AES-256-GCM";
constexpr const char* kChaCha = "ChaCha20-Poly1305";

constexpr auto kSuites = std::to_array<LegacySuite>({
    {0x002f, kRsa, kCbc128, "SHA1"},
    {0x0035, kRsa, kCbc256, "SHA1"},
    {0x003c, kRsa, kCbc128, "SHA256"},
    {0x003d, kRsa, kCbc256, "SHA256"},
    {0x009c, kRsa, kGcm128},
    {0x009d, kRsa, kGcm256},
    {0x0033, kDheRsa, kCbc128, "SHA1"},
    {0x0039, kDheRsa, kCbc256, "SHA1"},
    {0x0067, kDheRsa, kCbc128, "SHA256"},
    {0x006b, kDheRsa, kCbc256, "SHA256"},
    {0x009e, kDheRsa, kGcm128},
    {0x009f, kDheRsa, kGcm256},
    {0xccaa, kDheRsa, kChaCha},
    {0xc013, kEcdheRsa, kCbc128, "SHA1"},
    {0xc014, kEcdheRsa, kCbc256, "SHA1"},
    {0xc027, kEcdheRsa, kCbc128, "SHA256"},
    {0xc028, kEcdheRsa, kCbc256, "SHA384"},
    {0xc02f, kEcdheRsa, kGcm128},
    {0xc030, kEcdheRsa, kGcm256},
    {0xcca8, kEcdheRsa, kChaCha},
    {0xc009, kEcdheEcdsa, kCbc128, "SHA1"},
    {0xc00a, kEcdheEcdsa, kCbc256, "SHA1"},
    {0xc023, kEcdheEcdsa, kCbc128, "SHA256"},
    {0xc024, kEcdheEcdsa, kCbc256, "SHA384"},
    {0xc02b, kEcdheEcdsa, kGcm128},
    {0xc02c, kEcdheEcdsa, kGcm256},
    {0xcca9, kEcdheEcdsa, kChaCha},
});

bool same(const char* name, std::string_view other) { return name != nullptr && name == other; }

Bytes joined(ByteView first, ByteView second) { return Writer().bytes(first).bytes(second).take(); }

}  // namespace

const LegacySuite* LegacySuite::find(uint16_t number) {
  const auto* found = std::ranges::find(kSuites, number, &LegacySuite::number);
  return found == kSuites.end() ? nullptr : found;
}

bool LegacySuite::is_recent() const { return !same(mac, "SHA1"); }

// RFC 5246 sections 8.1 and 6.3.
LegacyKeys::LegacyKeys(const LegacyTerms& terms, ByteView secret, ByteView transcript)
    : terms_(terms),
      master_(terms.extends_master_secret
                  ? expand(secret, "extended master secret", hash(transcript), kMasterSize)
                  : expand(secret, "master secret",
                           joined(terms.client_random, terms.server_random), kMasterSize)) {
  const LegacySuite& suite = *terms.suite;
  const size_t mac_size = suite.mac ? EVP_MD_get_size(EVP_get_digestbyname(suite.mac)) : 0;
  const size_t key_size = EVP_CIPHER_get_key_length(EVP_get_cipherbyname(suite.cipher));
  const size_t iv_size = (suite.mac ? kBlock : kAeadNonceSize) - nonce_size();
  const Bytes block =
      expand(master_, "key expansion", joined(terms.server_random, terms.client_random),
             2 * (mac_size + key_size + iv_size));
  Reader in(block);
  for (const auto& [field, size] : {std::pair{&Direction::mac_key, mac_size},
                                    {&Direction::key, key_size},
                                    {&Direction::iv, iv_size}}) {
    write_.*field = to_bytes(in.bytes(size));
    read_.*field = to_bytes(in.bytes(size));
  }
}

const char* LegacyKeys::hash_name() const {
  if (terms_.version < kTls12) {
    return "MD5-SHA1";
  }
  const LegacySuite& suite = *terms_.suite;
  return same(suite.mac, "SHA384") || same(suite.cipher, kGcm256) ? "SHA384" : "SHA256";
}

Bytes LegacyKeys::hash(ByteView bytes) const {
  Bytes digest(EVP_MAX_MD_SIZE);
  size_t size = 0;
  require(EVP_Q_digest(nullptr, hash_name(), nullptr, bytes.data(), bytes.size(), digest.data(),
                       &size) == 1);
  digest.resize(size);
  return digest;
}

Bytes LegacyKeys::expand(ByteView secret, std::string_view label, ByteView seed,
                         size_t size) const {
  const KeyContext context(EVP_PKEY_CTX_new_id(EVP_PKEY_TLS1_PRF, nullptr));
  const Bytes input = joined(as_bytes(label), seed);
  Bytes output(size);
  require(EVP_PKEY_derive_init(context.get()) == 1 &&
          EVP_PKEY_CTX_set_tls1_prf_md(context.get(), EVP_get_digestbyname(hash_name())) == 1 &&
          EVP_PKEY_CTX_set1_tls1_prf_secret(context.get(), secret.data(), secret.size()) == 1 &&
          EVP_PKEY_CTX_add1_tls1_prf_seed(context.get(), input.data(), input.size()) == 1 &&
          EVP_PKEY_derive(context.get(), output.data(), &size) == 1);
  return output;
}

Bytes LegacyKeys::finished(std::string_view label, ByteView transcript) const {
  return expand(master_, label, hash(transcript), kFinishedSize);
}

Bytes LegacyKeys::header(const Direction& way, ContentType type, size_t size) const {
  Writer header;
  header.u64(way.sequence).u8(static_cast<uint8_t>(type)).u16(terms_.version);
  return header.u16(size).take();
}

// Empty under an AEAD.
Bytes LegacyKeys::mac(const Direction& way, ContentType type, ByteView content) const {
  const Bytes input = joined(header(way, type, content.size()), content);
  Bytes mac(way.mac_key.size());
  require(mac.empty() ||
          HMAC(EVP_get_digestbyname(terms_.suite->mac), way.mac_key.data(), way.mac_key.size(),
               input.data(), input.size(), mac.data(), nullptr) != nullptr);
  return mac;
}

// The part of the nonce that a record carries.
size_t LegacyKeys::nonce_size() const {
  if (terms_.suite->mac) {
    return terms_.version == kTls10 ? 0 : kBlock;
  }
  return same(terms_.suite->cipher, kChaCha) ? 0 : sizeof(uint64_t);
}

// Under an AEAD the sealed form ends in a tag. In CBC mode both forms are whole blocks.
std::optional<Bytes> LegacyKeys::crypt(Direction& way, ContentType type, ByteView nonce,
                                       ByteView input) {
  const bool sealing = &way == &write_;
  const bool aead = !terms_.suite->mac;
  if (aead ? !sealing && input.size() < kAeadTagSize : input.empty() || input.size() % kBlock) {
    return std::nullopt;
  }
  Bytes iv = joined(way.iv, nonce);
  if (aead && nonce.empty()) {
    const Bytes count = Writer().u32(0).u64(way.sequence).take();
    std::ranges::transform(iv, count, iv.begin(), std::bit_xor<>());
  }
  const int size = static_cast<int>(input.size() - (aead && !sealing ? kAeadTagSize : 0));
  Bytes output = to_bytes(input);
  output.resize(size + (aead ? kAeadTagSize : 0));
  const Bytes covered = header(way, type, size);
  const Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> owned(EVP_CIPHER_CTX_new());
  EVP_CIPHER_CTX* context = owned.get();
  const auto tag = [&](int verb) {
    return EVP_CIPHER_CTX_ctrl(context, verb, kAeadTagSize, output.data() + size) == 1;
  };
  int written = 0;
  require(EVP_CipherInit(context, EVP_get_cipherbyname(terms_.suite->cipher), way.key.data(),
                         iv.data(), sealing) == 1 &&
          (aead ? EVP_CipherUpdate(context, nullptr, &written, covered.data(), covered.size())
                : EVP_CIPHER_CTX_set_padding(context, 0)) == 1 &&
          EVP_CipherUpdate(context, output.data(), &written, output.data(), size) == 1 &&
          (!aead || sealing || tag(EVP_CTRL_AEAD_SET_TAG)));
  if (EVP_CipherFinal(context, output.data() + size, &written) != 1) {
    return std::nullopt;
  }
  if (aead && sealing) {
    require(tag(EVP_CTRL_AEAD_GET_TAG));
    return output;
  }
  if (!aead && nonce.empty()) {
    way.iv = to_bytes((sealing ? ByteView(output) : input).last(kBlock));
  }
  output.resize(size);
  return output;
}

// RFC 5246 section 6.2.3.
Bytes LegacyKeys::seal(ContentType type, ByteView content, const ByteArray<16>& nonce) {
  Bytes plain =
      terms_.encrypts_then_macs ? to_bytes(content) : joined(content, mac(write_, type, content));
  if (terms_.suite->mac) {
    const size_t padding = kBlock - plain.size() % kBlock;
    plain.resize(plain.size() + padding, padding - 1);
  }
  const ByteView sent = ByteView(nonce).first(nonce_size());
  Bytes body = joined(sent, crypt(write_, type, sent, plain).value());
  if (terms_.encrypts_then_macs) {
    append(body, mac(write_, type, body));
  }
  ++write_.sequence;
  return body;
}

std::optional<Bytes> LegacyKeys::open(ContentType type, ByteView body) {
  // Each takes its part from the end of `body`, if it is there.
  const auto strip = [&](ByteView end) {
    const bool found = body.size() >= end.size() && std::ranges::equal(body.last(end.size()), end);
    body = body.first(found ? body.size() - end.size() : 0);
    return found;
  };
  const auto strip_mac = [&] {
    return strip(
        mac(read_, type, body.first(body.size() - std::min(body.size(), read_.mac_key.size()))));
  };
  if ((terms_.encrypts_then_macs && !strip_mac()) || body.size() < nonce_size()) {
    return std::nullopt;
  }
  const auto plain = crypt(read_, type, body.first(nonce_size()), body.subspan(nonce_size()));
  if (!plain) {
    return std::nullopt;
  }
  body = *plain;
  if ((terms_.suite->mac && !strip(Bytes(body.back() + 1, body.back()))) ||
      (!terms_.encrypts_then_macs && !strip_mac())) {
    return std::nullopt;
  }
  ++read_.sequence;
  return to_bytes(body);
}

}  // namespace refract::tls
