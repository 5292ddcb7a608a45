#pragma once

// The offer: cookie characters chosen so that the low six bits of their ciphertext spell a message
// for the relay. docs/reference/formats.md has the layout.

#include <optional>

#include "crypto/key.hpp"
#include "crypto/random.hpp"

namespace refract::crypto {

// The most characters that an offer takes.
inline constexpr size_t kOfferChars = 102;

struct Offer {
  // A TLS 1.3 suite: 0x1301 to 0x1303.
  uint16_t suite = 0x1301;
  // The client's application key and IV. AES-128 leaves half of the key zero.
  ByteArray<32> key{};
  ByteArray<12> iv{};
  // The relay gets no key of the decoy's. In its place: how many of the decoy's protected records
  // were its handshake, and the first byte of the keystream of each of its next ones, by which a
  // ticket can be told from an answer.
  uint8_t handshake_records = 0;
  ByteArray<4> peepholes{};
  // So many groups of four characters follow the offer, and hold sealed frames.
  uint8_t frame_groups = 0;
  // The station key in the client's bundle.
  uint8_t station_key = 0;
  uint32_t profile = 0;
  uint64_t seed = 0;
  // 0 asks for a new tunnel.
  uint64_t tunnel = 0;

  [[nodiscard]] size_t characters() const;
  bool operator==(const Offer&) const = default;
};

// The key that ties an offer to one point of one connection. `earlier` has hashed every byte that
// the client sent before the record that carries the offer.
Key offer_key(const Key& tag_secret, const Key& server_random, const Hasher& earlier);

// Writes offer.characters() that are valid in a cookie to the front of `text`. `keystream` is what
// the record will XOR them with. Under one offer in a million has no spelling: `text` then stays as
// it is, and its flow plain.
void spell_offer(const Offer& offer, const Key& key, ByteView keystream, MutableBytes text,
                 Random& random);

struct SpelledOffer {
  Offer offer;
  // Of its characters, in the record's content.
  size_t end = 0;
};

// Looks for an offer anywhere in a record's ciphertext. An offer has no MAC of its own: believe it
// only once its record has opened under the key that it names.
std::optional<SpelledOffer> find_offer(ByteView ciphertext, const Key& key);

}  // namespace refract::crypto
