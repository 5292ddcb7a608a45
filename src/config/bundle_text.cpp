#include "config/bundle_text.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "wire/error.hpp"

namespace refract::config {
namespace {

constexpr std::string_view kDigits = "abcdefghijklmnopqrstuvwxyz234567";
// So many digits in a row are no word of anybody's.
constexpr size_t kLongRun = 32;

size_t run_at_start(std::string_view text) {
  return std::min(text.find_first_not_of(kDigits), text.size());
}

// A line with other characters is not all the bundle's, so only its long runs count.
std::string digits_in(const std::string& line) {
  if (std::string whole = cleaned(line); run_at_start(whole) == whole.size()) {
    return whole;
  }
  std::string digits;
  for (std::string_view rest = line; !rest.empty();) {
    const size_t run = run_at_start(rest);
    digits += rest.substr(0, run < kLongRun ? 0 : run);
    rest.remove_prefix(std::max<size_t>(run, 1));
  }
  return digits;
}

// The layout is that of sign_bundle(). A damaged length is left for open_bundle() to name.
size_t digits_of_bundle(std::string_view digits) {
  constexpr size_t kLengthAt = 37, kOverhead = 45 + 64;
  const Bytes start = from_base32(digits.substr(0, 2 * kOverhead));
  Reader in(start);
  in.bytes(kLengthAt);
  const uint64_t length = in.u32();
  return std::min<uint64_t>(digits.size(), ((kOverhead + length) * 8 + 4) / 5);
}

}  // namespace

std::string to_base32(ByteView bytes) {
  std::string text;
  uint32_t pending = 0;
  size_t bits = 0;
  for (const uint8_t byte : bytes) {
    pending = pending << 8 | byte;
    for (bits += 8; bits >= 5; bits -= 5) {
      text.push_back(kDigits[pending >> (bits - 5) & 31]);
    }
  }
  if (bits > 0) {
    text.push_back(kDigits[pending << (5 - bits) & 31]);
  }
  return text;
}

Bytes from_base32(std::string_view text) {
  Bytes bytes;
  uint32_t pending = 0;
  size_t bits = 0;
  for (const char letter : text) {
    const size_t digit = kDigits.find(letter);
    if (digit == std::string_view::npos) {
      throw Error(
          "the bundle was altered: it has a character that no bundle has. Copy the bundle alone");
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

std::optional<std::string> bundle_within(std::string_view message) {
  const std::string text = absl::AsciiStrToLower(std::string(message));
  std::optional<size_t> start;
  for (size_t at = 0; (at = text.find(kScheme, at)) != std::string::npos;) {
    at += kScheme.size();
    if (run_at_start(std::string_view(text).substr(at, kLongRun)) == kLongRun) {
      if (start) {
        throw Error("the text has more than one bundle: keep only the newest");
      }
      start = at;
    }
  }
  if (!start) {
    return std::nullopt;
  }
  std::string digits;
  for (const auto line : absl::StrSplit(absl::string_view(text).substr(*start), '\n')) {
    digits += digits_in(std::string(line));
  }
  return std::string(kScheme) + digits.substr(0, digits_of_bundle(digits)) + "\n";
}

}  // namespace refract::config
