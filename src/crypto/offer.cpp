#include "crypto/offer.hpp"

#include "crypto/sodium.hpp"

namespace refract::crypto {
namespace {

// A character spells one digit of six bits: first a salt, then a marker, then the offer's bytes.
constexpr uint8_t kDigitMask = 63;
constexpr size_t kSalts = kDigitMask + 1;
constexpr size_t kMarkerChars = 5;
constexpr size_t kHeadChars = 1 + kMarkerChars;
constexpr size_t kPlainSize = 72;
static_assert(kHeadChars + kPlainSize * 8 / 6 == kOfferChars);

// With a byte to spare, so that every digit can be cut from two.
using Plain = ByteArray<kPlainSize + 1>;

size_t key_size(uint16_t suite) { return suite == 0x1301 ? 16 : 32; }

template <size_t N>
ByteArray<N> stream(const Key& key, uint8_t number) {
  const ByteArray<crypto_stream_chacha20_NONCEBYTES> nonce{number};
  ByteArray<N> bytes;
  crypto_stream_chacha20(bytes.data(), N, nonce.data(), key.data());
  return bytes;
}

auto markers_of(const Key& key) { return stream<kSalts * kMarkerChars>(key, kSalts); }
auto pad_of(const Key& key, uint8_t salt) { return stream<kOfferChars - kHeadChars>(key, salt); }

// All are valid in a cookie (RFC 6265), but for the backslash.
uint8_t character_of(uint8_t bits) {
  return (bits & kDigitMask) == '?' ? '?' : '@' | (bits & kDigitMask);
}

Plain write(const Offer& offer) {
  Plain plain{};
  SpanWriter out(plain);
  out.u8(offer.suite & 3).u8(offer.station_key);
  out.u32(offer.profile).u64(offer.seed).u64(offer.tunnel);
  out.u8(offer.frame_groups).u8(offer.handshake_records).bytes(offer.peepholes);
  out.bytes(offer.iv).bytes(offer.key);
  return plain;
}

Offer read(ByteView plain) {
  Reader in(plain);
  Offer offer;
  offer.suite = 0x1300 | (in.u8() & 3);
  offer.station_key = in.u8();
  offer.profile = in.u32();
  offer.seed = in.u64();
  offer.tunnel = in.u64();
  offer.frame_groups = in.u8();
  offer.handshake_records = in.u8();
  offer.peepholes = in.array<4>();
  offer.iv = in.array<12>();
  std::ranges::copy(in.bytes(key_size(offer.suite)), offer.key.begin());
  return offer;
}

// Digit `index` lies in this byte and the next, so many bits from their end.
constexpr size_t byte_of(size_t index) { return 6 * index / 8; }
constexpr size_t shift_of(size_t index) { return 10 - 6 * index % 8; }

Plain unspell(ByteView digits, ByteView pad) {
  Plain plain{};
  for (size_t index = 0; index < std::min(digits.size(), pad.size()); ++index) {
    const unsigned bits = ((digits[index] ^ pad[index]) & kDigitMask) << shift_of(index);
    plain[byte_of(index)] |= bits >> 8;
    plain[byte_of(index) + 1] |= bits;
  }
  return plain;
}

}  // namespace

size_t Offer::characters() const {
  return kHeadChars + (8 * (kPlainSize - key.size() + key_size(suite)) + 5) / 6;
}

Key offer_key(const Key& tag_secret, const Key& server_random, const Hasher& earlier) {
  return derive(tag_secret, "offer", {server_random, earlier.digest()});
}

// One salt in five needs no backslash. The search starts anywhere, so that the salt is uniform.
void spell_offer(const Offer& offer, const Key& key, ByteView keystream, MutableBytes text,
                 Random& random) {
  const Plain plain = write(offer);
  const auto markers = markers_of(key);
  const size_t first = random.below(kSalts);
  for (size_t tries = 0; tries < kSalts; ++tries) {
    const uint8_t salt = (first + tries) % kSalts;
    const auto pad = pad_of(key, salt);
    Bytes spelled{salt};
    append(spelled, ByteView(markers).subspan(salt * kMarkerChars, kMarkerChars));
    for (size_t index = 0; spelled.size() < offer.characters(); ++index) {
      const uint16_t bits = Reader(ByteView(plain).subspan(byte_of(index))).u16();
      spelled.push_back((bits >> shift_of(index)) ^ pad[index]);
    }
    std::ranges::transform(spelled, keystream, spelled.begin(),
                           [](uint8_t digit, uint8_t mask) { return character_of(digit ^ mask); });
    if (std::ranges::count(spelled, '\\') == 0) {
      std::ranges::copy(spelled, text.begin());
      return;
    }
  }
}

std::optional<SpelledOffer> find_offer(ByteView ciphertext, const Key& key) {
  const auto markers = markers_of(key);
  // A sender who knows the key could plant markers everywhere, so only the first one counts.
  for (size_t at = 0; at + kHeadChars < ciphertext.size(); ++at) {
    const uint8_t salt = ciphertext[at] & kDigitMask;
    uint8_t difference = 0;
    for (size_t index = 0; index < kMarkerChars; ++index) {
      difference |= ciphertext[at + 1 + index] ^ markers[salt * kMarkerChars + index];
    }
    if ((difference & kDigitMask) == 0) {
      const Offer offer = read(unspell(ciphertext.subspan(at + kHeadChars), pad_of(key, salt)));
      const size_t end = at + offer.characters();
      return end <= ciphertext.size() ? std::optional(SpelledOffer{offer, end}) : std::nullopt;
    }
  }
  return std::nullopt;
}

}  // namespace refract::crypto
