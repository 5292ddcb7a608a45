#include "crypto/envelope.hpp"

#include <sodium.h>

namespace refract::crypto {
namespace {

constexpr size_t kNonceSize = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
static_assert(Envelope::kOverhead == kNonceSize + crypto_aead_xchacha20poly1305_ietf_ABYTES);
static_assert(sizeof(backplane::Tagged::secret) == sizeof(Key) + Envelope::kOverhead);

}  // namespace

void Envelope::seal(ByteView plain, ByteView context, Random& random, MutableBytes out) const {
  random.fill(out.first(kNonceSize));
  crypto_aead_xchacha20poly1305_ietf_encrypt(&out[kNonceSize], nullptr, plain.data(), plain.size(),
                                             context.data(), context.size(), nullptr, out.data(),
                                             key_.data());
}

bool Envelope::open(ByteView sealed, ByteView context, MutableBytes out) const {
  return sealed.size() == out.size() + kOverhead &&
         crypto_aead_xchacha20poly1305_ietf_decrypt(
             out.data(), nullptr, nullptr, &sealed[kNonceSize], sealed.size() - kNonceSize,
             context.data(), context.size(), sealed.data(), key_.data()) == 0;
}

std::optional<Key> Envelope::open_secret(const backplane::Tagged& tagged) const {
  Key secret;
  if (!open(tagged.secret, backplane::bytes_of(tagged.flow), secret)) {
    return std::nullopt;
  }
  return secret;
}

}  // namespace refract::crypto
