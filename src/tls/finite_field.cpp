#include "tls/finite_field.hpp"

#include <openssl/dh.h>

#include "tls/openssl.hpp"

namespace refract::tls {

std::optional<FieldExchange> FieldExchange::answer(ByteView prime, ByteView generator,
                                                   ByteView peer, const Entropy& entropy) {
  const Number modulus = to_number(prime), last = to_number(prime);
  const size_t bits = BN_num_bits(modulus.get());
  require(BN_sub_word(last.get(), 1) == 1);
  const auto in_range = [&](ByteView bytes) {
    const Number number = to_number(bytes);
    return BN_cmp(number.get(), BN_value_one()) > 0 && BN_cmp(number.get(), last.get()) < 0;
  };
  if (bits > OPENSSL_DH_MAX_MODULUS_BITS || !BN_is_odd(modulus.get()) || !in_range(generator) ||
      !in_range(peer)) {
    return std::nullopt;
  }
  ByteArray<kExponentSize> exponent;
  entropy(exponent);
  const auto raise = [&](ByteView base) {
    const Owned<BN_CTX, BN_CTX_free> scratch(BN_CTX_new());
    const Number power(BN_new());
    Bytes bytes(BN_num_bytes(modulus.get()));
    require(BN_mod_exp(power.get(), to_number(base).get(), to_number(exponent).get(), modulus.get(),
                       scratch.get()) == 1 &&
            BN_bn2binpad(power.get(), bytes.data(), static_cast<int>(bytes.size())) > 0);
    return bytes;
  };
  // RFC 5246 section 8.1.2: the secret has no leading zeros.
  Bytes secret = raise(peer);
  secret.erase(secret.begin(), std::ranges::find_if(secret, std::identity()));
  return secret.empty() ? std::nullopt
                        : std::optional(FieldExchange{bits, raise(generator), std::move(secret)});
}

Bytes prime_of(Group group) {
  constexpr std::array kNames{"ffdhe2048", "ffdhe3072", "ffdhe4096", "ffdhe6144", "ffdhe8192"};
  const size_t index = static_cast<size_t>(group) - 256;
  if (index >= kNames.size()) {
    return {};
  }
  const KeyContext context(EVP_PKEY_CTX_new_from_name(nullptr, "DH", nullptr));
  EVP_PKEY* made = nullptr;
  BIGNUM* read = nullptr;
  require(EVP_PKEY_paramgen_init(context.get()) == 1 &&
          EVP_PKEY_CTX_set_group_name(context.get(), kNames[index]) == 1 &&
          EVP_PKEY_paramgen(context.get(), &made) == 1 &&
          EVP_PKEY_get_bn_param(Key(made).get(), "p", &read) == 1);
  const Number prime(read);
  Bytes bytes(BN_num_bytes(prime.get()));
  BN_bn2bin(prime.get(), bytes.data());
  return bytes;
}

}  // namespace refract::tls
