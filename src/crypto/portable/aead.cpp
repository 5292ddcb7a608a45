#include "crypto/aead.hpp"

#include "crypto/cipher_context.hpp"

namespace refract::crypto {

struct Aead::Engine {
  void run(bool encrypt, const ByteArray<12>& iv, ByteView header, ByteView in,
           MutableBytes out) const {
    int length = 0;
    EVP_CipherInit_ex(context.get(), nullptr, nullptr, nullptr, iv.data(), encrypt);
    EVP_CipherUpdate(context.get(), nullptr, &length, header.data(),
                     static_cast<int>(header.size()));
    EVP_CipherUpdate(context.get(), out.data(), &length, in.data(), static_cast<int>(in.size()));
  }

  [[nodiscard]] bool finish() const {
    int length = 0;
    return EVP_CipherFinal_ex(context.get(), nullptr, &length) == 1;
  }

  CipherContext context;
};

Aead::Aead(const Key& key)
    : iv_(Reader(ByteView(key).subspan(16)).array<12>()),
      engine_(new Engine{make_cipher(EVP_aes_128_gcm(), key.data(), true)}) {}
Aead::Aead(Aead&&) noexcept = default;
Aead& Aead::operator=(Aead&&) noexcept = default;
Aead::~Aead() = default;

void Aead::seal(uint64_t nonce, ByteView header, ByteView plain, MutableBytes out) const {
  engine_->run(true, iv(nonce), header, plain, out);
  if (!engine_->finish()) {
    throw Error("libcrypto failed to seal a record");
  }
  EVP_CIPHER_CTX_ctrl(engine_->context.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize,
                      out.last(kTagSize).data());
}

bool Aead::open(uint64_t nonce, ByteView header, ByteView sealed, MutableBytes out) const {
  if (sealed.size() < kTagSize) {
    return false;
  }
  auto tag = Reader(sealed.last(kTagSize)).array<kTagSize>();
  engine_->run(false, iv(nonce), header, sealed.first(sealed.size() - kTagSize), out);
  EVP_CIPHER_CTX_ctrl(engine_->context.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag.data());
  return engine_->finish();
}

}  // namespace refract::crypto
