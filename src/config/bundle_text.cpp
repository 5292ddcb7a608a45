#include "config/bundle_text.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "config/invitation.hpp"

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

// `text` follows the scheme. A damaged length is left for open_bundle() to name.
std::string one_line(std::string_view scheme, std::string_view text) {
  constexpr size_t kHeadDigits = 80;
  std::string digits;
  for (const auto line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    digits += digits_in(std::string(line));
  }
  const Bytes head = from_base32(digits.substr(0, kHeadDigits), "bundle");
  const uint64_t size = scheme == kLinkScheme ? invitation_size(head) : bundle_size(head);
  digits.resize(std::min<uint64_t>(digits.size(), (size * 8 + 4) / 5));
  return std::string(scheme) + digits + "\n";
}

// The scheme at the start of `text`, if a bundle's digits follow it.
std::optional<std::string_view> scheme_at(std::string_view text) {
  const std::string_view scheme = text.starts_with(kLinkScheme) ? kLinkScheme : kScheme;
  return run_at_start(text.substr(scheme.size(), kLongRun)) == kLongRun ? std::optional(scheme)
                                                                        : std::nullopt;
}

size_t next_start(std::string_view text, size_t from) {
  while ((from = text.find(kScheme, from)) != std::string::npos && !scheme_at(text.substr(from))) {
    ++from;
  }
  return std::min(from, text.size());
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

Bytes from_base32(std::string_view text, std::string_view noun) {
  Bytes bytes;
  uint32_t pending = 0;
  size_t bits = 0;
  for (const char letter : text) {
    const size_t digit = kDigits.find(letter);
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

std::optional<std::string> bundle_within(std::string_view message) {
  const std::string lowered = absl::AsciiStrToLower(std::string(message));
  const std::string_view text = lowered;
  std::optional<std::string> found;
  // A mail or a chat may spell a link twice, once as its own label.
  for (size_t start = next_start(text, 0); start < text.size();) {
    const std::string_view scheme = scheme_at(text.substr(start)).value_or(kScheme);
    const size_t from = start + scheme.size();
    start = next_start(text, from);
    const std::string line = one_line(scheme, text.substr(from, start - from));
    if (found.value_or(line) != line) {
      throw BundleError(Flaw::kSeveral,
                        "the text has more than one bundle or invitation: keep only the newest");
    }
    found = line;
  }
  return found;
}

}  // namespace refract::config
