#include "crypto/aead.hpp"

#include <intel-ipsec-mb.h>

namespace refract::crypto {
namespace {

// Its direct GCM calls are a table of functions for this processor, so all threads share it.
IMB_MGR* library() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* made = alloc_mb_mgr(0);
    init_mb_mgr_auto(made, nullptr);
    return made;
  }();
  return manager;
}

}  // namespace

struct Aead::Engine {
  gcm_key_data key;
};

Aead::Aead(const Key& key)
    : iv_(Reader(ByteView(key).subspan(16)).array<12>()), engine_(new Engine) {
  IMB_AES128_GCM_PRE(library(), key.data(), &engine_->key);
}
Aead::Aead(Aead&&) noexcept = default;
Aead& Aead::operator=(Aead&&) noexcept = default;
Aead::~Aead() = default;

void Aead::seal(uint64_t nonce, ByteView header, ByteView plain, MutableBytes out) const {
  gcm_context_data context;
  IMB_AES128_GCM_ENC(library(), &engine_->key, &context, out.data(), plain.data(), plain.size(),
                     iv(nonce).data(), header.data(), header.size(), out.last(kTagSize).data(),
                     kTagSize);
}

bool Aead::open(uint64_t nonce, ByteView header, ByteView sealed, MutableBytes out) const {
  if (sealed.size() < kTagSize) {
    return false;
  }
  gcm_context_data context;
  ByteArray<kTagSize> tag{};
  IMB_AES128_GCM_DEC(library(), &engine_->key, &context, out.data(), sealed.data(),
                     sealed.size() - kTagSize, iv(nonce).data(), header.data(), header.size(),
                     tag.data(), kTagSize);
  return same_bytes(tag, sealed.last(kTagSize));
}

}  // namespace refract::crypto
