#include "config/bundle_text.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "config/bundle.hpp"

namespace refract::config {

std::string to_base32(ByteView bytes) {
  std::string text;
  uint32_t pending = 0;
  size_t bits = 0;
  for (const uint8_t byte : bytes) {
    pending = pending << 8 | byte;
    for (bits += 8; bits >= 5; bits -= 5) {
      text.push_back(kBase32Digits[pending >> (bits - 5) & 31]);
    }
  }
  if (bits > 0) {
    text.push_back(kBase32Digits[pending << (5 - bits) & 31]);
  }
  return text;
}

Bytes from_base32(std::string_view text, std::string_view noun) {
  Bytes bytes;
  uint32_t pending = 0;
  size_t bits = 0;
  for (const char letter : text) {
    const size_t digit = kBase32Digits.find(letter);
    if (digit == std::string_view::npos) {
      throw BundleError(
          Flaw::kAltered,
          "the {0} was altered: it has a character that no {0} has. Copy the {0} alone", noun);
    }
    pending = pending << 5 | digit;
    bits += 5;
    if (bits >= 8) {
      bits -= 8;
      bytes.push_back(static_cast<uint8_t>(pending >> bits));
    }
  }
  return bytes;
}

std::string cleaned(std::string_view text) {
  std::string kept;
  for (const char letter : text) {
    if (absl::ascii_isgraph(letter) && !absl::StrContains("\"'<>`", letter)) {
      kept.push_back(absl::ascii_tolower(letter));
    }
  }
  return kept;
}

}  // namespace refract::config
