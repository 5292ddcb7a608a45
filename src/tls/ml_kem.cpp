#include "tls/ml_kem.hpp"

#include "crypto/key.hpp"
#include "tls/openssl.hpp"

// No branch or index depends on a secret, and compilers multiply where this divides by kQ.

namespace refract::tls {
namespace {

constexpr uint32_t kQ = 3329;
constexpr size_t kN = 256;
constexpr uint8_t kRank = 3;
constexpr size_t kExactBits = 12;
constexpr size_t kUBits = 10;
constexpr size_t kVBits = 4;

using Poly = std::array<uint32_t, kN>;
using Vector = std::array<Poly, kRank>;

enum Keccak : uint8_t { kShake128, kShake256, kSha3With256, kSha3With512 };

template <size_t N>
ByteArray<N> keccak(Keccak which, ByteView first, ByteView second = {}) {
  // Fetched once: libcrypto's implicit look-up costs more than hashing a block.
  static const std::array kKinds{
      EVP_MD_fetch(nullptr, "SHAKE128", nullptr), EVP_MD_fetch(nullptr, "SHAKE256", nullptr),
      EVP_MD_fetch(nullptr, "SHA3-256", nullptr), EVP_MD_fetch(nullptr, "SHA3-512", nullptr)};
  const EVP_MD* kind = kKinds[which];
  const HashContext context(EVP_MD_CTX_new());
  ByteArray<N> out;
  require(EVP_DigestInit(context.get(), kind) == 1 &&
          EVP_DigestUpdate(context.get(), first.data(), first.size()) == 1 &&
          EVP_DigestUpdate(context.get(), second.data(), second.size()) == 1 &&
          ((EVP_MD_get_flags(kind) & EVP_MD_FLAG_XOF) != 0
               ? EVP_DigestFinalXOF(context.get(), out.data(), N)
               : EVP_DigestFinal(context.get(), out.data(), nullptr)) == 1);
  return out;
}

// Section 4.3: 17 to the power of each index with its seven bits reversed.
constexpr auto kZetas = [] {
  std::array<uint32_t, kN / 2> zetas{};
  uint32_t power = 1;
  for (size_t exponent = 0; exponent < zetas.size(); ++exponent, power = power * 17 % kQ) {
    size_t reversed = 0;
    for (size_t bit = 0; bit < 7; ++bit) {
      reversed |= (exponent >> bit & 1) << (6 - bit);
    }
    zetas[reversed] = power;
  }
  return zetas;
}();

// Algorithm 9. Each of the seven rounds adds at most kQ to a sum, so those are reduced only once.
Poly transform(Poly f) {
  for (size_t span = kN / 2; span >= 2; span /= 2) {
    for (size_t start = 0; start < kN; start += 2 * span) {
      const uint32_t zeta = kZetas[(kN + start) / (2 * span)];
      for (size_t i = start; i < start + span; ++i) {
        const uint32_t turned = zeta * f[i + span] % kQ;
        f[i + span] = f[i] + kQ - turned;
        f[i] += turned;
      }
    }
  }
  std::ranges::transform(f, f.begin(), [](uint32_t x) { return x % kQ; });
  return f;
}

// Algorithm 10.
Poly transform_back(Poly f) {
  size_t next = kZetas.size();
  for (size_t span = 2; span < kN; span *= 2) {
    for (size_t start = 0; start < kN; start += 2 * span) {
      const uint32_t zeta = kZetas[--next];
      for (size_t i = start; i < start + span; ++i) {
        const uint32_t low = f[i];
        f[i] = (low + f[i + span]) % kQ;
        f[i + span] = zeta * (f[i + span] + kQ - low) % kQ;
      }
    }
  }
  constexpr uint32_t kInverseOf128 = 3303;
  std::ranges::transform(f, f.begin(), [](uint32_t x) { return x * kInverseOf128 % kQ; });
  return f;
}

// Algorithms 11 and 12, summed over two transformed vectors.
Poly dot(const Vector& left, const Vector& right) {
  Poly sum{};
  for (size_t row = 0; row < kRank; ++row) {
    const Poly& a = left[row];
    const Poly& b = right[row];
    for (size_t i = 0; i < kN; i += 2) {
      const uint32_t zeta = kZetas[kN / 4 + i / 4];
      const uint32_t gamma = i % 4 == 0 ? zeta : kQ - zeta;
      sum[i] = (sum[i] + a[i] * b[i] + a[i + 1] * b[i + 1] % kQ * gamma) % kQ;
      sum[i + 1] = (sum[i + 1] + a[i] * b[i + 1] + a[i + 1] * b[i]) % kQ;
    }
  }
  return sum;
}

Poly add(Poly a, const Poly& b) {
  std::ranges::transform(a, b, a.begin(), [](uint32_t x, uint32_t y) { return (x + y) % kQ; });
  return a;
}

// The index-th of the little-endian numbers of so many bits. With 1, 4, 10 or 12, none spans more
// than two bytes.
uint32_t number_at(ByteView bytes, size_t index, size_t bits) {
  const size_t start = index * bits;
  const uint32_t window = bytes[start / 8] | uint32_t{bytes[(start + bits - 1) / 8]} << 8;
  return window >> (start % 8) & ((1U << bits) - 1);
}

// Section 4.2.1: Compress and ByteEncode. Twelve bits hold a coefficient as it is.
void pack(Bytes& out, const Poly& f, size_t bits) {
  uint32_t held = 0;
  size_t count = 0;
  for (const uint32_t x : f) {
    const uint32_t value = bits == kExactBits ? x : ((x << bits) + kQ / 2) / kQ;
    held |= (value & ((1U << bits) - 1)) << count;
    for (count += bits; count >= 8; count -= 8, held >>= 8) {
      out.push_back(static_cast<uint8_t>(held));
    }
  }
}

// ByteDecode and Decompress.
Poly unpack(ByteView bytes, size_t bits) {
  Poly f;
  for (size_t i = 0; i < kN; ++i) {
    f[i] = (number_at(bytes, i, bits) * kQ + (1U << (bits - 1))) >> bits;
  }
  return f;
}

// Algorithm 7. By appendix B, 840 bytes fall short less than once in 2^256 tries.
Poly uniform(ByteView rho, uint8_t row, uint8_t column) {
  const auto stream = keccak<840>(kShake128, rho, ByteArray<2>{column, row});
  Poly f{};
  for (size_t i = 0, found = 0; found < kN && i < 8 * stream.size() / kExactBits; ++i) {
    // One in five is too large, at random, so a branch would often be guessed wrong.
    f[found] = number_at(stream, i, kExactBits);
    found += f[found] < kQ ? 1 : 0;
  }
  return f;
}

// Algorithm 8, with eta = 2.
Poly noise(ByteView seed, uint8_t counter) {
  const auto stream = keccak<128>(kShake256, seed, ByteArray<1>{counter});
  Poly f;
  for (size_t i = 0; i < kN; ++i) {
    const uint32_t four = number_at(stream, i, 4);
    const uint32_t pairs = (four & 5) + (four >> 1 & 5);
    f[i] = (kQ + (pairs & 3) - (pairs >> 2)) % kQ;
  }
  return f;
}

}  // namespace

// Algorithm 13.
struct MlKem::KeyPair {
  explicit KeyPair(ByteView seed) : z(to_bytes(seed.last(32))) {
    const auto both = keccak<64>(kSha3With512, seed.first(32), ByteArray<1>{kRank});
    const ByteView rho = ByteView(both).first(32);
    const ByteView sigma = ByteView(both).last(32);
    for (uint8_t i = 0; i < kRank; ++i) {
      s[i] = transform(noise(sigma, i));
    }
    for (uint8_t i = 0; i < kRank; ++i) {
      a[i] = {uniform(rho, i, 0), uniform(rho, i, 1), uniform(rho, i, 2)};
      t[i] = add(dot(a[i], s), transform(noise(sigma, kRank + i)));
      pack(public_key, t[i], kExactBits);
    }
    append(public_key, rho);
    public_hash = keccak<32>(kSha3With256, public_key);
  }

  // Algorithm 14.
  [[nodiscard]] Bytes encrypt(ByteView message, ByteView coins) const {
    const Vector y{transform(noise(coins, 0)), transform(noise(coins, 1)),
                   transform(noise(coins, 2))};
    Bytes out;
    for (uint8_t i = 0; i < kRank; ++i) {
      const Poly u = transform_back(dot({a[0][i], a[1][i], a[2][i]}, y));
      pack(out, add(u, noise(coins, kRank + i)), kUBits);
    }
    const Poly v = add(transform_back(dot(t, y)), noise(coins, 2 * kRank));
    pack(out, add(v, unpack(message, 1)), kVBits);
    return out;
  }

  // Algorithm 15.
  [[nodiscard]] Bytes decrypt(ByteView ciphertext) const {
    Reader in(ciphertext);
    Vector u;
    for (Poly& f : u) {
      f = transform(unpack(in.bytes(kN * kUBits / 8), kUBits));
    }
    Poly w = transform_back(dot(s, u));
    std::ranges::transform(w, w.begin(), [](uint32_t x) { return kQ - x; });
    Bytes message;
    pack(message, add(w, unpack(in.rest(), kVBits)), 1);
    return message;
  }

  std::array<Vector, kRank> a;
  Vector s;
  Vector t;
  Bytes z;
  Bytes public_key;
  ByteArray<32> public_hash;
};

MlKem::MlKem(ByteView seed) : keys_(std::make_shared<KeyPair>(seed)) {}

const Bytes& MlKem::public_key() const { return keys_->public_key; }

// Algorithm 18.
ByteArray<32> MlKem::decapsulate(ByteView ciphertext) const {
  const KeyPair& keys = *keys_;
  const Bytes message = keys.decrypt(ciphertext);
  const auto both = keccak<64>(kSha3With512, message, keys.public_hash);
  const bool honest =
      crypto::same_bytes(keys.encrypt(message, ByteView(both).last(32)), ciphertext);
  const auto keep = static_cast<uint8_t>(-static_cast<int>(honest));
  auto secret = keccak<32>(kShake256, keys.z, ciphertext);
  for (size_t i = 0; i < secret.size(); ++i) {
    secret[i] ^= (secret[i] ^ both[i]) & keep;
  }
  return secret;
}

}  // namespace refract::tls
