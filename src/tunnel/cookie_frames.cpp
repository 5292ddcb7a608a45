#include "tunnel/cookie_frames.hpp"

#include <absl/strings/escaping.h>

namespace refract::tunnel {
namespace {

// They count as ending a byte early. That leaves a nonce and an offset for frames in a body.
constexpr uint64_t kAhead = 1;

absl::string_view text_of(ByteView bytes) {
  const std::string_view text = as_text(bytes);
  return {text.data(), text.size()};
}

// Empty if it is not base64url.
Bytes decode(ByteView groups) {
  std::string bytes;
  absl::WebSafeBase64Unescape(text_of(groups), &bytes);
  return to_bytes(as_bytes(bytes));
}

}  // namespace

void seal_cookie(Lane& lane, uint64_t end, MutableBytes groups, Instant now) {
  Bytes sealed = decode(groups);
  lane.seal_early(end - kAhead, sealed, now);
  std::ranges::copy(absl::WebSafeBase64Escape(text_of(sealed)), groups.begin());
}

void open_cookie(Lane& lane, uint64_t end, ByteView groups, Instant now) {
  lane.open_early(end - kAhead, decode(groups), now);
}

}  // namespace refract::tunnel
