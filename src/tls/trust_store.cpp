#include "tls/trust_store.hpp"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <ctime>
#include <map>
#include <mutex>
#include <vector>

#include "crypto/key.hpp"
#include "tls/openssl.hpp"
#include "tls/signature.hpp"
#include "wire/error.hpp"

namespace refract::tls {
namespace {

constexpr size_t kMaxRemembered = 256;
// libcrypto's level 2: 112 bits, so no SHA-1 and no RSA key under 2,048 bits.
constexpr int kSecurityLevel = 2;

using Certificate = Owned<X509, X509_free>;

void free_list(STACK_OF(X509) * list) { sk_X509_pop_free(list, X509_free); }
using CertificateList = Owned<STACK_OF(X509), free_list>;

Certificate decode(ByteView der) {
  const uint8_t* next = der.data();
  Certificate certificate(d2i_X509(nullptr, &next, static_cast<long>(der.size())));
  return next == der.data() + der.size() ? std::move(certificate) : nullptr;
}

WallTime wall_time(const ASN1_TIME* time) {
  using namespace std::chrono;
  std::tm fields{};
  require(ASN1_TIME_to_tm(time, &fields) == 1);
  const sys_days date = year(fields.tm_year + 1900) / (fields.tm_mon + 1) / fields.tm_mday;
  return date + hours(fields.tm_hour) + minutes(fields.tm_min) + seconds(fields.tm_sec);
}

ChainVerdict verdict_of(int error) {
  switch (error) {
    case X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT:
    case X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY:
    case X509_V_ERR_UNABLE_TO_VERIFY_LEAF_SIGNATURE:
    case X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT:
    case X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN:
      return ChainVerdict::kUnknownIssuer;
    case X509_V_ERR_CERT_HAS_EXPIRED:
    case X509_V_ERR_CERT_NOT_YET_VALID:
      return ChainVerdict::kOutdated;
    default:
      return ChainVerdict::kBad;
  }
}

}  // namespace

struct ServerKey::Held {
  Key key;
};

bool ServerKey::signed_handshake(uint16_t scheme, ByteView transcript, ByteView signature) const {
  return held_ && check_signature(*held_->key, scheme, signed_content(transcript), signature);
}

bool ServerKey::signs_in(uint16_t scheme) const {
  return held_ && fits_scheme(*held_->key, scheme, kTls12);
}

bool ServerKey::signed_exchange(uint16_t scheme, ByteView content, ByteView signature) const {
  return held_ && check_signature(*held_->key, scheme, content, signature, kTls12);
}

bool ServerKey::is_rsa() const { return held_ && EVP_PKEY_is_a(held_->key.get(), "RSA") == 1; }

Bytes ServerKey::encrypt(ByteView secret) const {
  const KeyContext context(EVP_PKEY_CTX_new(held_->key.get(), nullptr));
  size_t size = EVP_PKEY_get_size(held_->key.get());
  Bytes sealed(size);
  const bool done =
      EVP_PKEY_encrypt_init(context.get()) == 1 &&
      EVP_PKEY_encrypt(context.get(), sealed.data(), &size, secret.data(), secret.size()) == 1;
  ERR_clear_error();
  return done ? sealed : Bytes();
}

struct TrustStore::Roots {
  // A valid chain, and the period in which all of it stays valid.
  struct Proof {
    ServerKey key;
    WallTime from = WallTime::min();
    WallTime until = WallTime::max();
    bool is_logged = false;
  };

  // Checks the path to a root, and narrows `proof` to that path's dates.
  ChainVerdict trace(const CertificateList& chain, WallTime now, Proof& proof) const {
    const Owned<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
    require(X509_STORE_CTX_init(context.get(), store.get(), sk_X509_value(chain.get(), 0),
                                chain.get()) == 1 &&
            X509_STORE_CTX_set_default(context.get(), "ssl_server") == 1);
    X509_VERIFY_PARAM* parameters = X509_STORE_CTX_get0_param(context.get());
    X509_VERIFY_PARAM_set_time(parameters, now.time_since_epoch().count());
    X509_VERIFY_PARAM_set_auth_level(parameters, kSecurityLevel);
    if (X509_verify_cert(context.get()) != 1) {
      return verdict_of(X509_STORE_CTX_get_error(context.get()));
    }
    const auto* path = X509_STORE_CTX_get0_chain(context.get());
    for (int i = 0; i < sk_X509_num(path); ++i) {
      proof.from = std::max(proof.from, wall_time(X509_get0_notBefore(sk_X509_value(path, i))));
      proof.until = std::min(proof.until, wall_time(X509_get0_notAfter(sk_X509_value(path, i))));
    }
    return ChainVerdict::kValid;
  }

  ChainVerdict judge(std::span<const ByteView> chain, std::string_view name, WallTime now,
                     Proof& proof) const {
    const CertificateList list(sk_X509_new_null());
    for (const ByteView der : chain) {
      Certificate certificate = decode(der);
      if (!certificate) {
        return ChainVerdict::kMalformed;
      }
      require(sk_X509_push(list.get(), certificate.release()) > 0);
    }
    X509* leaf = sk_X509_value(list.get(), 0);
    Key key(leaf ? X509_get_pubkey(leaf) : nullptr);
    if (!key) {
      return ChainVerdict::kMalformed;
    }
    proof.key.held_ = std::make_shared<ServerKey::Held>(ServerKey::Held{std::move(key)});
    if (const ChainVerdict verdict = trace(list, now, proof); verdict != ChainVerdict::kValid) {
      return verdict;
    }
    proof.is_logged = X509_get_ext_by_NID(leaf, NID_ct_precert_scts, -1) >= 0;
    constexpr unsigned kFlags =
        X509_CHECK_FLAG_NEVER_CHECK_SUBJECT | X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS;
    const bool named =
        !name.empty() && X509_check_host(leaf, name.data(), name.size(), kFlags, nullptr) == 1;
    return named ? ChainVerdict::kValid : ChainVerdict::kWrongName;
  }

  void note(const Proof& proof) { unlogged = proof.is_logged ? 0 : unlogged + 1; }

  std::vector<Bytes> last_chain(const std::string& server_name) {
    const std::lock_guard lock(mutex);
    const auto last = last_chains.find(server_name);
    return last == last_chains.end() ? std::vector<Bytes>() : last->second;
  }

  Owned<X509_STORE, X509_STORE_free> store{X509_STORE_new()};
  std::optional<size_t> first_damaged;
  // Guards what follows.
  std::mutex mutex;
  size_t unlogged = 0;
  // A client meets the same few chains many times a second, and decoding and checking one costs
  // more than the rest of a handshake.
  std::map<crypto::Key, Proof> proofs;
  std::map<std::string, std::vector<Bytes>> last_chains;
};

TrustStore::TrustStore(std::string_view pem) : roots_(std::make_unique<Roots>()) {
  constexpr std::string_view kBegin = "-----BEGIN CERTIFICATE-----";
  size_t count = 0;
  // Each is read by itself, since libcrypto stops at a damaged one, or takes the next for its rest.
  for (size_t at = pem.find(kBegin), next = 0; at != std::string_view::npos; at = next) {
    next = pem.find(kBegin, at + 1);
    const std::string_view block = pem.substr(at, next - at);
    const Owned<BIO, BIO_free> input(BIO_new_mem_buf(block.data(), static_cast<int>(block.size())));
    if (const Certificate root{PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)}) {
      require(X509_STORE_add_cert(roots_->store.get(), root.get()) == 1);
      ++count;
    } else if (!roots_->first_damaged) {
      roots_->first_damaged = count + 1;
    }
  }
  ERR_clear_error();
  if (count == 0) {
    throw Error("the list of root certificates holds no certificate in PEM form");
  }
}

TrustStore::TrustStore(TrustStore&&) noexcept = default;
TrustStore& TrustStore::operator=(TrustStore&&) noexcept = default;
TrustStore::~TrustStore() = default;

std::optional<size_t> TrustStore::first_damaged() const { return roots_->first_damaged; }

size_t TrustStore::unlogged_in_a_row() const {
  const std::lock_guard lock(roots_->mutex);
  return roots_->unlogged;
}

std::optional<bool> TrustStore::agrees_with(const TrustStore& other, const std::string& server_name,
                                            WallTime now) const {
  const std::vector<Bytes> last = roots_->last_chain(server_name);
  const std::vector<ByteView> chain(last.begin(), last.end());
  const auto proves = [&](const TrustStore& store) {
    return store.verify(chain, server_name, now).verdict == ChainVerdict::kValid;
  };
  return proves(*this) ? std::optional(proves(other)) : std::nullopt;
}

ChainCheck TrustStore::verify(std::span<const ByteView> chain, std::string_view server_name,
                              WallTime now) const {
  Writer question;
  question.prefixed(4, as_bytes(server_name));
  for (const ByteView der : chain) {
    question.prefixed(4, der);
  }
  const crypto::Key id = crypto::hash(question.view());
  const std::lock_guard lock(roots_->mutex);
  const auto known = roots_->proofs.find(id);
  if (known != roots_->proofs.end() && known->second.from <= now && now < known->second.until) {
    roots_->note(known->second);
    return {ChainVerdict::kValid, known->second.key};
  }

  Roots::Proof proof;
  const ChainVerdict verdict = roots_->judge(chain, server_name, now, proof);
  ERR_clear_error();
  if (verdict == ChainVerdict::kValid) {
    if (roots_->proofs.size() == kMaxRemembered) {
      roots_->proofs.clear();
      roots_->last_chains.clear();
    }
    std::vector<Bytes>& last = roots_->last_chains[std::string(server_name)] = {};
    for (const ByteView der : chain) {
      last.push_back(to_bytes(der));
    }
    roots_->proofs[id] = proof;
    roots_->note(proof);
  }
  return {verdict, proof.key};
}

}  // namespace refract::tls
