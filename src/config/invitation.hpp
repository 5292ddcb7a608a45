#pragma once

// An invitation is a bundle that is small enough for a message or a QR code: a `refract://` link.
// It names a few decoys, by which the client reaches a relay and fetches the whole bundle.
// docs/reference/formats.md has the layout.

#include "config/bundle.hpp"

namespace refract::config {

inline constexpr size_t kMaxInvitationText = 32 << 10;

// `packed` is the body, as Brotli packs it. Only a station has that packer.
std::string sign_packed_invitation(ByteView packed, const crypto::Key& signing_key);
// It ignores invitation.publisher, and may be longer than any client takes.
std::string sign_invitation(const Bundle& invitation, const crypto::Key& signing_key);

// For open_bundle(), which says what it throws. `digits` follow the scheme.
Bundle open_invitation(std::string_view digits);

// How many bytes the invitation has that starts with these.
size_t invitation_size(ByteView start);

}  // namespace refract::config
