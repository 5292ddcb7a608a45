#include <brotli/encode.h>

#include "config/bundle_body.hpp"
#include "config/invitation.hpp"
#include "wire/invariant.hpp"

namespace refract::config {

std::string sign_invitation(const Bundle& invitation, const crypto::Key& signing_key) {
  const Bytes body = write_body(invitation);
  size_t size = BrotliEncoderMaxCompressedSize(body.size());
  Bytes packed(size);
  invariant(BrotliEncoderCompress(BROTLI_MAX_QUALITY, BROTLI_DEFAULT_WINDOW, BROTLI_MODE_GENERIC,
                                  body.size(), body.data(), &size, packed.data()) == BROTLI_TRUE,
            "Brotli's bound holds");
  return sign_packed_invitation(ByteView(packed).first(size), signing_key);
}

}  // namespace refract::config
