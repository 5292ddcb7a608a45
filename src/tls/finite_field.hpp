#pragma once

#include "tls/key_share.hpp"

namespace refract::tls {

// The client's half of a Diffie-Hellman exchange in a field that a TLS 1.2 server names.
struct FieldExchange {
  static constexpr size_t kExponentSize = 32;

  size_t prime_bits = 0;
  Bytes public_key;
  Bytes secret;

  // Nothing if a number is out of range.
  static std::optional<FieldExchange> answer(ByteView prime, ByteView generator, ByteView peer,
                                             const Entropy& entropy);
};

// That of a group of RFC 7919, whose generator is 2. Empty for any other group.
Bytes prime_of(Group group);

}  // namespace refract::tls
