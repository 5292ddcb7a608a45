#include "config/invitation.hpp"

#include <brotli/decode.h>

#include "config/bundle_body.hpp"
#include "config/bundle_text.hpp"

namespace refract::config {
namespace {

constexpr uint8_t kVersion = 1;
constexpr size_t kMaxBody = 512 << 10;
constexpr size_t kHead = 1 + 2 + 2 + sizeof(crypto::Key);

// No bundle starts with this label, so neither's signature can pass for the other's.
Bytes signed_part(ByteView bytes) {
  return Writer().bytes(as_bytes("refract invitation")).bytes(bytes).take();
}

Bundle unpack(ByteView packed) {
  Bytes body(kMaxBody);
  size_t size = body.size();
  if (BrotliDecoderDecompress(packed.size(), packed.data(), &size, body.data()) !=
      BROTLI_DECODER_RESULT_SUCCESS) {
    throw BundleError(Flaw::kUnknownFormat,
                      "the invitation is signed but does not unpack; ask for a new one");
  }
  return read_body(ByteView(body).first(size));
}

}  // namespace

std::string sign_packed_invitation(ByteView packed, const crypto::Key& signing_key) {
  Writer out;
  out.u8(kVersion).u16(packed.size()).u16(packed.size());
  out.bytes(crypto::verifying_key(signing_key)).bytes(packed);
  out.bytes(crypto::sign(signing_key, signed_part(out.view())));
  return std::string(kLinkScheme) + to_base32(out.view());
}

size_t invitation_size(ByteView start) {
  Reader in(start);
  in.u8();
  return kHead + in.u16() + sizeof(crypto::Signature);
}

Bundle open_invitation(std::string_view digits) {
  if (kLinkScheme.size() + digits.size() > kMaxInvitationText) {
    throw BundleError(Flaw::kTooLong, "this is not an invitation: it has over {} characters",
                      kMaxInvitationText);
  }
  const Bytes bytes = from_base32(digits, "invitation");
  Reader in(bytes);
  if (const uint8_t version = in.u8(); in.ok() && version != kVersion) {
    throw BundleError(Flaw::kUnknownFormat,
                      "the invitation has format {}, and this program reads format {}: it was "
                      "altered, or needs a newer program",
                      version, kVersion);
  }
  const uint16_t length = in.u16();
  // The copy tells an altered length from a cut-off text.
  if (const uint16_t copy = in.u16(); in.ok() && copy != length) {
    throw BundleError(Flaw::kAltered, "the invitation was altered: its length is damaged");
  }
  const auto publisher = in.array<32>();
  const ByteView packed = in.bytes(length);
  const auto signature = in.array<64>();
  if (!in.ok()) {
    throw BundleError(Flaw::kCutOff, "the invitation is cut off: copy it again, to its very end");
  }
  if (!crypto::verify(publisher, signed_part(ByteView(bytes).first(kHead + length)), signature)) {
    throw BundleError(Flaw::kAltered, "the invitation was altered: its signature does not match");
  }
  if (!in.empty()) {
    throw BundleError(Flaw::kAltered,
                      "the invitation has other text after its end: copy the link alone");
  }
  Bundle invitation = unpack(packed);
  invitation.publisher = publisher;
  invitation.is_invitation = true;
  return invitation;
}

}  // namespace refract::config
