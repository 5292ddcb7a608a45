#include "io/client/publisher.hpp"

#include <absl/strings/ascii.h>

#include "wire/error.hpp"

namespace refract::io {
namespace {

std::string letters_and_digits(std::string_view text) {
  std::string kept = absl::AsciiStrToLower(std::string(text));
  std::erase_if(kept, [](char letter) { return !absl::ascii_isalnum(letter); });
  return kept;
}

}  // namespace

void check_publisher(const config::Bundle& bundle, std::string_view expected) {
  const std::string actual = config::fingerprint(bundle.publisher);
  const std::string wanted = letters_and_digits(expected);
  if (wanted.size() != letters_and_digits(actual).size() || !from_hex(wanted)) {
    throw Error("a publisher's fingerprint has 32 hexadecimal digits, in eight groups of four");
  }
  if (wanted != letters_and_digits(actual)) {
    throw Error("the bundle is from another publisher, {}. Do not use it", actual);
  }
}

}  // namespace refract::io
