#include "tls/key_share.hpp"

#include <openssl/ec.h>

#include "crypto/key.hpp"
#include "tls/finite_field.hpp"
#include "tls/openssl.hpp"

namespace refract::tls {
namespace {

constexpr size_t kX25519Size = 32;
constexpr size_t kX448Size = 56;

using Point = Owned<EC_POINT, EC_POINT_clear_free>;

crypto::Key to_key(ByteView bytes) { return Reader(bytes).array<kX25519Size>(); }

std::optional<Bytes> x25519(ByteView private_key, ByteView peer) {
  const auto shared =
      peer.size() == kX25519Size ? crypto::agree(to_key(private_key), to_key(peer)) : std::nullopt;
  return shared ? std::optional(to_bytes(*shared)) : std::nullopt;
}

Bytes raw_public_key(const Key& key, size_t size) {
  Bytes bytes(size);
  require(EVP_PKEY_get_raw_public_key(key.get(), bytes.data(), &size) == 1);
  return bytes;
}

Key x448_key(ByteView private_key) {
  return Key(EVP_PKEY_new_raw_private_key(EVP_PKEY_X448, nullptr, private_key.data(), kX448Size));
}

std::optional<Bytes> x448(ByteView private_key, ByteView peer) {
  const Key theirs(EVP_PKEY_new_raw_public_key(EVP_PKEY_X448, nullptr, peer.data(), peer.size()));
  const KeyContext context(EVP_PKEY_CTX_new(x448_key(private_key).get(), nullptr));
  Bytes shared(kX448Size);
  size_t size = shared.size();
  const bool agreed = theirs && EVP_PKEY_derive_init(context.get()) == 1 &&
                      EVP_PKEY_derive_set_peer(context.get(), theirs.get()) == 1 &&
                      EVP_PKEY_derive(context.get(), shared.data(), &size) == 1;
  return agreed ? std::optional(shared) : std::nullopt;
}

const EC_GROUP* nist_curve(Group group) {
  static const std::array kCurves{EC_GROUP_new_by_curve_name(NID_X9_62_prime256v1),
                                  EC_GROUP_new_by_curve_name(NID_secp384r1),
                                  EC_GROUP_new_by_curve_name(NID_secp521r1)};
  return kCurves.at(static_cast<size_t>(group) - static_cast<size_t>(Group::kP256));
}

size_t field_size(const EC_GROUP* curve) { return (EC_GROUP_get_degree(curve) + 7) / 8; }

// `point` times the private key, uncompressed. A null point is the generator.
Bytes multiply(const EC_GROUP* curve, ByteView private_key, const EC_POINT* point) {
  const Number scalar = to_number(private_key);
  const Point product(EC_POINT_new(curve));
  BN_set_flags(scalar.get(), BN_FLG_CONSTTIME);
  require(EC_POINT_mul(curve, product.get(), point ? nullptr : scalar.get(), point,
                       point ? scalar.get() : nullptr, nullptr) == 1);
  Bytes bytes(1 + 2 * field_size(curve));
  require(EC_POINT_point2oct(curve, product.get(), POINT_CONVERSION_UNCOMPRESSED, bytes.data(),
                             bytes.size(), nullptr) == bytes.size());
  return bytes;
}

std::optional<Bytes> ecdh(const EC_GROUP* curve, ByteView private_key, ByteView peer,
                          uint16_t version) {
  // Decoding checks that the point is on the curve.
  const Point point(EC_POINT_new(curve));
  if (peer.size() <= field_size(curve) ||
      (version == kTls13 && peer[0] != POINT_CONVERSION_UNCOMPRESSED) ||
      EC_POINT_oct2point(curve, point.get(), peer.data(), peer.size(), nullptr) != 1) {
    return std::nullopt;
  }
  const Bytes product = multiply(curve, private_key, point.get());
  return to_bytes(ByteView(product).subspan(1, field_size(curve)));
}

// Shares, private keys and the secret all put ML-KEM first and X25519 second.
std::optional<Bytes> hybrid(const MlKem& kem, ByteView private_key, ByteView peer) {
  if (peer.size() != MlKem::kCiphertextSize + kX25519Size) {
    return std::nullopt;
  }
  const auto classic = x25519(private_key.last(kX25519Size), peer.last(kX25519Size));
  if (!classic) {
    return std::nullopt;
  }
  Bytes shared = to_bytes(kem.decapsulate(peer.first(MlKem::kCiphertextSize)));
  append(shared, *classic);
  return shared;
}

// `base` to the power of the private key, as long as the prime.
std::optional<Bytes> raise(ByteView prime, ByteView private_key, ByteView base) {
  const auto exchange = FieldExchange::answer(
      prime, base, base, [&](MutableBytes out) { std::ranges::copy(private_key, out.begin()); });
  return exchange ? std::optional(exchange->public_key) : std::nullopt;
}

}  // namespace

std::optional<KeyShare> KeyShare::generate(Group group, const Entropy& entropy) {
  KeyShare share;
  share.group_ = group;
  const auto draw = [&](size_t size) -> ByteView {
    share.private_key_.resize(size);
    entropy(share.private_key_);
    return share.private_key_;
  };
  if (const Bytes prime = prime_of(group); !prime.empty()) {
    share.public_key_ = raise(prime, draw(FieldExchange::kExponentSize), ByteArray<1>{2}).value();
    return share;
  }
  switch (group) {
    case Group::kX25519:
      share.public_key_ = to_bytes(crypto::public_key(to_key(draw(kX25519Size))));
      return share;
    case Group::kX448:
      share.public_key_ = raw_public_key(x448_key(draw(kX448Size)), kX448Size);
      return share;
    case Group::kP256:
    case Group::kP384:
    case Group::kP521: {
      const EC_GROUP* curve = nist_curve(group);
      const size_t spare_bits = 8 * draw(field_size(curve)).size() - EC_GROUP_get_degree(curve);
      share.private_key_[0] >>= spare_bits;
      share.public_key_ = multiply(curve, share.private_key_, nullptr);
      return share;
    }
    case Group::kX25519MlKem768: {
      const ByteView secret = draw(MlKem::kSeedSize + kX25519Size);
      share.public_key_ = share.kem_.emplace(secret.first(MlKem::kSeedSize)).public_key();
      append(share.public_key_, crypto::public_key(to_key(secret.last(kX25519Size))));
      return share;
    }
  }
  return std::nullopt;
}

std::optional<Bytes> KeyShare::finish(ByteView peer, uint16_t version) const {
  if (const Bytes prime = prime_of(group_); !prime.empty()) {
    return peer.size() == prime.size() ? raise(prime, private_key_, peer) : std::nullopt;
  }
  switch (group_) {
    case Group::kX25519:
      return x25519(private_key_, peer);
    case Group::kX448:
      return x448(private_key_, peer);
    case Group::kX25519MlKem768:
      return hybrid(kem_.value(), private_key_, peer);
    default:
      return ecdh(nist_curve(group_), private_key_, peer, version);
  }
}

}  // namespace refract::tls
