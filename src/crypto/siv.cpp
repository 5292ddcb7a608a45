#include "crypto/siv.hpp"

#include "crypto/sodium.hpp"

namespace refract::crypto {

void Siv::seal(uint64_t nonce, ByteView header, ByteView plain, MutableBytes out) const {
  const auto tag = tag_of(nonce, header, plain);
  mask(tag, plain, out);
  std::ranges::copy(tag, out.last(kTagSize).begin());
}

bool Siv::open(uint64_t nonce, ByteView header, ByteView sealed, MutableBytes out) const {
  const ByteView tag = sealed.last(kTagSize);
  mask(tag, sealed.first(out.size()), out);
  return same_bytes(tag, tag_of(nonce, header, out));
}

ByteArray<Siv::kTagSize> Siv::tag_of(uint64_t nonce, ByteView header, ByteView plain) const {
  ByteArray<8> number;
  SpanWriter(number).u64(nonce);
  ByteArray<kTagSize> tag;
  derive_bytes(tag, key_, "siv tag", {number, header, plain});
  return tag;
}

void Siv::mask(ByteView tag, ByteView in, MutableBytes out) const {
  constexpr ByteArray<crypto_stream_chacha20_NONCEBYTES> kZero{};
  crypto_stream_chacha20_xor(out.data(), in.data(), in.size(), kZero.data(),
                             derive(key_, "siv stream", {tag}).data());
}

}  // namespace refract::crypto
