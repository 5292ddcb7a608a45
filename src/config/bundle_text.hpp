#pragma once

// A bundle's bytes as text that people can pass on: a scheme, and then Base32, which survives a
// change of letter case.

#include <optional>
#include <string>

#include "wire/bytes.hpp"

namespace refract::config {

inline constexpr std::string_view kScheme = "refract:";
inline constexpr std::string_view kLinkScheme = "refract://";
inline constexpr std::string_view kBase32Digits = "abcdefghijklmnopqrstuvwxyz234567";

std::string to_base32(ByteView bytes);
// Throws BundleError, which calls the text a `noun`, at any other character.
Bytes from_base32(std::string_view text, std::string_view noun);
// Drops what mail and chat programs add to a long line: breaks, spaces, quoting, and marks outside
// ASCII such as a byte-order mark or a soft hyphen.
std::string cleaned(std::string_view text);

// The bundle or invitation in a copied message, without any greeting, signature, or headers between
// its parts. If no reading of it has a good signature, this is one whose flaw open_bundle() can
// name, or nothing if the start of none stands out. Throws BundleError if there are two that
// differ.
std::optional<std::string> bundle_within(std::string_view message);

}  // namespace refract::config
