#include "io/client/publisher.hpp"

#include <absl/strings/ascii.h>

#include <iostream>

#include "io/system/os.hpp"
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

void ask_about_publisher(const config::Bundle& bundle) {
  if (!os::has_terminal()) {
    throw Error(
        "this is the first bundle, and there is no terminal on which to ask about its publisher. "
        "Get the publisher's fingerprint by another way than the bundle, and give it with "
        "--publisher, or run the client once in a terminal");
  }
  fmt::print(
      stderr,
      "This bundle's publisher has the fingerprint\n\n    {}\n\nCompare it with one that you "
      "got by another way. Is it the same? [y/N] ",
      config::fingerprint(bundle.publisher));
  std::string line;
  std::getline(std::cin, line);
  if (const std::string answer = letters_and_digits(line); answer != "y" && answer != "yes") {
    throw Error("the publisher was not confirmed, so nothing was stored or sent");
  }
}

}  // namespace refract::io
